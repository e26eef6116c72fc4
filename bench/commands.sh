#!/bin/bash
# Times the everyday commands on a synthetic flock, in seconds.
#
#   bench/commands.sh FLOCKSHIFT VMS DATA_PER_VM [SYNTH_OPTION...]
#
# Only the first VM is uploaded. The others are its clones, so that a flock of terabytes fits on one machine.
# Each then gets scattered writes of its own.
set -euo pipefail
flockshift=$(realpath "$1")
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
trap '"$flockshift" dev down --dir "$work" > /dev/null; rm -rf "$work"' EXIT
"$flockshift" dev up --dir "$work" > /dev/null
cd "$work"
import=("$flockshift" synth --seed "$RANDOM" --data "$3" "${@:4}" import east flock0 --vms "$2")
"${import[@]}" --part 0 --parts "$2" | jq "{receipts: [[range($2)][] as \$vm | [\$vm, .receipts[0][1]]]}" > receipts.json
"${import[@]}" --receipts receipts.json > /dev/null
"$flockshift" --json launch east:flock0 --disks-only | jq -r '.vms[].disks[] | "\(.size) \(.nbd_uri)"' | while read -r size uri; do
    qemu-img bench -w -c 500 -s 4096 -S $((size >> 21 << 12)) --pattern $((RANDOM % 255 + 1)) -f raw "$uri" > /dev/null
done
"$flockshift" stop east:flock0 > /dev/null
"$flockshift" show east:flock0 --json | jq -r '"\([.vms[].disks[].size] | add) bytes of disks, \(.snapshots[0].logical_bytes) of data"'
printf '[[vm]]\nname = "new"\ndisks = [{ name = "root", size = "50GiB" }]\n' > new.toml
read -r vm disk < <("$flockshift" --json show east:flock0 | jq -r '.vms[0] | "\(.name) \(.disks[0].name)"')

while read -r -a command; do
    began=$EPOCHREALTIME
    "$flockshift" --json "${command[@]}" < /dev/null > /dev/null
    awk "BEGIN { printf \"%.2f %s\n\", $EPOCHREALTIME - $began, \"${command[*]}\" }"
done << COMMANDS
project set east default --disk 1000TiB --snapshots 100 --disk-iops 100000
launch east:flock0 --disks-only
snapshot east:flock0@a
ls east
show east:flock0
launch east:flock0@a --as b --disks-only
stop east:b
rm east:b --yes
disk resize east:flock0 $vm $disk 1TiB
disk add east:flock0 $vm more --size 1TiB
vm add east:flock0 new.toml
launch east:flock0 --vm new
stop east:flock0 --vm $vm
vm set east:flock0 $vm --cpus 2
disk resize east:flock0 $vm $disk 9MiB --yes
disk rm east:flock0 $vm more --yes
restore east:flock0@a --vm $vm
launch east:flock0 --vm $vm
export east:flock0 running --vm new
vm rm east:flock0 new --yes
stop east:flock0
disk resize east:flock0 $vm $disk 1TiB
disk add east:flock0 $vm more --size 1TiB
vm add east:flock0 new.toml
launch east:flock0 --vm $vm --disks-only
stop east:flock0 --vm $vm
vm set east:flock0 $vm --cpus 2
disk resize east:flock0 $vm $disk 9MiB --yes
disk rm east:flock0 $vm more --yes
restore east:flock0@a --vm $vm
export east:flock0 stopped --vm new
vm rm east:flock0 new --yes
restore east:flock0@a
copy east:flock0@a west --dry-run
verify east:flock0@a
prune east:flock0 --keep-last 1 --yes
job ls
project ls east
audit east flock0
status east
gc east
COMMANDS

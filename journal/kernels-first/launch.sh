#!/bin/bash
# Times a move to an empty site up to the launch, for guests that take no time to shut down: their
# boots at east are replayed, from TRACES/VM.1.csv as bench/real-boots.sh records them.
#
#   KERNELS=VARIANT journal/kernels-first/launch.sh FLOCKSHIFT IMAGES TRACES RATE
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$0")/../../bench/guests.sh"
vms=(web1 web2 db1 db2) guest_cpus=1
make_job_disk <<< 'sleep infinity'
dev up --link "$4" --nodes 3 --hosts 2 > /dev/null
{
    echo 'name = "shop"'
    for vm in "${vms[@]}"; do describe_vm "$vm" "$vm.n2"; done
} > "$work/flock.toml"
fs import "$work/flock.toml" east > /dev/null
served=$(fs launch east:shop --disks-only)
for vm in "${vms[@]}"; do
    replay "$3/$vm.1.csv" "$(jq -r ".vms[] | select(.name == \"$vm\").disks[0].nbd_uri" <<< "$served")"
done
began=$EPOCHREALTIME
job=$(fs move east:shop west | jq -r .job)
echo "launched after $(since "$began") s, with $(dev status | jq .link.bytes) link bytes" \
    "and $(fs job show "$job" | jq .downtime_s) s of downtime"

#!/bin/bash
# Boots 64 clones of one disk on 8 hosts and 24 storage nodes, and prints who served how many MB.
#
#   HOT=caches|uncached|hosts|copies storm.sh FLOCKSHIFT IMAGES real|synthetic
#
# FLOCKSHIFT is built with ways.patch.
set -euo pipefail
bench=$(dirname "$(realpath "$0")")/../../bench
# shellcheck source=bench/guests.sh
source "$bench/guests.sh"
kind=$3

synth() { fs synth --seed 11 --data 1GB --boot-reads 1600 "$@" > /dev/null; }
boot() {
    if [ "$kind" = real ]; then
        awk -F, '$2 == "R" { print "read -q", $3, $4 }' "$bench/traces/web1-night1.csv" |
            qemu-io -r -f raw "$2" > "$work/boot$1.log"
        ! grep -q failed "$work/boot$1.log" || fail "a boot read failed"
    else
        synth boot flock0 vm0 "$2" --number "$1"
    fi
}

# The total MB that the nodes of a role have sent, the busiest's, and the busiest over the mean.
served() {
    dev status | jq -r ".nodes[] | select(.site == \"east\" and (.roles | index(\"$1\"))).metrics" |
        while read -r address; do
            curl -s --noproxy '*' "http://$address/metrics" |
                awk '/^flockshift_(site_served|lent)_bytes/ { sum += $2 } END { print sum / 1e6 }'
        done | awk '{ all += $1; if ($1 > most) most = $1 }
            END { printf "%.0f %.1f %.2f", all, most, all ? most * NR / all : 0 }'
}

dev up --nodes 24 --hosts 8 > /dev/null
if [ "$kind" = real ]; then
    printf 'name = "flock0"\n[[vm]]\nname = "vm0"\ndisks = [{ name = "root", image = "%s" }]\n' \
        "$images/web1.n1.raw" > "$work/flock.toml"
    fs import "$work/flock.toml" east > /dev/null
else
    synth import east flock0 --vms 1
fi
uris=() boots=()
for clone in {1..64}; do
    uris+=("$(fs launch east:flock0 --as "clone$clone" --disks-only | jq -r '.vms[0].disks[0].nbd_uri')")
done
began=$EPOCHREALTIME
for clone in "${!uris[@]}"; do
    boot "$clone" "${uris[clone]}" &
    boots+=($!)
done
for clone in "${boots[@]}"; do wait "$clone"; done
echo "$HOT $kind: $(since "$began") s, storage $(served storage), hosts $(served host)"

#!/bin/bash
# Snapshots and repeat moves of old, busy flocks, for each of some builds in turn.
#
#   cargo build --release --example busy
#   bench/busy.sh target/release/examples/busy 'CASE...' FLOCKSHIFT...
#
# A `launch` or `complete` is seconds from the request. `stored` is for each copy, before any collection.
# CHECKED=8TiB reads back every byte of the largest cases too, which takes about two hours of one core for each.
set -euo pipefail
busy=$1 cases=$2
shift 2

declare -A options=(
    [large]='--size 100GiB --idle --rate 100 --snapshots 3 --gap 10'
    [busier]='--size 100GiB --vms 60 --rate 500 --snapshots 2 --gap 4 --stay'
    [scattered]='--size 16GiB --vms 20 --change 0.001'
    [runs]='--size 16GiB --vms 20 --change 0.001 --run 256'
    [stored]='--size 16GiB --vms 1 --change 0.04'
    [stored-old]='--size 2GiB --vms 1 --age 30 --change 0.1'
    [night]='--size 1GiB --flocks 20 --vms 3 --age 20 --change 0.01 --rate 50 --gap 5'
)
for name in $cases; do
    read -ra words <<< "${options[$name]}"
    for flockshift in "$@"; do
        echo "$name $flockshift: $("$busy" "$flockshift" "${words[@]}" --checked "${CHECKED:-256GiB}" 2>&1 | tail -n 1)"
    done
done

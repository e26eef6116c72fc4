#!/bin/bash
# Moves a guest that writes its memory faster than the link carries it, and prints what the guest got
# done in each second: ten before the request, and then until ten after the move has ended or failed.
#
#   bench/live-outrun.sh FLOCKSHIFT IMAGES HEAP_MB RATE...
#
# READY is as for live-move.sh.
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$0")/guests.sh"
guest_cpus=1

dev up --nodes 3 --hosts 1 > /dev/null
make_job_disk <<JOB
exec python3 -uc '
import os
heap = [bytearray(1 << 18) for _ in range(4 * $3)]
while True:
    for piece in heap:
        piece[:] = os.urandom(len(piece))
        print("WROTE")'
JOB
{ echo 'name = "shop"' && describe_vm web1; } | sed s/2GiB/1GiB/ > "$work/flock.toml"
fs import "$work/flock.toml" east > /dev/null
fs copy east:shop west > /dev/null
await_lines "$(fs launch east:shop | jq -r '.vms[0].console')" WROTE 100
${READY:-true} "$work"

# The megabytes that the guest writes in each second, wherever it is.
watch_writes() {
    local before now
    while before=${now:-} now=$(find "$work/cluster" -path '*/consoles/*.log' -exec cat {} + | grep -ac WROTE); do
        [ -z "$before" ] || ((now < before)) || echo $(((now - before) / 4))
        sleep 1
    done
}

from=east to=west
for rate in "${@:4}"; do
    dev link set --link "$rate" > /dev/null
    watch_writes > "$work/writes" &
    sleep 10
    began=$EPOCHREALTIME
    outcome=$(fs move "$from:shop" "$to" --live 2> /dev/null | jq -c '{pause_ms, memory_bytes, error}') &&
        read -r from to <<< "$to $from"
    echo "$rate, after $(since "$began") s: $outcome"
    sleep 10
    kill $!
    xargs < "$work/writes"
done

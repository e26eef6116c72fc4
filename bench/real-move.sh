#!/bin/bash
# Boots six real Debian guests at east, moves them over a slow link, and shows that they are ready at
# west while the job still streams. Then exports the snapshot at west, with east dead.
#
#   bench/real-move.sh FLOCKSHIFT IMAGES [RATE]
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$0")/guests.sh"

# Prints when each VM in the reply on standard input became ready, counted from $1.
await_ready() {
    local name console waiting=()
    while read -r name console; do
        { await_lines "$console" FLOCK-READY && echo "  $name ready after $(since "$1") s"; } &
        waiting+=($!)
    done < <(jq -r '.vms[] | "\(.name) \(.console)"')
    for name in "${waiting[@]}"; do wait "$name"; done
}

export_sums() {
    fs export "$1" "$work/export" > /dev/null
    (cd "$work/export" && sha256sum ./*/*.raw)
    rm -r "$work/export"
}

dev up --link "${3:-6mbit}" > /dev/null
make_job_disk <<< 'sleep infinity'
{
    echo 'name = "shop"'
    for vm in web1 web2 app1 app2 db1 db2; do describe_vm "$vm"; done
} > "$work/flock.toml"
fs import "$work/flock.toml" east > /dev/null

echo "first boot, at east"
began=$EPOCHREALTIME
fs launch east:shop | await_ready "$began"

echo "move"
began=$EPOCHREALTIME
moved=$(fs move east:shop west --timeout 10m)
launched=$EPOCHREALTIME
job=$(jq -r .job <<< "$moved")
echo "  launched at west $(since "$began") s after the request, with $(dev status | jq .link.bytes) link bytes"
await_ready "$launched" <<< "$moved"
shown=$(fs job show "$job")
jq -r '"  the job is \(.state), with \(.bytes_remaining) of \(.logical_bytes) bytes to come"' <<< "$shown"
[ "$(jq -r .state <<< "$shown")" != 'done' ] || fail "the copy finished before the boots; use a slower link"
# The rest would only be waiting.
dev link set --link 1gbit > /dev/null
fs job wait "$job" | jq -r '"  \(.link_bytes) link bytes, \(.chunks_sent_again) chunks sent again, \(.downtime_s) s of downtime"'

fs stop west:shop --timeout 10m > /dev/null
snapshot=$(jq -r .snapshot <<< "$moved")
at_east=$(export_sums "east:shop@$snapshot")
dev status | jq '.nodes[] | select(.site == "east") | .pid' | xargs kill -9
[ "$(export_sums "west:shop@$snapshot")" = "$at_east" ] || fail "west's export differs from east's"
echo "west exports the same bytes as east did, with east dead"

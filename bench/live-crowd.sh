#!/bin/bash
# Moves many small idle guests live, there and back, with all flocks requested at once. Prints each
# round's pauses as the jobs report them.
#
#   bench/live-crowd.sh FLOCKSHIFT FLOCKS VMS
#
# READY is as for live-move.sh.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
flocks=$2 vms=$3
set -- "$1" "$("$here/../scripts/tiny-guest.sh")"
# shellcheck source=bench/guests.sh
source "$here/guests.sh"

dev up --nodes 3 --hosts 5 > /dev/null
cp "$images"/* "$work"
for flock in $(seq "$flocks"); do
    {
        echo "name = \"f$flock\""
        for vm in $(seq "$vms"); do sed "1,2d; s/\"tiny\"/\"vm$vm\"/" "$images/flock.toml"; done
    } > "$work/flock.toml"
    fs import "$work/flock.toml" east > /dev/null
    fs launch "east:f$flock" | jq -r '.vms[].console' >> "$work/consoles"
done
while read -r console; do await_lines "$console" FLOCK-READY; done < "$work/consoles"
${READY:-true} "$work"

for sites in 'east west' 'west east' 'east west'; do
    read -r from to <<< "$sites"
    began=$EPOCHREALTIME
    for flock in $(seq "$flocks"); do fs move "$from:f$flock" "$to" --live > "$work/moved-$flock" & done
    wait
    jq -cs --argjson took "$(since "$began")" '{running_s: $took, pause_ms: map(.pause_ms) | sort,
        memory_bytes: map(.memory_bytes) | add, errors: [.. | .error? | values]}' "$work"/moved-*
    jq -r .job "$work"/moved-* | xargs -n1 "$flockshift" job wait > /dev/null
done

#!/bin/bash
# Moves many small idle guests live, there and back, with all flocks requested at once. Prints each
# round's pauses as the jobs report them.
#
#   bench/live-crowd.sh FLOCKSHIFT FLOCKS VMS
#
#   BULK_MB=N   a copy of this much new data fills a link of 1 Gbit/s during each move
#   CROWDED=1   each host and its guests have one core, which they share with a storage node
#   MOVES=N     how many moves, by default three
#   OPTIONS and READY are as for live-move.sh.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
flocks=$2 vms=$3
set -- "$1" "$("$here/../scripts/tiny-guest.sh")"
# shellcheck source=bench/guests.sh
source "$here/guests.sh"

pid_of() { dev status | jq --arg name "$1" '.. | objects | select(.name == $name) | .pid'; }
# Runs a command with each host, and each storage node that is nothing else, and the core that it is to have.
for_crowded() {
    [ -n "${CROWDED:-}" ] || return 0
    for i in 1 2 3 4 5; do
        for node in "east-host-$i" "east-$((i + 5))"; do "$1" "$node" $((i % $(nproc))); done
        for node in "west-host-$i" "west-$((i + 5))"; do "$1" "$node" $(((i + 5) % $(nproc))); done
    done
}
# A node sizes its pools when it starts. It then gets every core back, so that its guests boot soon.
restart() {
    kill -KILL "$(pid_of "$1")" && sleep 0.1
    taskset -c "$2" "$flockshift" dev start "$1" --dir "$work/cluster" &> /dev/null
    confine "$1" "0-$(($(nproc) - 1))"
}
confine() {
    for pid in $(pid_of "$1") $(pgrep -P "$(pid_of "$1")"); do taskset -apc "$2" "$pid" &> /dev/null || :; done
}

dev up --nodes "$([ -n "${CROWDED:-}" ] && echo 10 || echo 3)" --hosts 5 ${BULK_MB:+--link 1gbit} > /dev/null
for_crowded restart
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

from=east to=west
for move in $(seq "${MOVES:-3}"); do
    if [ -n "${BULK_MB:-}" ]; then
        fs synth --seed "$move" --data "${BULK_MB}MB" import "$from" "flock$move" --vms 1 > /dev/null
    fi
    for_crowded confine
    [ -z "${BULK_MB:-}" ] || { bulk=$(fs copy "$from:flock$move" "$to" --detach | jq -r .job) && sleep 2; }
    began=$EPOCHREALTIME
    # shellcheck disable=SC2086
    for flock in $(seq "$flocks"); do fs move "$from:f$flock" "$to" --live ${OPTIONS:-} > "$work/moved-$flock" & done
    wait
    jq -cs --argjson took "$(since "$began")" '{running_s: $took, pause_ms: map(.pause_ms) | sort,
        memory_bytes: map(.memory_bytes) | add, errors: [.. | .error? | values]}' "$work"/moved-*
    jq -r .job "$work"/moved-* | xargs -n1 "$flockshift" job wait > /dev/null
    [ -z "${bulk:-}" ] || fs job wait "$bulk" > /dev/null
    read -r from to <<< "$to $from"
done

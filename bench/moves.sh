#!/bin/bash
# Runs one set of `flockshift bench` cases side by side, and prints a line for each.
#
#   bench/moves.sh FLOCKSHIFT single|few|many|night|memory [BENCH OPTION...]
#
# Columns: seconds to launch and to running and of downtime (median/worst), of a local boot, and to complete; link
# bytes over the minimum; link fill (moves+other traffic); reads that missed during the boot and after
# it (count, then median/p99 in round trips); chunks sent again; the busiest storage node over the
# mean; and the peak MB of any storage node and of any host.
set -euo pipefail
flockshift=$1 set=$2
shift 2
options=("$@")
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
names=()

start() {
    names+=("$1")
    "$flockshift" bench --json --together "$work" "${@:2}" "${options[@]}" \
        > "$work/$1.json" 2> "$work/$1.log" &
}

case $set in
single)
    for case in base-held repeat base-missing never-booted; do start "$case" --case "$case"; done
    for trouble in kill-storage kill-link kill-leader collection; do
        start "$trouble" --trouble "$trouble"
    done
    start slowed --case repeat --change 0.06 --trouble traffic
    ;;
few)
    start base-missing
    start base-shared --case base-shared
    start fast-link --case base-shared --link 1gbit
    start traffic --data 128MB --trouble traffic
    ;;
many)
    start twenty --flocks 20 --data 32MB --boot-reads 60 --link 200mbit --hosts 4
    start storm --case storm --flocks 50 --data 128MB --boot-reads 60 --nodes 10 --hosts 10
    ;;
night)
    start night --case night --flocks 200 --data 4MB --boot-reads 20 --hosts 8
    ;;
memory)
    start small --data 128MB --link 1gbit
    start large --data 1280MB --link 1gbit
    ;;
*)
    echo "there is no set $set" >&2
    exit 2
    ;;
esac
wait

status=0
for name in "${names[@]}"; do
    if [ ! -s "$work/$name.json" ]; then
        echo "$name FAILED: $(tail -n 2 "$work/$name.log" | cut -c 1-250)"
        status=1
        continue
    fi
    jq -r --arg name "$name" '
        def r: . * 100 | round / 100;
        def both: if .count == 1 then .worst | r else "\(.median | r)/\(.worst | r)" end;
        def misses: "\(.count)@\(.median | r)/\(.p99 | r)";
        def percent: . * 100 | round;
        "\($name) launch \(.time_to_launch_s | both) run \(.time_to_running_s | both)" +
        " down \(.downtime_s | both) local \(.local_boot_s | r) all \(.time_to_complete_s | round)" +
        " bytes \(.link_bytes / .minimum_bytes * 1000 | round / 1000)" +
        " fill \(.link_fill | percent)+\(.other_fill | percent)" +
        " miss \(.boot_misses | misses) \(.later_misses | misses) again \(.chunks_sent_again)" +
        " hot \(.busiest_node_ratio // 0 | r)" +
        " MB \(.node_peak_bytes / 1e6 | round)/\(.host_peak_bytes / 1e6 | round)"' "$work/$name.json"
done
exit $status

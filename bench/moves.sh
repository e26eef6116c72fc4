#!/bin/bash
# Runs one set of `flockshift bench` cases, each on its own cluster, and prints a line for each.
#
#   bench/moves.sh FLOCKSHIFT main|many|night|long|large|order|memory [BENCH OPTION...]
#
# Cases run in waves of up to four, which divide the cores, so that one's compression does not slow another's
# guests. A wave's clusters are set up together. Their moves then begin one at a time, each once the last
# one's VMs are running, and bytes are checked when all have ended. ONLY='a b' runs just those cases.
#
# Columns: seconds to launch, to running and of downtime (median/worst over flocks), of a local boot,
# and to the end; link bytes over the minimum; link fill (moves+other traffic); reads that missed
# during the boot and after it (count@median/p99 in round trips); chunks sent again; the busiest
# storage node over the mean; and the peak MB of any storage node and of any host.
set -euo pipefail
flockshift=$1 set=$2
shift 2
options=("$@")
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
names=()
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')

# Each argument is a case's name and its options.
wave() {
    local chosen=() words share own index together
    for words in "$@"; do
        [[ -n ${ONLY:-} && " $ONLY " != *" ${words%% *} "* ]] || chosen+=("$words")
    done
    together=$(mktemp -d -p "$work")
    for index in "${!chosen[@]}"; do
        read -ra words <<< "${chosen[index]}"
        names+=("${words[0]}")
        share=$((${#cores[@]} / ${#chosen[@]}))
        own=${cores[*]:index * share:share > 0 ? share : 1}
        taskset -c "${own// /,}" "$flockshift" bench --json --together "$together" "${words[@]:1}" "${options[@]}" \
            > "$work/${words[0]}.json" 2> "$work/${words[0]}.log" &
    done
    wait
}

case $set in
main)
    wave 'base-held --case base-held' 'base-shared --case base-shared' 'repeat --case repeat' \
        'slowed --case repeat --change 0.06 --trouble traffic'
    wave base-missing 'kill-storage --trouble kill-storage' 'kill-link --trouble kill-link' \
        'kill-leader --trouble kill-leader'
    wave 'never-booted --case never-booted' 'collection --trouble collection' 'traffic --data 128MB --trouble traffic'
    wave 'fast-link --case base-shared --link 1gbit'
    ;;
many)
    wave 'twenty --flocks 20 --data 32MB --boot-reads 60 --link 200mbit --hosts 4' \
        'storm --case storm --flocks 50 --data 128MB --boot-reads 60 --nodes 10 --hosts 10'
    ;;
night)
    wave 'night --case night --flocks 200 --data 4MB --boot-reads 20 --hosts 8'
    ;;
long)
    wave 'long --vms 4 --data 2560MB --own 0.7 --packages 0.1 --link 100mbit'
    ;;
large)
    wave 'large --vms 3 --data 8GB --squeeze 3 --boot-reads 1700 --link 1gbit'
    ;;
order)
    wave 'order --case night --flocks 30 --vms 3 --data 32MB --boot-reads 20 --link 50mbit'
    ;;
memory)
    wave 'small --data 128MB --link 1gbit' 'large --data 1280MB --link 1gbit'
    ;;
*)
    echo "there is no set $set" >&2
    exit 2
    ;;
esac

status=0
echo "case launch run down local end bytes fill boot-miss later-miss again hot MB"
for name in "${names[@]}"; do
    if [ ! -s "$work/$name.json" ]; then
        echo "$name FAILED: $(tail -n 1 "$work/$name.log" | cut -c 1-120)"
        status=1
        continue
    fi
    jq -r --arg name "$name" '
        def r: . * 100 | round / 100;
        def both: if .count == 1 then .worst | r else "\(.median | r)/\(.worst | r)" end;
        def misses: "\(.count)@\(.median | r)/\(.p99 | r)";
        def percent: . * 100 | round;
        [
            $name, (.time_to_launch_s, .time_to_running_s, .downtime_s | both), (.local_boot_s | r),
            (.time_to_complete_s | round), (.link_bytes / .minimum_bytes * 1000 | round / 1000),
            "\(.link_fill | percent)+\(.other_fill | percent)", (.boot_misses, .later_misses | misses),
            .chunks_sent_again, (.busiest_node_ratio // 0 | r),
            "\(.node_peak_bytes / 1e6 | round)/\(.host_peak_bytes / 1e6 | round)",
            (.late_misses | select(.count > 0) | "fifth-minute \(misses)"),
            (.job_s | select(.count > 1) | "jobs-median/mean/worst \(.median | r)/\(.mean | r)/\(.worst | r)"),
            (.written_bytes | select(. > 0) | "written-MB \(. / 1e6 | r)")
        ] | join(" ")' "$work/$name.json"
done
exit $status

#!/usr/bin/env bash
# Measures two running sites, east and west, whose hosts have start-hook.sh. docs/scale.md has the steps.
#
#   measure.sh collect                 gather what the hosts report, until killed
#   measure.sh idle SECONDS
#   measure.sh import VMS FLOCK...     import flocks at east, one after another
#   measure.sh record FLOCK...         boot flocks at east, so that they have boot profiles
#   measure.sh move FLOCK...           move them all at once
#   measure.sh storm STORM CLONES FLOCK...   the same, while clones of STORM boot at west as it arrives
#   measure.sh local FLOCK             boot it from plain files at west
#   measure.sh check FLOCK PARTS       read every byte at west
#   measure.sh repair SITE NODE        remove a dead node, and wait for three copies again
#
# $RESULTS is a folder for the results. Its file `nodes` is the input of sample.sh.
set -euo pipefail
shopt -s inherit_errexit
here=$(dirname "$(realpath "$0")")
# shellcheck source=bench/sites/worlds.sh
source "$here/worlds.sh"
cd "$RESULTS"
run=$(date +%H%M%S)-$1
mkdir -p reports "$run"

now() { date +%s.%N; }
sample() { "$here/sample.sh" <nodes >"$run/$1.json"; }
roles() { for table in roles steps; do jq -cs -f "$here/$table.jq" "$run/$1.json" "$run/$2.json"; done; }
vms() { flockshift show "$1" --json | jq '.vms | length'; }
reports() { find reports -type f -newer "$run/start" -size +0 "$@"; }
# COUNT: waits for that many reports, and fails if any is an error or a move has failed.
await() {
  until (($(reports | wc -l) >= $1)); do
    if [[ -e $run/failed ]]; then exit 1; fi
    sleep 0.5
  done
  reports -exec cat {} + >"$run/reports.json"
  if grep -m3 '"error"' "$run/reports.json" >&2; then exit 1; fi
}
begin() {
  sample before
  touch "$run/start"
  start=$(now)
}
finish() {
  sample after
  roles before after
}
# PATTERN: sums up the boots of the flocks that match.
boots() {
  jq -cs --arg pattern "$1" --argjson start "$start" 'def at($share): .[length * $share | floor];
    map(select(.flock | test($pattern))) | select(length > 0)
    | (group_by(.flock) | map((map(.running_at) | max) - $start) | sort) as $running
    | ([.[].latencies_us[]] | sort) as $reads
    | {boots: $pattern, vms: length, first_vm_started_s: ((map(.started_at) | min) - $start),
       last_vm_started_s: ((map(.started_at) | max) - $start),
       running_s: {median: ($running | at(0.5)), worst: $running[-1]}, local_boot_s: (map(.local_boot_s) | max),
       waited_s: (map(.latencies_us | add / 1e6) | sort | {median: at(0.5), worst: .[-1]}),
       reads_by_trips: ($reads | group_by([. / 80000 | floor, 4] | min) | map({"\([.[0] / 80000 | floor, 4] | min)": [length, (add / 1e6 | round)]}) | add),
       read_ms: {median: ($reads | at(0.5) / 1000), p99: ($reads | at(0.99) / 1000), worst: ($reads[-1] / 1000)}}' \
    "$run/reports.json"
}
# Logs the time and the bytes that west's link nodes have received, every two seconds.
watch_link() {
  while :; do
    grep '^west.*link' nodes | "$here/sample.sh" 2>/dev/null | jq -r --argjson start "$start" '[
      (map(.time) | add / length - $start), ([.[] | to_entries[] | select(.key | startswith("link_received_bytes")) | .value] | add),
      (map(.link_window_bytes) | max), (map(.link_queue_seconds) | max)] | @csv' >>"$run/link.csv"
    sleep 2
  done
}

record() {
  local flock count=0
  begin
  for flock; do
    flockshift launch "east:$flock" --disks-only >/dev/null &
    count=$((count + $(vms "east:$flock")))
  done
  await "$count"
  boots .
}

storm() {
  local storm=$1 clones=$2 flock job count=0
  shift 2
  for flock; do count=$((count + $(vms "east:$flock"))); done
  if ((clones)); then
    count=$((count + clones * $(vms "east:$storm")))
    flockshift snapshot "east:$storm@storm" >/dev/null
  fi
  begin
  watch_link &
  # shellcheck disable=SC2064
  trap "kill $!" EXIT
  for flock; do
    flockshift move "east:$flock" west --disks-only --json >"$run/job-$flock.json" || touch "$run/failed" &
  done
  if ((clones)); then
    flockshift copy "east:$storm@storm" west --detach --json >"$run/job-$storm.json"
    for clone in $(seq "$clones"); do
      flockshift launch "west:$storm@storm" --as "clone$clone-$storm" --disks-only >/dev/null &
    done
  fi
  await "$count"
  sample running
  boots '^(default/)?flock'
  boots clone
  roles before running
  for job in $(jq -r .job "$run"/job-*.json); do flockshift job wait "$job" --json; done >"$run/ended.json"
  jq -cs --argjson start "$start" '{complete_s: (now - $start), link_bytes: (map(.link_bytes) | add),
    chunks: (map(.chunks_sent) | add), again: (map(.chunks_sent_again) | add), downtime_s: (map(.downtime_s) | max)}' "$run/ended.json"
  finish
}

case $1 in
collect)
  # shellcheck disable=SC2016
  exec socat -u "TCP-LISTEN:${COLLECTOR#*/},bind=${COLLECTOR%/*},fork,reuseaddr,backlog=2048" \
    'SYSTEM:cat >part.$$ && mv part.$$ "$(mktemp reports/XXXXXXXX)"'
  ;;
idle)
  begin
  sleep "$2"
  finish
  ;;
import)
  begin
  for flock in "${@:3}"; do
    read -ra options < <(world "${flock##*[!0-9]}")
    flockshift synth "${options[@]}" import east "$flock" --vms "$2" >/dev/null
  done
  jq -nc --argjson start "$start" '{import_s: (now - $start)}'
  finish
  ;;
record) record "${@:2}" ;;
move) storm none 0 "${@:2}" ;;
storm) storm "${@:2}" ;;
local)
  begin
  flockshift launch "west:$2" --as "local-$2" --disks-only >/dev/null
  await "$(vms "west:$2")"
  boots local
  ;;
check)
  snapshot=$(flockshift show "west:$2" --json | jq -r 'last(.snapshots[].name | select(startswith("move-")))')
  begin
  for part in $(seq 0 $(($3 - 1))); do
    flockshift launch "west:$2@$snapshot" --as "check${part}of$3-$2" --disks-only >/dev/null
  done
  await $(($3 * $(vms "west:$2")))
  jq -cs --argjson start "$start" '{checked_bytes: (map(.checked_bytes) | add), seconds: (now - $start)}' "$run/reports.json"
  ;;
repair)
  begin
  flockshift node remove "$2" "$3" --force >/dev/null
  until flockshift status "$2" --json | jq -e '.healthy and (.rebalancing | not)' >/dev/null; do sleep 1; done
  jq -nc --argjson start "$start" '{repaired_s: (now - $start)}'
  finish
  ;;
*) exit 2 ;;
esac

#!/usr/bin/env bash
# Measures two running sites, east and west, whose hosts have the three hooks in this folder. docs/scale.md has the steps.
#
#   measure.sh collect                 gather what the hosts report, until killed
#   measure.sh idle SECONDS
#   measure.sh import VMS FLOCK...     import flocks at east, one after another
#   measure.sh record FLOCK...         boot flocks at east, so that they have boot profiles. CLONE=FLOCK boots a clone
#   measure.sh local FLOCK             boot it from plain files at west
#   measure.sh move FLOCK...           move them all at once
#   measure.sh storm STORM CLONES FLOCK...   the same, while clones of STORM boot at west as it arrives
#   measure.sh change FLOCK NIGHT [ROUND]   move it back to east, where its guests write that night's changes and
#                                      then scattered blocks. In rounds 1, 2 and so on they write only the blocks
#   measure.sh repeat FLOCK [EVERY]    then move it under those writers, and count their writes at west.
#                                      With EVERY, in seconds, `protect` has kept it warm
#   measure.sh crowd FLOCKS VMS        boot small real guests at east
#   measure.sh live FLOCKS [BULK]      move those live, all at once, while BULK is copied
#   measure.sh verify FLOCK            check every copy of every chunk at west
#   measure.sh check FLOCK PARTS       read every byte at west
#   measure.sh repair SITE NODE        remove a dead node, and wait for three copies again
#
#   RESULTS             a folder for the results. Its file `nodes` is the input of sample.sh
#   LINK_MBIT, TRIP_MS  the link's rate and round trip, for fill and floors
#   UNTIL=running       do not wait for moves to complete
#   TROUBLE, TROUBLE_S  a command to run that long after the moves are requested, such as one that kills a node
#   GUEST               what scripts/tiny-guest.sh printed, if this machine cannot run it
set -euo pipefail
shopt -s inherit_errexit
here=$(dirname "$(realpath "$0")")
# shellcheck source=bench/sites/worlds.sh
source "$here/worlds.sh"
cd "$RESULTS"
run=$(date +%H%M%S)-$1 night=1 round=0
mkdir -p reports "$run"
# Ends the background jobs and their commands, which would keep this script's output open.
end_jobs() {
  local job
  for job in $(jobs -p); do { echo "$job" && pgrep -P "$job"; } | xargs kill 2>/dev/null || :; done
}
trap end_jobs EXIT

# Prints a line of JSON, to three decimals, and keeps it with the run.
say() { jq -c 'walk(if type == "number" then . * 1000 | round / 1000 else . end)' | tee -a "$run/summary.json"; }
since() { jq -n "$EPOCHREALTIME - $start"; }
sample() { "$here/sample.sh" <nodes >"$run/$1.json"; }
# FROM TO: tables each role's work and each step of a fetch, and prints the processor time of all nodes.
roles() {
  for table in roles steps; do jq -cs -f "$here/$table.jq" "$run/$1.json" "$run/$2.json"; done >"$run/roles-$2.json"
  jq -s --arg until "$2" 'map(select(.group)) | {$until, nodes: (map(.nodes) | add), cpu_s: (map(.all_cpu_s) | add),
    by_role: (map({(.group): .all_cpu_s}) | add)}' "$run/roles-$2.json" | say
}
vms() { flockshift show "$1" --json | jq '.vms | length'; }
moved_snapshot() { flockshift show "west:$1" --json | jq -r 'last(.snapshots[].name | select(startswith("move-")))'; }
reports() { find reports -type f -size +0 "$@"; }
# COUNT: waits for that many reports, and fails if any is an error or a move has failed.
await() {
  until (($(reports | wc -l) >= $1)); do
    if [[ -e $run/failed ]]; then exit 1; fi
    sleep 0.2
  done
  reports -exec cat {} + >"$run/reports.json"
  if grep -m3 '"error"' "$run/reports.json" >&2; then exit 1; fi
}
clear_reports() {
  find reports -type f -delete
  echo "$night $round" >tonight
}
begin() {
  sample before
  clear_reports
  start=$EPOCHREALTIME
}
finish() {
  sample after
  roles before after
}
# NAME PATTERN
boots() {
  jq -s --arg name "$1" --arg pattern "$2" --argjson start "$start" --argjson trip_us "${TRIP_MS:-80}000" \
    -f "$here/boots.jq" "$run/reports.json" | say
}
# Logs the time, and the bytes that west's link nodes have received: in all, and as bulk.
sample_link() {
  grep '^west.*link' nodes | PATIENCE_S=1 "$here/sample.sh" | jq -c --argjson start "${start:-0}" \
    --argjson nodes "$(grep -c '^west.*link' nodes)" '
    def sum($key): [.[] | to_entries[] | select(.key | test($key)) | .value] | add // 0;
    select(length == $nodes) | [.[0].time - $start, sum("^link_received_bytes"), sum("^link_received_bytes.*bulk")]' >>"$run/link.json"
}
watch_link() {
  sample_link
  while sleep 1; do sample_link; done &
  watcher=$!
}
# NAME ARGUMENT...: runs a command that starts a job, and notes when the job has ended.
follow() {
  local job=$run/job-$1.json
  flockshift "${@:2}" --json >"$job" &&
    flockshift job wait "$(jq -r .job "$job")" --json | jq --argjson start "$start" '.complete_s = now - $start' >"$run/ended-$1.json" &&
    return
  cat "$job" "$run/ended-$1.json" >&2 || :
  touch "$run/failed"
  return 1
}
# PID...: waits for those `follow`s, and sums up their jobs.
complete() {
  for job; do wait "$job"; done
  kill "$watcher"
  sample_link
  jq -s '{complete_s: (map(.complete_s) | max), link_bytes: (map(.link_bytes) | add), chunks: (map(.chunks_sent) | add),
    again: (map(.chunks_sent_again) | add), downtime_s: (map(.downtime_s) | max)}' "$run"/ended-*.json | tee "$run/jobs.json" | say
  jq -s --argjson complete "$(jq .complete_s "$run/jobs.json")" --argjson rate $((${LINK_MBIT:-10000} * 125000)) \
    -f "$here/fill.jq" "$run/link.json" | say
  finish
}

record() {
  local flock count=0 clone
  begin
  for flock; do
    clone=()
    if [[ $flock == *=* ]]; then clone=(--as "${flock%=*}"); fi
    count=$((count + $(vms "east:${flock#*=}")))
    flockshift launch "east:${flock#*=}" "${clone[@]}" --disks-only >/dev/null || touch "$run/failed" &
  done
  await "$count"
  boots recorded .
}

# STORM CLONES FLOCK...: after their first night, flocks have writers, which report too.
storm() {
  local storm=$1 clones=$2 flock count=0 jobs=() force=()
  shift 2
  for flock; do count=$((count + $(vms "east:$flock"))); done
  if ((night > 1)); then force=(--force) count=$((2 * count)); fi
  if ((clones)); then
    count=$((count + clones * $(vms "east:$storm")))
    flockshift snapshot "east:$storm@storm" >/dev/null
  fi
  begin
  for flock; do
    follow "$flock" move "east:$flock" west --disks-only "${force[@]}" &
    jobs+=($!)
  done
  if [[ -v TROUBLE ]]; then sleep "${TROUBLE_S:-5}" && $TROUBLE & fi
  watch_link
  if ((clones)); then
    # Repeating the request gives the same job.
    local copy=(copy "east:$storm@storm" west --detach --request-id "$run")
    flockshift "${copy[@]}" >/dev/null
    follow "$storm" "${copy[@]}" &
    jobs+=($!)
    for clone in $(seq "$clones"); do
      flockshift launch "west:$storm@storm" --as "clone$clone-$storm" --disks-only >/dev/null || touch "$run/failed" &
    done
  fi
  await "$count"
  sample running
  boots moved '^(?!.*clone)'
  boots clones clone
  roles before running
  if [[ ${UNTIL:-} != running ]]; then complete "${jobs[@]}"; fi
}

repeat() {
  local flock=$1 every=${2:-} count
  read -r night round <tonight
  count=$(vms "east:$flock")
  if ((round == 0)); then await "$count"; fi
  if [[ $every ]]; then
    flockshift protect "east:$flock" west --every "${every}s" >/dev/null
    # Until a whole copy has fitted in an interval, and then for more than one.
    until flockshift show "west:$flock" --json | jq -e ".protection | (.snapshot // \"\" | startswith(\"auto\")) and .age_s < $every" >/dev/null; do sleep 0.5; done
    sleep $((every * 3 / 2))
    flockshift show "west:$flock" --json | jq '{standby_age_s: .protection.age_s}' | say
  else
    sleep 10
  fi
  storm none 0 "$flock"
  if [[ $every ]]; then flockshift protect "west:$flock" --off >/dev/null; fi

  mv "$run/reports.json" "$run/writers.json"
  clear_reports
  flockshift launch "west:$flock@$(moved_snapshot "$flock")" --as "kept-$flock" --disks-only >/dev/null
  await "$count"
  flockshift stop "west:kept-$flock" --force >/dev/null
  flockshift rm "west:kept-$flock" --yes >/dev/null
  # A write that was not answered may have been made.
  jq -s 'map(select(.writes)) | group_by(.vm) | map(map(.writes))
    | {acknowledged_writes: (map(.[0]) | add), wrong_disks: (map(select(.[1] - .[0] | IN(0, 1) | not)) | length)}' \
    "$run/writers.json" "$run/reports.json" | say | tee /dev/stderr | jq -e '.wrong_disks == 0' >/dev/null
}

crowd() {
  local guest=${GUEST:-$("$here/../../scripts/tiny-guest.sh")} work=$run/guest
  cp -r "$guest" "$work"
  {
    echo 'name = "crowd"'
    for vm in $(seq "$2"); do sed "1,2d; s/\"tiny\"/\"vm$vm\"/" "$guest/flock.toml"; done
  } >"$work/flock.toml"
  flockshift import "$work/flock.toml" east >/dev/null
  rm -r "$work"
  # One at a time, so that each launch sees which hosts the last one filled.
  for flock in $(seq "$1"); do flockshift launch east:crowd --as "crowd$flock" >/dev/null; done
}

live() {
  local flock jobs=() stops=()
  begin
  watch_link
  if [[ ${2:-} ]]; then
    flockshift copy "east:$2" west --detach >/dev/null
    sleep 15
  fi
  local asked
  asked=$(since)
  for flock in $(seq "$1"); do
    { flockshift move "east:crowd$flock" west --live --json || :; } >"$run/live-$flock.json" &
    jobs+=($!)
  done
  wait "${jobs[@]}"
  jq -s --argjson asked "$asked" --argjson ended "$(since)" --slurpfile link "$run/link.json" '
    ($link | map(select(.[0] >= $asked)) | [first, last]) as [$from, $to]
    | {guests: (map(.vms // [] | length) | add), running_s: ($ended - $asked), pause_ms: (map(.pause_ms) | sort),
       memory_bytes: (map(.memory_bytes) | add), link_mb_s: ((($to[1] - $from[1]) / ($to[0] - $from[0]) / 1e6)? // null),
       errors: ([.. | .error? | values] | unique)}' "$run"/live-*.json | say
  # Only a guest that runs and has its disk answers the power button.
  for flock in $(seq "$1"); do
    flockshift stop "west:crowd$flock" --timeout 40s >/dev/null &
    stops+=($!)
  done
  for job in "${stops[@]}"; do wait "$job"; done
  jq -n "{shut_down: $1}" | say
}

case $1 in
collect)
  clear_reports
  exec "$here/collect.py" "$COLLECTOR"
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
  jq -n "{import_s: $(since)}" | say
  finish
  ;;
record | storm | repeat | crowd | live) "$@" ;;
move) storm none 0 "${@:2}" ;;
change)
  night=$3 round=${4:-0}
  begin
  flockshift job wait "$(flockshift move "west:$2" east --disks-only --json | jq -r .job)" >/dev/null
  jq -n "{back_s: $(since)}" | say
  ;;
local)
  begin
  flockshift launch "west:$2" --as "local-$2" --disks-only >/dev/null
  await "$(vms "west:$2")"
  boots local .
  ;;
verify)
  start=$EPOCHREALTIME
  flockshift verify "west:$2@$(moved_snapshot "$2")" --json | jq --argjson start "$start" '.seconds = now - $start' | say
  ;;
check)
  snapshot=$(moved_snapshot "$2")
  begin
  for part in $(seq 0 $(($3 - 1))); do
    flockshift launch "west:$2@$snapshot" --as "check${part}of$3-$2" --disks-only >/dev/null
  done
  await $(($3 * $(vms "west:$2")))
  jq -s "{checked_bytes: (map(.checked_bytes) | add), seconds: $(since)}" "$run/reports.json" | say
  ;;
repair)
  begin
  flockshift node remove "$2" "$3" --force >/dev/null
  until flockshift status "$2" --json | jq -e '.healthy and (.rebalancing | not)' >/dev/null; do sleep 1; done
  jq -n "{repaired_s: $(since)}" | say
  finish
  ;;
*) exit 2 ;;
esac

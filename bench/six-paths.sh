#!/bin/bash
# One small run of each path that a fix may slow down, as one line of JSON. Run two builds in turn.
#
# usage: bench/six-paths.sh FLOCKSHIFT
set -euo pipefail
binary=$(realpath "${1:?usage: $0 FLOCKSHIFT}")
work=$(mktemp -d)
trap '"$binary" dev down --dir "$work/dev" &> /dev/null; rm -r "$work"' EXIT

moved() {
  "$binary" bench --json --case "$@" 2> /dev/null |
    jq --arg name "$1" '{($name + "_running_s"): .time_to_running_s.worst, ($name + "_complete_s"): .time_to_complete_s}'
}

on_a_disk() {
  export FLOCKSHIFT_CONFIG=$work/dev/config.toml
  printf 'name = "io"\n[[vm]]\nname = "vm"\ndisks = [{ name = "d", size = "1GiB" }]\n' > "$work/flock.toml"
  "$binary" dev up --dir "$work/dev" --nodes 3 --hosts 1 &> /dev/null
  "$binary" import "$work/flock.toml" east &> /dev/null
  uri=$("$binary" launch east:io --disks-only --json | jq -r '.vms[0].disks[0].nbd_uri')
  write=(fio --name=job --ioengine=nbd --uri="$uri" --rw=randwrite --bs=4k --refill_buffers --time_based
    --output-format=json --output="$work/job.json")
  "${write[@]}" --runtime=4 --fsync=1 > /dev/null
  jq '{flushed_writes_per_s: .jobs[0].write.iops}' "$work/job.json"

  "${write[@]}" --runtime=6 --rate_iops=1000 > /dev/null &
  for _ in 1 2 3 4 5; do
    sleep 1
    began=$EPOCHREALTIME
    "$binary" snapshot east:io > /dev/null
    jq -n "$EPOCHREALTIME - $began"
  done | jq -s '{busy_snapshot_s: sort[2]}'
  wait
  "$binary" dev down --dir "$work/dev" &> /dev/null
}

{
  moved base-missing --vms 8 --data 64MB
  moved repeat --vms 8 --data 64MB
  moved storm --flocks 50 --vms 4 --data 16MB
  (on_a_disk)
  "$(dirname "$0")/live-crowd.sh" "$binary" 1 4 2> /dev/null | jq -s '{live_pause_ms: map(.pause_ms[0]) | sort[1]}'
} | jq -cs 'add | map_values(. * 1000 | round / 1000)'

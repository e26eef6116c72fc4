#!/usr/bin/env bash
# Runs the same import, move and boot storm on local clusters of several sizes, and prints a CSV row
# for each. Every boot read is checked, and so is every byte of the moved flock.
#   sweep.sh BINARY NODES-PER-SITE...
# Hundreds of nodes that sync to one disk measure only that disk, so set TMPDIR to a tmpfs.
# To compare two builds, give both the same SEED, and as GUESTS the same binary to boot and check with.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
binary=$(realpath "$1")
shift
vms=${VMS:-20} clones=${CLONES:-5} link=${LINK:-1gbit} guests=${GUESTS:-$binary}
move_seed=${SEED:-1}
storm_seed=$((move_seed + 1000))
read -ra world <<<"${WORLD:---data 100MB --bases 2 --own 0.033 --packages 0.03 --boot-reads 200}"

now() { date +%s.%N; }
since() { jq -n "$(now) - $1"; }
synth() { "$binary" synth --seed "$1" "${world[@]}" "${@:2}"; }
disks() { jq -r '.flock as $flock | .vms[] | "\($flock) \(.name) \(.disks[0].nbd_uri)"'; }
# SEED ACTION OPTION...: runs an action on each disk listed on standard input, all at once.
on_disks() {
  TOKIO_WORKER_THREADS=1 RAYON_NUM_THREADS=1 xargs -P0 -L1 sh -c '"$@" | jq -c "del(.latencies_us)"; exit 0' - \
    "$guests" synth --seed "$1" "${world[@]}" "${@:2}"
}
# COUNT START: the seconds from START to the last boot read, if all COUNT boots succeeded.
running_after() { jq -es "select(length == $1) | (map(.running_at) | max) - $2"; }
sample() {
  "$binary" dev status --dir "$dir" | jq -r '.nodes[] | "\(.name) \(.roles | join("+")) \(.metrics)"' | "$here/sample.sh" >"$dir/$1.json"
}

measure() (
  nodes=$1
  dir=$(mktemp -d)
  trap '"$binary" dev down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
  export FLOCKSHIFT_CONFIG=$dir/config.toml

  start=$(now)
  "$binary" dev up --dir "$dir" --nodes "$nodes" --hosts 4 --link-nodes 4 --link "$link" >/dev/null
  form=$(since "$start")
  sleep 5
  sample formed
  sleep 10
  sample idle

  start=$(now)
  synth "$move_seed" import east flock0 --vms "$vms" >/dev/null
  import=$(since "$start")
  "$binary" launch east:flock0 --disks-only --json | disks | on_disks "$move_seed" boot >/dev/null
  synth "$storm_seed" import east flock1 --vms "$vms" >/dev/null
  "$binary" launch east:flock1 --disks-only --json | disks | on_disks "$storm_seed" boot >/dev/null
  "$binary" snapshot east:flock1@storm >/dev/null

  sample before
  start=$(now)
  "$binary" move east:flock0 west --disks-only --json >"$dir/move.json"
  move=$(disks <"$dir/move.json" | on_disks "$move_seed" boot --number 1 | running_after "$vms" "$start")
  "$binary" job wait "$(jq -r .job "$dir/move.json")" >/dev/null
  complete=$(since "$start")
  sample moved

  start=$(now)
  job=$("$binary" copy east:flock1@storm west --detach --json | jq -r .job)
  storm=$(for clone in $(seq "$clones"); do
    "$binary" launch west:flock1@storm --as "c$clone-1" --disks-only --json | disks |
      on_disks "$storm_seed" boot --number "$clone" &
  done | running_after $((vms * clones)) "$start")
  "$binary" job wait "$job" >/dev/null
  sample after
  bytes=$(disks <"$dir/move.json" | on_disks "$move_seed" check | jq -es "select(length == $vms) | map(.checked_bytes) | add")

  # A synthetic disk is two thirds data.
  rate=$(jq -n "$bytes / 1.5e6 / $import")
  jq -rs --argjson times "[$((2 * nodes)), $form, $rate, $move, $complete, $storm]" -f "$here/sweep.jq" \
    "$dir"/{formed,idle,before,moved,after}.json
)

echo "nodes,form_s,import_mb_s,move_running_s,move_complete_s,storm_running_s,idle_cpu_percent,idle_rss_mib,\
catalog_commits,catalog_reads,storage_connections,link_connections,storage_peak_mib,link_peak_mib,\
move_cpu_s,storm_served_max_over_mean"
for nodes in "$@"; do measure "$nodes"; done

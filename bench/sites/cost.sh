#!/usr/bin/env bash
# Prints what each step of a flock's life costs on a local cluster: processor seconds, calls by
# method and questions by kind for each site and role.
#   cost.sh BINARY NODES-PER-SITE [STEP...]
# The steps after the import are `move`, `again` (an import of the next night), `verify`, `gc`,
# `wipe` (a node returns empty) and `lose` (a node is removed). Set TMPDIR to a tmpfs.
set -euo pipefail
binary=$(realpath "$1") nodes=$2
shift 2
vms=${VMS:-20} link=${LINK:-10gbit}
read -ra world <<<"${WORLD:---data 500MB --bases 2 --own 0.033 --packages 0.03 --boot-reads 400}"
dir=$(mktemp -d)
trap '"$binary" dev down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
export FLOCKSHIFT_CONFIG=$dir/config.toml

now() { date +%s.%N; }
synth() { "$binary" synth "${world[@]}" "$@"; }
disks() { jq -r '.flock as $flock | .vms[] | "\($flock) \(.name) \(.disks[0].nbd_uri)"'; }
on_disks() { TOKIO_WORKER_THREADS=1 RAYON_NUM_THREADS=1 xargs -P0 -L1 "$binary" synth "${world[@]}" "$@" >/dev/null; }
# Prints `SITE-ROLE NAME VALUE` for each node.
sample() {
  local group pid metrics ticks
  ticks=$(getconf CLK_TCK)
  "$binary" dev status --dir "$dir" |
    jq -r '.nodes[] | select(.pid) | "\(.name | split("-")[0])-\(if any(.roles[]; . == "link") then "link" elif any(.roles[]; . == "host") then "host" else "storage" end) \(.pid) \(.metrics)"' |
    while read -r group pid metrics; do
      curl -fsS "http://$metrics/metrics" | awk -v group="$group" -v ticks="$ticks" '
        FILENAME != "-" { print group, "cpu_seconds", ($14 + $15) / ticks }
        /^flockshift_(rpc_answered|site_questions|link_chunks|link_received)/ { print group, $0 }' "/proc/$pid/stat" -
    done
}
last_node() {
  "$binary" dev status --dir "$dir" |
    jq -r 'last(.nodes[] | select(.pid and .roles == ["storage"] and (.name | startswith("east")))) | "\(.name) \(.pid) \(.data_dir)"'
}

step_import() { synth import east flock0 --vms "$vms" >/dev/null; }
step_again() { synth --night 2 import east flock1 --vms "$vms" >/dev/null; }
step_move() {
  local start
  start=$(now)
  "$binary" move east:flock0 west --disks-only --json >"$dir/move.json"
  disks <"$dir/move.json" | on_disks boot --number 1
  echo "running after $(jq -n "$(now) - $start") s"
  "$binary" job wait "$(jq -r .job "$dir/move.json")" >/dev/null
}
step_verify() { "$binary" verify "$snapshot" >/dev/null; }
step_gc() { "$binary" gc east >/dev/null; }
step_lose() {
  local name pid data
  read -r name pid data < <(last_node)
  kill -9 "$pid"
  until "$binary" node remove east "$name" --force >/dev/null 2>&1; do sleep 1; done
  until "$binary" status east --json | jq -e '.healthy and (.rebalancing | not)' >/dev/null; do sleep 1; done
}
step_wipe() {
  local name pid data
  read -r name pid data < <(last_node)
  kill -9 "$pid"
  sleep 0.2
  rm -r "$data"
  "$binary" dev start "$name" --dir "$dir" >/dev/null
  until "$binary" status east --json | jq -e .healthy >/dev/null; do sleep 0.2; done
}

measure() {
  echo "== $1"
  sample >"$dir/before"
  local start
  start=$(now)
  "step_$1"
  echo "done after $(jq -n "$(now) - $start") s"
  # Offers between owners trail the writes.
  sleep "${SETTLE:-11}"
  sample >"$dir/after"
  awk '{ sub("flockshift_", "", $2); sum[$1 " " $2] += FILENAME ~ /after$/ ? $3 : -$3 }
    END { for (key in sum) if (sum[key] >= (key ~ /cpu/ ? 0.5 : 1000)) printf "%s %.0f\n", key, sum[key] }' \
    "$dir/before" "$dir/after" | sort
}

"$binary" dev up --dir "$dir" --nodes "$nodes" --hosts 2 --link-nodes "${LINK_NODES:-4}" --link "$link" >/dev/null
measure import
"$binary" launch east:flock0 --disks-only --json | disks | on_disks boot
snapshot=east:flock0@booted
"$binary" snapshot "$snapshot" >/dev/null
for step in "$@"; do measure "$step"; done

#!/bin/bash
# lost.sh BINARY RATE SEED [booted]: six clones replay a real Debian boot while they arrive.
# With `booted` the source has recorded another night's boot. Prints seconds to running, and MB by then.
set -euo pipefail
flockshift=$1 rate=$2 dir=$(mktemp -d) traces=${TRACES:-bench/traces}
export FLOCKSHIFT_CONFIG=$dir/config.toml
dev() { "$flockshift" --json dev "$@" --dir "$dir"; }
trap 'dev down >/dev/null; rm -r "$dir"' EXIT
synth=("$flockshift" synth --seed "$3" --data "${DATA:-1GB}" --bases 2 --own 0.033 --packages 0.03)
boot() { jq -r '.flock as $flock | .vms[] | "\($flock) \(.name) \(.disks[0].nbd_uri)"' | xargs -P0 -L1 "${synth[@]}" boot --trace "$traces/$1" >/dev/null; }
since() { jq -n "$EPOCHREALTIME - $began | . * 10 | round / 10"; }
dev up --nodes 4 --hosts 2 >/dev/null
"${synth[@]}" import east flock0 --vms 6 >/dev/null
if [ "${4:-}" ]; then "$flockshift" launch east:flock0 --disks-only --json | boot web1-night1.csv; fi
dev link set --link "$rate" >/dev/null
began=$EPOCHREALTIME
"$flockshift" move east:flock0 west --disks-only --json | tee "$dir/move.json" | boot web1-night2.csv
echo "running $(since) MB $(($(dev status | jq .link.bytes) / 1000000))"

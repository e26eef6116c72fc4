#!/bin/bash
# held.sh stage BINARY | held.sh run BINARY RATE CORES: a copy of twelve clones whose base the destination holds.
set -euo pipefail
step=$1 flockshift=$2 dir=${DIR:?a folder for the cluster}
export FLOCKSHIFT_CONFIG=$dir/config.toml
dev() { "$flockshift" --json dev "$@" --dir "$dir"; }
synth() { "$flockshift" synth --data 8GB --bases 1 --own 0.033 --packages 0.03 --squeeze 1 "$@" >/dev/null; }
trap 'dev down >/dev/null' EXIT
if [ "$step" = stage ]; then
    dev up --nodes 3 --link-nodes 1 --hosts 0 >/dev/null
    synth import east bases
    "$flockshift" copy east:bases west >/dev/null
    synth import east flock0 --vms 12
    dev down >/dev/null
    mkdir "$dir.saved"; cp -a "$dir"/west-* "$dir.saved"
    exit
fi
rm -r "$dir"/west-*; cp -a "$dir.saved"/west-* "$dir"
taskset -c "$4" "$flockshift" dev up --dir "$dir" >/dev/null
dev link set --link "$3" >/dev/null
until "$flockshift" status west --json | jq -e .healthy >/dev/null; do sleep 0.3; done
began=$EPOCHREALTIME first=$(dev status | jq .link.bytes) last=$first
"$flockshift" copy east:flock0 west >/dev/null & copy=$!
while sleep 2 && kill -0 $copy 2>/dev/null; do now=$(dev status | jq .link.bytes); printf '%d ' $(((now - last) / 2000000)); last=$now; done &
wait $copy
ticks=$(dev status | jq -r '.nodes[] | "/proc/\(.pid)/stat"' | xargs cat | awk '{ sum += $14 + $15 } END { print sum / 100 }')
echo "MB/s; $ticks processor s, $(jq -n "$EPOCHREALTIME - $began | . * 10 | round / 10") s, $((($(dev status | jq .link.bytes) - first) / 1000000)) MB"
"$flockshift" --json verify west:flock0 | jq -e .ok >/dev/null

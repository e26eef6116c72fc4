#!/bin/bash
# Copies synthetic data from a source of one node, which has only the cores in CPUS, and prints the
# link's fill and the zstd level as it goes. Give the rest of the cluster other cores, with taskset.
#
#   bench/one-link-node.sh FLOCKSHIFT CPUS [RATE [DATA_PER_VM]]
#
# The default rate is a seventeenth of 10 Gbit/s, in Mbit/s. The node also stores the data.
set -euo pipefail
flockshift=$(realpath "$1") cpus=$2 rate=${3:-588}
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
dev() { "$flockshift" --json dev "$@" --dir "$work"; }
trap 'dev down > /dev/null; rm -rf "$work"' EXIT

dev up --nodes 1 --hosts 0 --link "${rate}mbit" > /dev/null
"$flockshift" synth --data "${4:-1GB}" --own 0.85 --packages 0.1 import east flock0 --vms 12 > /dev/null
source_node() { dev status | jq -r ".nodes[] | select(.name == \"east-1\") | .$1"; }
# A node counts its cores when it starts.
pid=$(source_node pid)
kill "$pid"
tail --pid "$pid" -f /dev/null
taskset -c "$cpus" "$flockshift" dev start east-1 --dir "$work" > /dev/null
"$flockshift" verify east:flock0 > /dev/null
metrics=$(source_node metrics)

sample() { echo "$EPOCHREALTIME $(dev status | jq .link.bytes) $(level)"; }
level() { curl -s "http://$metrics/metrics" | awk '/^flockshift_link_zstd_level/ { print $2 }'; }
{
    sample
    "$flockshift" --json copy east:flock0 west > /dev/null &
    while timeout 4 tail -s 0.05 --pid $! -f /dev/null; [ $? = 124 ]; do sample; done
    wait $!
    sample
} | awk -v rate="$rate" '
    function fill(since, before) { return ($2 - before) * 8 / ($1 - since) / rate / 1e4 }
    NR == 1 { began = $1; first = $2; printf "fill@level every 4 s:" }
    NR > 1 { printf " %.0f@%d", fill(at, bytes), $3; total = fill(began, first) }
    { at = $1; bytes = $2 }
    END { printf "\n%.1f s, %.1f MB, fill %.0f%%\n", at - began, (bytes - first) / 1e6, total }'

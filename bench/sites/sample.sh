#!/usr/bin/env bash
# Prints every node's metrics as one JSON array. Standard input has a line for each node:
#   NAME ROLE+ROLE METRICS-HOST:PORT
set -euo pipefail

# A node that does not answer is left out.
# shellcheck disable=SC2016
xargs -P16 -L1 sh -c 'curl -fsS --max-time 10 "http://$2/metrics" |
  awk -v node="$0 $1" -v time="$(date +%s.%N)" "NR == 1 { print node, \"time\", time }
    !/^#|_bucket/ { sub(/^flockshift_/, \"\"); print node, \$0; fflush() }"' |
  jq -Rn '[inputs | split(" ") | {node: .[0], role: .[1], key: .[2], value: (.[3] | tonumber?)}]
    | group_by(.node) | map({node: .[0].node, role: .[0].role} + from_entries)'

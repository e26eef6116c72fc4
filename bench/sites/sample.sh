#!/usr/bin/env bash
# Prints every node's metrics as one JSON array. Standard input has a line for each node:
#   NAME ROLE+ROLE METRICS-HOST:PORT
set -euo pipefail
pages=$(mktemp -d)
trap 'rm -r "$pages"' EXIT

# A node that does not answer is left out.
time=$EPOCHREALTIME
awk -v pages="$pages" '{ printf "url = http://%s/metrics\noutput = \"%s/%s %s\"\n", $3, pages, $1, $2 }' |
  curl -fs --parallel --parallel-immediate --parallel-max 100 --max-time "${PATIENCE_S:-5}" --config - 2>/dev/null || :
cd "$pages"
# shellcheck disable=SC2016
find . -type f -print0 | xargs -0r awk -v time="$time" '
  FNR == 1 {
    split(substr(FILENAME, 3), name, " ")
    printf "%s{\"node\": \"%s\", \"role\": \"%s\", \"time\": %s", (NR > 1 ? "}" : ""), name[1], name[2], time
  }
  !/^#|_bucket/ && $2 ~ /^[0-9]/ { sub(/^flockshift_/, ""); gsub(/"/, "\\\""); printf ", \"%s\": %s", $1, $2 }
  END { if (NR) print "}" }' | jq -cs 'sort_by(.node)'

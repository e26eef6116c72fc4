#!/usr/bin/env bash
# Prints a node's processor time, memory and metrics, one `name value` a line.
#   sample.sh PID METRICS-HOST METRICS-PORT
set -euo pipefail
pid=$1

echo "time $(date +%s.%N)"
awk -v ticks="$(getconf CLK_TCK)" '{ print "cpu_seconds", ($14 + $15) / ticks }' "/proc/$pid/stat"
awk '/^(VmRSS|VmHWM|RssAnon):/ { sub(":", "_kib", $1); print $1, $2 }' "/proc/$pid/status"
curl -fsS "http://$2:$3/metrics" | grep -v '^#'

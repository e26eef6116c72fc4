#!/usr/bin/env bash
# A host's start hook that stands in for a hypervisor: it replays a synthetic VM's boot.
#
# The file that $SYNTH_PLAN names has one line for each flock number:
#   NUMBER BOOT SYNTH-OPTIONS...
# Each boot adds a line of JSON to $SYNTH_LOG, and each disk a line to $SYNTH_LOG.disks.
set -euo pipefail
flock=$1 vm=$2 uri=$3

read -r _ boot options < <(grep "^${flock##*[!0-9]} " "$SYNTH_PLAN")
# Clones of one flock must not all make the same reads.
if ((boot > 0)); then boot=$((boot + $(cksum <<<"$flock" | cut -d' ' -f1))); fi
echo "$flock $vm $uri" >>"$SYNTH_LOG.disks"
{
  # shellcheck disable=SC2086
  line=$(TOKIO_WORKER_THREADS=1 RAYON_NUM_THREADS=1 \
    flockshift synth $options boot "$flock" "$vm" "$uri" --number "$boot" --json)
  echo "$line" | flock "$SYNTH_LOG" tee -a "$SYNTH_LOG" >/dev/null
} 2>>"$SYNTH_LOG.errors" &

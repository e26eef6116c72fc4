#!/usr/bin/env bash
# A host's start hook that stands in for a hypervisor. It replays a synthetic VM's boot, and sends
# one line of JSON to the `measure.sh collect` at $COLLECTOR, which is HOST/PORT.
#
# With BOOT=usual, as at the source, it replays the boot that is to be recorded. Elsewhere a tenth
# of the reads differ. A clone named checkPARTofPARTS-NUMBER checks that part of its disks instead,
# and one named local-NUMBER also boots from a plain file.
set -euo pipefail
# shellcheck source=bench/sites/worlds.sh
source "$(dirname "$0")/worlds.sh"
flock=$1 vm=$2 uri=$3

if [[ $flock =~ check([0-9]+)of([0-9]+) ]]; then
  action=(check --part "${BASH_REMATCH[1]}" --parts "${BASH_REMATCH[2]}")
elif [[ ${BOOT:-} == usual ]]; then
  action=(boot)
else
  action=(boot --number "$(cksum <<<"$flock" | cut -d' ' -f1)")
  if [[ $flock == *local-* ]]; then action+=(--local /var/tmp); fi
fi
read -ra options < <(world "${flock##*[!0-9]}")
{
  line=$(flockshift synth "${options[@]}" "${action[@]}" "$flock" "$vm" "$uri" 2>&1) ||
    line=$(jq -nc --arg flock "$flock" --arg error "$line" '{$flock, $error}')
  echo "$line" >"/dev/tcp/$COLLECTOR"
} &

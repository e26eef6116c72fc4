#!/usr/bin/env bash
# A host's start hook that stands in for a hypervisor. It replays a synthetic VM's boot, and sends
# one line of JSON to the `measure.sh collect` at $COLLECTOR, which is HOST/PORT.
#
# With BOOT=usual, as at the source, it replays the boot that is to be recorded. Elsewhere it replays
# another. After the first night, a guest at the source writes that night's changes instead, and then
# goes on writing. Words in a flock's name choose the rest:
#
#   debian            the boots are a real Debian server's, of two nights
#   local-            also boot from a plain file
#   kept-             count the scattered writes that the disk holds
#   checkPARTofPARTS  check that part of the disks
set -euo pipefail
here=$(dirname "$0")
# shellcheck source=bench/sites/worlds.sh
source "$here/worlds.sh"
# shellcheck source=bench/sites/power.sh
source "$here/power.sh"
flock=$1 vm=$2 uri=$3

report() {
  local line
  line=$(flockshift synth "${options[@]}" --night "$night" "$@" "$flock" "$vm" "$uri" 2>&1) ||
    line=$(jq -nc --arg flock "$flock" --arg error "$line" '{$flock, $error}')
  echo "{\"host\":\"$HOSTNAME\",${line#\{}" >&3
}

guest() {
  local night round options usual=() other
  read -r night round <&3
  read -ra options < <(world "${flock##*[!0-9]}")
  if [[ $flock == *debian* ]]; then
    usual=(--trace "$here/../traces/web1-night1.csv") other=(--trace "$here/../traces/web1-night2.csv")
  else
    other=(--number "$(cksum <<<"${flock/kept-/}" | cut -d' ' -f1)")
  fi

  if [[ $flock =~ check([0-9]+)of([0-9]+) ]]; then
    report check --part "${BASH_REMATCH[1]}" --parts "${BASH_REMATCH[2]}"
  elif [[ $flock == *kept-* ]]; then
    night=$((night + round)) report scatter "${other[@]}" --count
  elif [[ $flock == *local-* ]]; then
    report boot "${other[@]}" --local /var/tmp
  elif [[ ${BOOT:-} != usual ]]; then
    report boot "${other[@]}"
  elif ((night == 1)); then
    report boot "${usual[@]}"
  else
    if ((round == 0)); then report write; fi
    night=$((night + round)) report scatter "${other[@]}"
  fi
}

touch "$(power_mark "$@")"
guest 3<>"/dev/tcp/$COLLECTOR" &

# shellcheck shell=bash
# Sourced: two local sites for measure.sh.

# BINARY DIR DEV-UP-OPTIONS...
sites_up() {
  local here host boot
  here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
  export RESULTS=$2/results FLOCKSHIFT_CONFIG=$2/config.toml PATH=$2/bin:$here:$PATH
  mkdir -p "$RESULTS" "$2/bin"
  cp "$1" "$2/bin/flockshift"
  flockshift dev up --dir "$2" "${@:3}" >/dev/null
  flockshift dev status --dir "$2" | jq -r '.nodes[] | "\(.name) \(.roles | join("+")) \(.metrics)"' >"$RESULTS/nodes"

  # The cluster has a loopback address of its own.
  COLLECTOR=$(sed -n '1s/.* \(.*\):.*/\1/p' "$RESULTS/nodes")/9000
  export COLLECTOR
  measure.sh collect >"$2/collector.log" 2>&1 &
  echo $! >"$2/collector.pid"
  for host in "$2"/*-host-*; do
    sed -i "/^\[host\]/a start_hook = \"$here/start-hook.sh\"\\nstop_hook = \"$here/stop-hook.sh\"\\nstatus_hook = \"$here/status-hook.sh\"" "$host/node/node.toml"
    kill -9 "$(cat "$host/pid")"
    if [[ ${host##*/} == east-* ]]; then boot=usual; else boot=other; fi
    sleep 0.2
    BOOT=$boot flockshift dev start "${host##*/}" --dir "$2" >/dev/null
  done
}

# DIR
sites_down() {
  kill "$(cat "$1/collector.pid")"
  flockshift dev down --dir "$1" >/dev/null
  rm -rf "$1"
}

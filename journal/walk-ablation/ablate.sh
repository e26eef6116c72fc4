#!/bin/bash
# Copies one staged flock again and again, with each switch of switches.patch set in turn.
# Usage: ablate.sh BINARY CASE RATE RUNS SWITCHES...   IMAGES names a folder for the cases real-*.
f=$1 case=$2 rate=$3 runs=$4; shift 4
d=$PWD/$case; export FLOCKSHIFT_CONFIG=$d/config.toml
images() { { echo "name = \"$2\""; for i in "$IMAGES"/*"$3"; do
  printf '[[vm]]\nname = "%s"\ndisks = [{ name = "root", image = "%s" }]\n' "$(basename "${i%.n1.raw}" .raw)" "$i"; done; } >"$d/f.toml"
  $f import "$d/f.toml" "$1"; }
synth() { $f synth --data 4GB --bases 1 --own 0.033 --packages 0.03 --squeeze 3 import "$@"; }
cpu() { for p in $($f dev status --dir "$d" | jq '.nodes[].pid'); do cat "/proc/$p/stat"; done | awk '{s+=$14+$15} END {print s/100}'; }
if [ ! -d "$d.seed" ]; then {
  $f dev up --dir "$d" --nodes 3 --hosts 0 --link "$rate"
  case $case in
    real-missing) images east flock0 .n1.raw ;;
    real-*) images east base base.raw; images west held base.raw; images east flock0 .n1.raw ;;
    clones-missing) synth east flock0 --vms 5 ;;
    clones-sibling) synth east flock0 --vms 5; synth east flock1 --vms 1; synth west other1 --vms 1 ;;
  esac
  $f dev down --dir "$d"; mv "$d" "$d.seed"; } >/dev/null
fi
for _ in $(seq "$runs"); do for switches in "$@"; do
  cp -a "$d.seed" "$d"
  env ${switches//+/=1 }=1 $f dev up --dir "$d" >/dev/null; sleep 2
  c=$(cpu) t=$EPOCHREALTIME
  timeout 120 $f copy east:flock0 west --json >/dev/null
  echo "$case $switches $(echo "$EPOCHREALTIME - $t" | bc) s $($f dev status --dir "$d" | jq .link.bytes) bytes $(echo "$(cpu) - $c" | bc) cpu_s"
  $f dev down --dir "$d" >/dev/null; rm -rf "$d"
done; done

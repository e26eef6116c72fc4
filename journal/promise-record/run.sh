#!/bin/bash
# run.sh BINARY [FOLDER] [ROUNDS]: all trials and loads, a few at a time. Writes FOLDER/coverage.md. Needs root.
set -u
export FLOCKSHIFT_BIN=$(realpath "$1") PYTHONDONTWRITEBYTECODE=1
out=$(realpath -m "${2:-$(mktemp -d)}"); mkdir -p "$out"
[ -z "${TINY_GUEST:-}" ] || export TINY_GUEST=$(realpath "$TINY_GUEST") TINY_GUEST_CACHE=$(realpath "$TINY_GUEST/..")
cd "$(dirname "$0")" || exit 2
{
  for trial in $(wide/trials.py --list); do echo "OUT=$out/wide wide/trials.py $trial"; done
  seed=${SEED:-$RANDOM}00
  for _ in $(seq "${3:-1}"); do
    for mode in none faults faults,big faults,unpair race race,faults holes holes,faults restore,race tiny,race tiny,restore,faults arriving,faults; do
      echo "OUT=$out/wide wide/cross.py $((++seed)) 90 $mode"
    done
    for mode in restore,unpair,cuts unpair,faults,cuts promote,unpair,cuts,faults; do
      echo "OUT=$out/three PYTHONPATH=lib three-sites/load.py $((++seed)) $mode"
    done
    echo "two-sites/run.py --loads flocks --seconds 120 --durable --no-trials --seed $((++seed)) --dir $out/two$seed"
    for load in flocks plans salvage catalog; do
      trials=--no-trials; [ $load != flocks ] || [ -z "${TINY_GUEST:-}" ] || trials=
      echo "two-sites/run.py --loads $load --seconds 150 --no-known $trials --seed $((++seed)) --dir $out/two$seed"
    done
  done
} | tac | grep -E "${ONLY:-.}" | xargs -d '\n' -n 1 -P "${JOBS:-4}" timeout 1500 sh -c
status=$?
./coverage.py "$out" > "$out/coverage.md"; echo "$out/coverage.md"
exit $((status != 0))

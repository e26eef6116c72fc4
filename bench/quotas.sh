#!/bin/bash
# Times a small import in an empty project and in a crowded one, without and with a quota.
#
# usage: bench/quotas.sh FLOCKSHIFT [FLOCKS]
# Release 0.5.0 has no quotas, and gives the rows without one.
set -euo pipefail
binary=$(realpath "${1:?usage: $0 FLOCKSHIFT [FLOCKS]}")
flocks=${2:-2000}
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
trap '"$binary" dev down --dir "$work" > /dev/null; rm -rf "$work"' EXIT
"$binary" dev up --dir "$work" --nodes 3 --hosts 1 > /dev/null
head -c 1M /dev/urandom > "$work/disk.raw"

import() {
  printf 'name = "%s"\n[[vm]]\nname = "vm"\ndisks = [{ name = "d", image = "disk.raw" }]\n' "$2" > "$work/$2.toml"
  "$binary" import "$work/$2.toml" east --project "$1" > /dev/null 2>&1
}
export -f import
export binary work

milliseconds() {
  local began=$EPOCHREALTIME
  "$@" > /dev/null
  awk "BEGIN { printf \"%.1f\n\", 1000 * ($EPOCHREALTIME - $began) }"
}

# fill PROJECT PREFIX COUNT imports 32 at a time.
fill() { seq -f "$2%.0f" "$3" | xargs -P 32 -n 1 bash -c "import $1 \"\$0\""; }

limit() { "$binary" project set east "$1" --disk "$2" > /dev/null 2>&1; }

fill crowded old "$flocks"
quotas=(none)
if limit empty none; then quotas+=(1TiB); fi
for round in $(seq 21); do
  for quota in "${quotas[@]}"; do
    for project in empty crowded; do
      limit $project "$quota" || true
      milliseconds import $project "new-$quota-$round" >> "$work/$project-$quota"
    done
  done
done
for quota in "${quotas[@]}"; do
  for project in empty crowded; do
    echo "one import, $project project, quota $quota: median $(sort -g "$work/$project-$quota" | sed -n 11p) ms"
  done
  limit crowded "$quota" || true
  echo "200 imports, 32 at a time, quota $quota: $(milliseconds fill crowded "rush-$quota-" 200) ms"
done
if ((${#quotas[@]} > 1)); then
  echo "project ls: $(milliseconds "$binary" project ls east) ms"
  echo "project set: $(milliseconds limit crowded 2TiB) ms"
  echo "audit: $(milliseconds "$binary" audit east old7) ms"
fi

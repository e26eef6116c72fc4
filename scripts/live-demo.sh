#!/bin/bash
# Starts two sites 80 ms apart on this machine, boots a small Linux guest that counts aloud, and moves
# it while it counts. Needs QEMU, jq and what tiny-guest.sh needs, and no root.
#
#   scripts/live-demo.sh [FLOCKSHIFT]
set -euo pipefail
flockshift=${1:-flockshift}
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/sites/config.toml
trap '"$flockshift" dev down --dir "$work/sites" &> /dev/null || :; rm -rf "$work"' EXIT

console() { "$flockshift" --json show "$1:tiny" | jq -r '.vms[0].console'; }
await_counting() {
    local deadline=$((SECONDS + 300))
    until (($(grep -c FLOCK-WROTE "$1") > 20)); do
        ((SECONDS < deadline)) || { echo "the guest is not counting: $(tail "$1")" >&2 && exit 1; }
        sleep 0.2
    done
}

echo "Building a small guest from Debian's packages"
cp "$("$(dirname "$0")/tiny-guest.sh")"/* "$work"
sed -i 's/quiet/quiet flock=write/' "$work/flock.toml"
echo "Starting the sites east and west, 80 ms apart"
"$flockshift" dev up --dir "$work/sites" --nodes 3 --hosts 1 &> /dev/null
echo "Booting the guest at east. It counts in its memory, and writes each number to its disk"
"$flockshift" import "$work/flock.toml" east &> /dev/null
"$flockshift" launch east:tiny &> /dev/null
east=$(console east)
await_counting "$east"

printf '\n$ flockshift move east:tiny west --live\n'
"$flockshift" move east:tiny west --live
west=$(console west)
await_counting "$west"
printf '\nThe end of its console at east:\n%s\n' "$(tail -n 3 "$east")"
printf 'The start of its console at west, with no boot in between:\n%s\n' "$(head -n 3 "$west")"

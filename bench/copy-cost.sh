#!/bin/bash
# Times one copy between two sites on this machine, and counts its link bytes and processor time.
#
#   bench/copy-cost.sh FLOCKSHIFT RATE [DATA_PER_VM | IMAGES]
#
# It copies 12 synthetic VMs to an empty site. Given a folder with base.raw and each VM's VM.n1.raw
# and VM.n2.raw, it copies both nights to a site that holds the base. Every chunk is then verified.
set -euo pipefail
flockshift=$(realpath "$1") rate=$2 data=${3:-2GB}
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
dev() { "$flockshift" --json dev "$@" --dir "$work"; }
trap 'dev down > /dev/null; rm -rf "$work"' EXIT

ticks() { # SITE
    dev status | jq -r ".nodes[] | select(.site == \"$1\") | \"/proc/\(.pid)/stat\"" |
        xargs cat | awk '{ sum += $14 + $15 } END { print sum }'
}
counts() { echo "$(dev status | jq .link.bytes) $(ticks east) $(ticks west)"; }

copy() { # SNAPSHOT
    local before began ended
    before=$(counts) began=$EPOCHREALTIME
    ${PROFILER:-} "$flockshift" --json copy "east:$1" west > /dev/null
    ended=$EPOCHREALTIME
    echo "$began $before $ended $(counts)" | awk -v name="$1" -v hz="$(getconf CLK_TCK)" '{
        printf "%s: %.2f s, %.1f MB on the link, processor seconds %.1f at the source and %.1f at the destination\n",
            name, $5 - $1, ($6 - $2) / 1e6, ($7 - $3) / hz, ($8 - $4) / hz }'
    "$flockshift" --json verify "west:$1" | jq -e .ok > /dev/null
}

import() { # NAME SUFFIX SNAPSHOT [OPTIONS]
    {
        echo "name = \"$1\""
        for image in "$(realpath "$data")"/*"$2"; do
            printf '[[vm]]\nname = "%s"\ndisks = [{ name = "root", image = "%s" }]\n' \
                "$(basename "${image%%.n?.raw}" .raw)" "$image"
        done
    } > "$work/flock.toml"
    "$flockshift" --json import "$work/flock.toml" east --snapshot "$3" "${@:4}" > /dev/null
}

dev up --nodes 6 --hosts 0 --link "$rate" > /dev/null
if [ -d "$data" ]; then
    import base base.raw held
    copy base@held > /dev/null
    import real .n1.raw night1
    copy real@night1
    import real .n2.raw night2 --update
    copy real@night2
else
    "$flockshift" synth --data "$data" import east flock0 --vms 12 > /dev/null
    copy flock0
fi

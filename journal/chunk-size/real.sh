#!/bin/bash
# What real disks cost to store and to send, in MB, under one chunk size and one mapping.
#
#   CHUNK_KIB=8|16|32|64 MAPPING=slices|afresh real.sh FLOCKSHIFT IMAGES
#
# FLOCKSHIFT is built with switches.patch. Stored bytes are one compressed copy at the importing site.
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$(realpath "$0")")/../../bench/guests.sh"

written() { # SITE
    dev status | jq -r "[.nodes[] | select(.site == \"$1\")][0].metrics" |
        xargs -I @ curl -s --noproxy '*' http://@/metrics | awk '/^flockshift_site_written_bytes/ { print $2 }'
}
carried() { dev status | jq .link.bytes; }
mb() { awk "BEGIN { printf \"%.1f\", ($1) / 1e6 }"; }

import() { # FLOCK SITE PATTERN [OPTION...]
    local image before began=$EPOCHREALTIME
    echo "name = \"$1\"" > "$work/flock.toml"
    for image in $3; do
        printf '[[vm]]\nname = "%s"\ndisks = [{ name = "root", image = "%s" }]\n' \
            "$(basename "${image%%.n?.raw}" .raw)" "$image"
    done >> "$work/flock.toml"
    before=$(written "$2")
    fs import "$work/flock.toml" "$2" "${@:4}" > /dev/null
    printf ' | %s stored %s in %s s' "$1" "$(mb "$(written "$2") - $before")" "$(since "$began")"
}
copy() {
    local before
    before=$(carried)
    fs copy "east:$1" west > /dev/null
    printf ', sent %s' "$(mb "$(carried) - $before")"
}

# A clone of the base with one data block in a hundred reversed.
cp --sparse=always "$images/base.raw" "$work/scattered.raw"
python3 - "$work/scattered.raw" <<'PY'
import os, random, sys
random.seed(1)
disk = os.open(sys.argv[1], os.O_RDWR)
for at in random.sample(range(0, os.fstat(disk).st_size, 4096), os.fstat(disk).st_size // 409600):
    os.pwrite(disk, os.pread(disk, 4096, at)[::-1], at)
PY

dev up --nodes 3 --hosts 0 --link 10gbit > /dev/null
printf '%s %s' "$CHUNK_KIB" "$MAPPING"
import base west "$images/base.raw"
import scattered east "$work/scattered.raw" > /dev/null
copy scattered
import base east "$images/base.raw" > /dev/null
import real east "$images/*.n1.raw" --snapshot one
copy real@one
import real east "$images/*.n2.raw" --snapshot two --update
copy real@two

# West imports the second night by itself, and east has reached the same bytes through an update.
dev down > /dev/null
rm -r "$work/cluster"
dev up --nodes 3 --hosts 0 --link 10gbit > /dev/null
{
    import real east "$images/*.n1.raw" --snapshot one
    import real east "$images/*.n2.raw" --snapshot two --update
    import own west "$images/*.n2.raw"
    import base east "$images/base.raw"
} > /dev/null
printf ' | imported separately'
copy real@two
import scattered east "$work/scattered.raw"
echo

#!/bin/bash
# Times import and export beside restic, borg and casync, all on the same cores and the same disk.
#
#   bench/import-export.sh FLOCKSHIFT CORES IMAGE...
#   bench/import-export.sh target/release/flockshift 0-3 images/*.n1.raw
#
# The whole five-node site runs on those cores too. Every step ends with its data synced, and every
# export is compared with its source. TOOLS picks among: flockshift restic borg casync cp.
# A tool that is named several times runs that often. Everything is written under TMPDIR.
set -euo pipefail

flockshift=$(realpath "$1")
cores=$2
shift 2
taskset -cp "$cores" $$ > /dev/null
work=$(mktemp -d)
trap '"$flockshift" dev down --dir "$work/store" &> /dev/null || true; rm -rf "$work"' EXIT

# The peers do not follow symbolic links, so they are given the real paths.
mapfile -t images < <(realpath "$@")
export FLOCKSHIFT_CONFIG=$work/store/config.toml RESTIC_REPOSITORY=$work/store RESTIC_PASSWORD=bench
export RESTIC_CACHE_DIR=$work/cache BORG_REPO=$work/store BORG_BASE_DIR=$work/cache

# Runs a function on every image at once, for tools that take one image at a time.
each() {
    local n pids=() status=0
    for n in "${!images[@]}"; do
        "$1" "$n" "${images[n]}" &
        pids+=($!)
    done
    for n in "${pids[@]}"; do wait "$n" || status=1; done
    return "$status"
}

flockshift_init() {
    "$flockshift" dev up --dir "$work/store" --hosts 0
    echo 'name = "bench"' > "$work/flock.toml"
    for n in "${!images[@]}"; do
        printf '[[vm]]\nname = "%s"\ndisks = [{ name = "disk", image = "%s" }]\n' "$n" "${images[n]}"
    done >> "$work/flock.toml"
}
flockshift_import() { "$flockshift" import "$work/flock.toml" east; }
flockshift_export() { "$flockshift" export east:bench "$work/out"; }
flockshift_file() { echo "$work/out/$1/disk.raw"; }

restic_init() { restic init; }
restic_save() { restic backup --tag "$1" "$2"; }
restic_import() { each restic_save; }
restic_load() { restic dump --tag "$1" latest "$2" | dd of="$work/out/$1" bs=1M iflag=fullblock conv=sparse status=none; }
restic_export() { each restic_load; }
restic_file() { echo "$work/out/$1"; }

# One writer at a time may have a repository, and only the fixed chunker skips holes.
borg_init() { borg init --encryption none; }
borg_import() { borg create --sparse --chunker-params fixed,1048576 ::bench "${images[@]}"; }
borg_load() { (cd "$work/out" && mkdir -p ".${2%/*}" && borg extract --lock-wait 60 --sparse ::bench "${2#/}"); }
borg_export() { each borg_load; }
borg_file() { echo "$work/out${images[$1]}"; }

casync_init() { mkdir "$work/store"; }
casync_save() { casync make --store "$work/store/chunks" "$work/store/$1.caibx" "$2"; }
casync_import() { each casync_save; }
casync_load() { casync extract --store "$work/store/chunks" "$work/store/$1.caibx" "$work/out/$1"; }
casync_export() { each casync_load; }
casync_file() { echo "$work/out/$1"; }

# Plain copies, which show what the disk allows.
cp_init() { mkdir "$work/store"; }
cp_save() { cp --sparse=always --reflink=never "$2" "$work/store/$1"; }
cp_import() { each cp_save; }
cp_load() { cp --sparse=always --reflink=never "$work/store/$1" "$work/out/$1"; }
cp_export() { each cp_load; }
cp_file() { echo "$work/out/$1"; }

compare() { cmp "$2" "$("${tool}_file" "$1")"; }

# Prints a step's wall time. Flockshift syncs its own files, and the peers' are synced for them.
timed() {
    local start=$EPOCHREALTIME
    "$1_$2" > /dev/null 2> "$work/log" || { cat "$work/log" >&2; exit 1; }
    [[ $1 == flockshift ]] || find "$3" -type f -print0 | xargs -0 -P 32 -n 256 sync
    awk -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "%10.2f", end - start }'
}

printf '%-12s%10s%10s\n' tool import_s export_s
for tool in ${TOOLS:-flockshift restic borg casync cp}; do
    mkdir "$work/out"
    "${tool}_init" &> "$work/log" || { cat "$work/log" >&2; exit 1; }
    cat "${images[@]}" > /dev/null
    printf '%-12s' "$tool"
    timed "$tool" import "$work/store"
    timed "$tool" export "$work/out"
    echo
    each compare
    [[ $tool != flockshift ]] || "$flockshift" dev down --dir "$work/store" > /dev/null
    rm -rf "$work/store" "$work/out" "$work/cache"
done

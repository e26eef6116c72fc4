#!/bin/bash
# Counts one project's synced writes while two others write as fast as they may, without and with
# a limit on their disks. The cases take turns in each round.
#
# usage: bench/neighbours.sh FLOCKSHIFT [ROUNDS]
# Needs fio and jq, and about 3 GB in $TMPDIR for each round.
set -euo pipefail
binary=$(realpath "${1:?usage: $0 FLOCKSHIFT [ROUNDS]}")
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
trap '"$binary" dev down --dir "$work" > /dev/null; rm -rf "$work"' EXIT
"$binary" dev up --dir "$work" --nodes 3 --hosts 1 > /dev/null

truncate -s 128M "$work/disk.raw"
printf 'name = "io"\n[[vm]]\nname = "vm"\ndisks = [{ name = "d", image = "disk.raw" }]\n' > "$work/io.toml"
declare -A uri
for project in quiet loud1 loud2; do
  "$binary" import "$work/io.toml" east --project $project > /dev/null
  uri[$project]=$("$binary" launch east:io --disks-only --project $project --json | jq -r '.vms[0].disks[0].nbd_uri')
done

write() {
  fio --name=job --ioengine=nbd --uri="${uri[$1]}" --rw=randwrite --time_based --runtime=3 --ramp_time=1 \
    --refill_buffers --buffer_compress_percentage=75 --randseed="$RANDOM" --output-format=json \
    --output="$work/$1.json" "${@:2}" > /dev/null
}

# measure CASE BLOCK IOPS THROUGHPUT. With no block size, the neighbours are idle.
measure() {
  for loud in loud1 loud2; do
    "$binary" project set east $loud --disk-iops "$3" --disk-throughput "$4" > /dev/null
    echo '{"jobs": [{"write": {"iops": 0, "bw_bytes": 0}}]}' > "$work/$loud.json"
    if [ "$2" ]; then write $loud --bs="$2" --iodepth=32 & fi
  done
  write quiet --bs=4k --fsync=1
  wait
  jq -rs --arg case "$1" 'map(.jobs[0]) | [$case, (.[0].write.iops | round),
    (.[0].sync.lat_ns.percentile."99.000000" / 1e4 | round / 100),
    (.[1].write.iops | round), (.[1].write.bw_bytes / 1048576 | round)] | @tsv' "$work"/{quiet,loud1}.json
}

printf 'neighbours\tsynced writes/s\tp99 ms\ta neighbour'\''s writes/s\tits MiB/s\n'
for ((round = 0; round < ${2:-3}; round++)); do
  measure idle '' none none
  for block in 4k 1m; do
    measure "$block, limited" $block "${IOPS:-2000}" "${THROUGHPUT:-20MiB}"
  done
  for block in 4k 1m; do
    measure "$block, no limit" $block none none
  done
  # Lets the folds finish, which would otherwise slow the next round.
  for loud in loud1 loud2; do "$binary" snapshot east:io --project $loud > /dev/null; done
done | sort

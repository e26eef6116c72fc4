#!/bin/bash
# Times one disk over NBD beside qemu-nbd serving the same image as a local raw file.
# The two take turns in each round, and the table gives each one's median.
#
# usage: bench/disk-io.sh FLOCKSHIFT [ROUNDS]
# Needs fio, jq, nbdcopy and qemu-nbd, and about 3 GB in $TMPDIR for each round.
set -euo pipefail
binary=$(realpath "${1:?usage: $0 FLOCKSHIFT [ROUNDS]}")
rounds=${2:-3}
work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/dev/config.toml

finish() {
  if [ -e "$work/qemu.pid" ]; then kill "$(cat "$work/qemu.pid")"; fi
  "$binary" dev down --dir "$work/dev" >&2
  rm -r "$work"
}
trap finish EXIT

fio --name=fill --filename="$work/disk.raw" --size=256m --rw=write --bs=1m --refill_buffers \
  --buffer_compress_percentage=50 --output=/dev/null
printf 'name = "io"\n[[vm]]\nname = "vm"\ndisks = [{ name = "d", image = "disk.raw" }]\n' \
  > "$work/flock.toml"
"$binary" dev up --dir "$work/dev" --nodes 3 --hosts 1 >&2
"$binary" import "$work/flock.toml" east >&2
ours=$("$binary" launch east:io --disks-only --json | jq -r '.vms[0].disks[0].nbd_uri')
qemu-nbd --fork --persistent --shared=4 --format=raw --socket="$work/qemu.sock" \
  --pid-file="$work/qemu.pid" "$work/disk.raw"
theirs="nbd+unix:///?socket=$work/qemu.sock"

# Prints the operations per second of one fio job.
measure() {
  fio --name=job --ioengine=nbd --uri="$1" --runtime=2 --refill_buffers \
    --buffer_compress_percentage=50 --randseed="$RANDOM" --output-format=json \
    --output="$work/job.json" "${@:2}" > /dev/null
  jq '.jobs[0] | .read.iops + .write.iops' "$work/job.json"
}

median() { sort -g | awk '{ all[NR] = $1 } END { print all[int((NR + 1) / 2)] }'; }

compare() {
  local name=$1 times=$2
  shift 2
  : > "$work/ours"
  : > "$work/theirs"
  for _ in $(seq "$times"); do
    measure "$ours" "$@" >> "$work/ours"
    measure "$theirs" "$@" >> "$work/theirs"
  done
  awk -v name="$name" -v a="$(median < "$work/ours")" -v b="$(median < "$work/theirs")" \
    'BEGIN { printf "| %s | %.0f | %.0f | %.2f |\n", name, a, b, a / b }'
}

echo "| Operations per second | Flockshift | qemu-nbd | Ratio |"
echo "|---|--:|--:|--:|"
compare "first sequential read, 128 KiB, 1 in flight" 1 --rw=read --bs=128k --size=128m
compare "first sequential read, 1 MiB, 8 in flight" 1 --rw=read --bs=1m --iodepth=8 --offset=128m
nbdcopy "$ours" null:
compare "cached random read, 4 KiB, 1 in flight" "$rounds" --rw=randread --bs=4k --time_based
compare "cached random read, 4 KiB, 16 in flight" "$rounds" --rw=randread --bs=4k --iodepth=16 --time_based
compare "cached sequential read, 1 MiB, 8 in flight" "$rounds" --rw=read --bs=1m --iodepth=8 --time_based
compare "write and flush, 4 KiB" "$rounds" --rw=randwrite --bs=4k --fsync=1
compare "random write, 4 KiB, 1 in flight" "$rounds" --rw=randwrite --bs=4k
compare "random write, 4 KiB, 16 in flight" "$rounds" --rw=randwrite --bs=4k --iodepth=16
compare "sequential write and final flush, 1 MiB, 8 in flight" "$rounds" --rw=write --bs=1m --iodepth=8 --end_fsync=1

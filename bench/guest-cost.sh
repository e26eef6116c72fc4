#!/bin/bash
# What guests' I/O costs a site, for sizing: processor time at the hosts and at the storage nodes, and
# bytes that the hosts send, for each operation. Eight disks work at a guest's pace, so little is batched.
#
#   TMPDIR=/dev/shm bench/guest-cost.sh FLOCKSHIFT
set -euo pipefail
here=$(dirname "$(realpath "$0")")
flockshift=$(realpath "$1") work=$(mktemp -d)
export FLOCKSHIFT_CONFIG=$work/config.toml
trap '"$flockshift" dev down --dir "$work" > /dev/null; rm -r "$work"' EXIT

"$flockshift" dev up --dir "$work" --nodes 6 --hosts 1 --cache 64MiB > /dev/null
"$flockshift" dev status --dir "$work" |
    jq -r '.nodes[] | select(.name | startswith("east")) | "\(.name) \(if .roles == ["host"] then "host" else "storage" end) \(.metrics)"' > "$work/nodes"
"$flockshift" synth --data 600MB --own 1 --packages 0 import east flock1 --vms 8 > /dev/null
mapfile -t disks < <("$flockshift" launch east:flock1 --disks-only --json |
    jq -r '.vms[] | "--name=\(.name)", "--uri=\(.disks[0].nbd_uri)"')

# NAME FIO-OPTION...
measure() {
    "$here/sites/sample.sh" < "$work/nodes" > "$work/before"
    fio --ioengine=nbd --size=512m --runtime=15 --refill_buffers --buffer_compress_percentage=50 --randseed="$RANDOM" \
        --group_reporting --output-format=json --output="$work/job" "${@:2}" "${disks[@]}" > /dev/null
    # A snapshot makes the writes pay for their fold.
    "$flockshift" snapshot east:flock1 > /dev/null
    "$here/sites/sample.sh" < "$work/nodes" > "$work/after"
    jq -rn --arg name "$1" 'input as $job | input as $before | input as $after
        | ($job.jobs[0] | .read.total_ios + .write.total_ios) as $operations
        | def sum($role; $metric): [.[] | select(.role == $role) | to_entries[] | select(.key | startswith($metric)).value] | add;
        def each($role; $metric): (($after | sum($role; $metric)) - ($before | sum($role; $metric))) / $operations;
        "| \($name) | \(each("host"; "process_cpu") * 1e6 | round) | \(each("storage"; "process_cpu") * 1e6 | round) | \(
            (each("host"; "rpc_sent_bytes") + each("host"; "rpc_received_bytes")) / 1024 | round) |"' "$work"/{job,before,after}
}

echo '| Operation | Host, µs | Storage nodes, µs | Network, KiB |'
echo '|---|--:|--:|--:|'
measure '4 KiB random read, not cached' --rw=randread --bs=4k --rate_iops=200
measure '1 MiB sequential read' --rw=read --bs=1m --rate_iops=20
measure '4 KiB random write' --rw=randwrite --bs=4k --rate_iops=200
measure '4 KiB random write and flush' --rw=randwrite --bs=4k --fsync=1 --rate_iops=200
measure '1 MiB sequential write' --rw=write --bs=1m --rate_iops=5

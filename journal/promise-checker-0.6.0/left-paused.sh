#!/bin/bash
# Pauses the source's host while a live move is given up, and fails unless the guest then runs on.
#   left-paused.sh BINARY
set -euo pipefail
flockshift=$(realpath "$1")
counter=$(realpath "$(dirname "$0")/../../checker/machine/counter.s")
work=$(mktemp -d)
cd "$work"
export FLOCKSHIFT_CONFIG=$work/lab/config.toml
trap '"$flockshift" dev down --dir lab >/dev/null; rm -rf "$work"' EXIT
run() { "$flockshift" --json "$@"; }

as --32 -o counter.o "$counter"
ld -m elf_i386 -Ttext 0x7c00 -e 0x7c00 --oformat binary -o root.raw counter.o
truncate -s 1M root.raw
printf 'name="f"\n[[vm]]\nname="vm"\nmemory="64MiB"\ndisks=[{name="root",image="root.raw"}]\n' >f.toml
{
  run dev up --dir lab --hosts 1
  run import f.toml east
  run launch east:f
  run copy east:f west
  run dev link set --rtt 750ms --dir lab
} >/dev/null
host=$(run dev status --dir lab | jq '.nodes[] | select(.name == "east-host-1").pid')

job=$(run move east:f west --live --max-pause 20s --detach | jq -r .job)
until run job ls east | jq -e 'any(.jobs[]; .step == "stopping the VMs")' >/dev/null; do
  ((SECONDS < 120))
done
run dev link cut --dir lab >/dev/null
sleep 1
kill -STOP "$host"
timeout 60 "$flockshift" job wait "$job" || true
kill -CONT "$host"
run dev link heal --dir lab >/dev/null
sleep 18
run show east:f | jq -e '.vms[0].state | ., . == "running"'

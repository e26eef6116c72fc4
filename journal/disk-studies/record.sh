#!/bin/bash
# Boots an image under software emulation and prints its reads as OFFSET,LENGTH lines.
# usage: record.sh IMAGE_DIR IMAGE
set -euo pipefail
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
nbdkit -U - --filter=log --filter=cow file "$1/$2" logfile="$work/log" --run "
  timeout 600 qemu-system-x86_64 -accel tcg -m 1024 -smp 2 -nic none -display none -no-reboot \
    -serial file:$work/console -kernel $1/vmlinuz -initrd $1/initrd.img \
    -drive file=nbd:unix:\$unixsocket,format=raw,if=virtio \
    -append 'root=/dev/vda rw console=ttyS0 quiet panic=-1 flock=ready'" < /dev/null
grep -q FLOCK-READY "$work/console"
sed -nE 's/.* Read id=[0-9]+ offset=(0x[0-9a-f]+) count=(0x[0-9a-f]+).*/\1 \2/p' "$work/log" |
  while read -r offset length; do echo "$((offset)),$((length))"; done

#!/bin/bash
# Starts two Debian guests from one template, and prints what cloud-init made of each. Needs root and mmdebstrap.
#   cloud-init.sh BINARY IMAGE     builds the guest in the folder IMAGE, unless it is there
set -euo pipefail
PATH=$PATH:/usr/sbin
binary=$(realpath "$1")
image=$(realpath -m "$2")

if [[ ! -e $image/flock.toml ]]; then
  mkdir -p "$image"
  mmdebstrap --quiet --variant=apt \
    --include=linux-image-cloud-amd64,systemd-sysv,udev,cloud-init,ifupdown,openssh-server bookworm "$image/tree"
  cp "$image"/tree/boot/vmlinuz-* "$image/vmlinuz"
  cp "$image"/tree/boot/initrd.img-* "$image/initrd.img"
  rm -f "$image"/tree/etc/ssh/ssh_host_*
  : >"$image/tree/etc/machine-id"
  mke2fs -q -t ext4 -d "$image/tree" "$image/root.raw" 2G
  rm -rf "$image/tree"
  cat >"$image/flock.toml" <<'END'
name = "debian"

[[vm]]
name = "vm"
kernel = "vmlinuz"
initrd = "initrd.img"
cmdline = "root=/dev/vda rw console=ttyS0 quiet no_timer_check"
disks = [{ name = "root", image = "root.raw" }]
END
fi

work=$(mktemp -d)
trap '"$binary" dev down --dir "$work/lab" >/dev/null; rm -rf "$work"' EXIT
"$binary" dev up --dir "$work/lab" --nodes 3 >/dev/null
export FLOCKSHIFT_CONFIG=$work/lab/config.toml
"$binary" import "$image/flock.toml" east --snapshot clean
"$binary" template publish east:debian@clean debian-12
"$binary" rm east:debian --yes
cat >"$work/user-data" <<'END'
#cloud-config
runcmd:
  - echo "MADE $(hostname) $(cat /sys/class/dmi/id/product_uuid) $(ssh-keygen -lf /etc/ssh/ssh_host_ed25519_key.pub) END-OF-LINE" >/dev/ttyS0
END
for flock in one two; do
  time "$binary" launch "east:$flock" --template debian-12 --user-data "$work/user-data" --project acme
done
for flock in one two; do
  "$binary" console "east:$flock" vm --project acme --until END-OF-LINE --timeout 6m </dev/null | grep -a 'MADE\|Datasource'
done
echo "$SECONDS s in all"

#!/bin/bash
# Builds what the checker's virtual machines boot: build.sh BINARY DIR writes DIR/vmlinuz and
# DIR/initrd.img. Needs no root, only apt's package lists, cpio, iproute2, socat and xz-utils.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
binary=$1 out=$2
here=$(cd "$(dirname "$0")" && pwd)
cache=$here/../../.cache
debian=$cache/checker-debian
mkdir -p "$cache"
exec 9> "$debian.lock"
flock 9
if [ ! -d "$debian" ]; then
    work=$(mktemp -d "$cache/building.XXXXXX")
    kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
    (cd "$work" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$kernel" busybox-static)
    for deb in "$work"/*.deb; do dpkg-deb -x "$deb" "$work"; done
    mv "$work" "$debian"
fi

root=$out/initrd
mkdir -p "$root"/{bin,data,dev,modules,proc,run,sys,system,tmp}
cp "$debian"/boot/vmlinuz-* "$out/vmlinuz"
cp "$(find "$debian" -type f -path '*bin/busybox')" "$(command -v socat)" "$(command -v tc)" "$root/bin/"
strip -o "$root/bin/flockshift" "$binary"
for program in flockshift socat tc; do ldd "$root/bin/$program"; done |
    grep -o '/[^ ]*' | sort -u | xargs cp --parents -t "$root"
# In the order that they load. Newer kernels have some of them built in, and compress the rest.
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk \
    failover net_failover virtio_net sch_netem; do
    find "$debian" -name "$module.ko*" -exec cp {} "$root/modules/" \;
    echo "$module" >> "$root/modules/order"
done
find "$root/modules" -name '*.xz' -exec unxz {} +
cp "$here/init.sh" "$root/init"
(cd "$root" && find . | cpio --quiet -o -H newc -R 0:0) > "$out/initrd.img"
rm -rf "$root"

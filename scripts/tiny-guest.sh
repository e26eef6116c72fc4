#!/bin/bash
# Builds a tiny real Linux guest from Debian's packages, and prints the folder that holds it:
# vmlinuz, initrd.img, root.raw and flock.toml. Needs no root, only apt's package lists, cpio,
# e2fsprogs and xz-utils.
#
# The guest mounts its virtio disk, checks the files in /boot-set, counts its boots in /boots and
# prints "FLOCK-READY boot N" on the serial console. The power button unmounts and powers off.
# /ballast is never read unless asked, so a boot needs a small part of the disk.
#
# Words for the kernel's command line:
#   flock=check   also check /ballast, then print FLOCK-CHECKED
#   flock=write   append numbers to /log, printing "FLOCK-WROTE N" once each is synced
#   flock=memory  keep checking 2 MiB of its own, the cached /ballast, and that the disk has the
#                 log as it is cached, printing FLOCK-INTACT each time
#   flock=disks   print "FLOCK-DISK SERIAL SECTORS" for each disk that appears or grows, having written
#                 that to its last sector, but for the root disk
#   flock=deaf    ignore the power button
#   flock=net     answer pings at 10.9.0.2
#   flock=once    power off when ready
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
cache=$(cd "$(dirname "$0")/.." && pwd)/.cache
out=$cache/tiny-guest-$(sha256sum < "$0" | cut -c1-12)
mkdir -p "$cache"
exec 9> "$cache/tiny-guest.lock"
flock 9
[ ! -d "$out" ] || { echo "$out"; exit; }

work=$(mktemp -d "$cache/building.XXXXXX")
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p guest initrd/{bin,dev,proc,sys,mnt,modules} disk/{boot-set,ballast}

kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$kernel" busybox-static >&2
for deb in ./*.deb; do dpkg-deb -x "$deb" unpacked; done
cp unpacked/boot/vmlinuz-* guest/vmlinuz
cp "$(find unpacked -type f -path '*bin/busybox')" initrd/bin/
# In the order that they load. Newer kernels have some of them built in, and compress the rest.
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk \
  failover net_failover virtio_net evdev button; do
  find unpacked -name "$module.ko*" -exec cp {} initrd/modules/ \;
  echo "$module" >> initrd/modules/order
done
find initrd/modules -name '*.xz' -exec unxz {} +

cat > initrd/init <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
asked() { grep -qw "flock=$1" /proc/cmdline; }
fail() { echo "FLOCK-FAILED $1"; poweroff -f; }
while read -r module; do
  [ ! -e "/modules/$module.ko" ] || insmod "/modules/$module.ko"
done < /modules/order
mount -t ext4 /dev/vda /mnt || fail mount
cd /mnt
sha256sum -cs boot-set.sums || fail boot-set
echo $(($(cat boots) + 1)) > boots
sync
! asked net || ifconfig eth0 10.9.0.2 up || fail net
echo "FLOCK-READY boot $(cat boots)"
if asked check; then
  sha256sum -cs ballast.sums || fail ballast
  echo FLOCK-CHECKED
fi
if asked write; then
  n=$(wc -l < log)
  while n=$((n + 1)) && echo $n >> log && sync; do echo "FLOCK-WROTE $n"; done &
fi
if asked memory; then
  head -c 2M /dev/urandom > /heap
  sha256sum /heap | cat ballast.sums - > /memory.sums
  while sha256sum -cs /memory.sums || fail memory; do
    lines=$(wc -l < log)
    [ "$(dd if=log iflag=direct bs=4k 2> /dev/null | head -n "$lines")" = "$(seq "$lines")" ] || fail log
    echo FLOCK-INTACT
  done &
fi
if asked disks; then
  mount -t sysfs sys /sys
  while sleep 0.2; do
    for disk in /sys/block/vd*; do
      sectors=$(cat "$disk/size") && seen="FLOCK-DISK $(cat "$disk/serial") $sectors" || continue
      [ ! -e "/$seen" ] && [ -b "/dev/${disk##*/}" ] || continue
      [ "$disk" = /sys/block/vda ] || echo "$seen" |
        dd of="/dev/${disk##*/}" seek=$((sectors - 1)) conv=sync,fsync 2> /dev/null || continue
      : > "/$seen"
      echo "$seen"
    done
  done &
fi
if asked deaf; then
  while :; do sleep 1000; done
fi
button=$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*')
asked once || dd if="/dev/input/$button" of=/dev/null bs=24 count=1 2> /dev/null
kill -9 -1 2> /dev/null
wait
cd /
# A killed sync keeps the file system busy until its writes are done.
tries=0
until umount /mnt 2> /dev/null; do
  [ $((tries += 1)) -lt 300 ] || fail umount
  sleep 0.1
done
echo FLOCK-OFF
poweroff -f
INIT
chmod +x initrd/init
(cd initrd && find . | cpio --quiet -o -H newc -R 0:0) > guest/initrd.img

for i in 1 2 3 4; do head -c 100000 /dev/urandom > "disk/boot-set/$i"; done
for i in $(seq 24); do head -c 1M /dev/urandom > "disk/ballast/$i"; done
(cd disk && sha256sum boot-set/* > boot-set.sums && sha256sum ballast/* > ballast.sums)
echo 0 > disk/boots
: > disk/log
truncate -s 64M guest/root.raw
mke2fs -q -t ext4 -b 4096 -d disk guest/root.raw >&2

cat > guest/flock.toml <<'FLOCK'
name = "tiny"

[[vm]]
name = "tiny"
memory = "128MiB"
kernel = "vmlinuz"
initrd = "initrd.img"
cmdline = "console=ttyS0 quiet no_timer_check"
disks = [{ name = "root", image = "root.raw" }]
FLOCK
mv guest "$out"
echo "$out"

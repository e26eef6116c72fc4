#!/usr/bin/env bash
# Boots a Debian 13 machine in QEMU, where guest.sh installs a package and puts it through its
# paces under systemd and libvirt. Needs root, debootstrap and what the tests need.
#   run.sh PACKAGE.deb
set -euo pipefail
package=$(realpath "$1")
cd "$(dirname "$0")/../.."
system=$PWD/.cache/debian-13
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

if [[ ! -d $system ]]; then
  packages=(adduser apparmor cryptsetup dbus e2fsprogs iproute2 jq libvirt-clients libvirt-daemon-system
    linux-image-cloud-amd64 man-db polkitd qemu-system-x86 qemu-utils sudo systemd-cryptsetup
    systemd-sysv udev)
  rm -rf "$system.new"
  debootstrap --variant=minbase trixie "$system.new"
  install -m 755 /bin/false "$system.new/usr/sbin/policy-rc.d"
  DEBIAN_FRONTEND=noninteractive unshare --mount --pid --fork --root "$system.new" --mount-proc \
    apt-get install -y -qq --no-install-recommends "${packages[@]}"
  rm "$system.new/usr/sbin/policy-rc.d"
  mv "$system.new" "$system"
fi

mkdir "$work/payload"
cp -r "$(scripts/tiny-guest.sh)" "$work/payload/tiny"
cp scripts/system/guest.sh docs/libvirt.md docs/encrypting.md "$work/payload"
cp "$package" "$work/payload/flockshift.deb"
mke2fs -q -t ext4 -d "$system" "$work/0.raw" 6G
mke2fs -q -t ext4 -d "$work/payload" "$work/1.raw" 512M
drives=()
for n in 0 1 2 3 4; do
  [[ -e $work/$n.raw ]] || mke2fs -q -t ext4 "$work/$n.raw" 1G
  drives+=(-drive "file=$work/$n.raw,format=raw,if=virtio")
done

# systemd runs the script at each boot, as a service beside the usual ones.
unit='[Unit]
After=multi-user.target
[Service]
ExecStart=/bin/sh -c "mount /dev/vdb /mnt && /mnt/guest.sh; systemctl poweroff"
StandardOutput=tty
TTYPath=/dev/ttyS1'
# `-cpu max` gives the machine KVM for its own guest, even when it is itself emulated.
timeout 3600 qemu-system-x86_64 -accel "${ACCEL:-tcg}" -cpu max -smp 2 -m 4G -nic none -display none \
  -device pvpanic "${drives[@]}" -kernel "$system/vmlinuz" -initrd "$system/initrd.img" \
  -append "root=/dev/vda rw console=ttyS0 systemd.wants=check.service \
    systemd.set_credential_binary=systemd.extra-unit.check.service:$(base64 -w0 <<<"$unit")" \
  -serial "file:$work/console" -serial stdio </dev/null | tee "$work/log"
grep -q '^every step passed' "$work/log" || { tail -n 30 "$work/console" && exit 1; }

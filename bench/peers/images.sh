#!/bin/bash
# Builds the disks that peers.sh moves, in a few minutes and with no guest. Needs root, mmdebstrap and loop devices.
#
#   bench/peers/images.sh IMAGES
#
# base.raw is Debian 12 on 4 GiB of ext4. Its clone gains a web server on the first night, and git on the second.
set -euo pipefail
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount "$0" "$@"
PATH=$PATH:/usr/sbin
mkdir -p "$1/root"
cd "$1"

base=systemd-sysv,udev,dbus,linux-image-cloud-amd64,openssh-server,rsyslog,cron,curl,ca-certificates,locales,python3,perl
mmdebstrap --quiet --variant=apt --include=$base bookworm tree
mke2fs -q -t ext4 -b 4096 -d tree base.raw 4G
rm -r --one-file-system tree

install() { # FROM TO PACKAGE...
    cp --sparse=always "$1" "$2"
    mount -o loop "$2" root
    # The package lists and archives stay off the disk, and no service starts.
    for folder in var/lib/apt/lists var/cache/apt; do mount -t tmpfs none root/$folder; done
    mount --bind /dev root/dev
    mount -t proc none root/proc
    printf '#!/bin/sh\nexit 101\n' > root/usr/sbin/policy-rc.d
    chmod +x root/usr/sbin/policy-rc.d
    chroot root apt-get -qq update
    DEBIAN_FRONTEND=noninteractive chroot root apt-get -qq install --no-install-recommends "${@:3}" > /dev/null
    umount --recursive root
}
install base.raw web1.n1.raw nginx php-{fpm,pgsql,mbstring,xml,gd} python3-flask gunicorn
install web1.n1.raw web1.n2.raw git
rmdir root

#!/usr/bin/env bash
# What an operator does on a new machine, following docs/installing.md and docs/libvirt.md. run.sh
# runs this at each of two boots. The machine is both sites: the package's unit runs east, and a
# copy of the unit runs west.
set -euxo pipefail
trap '(($? == 0)) || { set +e; grep -a -e "starting up" -e "shutting down" /var/log/libvirt/qemu/*.log; grep -a -B 5 FLOCK-READY $console; tail $console; journalctl --no-pager -n 25 -u flockshift -u west -u libvirt-guests; }' EXIT
export FLOCKSHIFT_CONFIG=/var/lib/flockshift/admin.toml HOME=/root DEBIAN_FRONTEND=noninteractive
console=/var/log/libvirt/qemu/tiny.console

await() {
  { set +x; } 2>/dev/null
  for _ in $(seq 600); do
    if "$@" >/dev/null 2>&1; then set -x && return; fi
    sleep 1
  done
  "$@"
}
is_healthy() { flockshift status "$1" --json | jq -e .healthy; }
last_write() { grep -a '^FLOCK-WROTE' "$console" | tail -n 2 | head -n 1 | tr -dc 0-9; }
has_written() { (($(last_write) >= $1)); }
# Waits for that boot, and fails at once if there has been a later one.
await_boot() {
  await grep -aE "FLOCK-READY boot [$1-9]" "$console"
  grep -a FLOCK-READY "$console" | tail -n 1 | grep -a "boot $1"
}
logged() { journalctl -b -u flockshift --grep "$1"; }

install_and_found() {
  echo "127.0.1.1 $HOSTNAME" >>/etc/hosts
  apt-get install -y -qq /mnt/flockshift.deb
  man -w flockshift-move
  systemd-analyze verify flockshift.service

  # The manual's own lines that encrypt a data disk and the node's folder. The second disk stays plain.
  head -c 64 /dev/urandom >/root/luks.key
  sed -n '/^...console/,/^$/s/^# //p' /mnt/encrypting.md >/root/encrypt.sh
  DISK=/dev/vdc SMALL=/dev/vde KEY=/root/luks.key bash -eux /root/encrypt.sh
  mkdir /srv/disk2
  echo '/dev/vdd /srv/disk2 ext4 nofail 0 2' >>/etc/fstab
  systemctl daemon-reload
  mount -a
  install -d -o flockshift /srv/disk{1,2}/flockshift /srv/west
  options=(--roles 'catalog,link,storage,host' --write-config "$FLOCKSHIFT_CONFIG"
    --start-hook /usr/share/flockshift/libvirt-start --stop-hook /usr/share/flockshift/libvirt-stop)
  for changed in true false; do
    sudo -u flockshift flockshift site init east --name e1 --address localhost:7400 "${options[@]}" \
      --data /srv/disk1/flockshift --data /srv/disk2/flockshift --run-dir /run/flockshift --json |
      jq -e ".changed == $changed"
  done
  sudo -u flockshift flockshift site init west --name w1 --address localhost:7500 "${options[@]}" \
    --dir /srv/west/node --data /srv/west/data --run-dir /run/flockshift-west
  sed -e 's|node run|& --dir /srv/west/node|' -e 's/^RuntimeDirectory=.*/RuntimeDirectory=flockshift-west/' \
    /lib/systemd/system/flockshift.service >/etc/systemd/system/west.service

  # An emulated machine can be too slow for the node's own trial of KVM.
  echo 'kvm = true' >>/var/lib/flockshift/node.toml

  # The manual's own lines that give libvirt and Flockshift access to each other.
  sed -n 's/^\$ //p' /mnt/libvirt.md | bash -eux
  systemctl enable --now flockshift west
  await is_healthy east
  await is_healthy west
  flockshift site pair east west
}

move_a_domain() {
  install -m 644 /mnt/tiny/{vmlinuz,initrd.img} /var/lib/libvirt/boot
  install -D -m 644 /dev/stdin /etc/flockshift/domains/default/tiny/tiny.xml <<END
<domain type='kvm'>
  <name>@NAME@</name>
  <memory unit='MiB'>128</memory>
  <os>
    <type arch='x86_64'>hvm</type>
    <kernel>/var/lib/libvirt/boot/vmlinuz</kernel>
    <initrd>/var/lib/libvirt/boot/initrd.img</initrd>
    <cmdline>console=ttyS0 quiet no_timer_check flock=write</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    @DISKS@
    <serial type='file'><source path='$console' append='on'/></serial>
  </devices>
</domain>
END
  flockshift import /mnt/tiny/flock.toml east
  flockshift launch east:tiny --disks-only
  virsh dumpxml default:tiny:tiny | grep '<reconnect'
  await has_written 5
  # The agent tells libvirt's QEMUs apart by this file.
  domain=$(sudo -u flockshift cat /run/libvirt/qemu/default:tiny:tiny.pid)
  # It slows one for a live move by these signals.
  for signal in STOP CONT; do
    systemd-run --wait -p User=flockshift -p "$(systemctl show -p AmbientCapabilities flockshift)" \
      sh -c "kill -$signal $domain"
  done

  systemctl restart flockshift
  await has_written $(($(last_write) + 10))

  job=$(flockshift move east:tiny west --disks-only --timeout 10m --json | jq -er .job)
  grep -a FLOCK-OFF $console
  before=$(last_write)
  await_boot 2
  await has_written $((before + 10))
  after=$(sed -n '/boot 2/,$p' $console | grep -a -m 1 FLOCK-WROTE | tr -dc 0-9)
  ((after > before))
  virsh dumpxml default:tiny:tiny | grep /run/flockshift-west/
  flockshift job wait "$job"

  # A domain that is off already is no obstacle.
  virsh destroy default:tiny:tiny
  flockshift stop west:tiny
  flockshift move west:tiny east --when complete --disks-only
  await_boot 3
  await has_written $(($(last_write) + 10))
  flockshift snapshot east:tiny@kept
}

# With no --disks-only, the node runs QEMU itself, and that outlives a restart of the unit.
run_a_guest() {
  flockshift launch east:tiny
  console=$(flockshift show east:tiny --json | jq -er '.vms[0].console')
  await_boot 5
  qemu=$(cat /run/flockshift/launches/*/qemu.pid)
  grep -a kvm "/proc/$qemu/cmdline" >/dev/null
  [[ -S /proc/$qemu/root/disk.sock && ! -e /proc/$qemu/root/var ]]
  grep 'CapPrm:.0*$' "/proc/$qemu/status"
  systemctl restart flockshift
  await is_healthy east
  kill -0 "$qemu"
  flockshift stop east:tiny --timeout 10m
  grep -a FLOCK-OFF "$console"
}

refuse_an_unmounted_disk() {
  systemctl stop flockshift
  umount /srv/disk2
  systemctl start flockshift
  await logged '/srv/disk2.*mount its disk'
  logged '/srv/disk2.*mount its disk' | tail -n 1
  [[ -z $(ls -A /srv/disk2) ]]
  mount /srv/disk2
  await is_healthy east
  flockshift verify east:tiny@kept
}

find_nothing_on_encrypted_disks() {
  has_secrets() { grep -aqF -e 'PRIVATE KEY' -e 'node.toml' -e 'ballast' "$1"; }
  sync
  for plain in /dev/vdd /dev/mapper/{disk1,node}; do has_secrets "$plain"; done
  if has_secrets /dev/vdc || has_secrets /dev/vde; then exit 1; fi
}

if [[ ! -e /root/rebooted ]]; then
  install_and_found
  move_a_domain
  touch /root/rebooted
  trap - EXIT
  systemctl reboot
  sleep infinity
fi
# The domain kept its disk for long enough to shut down, and is started again.
journalctl -b -1 -u libvirt-guests --no-pager --grep 'Shutdown of guest .* complete'
await_boot 4
flockshift stop east:tiny --timeout 10m
flockshift verify east:tiny@kept
find_nothing_on_encrypted_disks
run_a_guest
refuse_an_unmounted_disk

systemctl stop west
apt-get install -y -qq --reinstall /mnt/flockshift.deb
is_healthy east
(cd /tmp && sudo -u nobody flockshift demo)
apt-get remove -y -qq flockshift
[[ $(systemctl is-active flockshift) == inactive && -e /var/lib/flockshift/key.pem ]]
echo 'every step passed'

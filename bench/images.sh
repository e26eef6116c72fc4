#!/bin/bash
# Build a small flock of real Debian 12 VM disks (4 GiB raw ext4, sparse, no partition table).
#
#   bench/images.sh OUTDIR
#
# Output in OUTDIR:
#   base.raw                the common parent
#   VM.n1.raw, VM.n2.raw    web1 web2 app1 app2 db1 db2, after "night 1" and "night 2"
#   vmlinuz, initrd.img     for direct kernel boot
#
# Every change to a clone is made inside a running guest, so block layout is the guest kernel's.
# Guests have no network; packages come from this machine's own apt sources (which must be
# Debian 12, with current lists) and reach the guests on a second disk. Finished files are
# kept, so a second run only builds what is missing. Images differ from run to run.
#
# Takes about 15 minutes under software emulation.
# Needs root, about 15 GB of disk, and: qemu-system-x86 mmdebstrap dpkg-dev e2fsprogs.
# VMS picks among the guests, and ACCEL=kvm uses hardware virtualisation.
#
# To boot an image until its service answers (prints FLOCK-READY, then powers off):
#   qemu-system-x86_64 -accel tcg -m 2048 -smp 2 -nic none -nographic -snapshot \
#     -kernel vmlinuz -initrd initrd.img -drive file=web1.n2.raw,format=raw,if=virtio \
#     -append 'root=/dev/vda rw console=ttyS0 quiet flock=ready'
set -euo pipefail
[ $# = 1 ] || { echo "usage: $0 OUTDIR" >&2; exit 2; }
mkdir -p "$1/work"; OUT=$(realpath "$1"); W=$OUT/work; cd "$OUT"
VMS=${VMS:-web1 web2 app1 app2 db1 db2}
BASE="systemd systemd-sysv udev dbus linux-image-cloud-amd64 openssh-server rsyslog cron curl
  ca-certificates sudo less vim-tiny e2fsprogs procps iproute2 locales python3 perl tzdata mount passwd"
ROLES="nginx php-fpm php-pgsql php-mbstring php-xml php-gd python3-flask gunicorn
  default-jre-headless tomcat10 postgresql git tmux htop rsync jq sqlite3 strace"
say() { echo "[${SECONDS}s] $*"; }

if [ ! -e "$W/pool/Packages" ]; then
  say "downloading packages"
  mkdir -p "$W/pool/partial"; : > "$W/empty-status"
  # shellcheck disable=SC2086
  apt-get -qq -y -d --no-install-recommends -o Dir::State::status="$W/empty-status" \
    -o Dir::Cache::archives="$W/pool" -o Dir::Cache::pkgcache= -o Debug::NoLocking=1 \
    install '?essential' '?priority(required)' apt usrmerge $BASE $ROLES
  (cd "$W/pool"
   for f in *%*.deb; do [ ! -e "$f" ] || mv "$f" "${f//%/_}"; done
   dpkg-scanpackages . > Packages.tmp 2>/dev/null; mv Packages.tmp Packages)
fi

bootstrap() {
  local r=$W/base.root
  [ ! -e base.raw ] || return 0
  rm -rf --one-file-system "$r"
  mmdebstrap --verbose --variant=apt --include="$(xargs <<< "$BASE")" bookworm "$r" \
    "deb [trusted=yes] copy:$W/pool ./" > "$W/base.log" 2>&1 || { echo "see $W/base.log" >&2; return 1; }
  echo 'deb [trusted=yes] copy:/mnt/pool ./' > "$r/etc/apt/sources.list"
  echo '/dev/vda / ext4 defaults 0 1' > "$r/etc/fstab"
  echo flock > "$r/etc/hostname"; : > "$r/etc/resolv.conf"; : > "$r/etc/machine-id"
  echo '127.0.0.1 localhost flock' > "$r/etc/hosts"
  cat > "$r/etc/systemd/system/flock.service" <<'E'
[Unit]
After=multi-user.target
ConditionKernelCommandLine=flock
[Service]
ExecStart=/usr/local/sbin/flock-run
StandardOutput=tty
StandardError=tty
TTYPath=/dev/ttyS0
[Install]
WantedBy=multi-user.target
E
  cat > "$r/usr/local/sbin/flock-run" <<'E'
#!/bin/bash
job=$(sed -E 's/.*flock=([^ ]*).*/\1/' /proc/cmdline)
ready() {
  systemctl -q is-active ssh || return 1
  case $(cat /etc/flock-role 2>/dev/null) in
    web) curl -fs -o /dev/null http://127.0.0.1/index.php ;;
    app) curl -fs -o /dev/null http://127.0.0.1:8080/ ;;
    db) runuser -u postgres -- psql -qAtc 'select abalance from pgbench_accounts where aid=1' >/dev/null 2>&1 ;;
  esac
}
cd /
until ready; do sleep 0.1; done
echo FLOCK-READY
if [ "$job" != ready ]; then
  mount -o ro /dev/vdb /mnt && bash -e /mnt/job.sh ${job//,/ } && echo FLOCK-JOB-OK
fi
systemctl poweroff
E
  chmod +x "$r/usr/local/sbin/flock-run"
  systemctl -q --root="$r" enable flock.service
  systemctl -q --root="$r" mask serial-getty@ttyS0.service
}
say "installing the base"
bootstrap
if [ ! -e base.raw ]; then
  cp "$W"/base.root/boot/vmlinuz-* vmlinuz; cp "$W"/base.root/boot/initrd.img-* initrd.img
  rm -f base.tmp; truncate -s 4G base.tmp
  mke2fs -q -t ext4 -b 4096 -d "$W/base.root" base.tmp; mv base.tmp base.raw
fi

rm -rf "$W/aux" "$W/aux.img"; mkdir "$W/aux"; cp -al "$W/pool" "$W/aux/"
cat > "$W/aux/job.sh" <<'E'
vm=$1 night=$2
export DEBIAN_FRONTEND=noninteractive
inst() { for p in "$@"; do apt-get -qq -y --no-install-recommends -o Dpkg::Use-Pty=0 install $p >/dev/null; done; }
pg() { runuser -u postgres -- "$@"; }
traffic() { # port, path, requests: real access logs, plus some syslog and journal lines
  python3 - "$@" <<'P'
import http.client, random, sys, syslog
c = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
for i in range(int(sys.argv[3])):
    q = "%s?user=%d&req=%016x" % (sys.argv[2], random.randrange(50000), random.getrandbits(64))
    c.request("GET", q, headers={"User-Agent": "shop-client/%d.%d" % (random.randrange(9), random.randrange(20))})
    r = c.getresponse(); r.read()
    if i % 10 == 0: syslog.syslog("served %s status=%d" % (q, r.status))
P
}
case $vm,$night in
  *,1) echo "$vm" > /etc/hostname; echo "127.0.1.1 $vm" >> /etc/hosts; echo "${vm%?}" > /etc/flock-role
       rm /etc/ssh/ssh_host_*; ssh-keygen -A; apt-get -qq update ;;
esac
PHP="php-fpm php-pgsql php-mbstring php-xml php-gd"
case $vm,$night in
  web1,1) inst nginx "$PHP" "python3-flask gunicorn" ;;
  web2,1) inst "python3-flask gunicorn" "$PHP" nginx ;;
  app1,1) inst default-jre-headless tomcat10 ;;
  app2,1) inst "tomcat10 default-jre-headless" ;;
  db1,1) inst postgresql; pg pgbench -qi -s 10; pg pgbench -n -c 2 -t 1000 --random-seed=1 ;;
  db2,1) inst postgresql; pg pgbench -qi -s 15 -F 90; pg pgbench -n -c 2 -t 1000 --random-seed=2 ;;
  web?,2) inst git ;;
  app1,2) inst "tmux htop" ;;
  app2,2) inst rsync ;;
  db1,2) inst jq; pg pgbench -n -c 2 -t 5000 --random-seed=3 ;;            # 1% of rows
  db2,2) inst "sqlite3 strace"; pg pgbench -n -c 2 -t 1500 --random-seed=4 ;; # 0.2% of rows
esac
if [[ $vm,$night = web?,1 ]]; then
  echo '<?php echo "hello ", date("c");' > /var/www/html/index.php
  cat > /etc/nginx/sites-available/default <<'N'
server { listen 80 default_server; root /var/www/html;
  location ~ \.php$ { include snippets/fastcgi-php.conf; fastcgi_pass unix:/run/php/php8.2-fpm.sock; } }
N
  systemctl restart nginx php8.2-fpm
fi
n=$((night == 1 ? 2000 : 10000))
case $vm in
  web?) traffic 80 /index.php $n ;;
  app?) until curl -fs -o /dev/null http://127.0.0.1:8080/; do sleep 1; done; traffic 8080 / $n ;;
esac
E
truncate -s 3G "$W/aux.img"; mke2fs -q -t ext4 -d "$W/aux" "$W/aux.img"

guest() { # job, root disk options, time limit, extra qemu arguments
  local job=$1 disk=$2 limit=$3; shift 3
  timeout "$limit" qemu-system-x86_64 -accel "$ACCEL" -m 2048 -smp 2 -nic none -display none \
    -no-reboot -serial "file:$W/$job.console" -kernel vmlinuz -initrd initrd.img \
    -append "root=/dev/vda rw console=ttyS0 quiet panic=-1 flock=$job" \
    -drive "file=$disk,format=raw,if=virtio,cache=unsafe" \
    -drive "file=$W/aux.img,format=raw,if=virtio,readonly=on" "$@" < /dev/null 2> "$W/$job.err" || true
  grep -qs FLOCK-JOB-OK "$W/$job.console" || { echo "$job did not finish: see $W/$job.console" >&2; return 1; }
}
ACCEL=${ACCEL:-tcg}
say "running guests with $ACCEL"
life() {
  local parent=base.raw n
  for n in 1 2; do
    if [ ! -e "$1.n$n.raw" ]; then
      cp --sparse=always "$parent" "$1.tmp"; guest "$1,$n" "$1.tmp" 3600; mv "$1.tmp" "$1.n$n.raw"
      say "$1 night $n done"
    fi
    parent=$1.n$n.raw
  done
}
pids=(); for vm in $VMS; do life "$vm" & pids+=($!); done
rc=0; for p in "${pids[@]}"; do wait "$p" || rc=1; done
du -m ./*.raw
exit $rc

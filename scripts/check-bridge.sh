#!/usr/bin/env bash
# Runs a guest on a real bridge, moves it to a site with another bridge and back, and pings it.
#   check-bridge.sh BINARY
#
# The nodes run as a user with CAP_NET_ADMIN and CAP_KILL, as under the packaged service. Root is needed to
# prepare the host as docs/networks.md says, which happens in namespaces that no other process can see.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
binary=$(realpath "$1")
if (($# == 1)); then
  guest=$("$(dirname "$0")/tiny-guest.sh")
  as_root=()
  ((EUID == 0)) || as_root=(sudo)
  exec "${as_root[@]}" unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$binary" "$guest"
fi

work=$(mktemp -d)
trap 'flockshift dev down --dir lab >/dev/null; rm -rf "$work"' EXIT
cd "$work"
cp "$binary" flockshift
cp "$2"/* .
mkdir -p etc/qemu
chown -R nobody .
rights=()
flockshift() {
  setpriv --reuid nobody --regid nogroup --clear-groups "${rights[@]}" \
    env HOME="$work" FLOCKSHIFT_CONFIG="$work/lab/config.toml" ./flockshift "$@"
}

mount -t overlay -o "lowerdir=$work/etc:/etc" none /etc
mount -t tmpfs none /dev/net
mknod -m 666 /dev/net/tun c 10 200
ip link set lo up
for bridge in east0 west0; do
  ip link add "$bridge" type bridge
  ip link set "$bridge" up
done
printf 'allow %s\n' east0 west0 >etc/qemu/bridge.conf

restart() {
  kill -9 "$(flockshift dev status --dir lab | jq --arg name "$1" '.nodes[] | select(.name == $name).pid')"
  flockshift dev start "$1" --dir lab
}

answers_on() {
  ip address add 10.9.0.1/24 dev "$1"
  local deadline=$((SECONDS + 180))
  until busybox ping -c 1 -W 1 10.9.0.2 >/dev/null; do
    ((SECONDS < deadline)) || { echo "the guest does not answer on $1" && exit 1; }
  done
  ip neighbour show dev "$1" | grep 52:54:00:0a:00:01
  ip address flush dev "$1"
}

flockshift dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms
for site in east west; do
  flockshift network set "$site" public --bridge "${site}0"
  flockshift network grant "$site" public acme --mac-prefix 52:54:00:0a
done
export FLOCKSHIFT_PROJECT=acme
sed -i 's/quiet/quiet flock=net/' flock.toml
echo 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]' >>flock.toml
flockshift import flock.toml east

# Both a launch and a move say what the hosts lack.
flockshift launch east:tiny 2>said && exit 1
grep CAP_NET_ADMIN said
flockshift move east:tiny west 2>said && exit 1
grep 'at site west.*CAP_NET_ADMIN' said
rights=(--inh-caps '+net_admin,+kill' --ambient-caps '+net_admin,+kill')
for site in east west; do restart "$site-host-1"; done

flockshift launch east:tiny
answers_on east0
flockshift move east:tiny west
answers_on west0

# A guest that comes back live announces itself before anyone asks for it, and the hook is run.
# shellcheck disable=SC2016
printf '#!/bin/sh\necho "$1 $2" >%s/arrived\n' "$work" >hook
chmod +x hook
sed -i "/^\[host\]/a arrive_hook = \"$work/hook\"" lab/east-host-1/node/node.toml
restart east-host-1
flockshift job wait "$(flockshift --json job ls west | jq -r '.jobs[-1].job')"
flockshift move west:tiny east --live --max-pause 30s
until bridge fdb show br east0 | grep 52:54:00:0a:00:01 && grep -s 'acme/tiny tiny' arrived; do
  ((SECONDS < 600)) || { echo "the guest was not announced" && exit 1; }
  sleep 0.1
done
answers_on east0
flockshift stop east:tiny
until [[ -z $(ip link show type tun) ]]; do
  ((SECONDS < 600)) || { echo "a tap device was left behind" && exit 1; }
  sleep 0.1
done
echo "the guest answered on both sites' bridges"

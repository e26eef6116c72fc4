#!/bin/bash
# The outage as clients see it. A PostgreSQL guest and a guest that uses it move between two bridges that
# are joined, as on a network that spans both sites. A second client runs outside. Needs root.
#
#   bench/client-move.sh FLOCKSHIFT IMAGES RATE live|ordinary...
#
# There is one move for each word, back and forth. It fails if a commit is lost, or if a live move breaks
# a connection. READY is as for live-move.sh.
set -euo pipefail
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net --mount "$0" "$@"
here=$(dirname "$(realpath "$0")")
# shellcheck source=bench/guests.sh
source "$here/guests.sh"
guest_cpus=1

mkdir -p "$work/etc/qemu"
printf 'allow %s\n' east0 west0 > "$work/etc/qemu/bridge.conf"
mount -t overlay -o "lowerdir=$work/etc:/etc" none /etc
mount -t tmpfs none /dev/net
mknod -m 666 /dev/net/tun c 10 200
ip link set lo up
ip link add east1 type veth peer west1
dev up --nodes 3 --link "$3" > /dev/null
for site in east west; do
    ip link add "${site}0" address "02:00:00:00:00:0$([ $site = east ] && echo 1 || echo 2)" up type bridge
    ip link set "${site}1" master "${site}0" up
    fs network set "$site" public --bridge "${site}0" > /dev/null
done
ip address add 10.9.0.1/24 dev east0

make_job_disk <<JOB
modprobe virtio_net
card=\$(ls /sys/class/net | grep -v lo)
ip link set \$card up
if [ "\$(cat /etc/flock-role)" = db ]; then
    cd /etc/postgresql/*/main
    grep -q 10.9.0.0 pg_hba.conf || {
        echo 'host all all 10.9.0.0/24 trust' >> pg_hba.conf
        echo "listen_addresses = '*'" >> postgresql.conf
        systemctl restart postgresql
    }
    ip address add 10.9.0.2/24 dev \$card
    sleep infinity
else
    ip address add 10.9.0.3/24 dev \$card
    python3 - 10.9.0.2 <<'CLIENT'
$(cat "$here/ledger.py")
CLIENT
fi
JOB
{
    echo 'name = "shop"'
    describe_vm web1 && echo 'nics = [{ mac = "52:54:00:0a:00:03", network = "public" }]'
    describe_vm db1 && echo 'nics = [{ mac = "52:54:00:0a:00:02", network = "public" }]'
} | sed s/2GiB/1GiB/ > "$work/flock.toml"
fs import "$work/flock.toml" east > /dev/null
fs copy east:shop west > /dev/null
console=$(fs launch east:shop | jq -r '.vms[0].console')
"$here/ledger.py" 10.9.0.2 > "$work/outside" &
echo $! > "$work/client.pid"
await_lines "$console" commits 10
${READY:-true} "$work"

summary='{connections: last.connections, longest_gap_s: map(.gap_s) | max, lost: map(.lost) | max, commits: last.commits}'
from=east to=west
for kind in "${@:4}"; do
    lines=$(wc -l < "$work/outside") connections=$(tail -1 "$work/outside" | jq .connections)
    [ "$kind" = live ] && how=(--live) || how=()
    moved=$(fs move "$from:shop" "$to" "${how[@]}")
    console=$(jq -r '.vms[0].console' <<< "$moved")
    await_lines "$work/outside" commits $(($(wc -l < "$work/outside") + 5))
    await_lines "$console" commits 5
    result=$(jq -cn --arg kind "$kind" --argjson job "$(fs job wait "$(jq -r .job <<< "$moved")")" \
        --argjson outside "$(tail -n +$((lines + 1)) "$work/outside" | jq -s "$summary")" \
        --argjson inside "$(grep -ao '{"conn.*}' "$console" | jq -s "$summary")" \
        '{$kind, downtime_s: $job.downtime_s, $outside, $inside}')
    echo "$result"
    jq -e '.outside.lost + .inside.lost == 0' <<< "$result" > /dev/null || fail "a commit was lost"
    jq -e ".kind != \"live\" or [.outside.connections, .inside.connections] == [$connections, 1]" \
        <<< "$result" > /dev/null || fail "a connection broke"
    read -r from to <<< "$to $from"
done

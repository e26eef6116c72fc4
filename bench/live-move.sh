#!/bin/bash
# Moves six real Debian guests under load with their memory, by Flockshift or by QEMU's own migration
# with multifd, zstd and a block mirror, over the same emulated link.
#
#   bench/live-move.sh FLOCKSHIFT IMAGES flockshift|qemu RATE...
#
# There is one move for each rate, back and forth, and each prints a line of JSON.
# The pause is timed from outside: each guest prints a line every 20 ms, and it runs from the first
# guest's last line at one site to the last guest's first line at the other.
#
#   HELD=0      west starts without the disks, and not with the ones that the guests booted from
#   CACHE=1     each guest first reads its files
#   HEAP_MB=N   each guest also has a heap of its own, which compresses about 3 to 1
#   OPTIONS=... more options for Flockshift's move, such as --when complete
#   READY=CMD   is given the work folder once the guests are up, for example to quieten the machine
set -euo pipefail
here=$(dirname "$(realpath "$0")")
# shellcheck source=bench/guests.sh
source "$here/guests.sh"
tool=$3 held=${HELD:-1} guest_cpus=1
read -ra vms <<< "${VMS:-web1 web2 app1 app2 db1 db2}"

dev up --nodes 3 --link 10gbit > /dev/null
make_job_disk <<JOB
[ "${CACHE:-0}" = 0 ] || tar -cf - /usr /var/lib 2> /dev/null | cat > /dev/null
case \$(cat /etc/flock-role) in
    web) while curl -fs -o /dev/null 'http://127.0.0.1/index.php?[1-50]'; do sleep 1; done & ;;
    app) while curl -fs -o /dev/null 'http://127.0.0.1:8080/?[1-50]'; do sleep 1; done & ;;
    db) runuser -u postgres -- pgbench -n -c 2 -T 86400 -P 1 & ;;
esac
exec chrt -f 1 python3 -uc '
import os, time
quarter = bytes(byte % 4 for byte in range(256))
heap = [os.urandom(1 << 20).translate(quarter) for _ in range(${HEAP_MB:-0})]
while True:
    print("TICK")
    time.sleep(0.02)'
JOB
link_bytes() { dev status | jq .link.bytes; }
settle() { for console in "$@"; do await_lines "$console" TICK; done && sleep "${SETTLE_S:-30}"; }
# The transactions in the first or the last ten seconds that these consoles show.
transactions() {
    for console in "${@:2}"; do
        grep -aoE '[0-9.]+ tps' "$console" > "$work/rates" || :
        "$1" -10 "$work/rates"
    done |
        awk '{ n += $1 } END { print n + 0 }'
}

flockshift_boot() {
    { echo 'name = "shop"' && for vm in "${vms[@]}"; do describe_vm "$vm"; done; } |
        sed s/2GiB/1GiB/ > "$work/flock.toml"
    fs import "$work/flock.toml" east > /dev/null
    ((held == 0)) || fs copy east:shop west > /dev/null
    mapfile -t consoles < <(fs launch east:shop | jq -r '.vms[].console')
}

flockshift_move() {
    local began=$EPOCHREALTIME moved
    # shellcheck disable=SC2086
    moved=$("$here/peers/outage.py" "$work/outage" "$work/cluster/$from-*/**/consoles" \
        "$work/cluster/$to-*/**/consoles" "$flockshift" --json move "$from:shop" "$to" --live ${OPTIONS:-})
    fs job wait "$(jq -r .job <<< "$moved")" |
        jq --argjson began "$began" '{pause_ms, memory_bytes, complete_s: (now - $began)}' > "$work/moved"
    mapfile -t consoles < <(jq -r '.vms[].console' <<< "$moved")
}

qemu() { FLOCKSHIFT=$flockshift "${@:2}" "$here/peers/qemu-live.py" "$1" "$work" "$images" "$from" "$to" "${vms[@]}"; }
qemu_consoles() { consoles=("${vms[@]/#/$work/$1/}") && consoles=("${consoles[@]/%/.log}"); }
qemu_boot() { mkdir "$work/east" "$work/west" && qemu boot && qemu_consoles east; }

qemu_move() {
    qemu prepare
    qemu move "$here/peers/outage.py" "$work/outage" "$work/$from" "$work/$to" > "$work/moved"
    qemu settle
    qemu_consoles "$to"
}

from=east to=west
"${tool}_boot"
settle "${consoles[@]}"
${READY:-true} "$work"
for rate in "${@:4}"; do
    dev link set --link "$rate" > /dev/null
    before=$(link_bytes) done_before=$(transactions tail "${consoles[@]}")
    "${tool}_move"
    SETTLE_S=12 settle "${consoles[@]}"
    ! grep -aE 'FLOCK-READY|aborted|panic' "${consoles[@]}" || fail "a guest did not go on"
    jq -cs --arg rate "$rate" --argjson link $(($(link_bytes) - before)) \
        --argjson pgbench "[$done_before, $(transactions head "${consoles[@]}")]" \
        '{$rate} + add + {$pgbench, link_bytes: $link}' "$work/outage" "$work/moved"
    read -r from to <<< "$to $from"
done

#!/bin/bash
# Moves six real Debian guests under load with their memory, by Flockshift or by QEMU's own migration
# with multifd, zstd and a block mirror, over the same emulated link.
#
#   bench/live-move.sh FLOCKSHIFT IMAGES flockshift|qemu [RATE]
#
# The pause is timed from outside: each guest prints a line every 20 ms, and it runs from the first
# guest's last line at one site to the last guest's first line at the other.
#
#   HELD=0      west starts without the disks, and not with the ones that the guests booted from
#   CACHE=1     each guest first reads its files
#   HEAP_MB=N   each guest also has a heap of its own, which compresses about 3 to 1
#   MOVES=N     Flockshift goes on moving them back and forth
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

by_flockshift() {
    { echo 'name = "shop"' && for vm in "${vms[@]}"; do describe_vm "$vm"; done; } |
        sed s/2GiB/1GiB/ > "$work/flock.toml"
    fs import "$work/flock.toml" east > /dev/null
    ((held == 0)) || fs copy east:shop west > /dev/null
    local from=east to=west consoles before began moved took ended rate
    mapfile -t consoles < <(fs launch east:shop | jq -r '.vms[].console')
    settle "${consoles[@]}"
    dev link set --link "$1" > /dev/null
    for _ in $(seq "${MOVES:-1}"); do
        before=$(link_bytes) rate=$(transactions tail "${consoles[@]}") began=$EPOCHREALTIME
        moved=$("$here/peers/outage.py" "$work/outage" "$work/cluster/$from-*/**/consoles" \
            "$work/cluster/$to-*/**/consoles" "$flockshift" --json move "$from:shop" "$to" --live)
        ended=$(fs job wait "$(jq -r .job <<< "$moved")") took=$(since "$began")
        mapfile -t consoles < <(jq -r '.vms[].console' <<< "$moved")
        SETTLE_S=12 settle "${consoles[@]}"
        ! grep -aE 'FLOCK-READY|aborted|panic' "${consoles[@]}" || fail "a guest did not go on"
        jq -c --argjson outside "$(cat "$work/outage")" --argjson took "$took" \
            --argjson link $(($(link_bytes) - before)) \
            --argjson pgbench "[$rate, $(transactions head "${consoles[@]}")]" \
            '$outside + {$pgbench, pause_ms, memory_bytes, complete_s: $took, link_bytes: $link}' <<< "$ended"
        read -r from to <<< "$to $from"
    done
}

by_qemu() {
    local consoles=("${vms[@]/#/$work/east/}")
    mkdir "$work/east" "$work/west"
    FLOCKSHIFT=$flockshift "$here/peers/qemu-live.py" boot "$work" "$images" "$held" "${vms[@]}"
    settle "${consoles[@]/%/.log}"
    dev link set --link "$1" > /dev/null
    FLOCKSHIFT=$flockshift "$here/peers/outage.py" "$work/outage" "$work/east" "$work/west" \
        "$here/peers/qemu-live.py" move "$work" "$images" "$held" "${vms[@]}" > "$work/moved"
    jq -cs --argjson link "$(link_bytes)" 'add + {link_bytes: $link}' "$work/outage" "$work/moved"
}

"by_$tool" "${4:-1gbit}"

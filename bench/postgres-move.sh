#!/bin/bash
# Moves a real PostgreSQL guest under pgbench: cleanly, back with --force, with --force again, and
# cleanly back. After each move, every transaction that pgbench saw commit must be there, the
# balances must agree, and the moved snapshot must pass e2fsck once its journal is replayed.
#
#   bench/postgres-move.sh FLOCKSHIFT IMAGES [RATE]
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$0")/guests.sh"

# A line of pgbench's log, which it writes after each commit. The first field is the client.
committed='^[0-9]+ [0-9]+ [0-9]+ 0 [0-9]+ [0-9]+'

dev up --hosts 1 --link "${3:-1gbit}" > /dev/null
# Each transaction is pgbench's usual one, plus a numbered row in a ledger.
make_job_disk <<'JOB'
sql() { runuser -u postgres -- psql -qAt -F ' ' -c "$1"; }
sql 'create table if not exists ledger (boot int, client int, n int, primary key (boot, client, n))'
sql "select 'LEDGER', boot, client, count(*), max(n) from ledger group by boot, client"
sql "select 'BALANCED', (select sum(abalance) from pgbench_accounts) = (select sum(bbalance) from pgbench_branches)"
boot=$(sql 'select coalesce(max(boot), 0) + 1 from ledger')
pgbench --show-script=tpcb-like 2>&1 |
    sed 's/^END;/\\set n :n + 1\nINSERT INTO ledger VALUES (:boot, :client_id, :n);\nEND;/' > /run/script
chmod a+r /run/script
chmod a+w /dev/ttyS0
runuser -u postgres -- sh -c "ln -s /dev/ttyS0 /tmp/log.\$\$
    exec pgbench -n -s 10 -c 4 -T 86400 -f /run/script -D n=0 -D boot=$boot -l --log-prefix=/tmp/log"
JOB
{ echo 'name = "db"' && describe_vm db1; } > "$work/flock.toml"
fs import "$work/flock.toml" east > /dev/null
console=$(fs launch east:db | jq -r '.vms[0].console')

boot=0
while read -r from to force; do
    boot=$((boot + 1))
    await_lines "$console" "$committed" 2000
    before=$(dev status | jq .link.bytes)
    moved=$(fs move "$from:db" "$to" --timeout 10m ${force:+"$force"} < /dev/null)
    grep -aE "$committed" "$console" | cut -d' ' -f1 | sort | uniq -c | sed "s/^/$boot /" >> "$work/confirmed"
    console=$(jq -r '.vms[0].console' <<< "$moved")

    await_lines "$console" BALANCED
    grep -aq 'BALANCED t' "$console" || fail "the balances disagree"
    while read -r earlier count client; do
        read -r _ _ _ rows last < <(grep -ao "LEDGER $earlier $client [0-9 ]*" "$console") ||
            fail "boot $earlier, client $client is not in the ledger"
        ((rows == last && rows >= count)) ||
            fail "boot $earlier, client $client: $count confirmed, $rows kept, the last numbered $last"
    done < "$work/confirmed"

    downtime=$(fs job wait "$(jq -r .job <<< "$moved")" | jq .downtime_s)
    fs export "$to:db@$(jq -r .snapshot <<< "$moved")" "$work/export" > /dev/null
    e2fsck -y -E journal_only "$work/export/db1/root.raw" &> "$work/fsck" || fail "$(cat "$work/fsck")"
    e2fsck -fn "$work/export/db1/root.raw" &> "$work/fsck" || fail "$(cat "$work/fsck")"
    rm -r "$work/export"
    echo "$from to $to ${force:-cleanly}: all $(awk '{ n += $2 } END { print n }' "$work/confirmed")" \
        "transactions so far kept, e2fsck clean, $downtime s of downtime," \
        "$(($(dev status | jq .link.bytes) - before)) link bytes"
done <<'MOVES'
east west
west east --force
east west --force
west east
MOVES

#!/usr/bin/env bash
# Upgrades two local sites from one binary to another, node by node as the manual says, under load.
#   check-upgrade.sh OLD NEW
#
# At each site a guest writes and reads throughout. Before and after, another flock goes round: it
# is imported, written, moved, moved back, exported and compared, afterwards by both binaries'
# command lines. After each node, its site collects, and a running flock is moved each way. That must
# work, or else name the release as its cause while the flock runs on. A hand-over and two fences must
# pass between the releases. Any other failure or wrong byte fails the check, which then keeps its folder.
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "$2")
work=$(mktemp -d)
cd "$work"
export FLOCKSHIFT_CONFIG=$work/lab/config.toml
patience=300

finish() {
  status=$?
  touch stop
  "$new" dev down --dir lab >/dev/null
  jobs -p | xargs -r kill 2>/dev/null || true
  if ((status)); then
    tail -n 12 rounds.log mixed.log guest-*.log | sed "s/qemu-io> //g"
    echo "the upgrade failed; the logs are in $work"
  else
    rm -rf "$work"
  fi
}
trap finish EXIT

await() {
  local deadline=$((SECONDS + patience))
  until "$@" >said 2>&1; do
    if [[ -e failed ]] || ((SECONDS > deadline)); then
      cat said
      echo "gave up waiting for: $*"
      return 1
    fi
    sleep 0.5
  done
}

# Writes NAME.toml, for a flock of one VM whose disk is NAME.raw.
describe() {
  printf 'name = "%s"\n[[vm]]\nname = "vm"\ndisks = [{ name = "root", image = "%s.raw" }]\n' "$1" "$1" >"$1.toml"
}

# Runs qemu-io on a flock's disk. Like a guest, it waits for a host agent that is restarting.
on_disk() {
  local uri
  uri=$("$new" show "$1" --json | jq -er '.vms[0].disks[0].nbd_uri')
  shift
  qemu-io --image-opts "$@" \
    "driver=nbd,server.type=unix,server.path=${uri#*socket=},export=root,open-timeout=$patience,reconnect-delay=$patience"
}

# Each write is followed by a read of the one made 255 writes before.
guest_requests() {
  local n=0
  until [[ -e stop ]]; do
    echo "write -q -f -P $((n % 251)) $((n % 256 * 64))k 64k"
    ((++n < 256)) || echo "read -q -P $(((n - 256) % 251)) $((n % 256 * 64))k 64k"
    sleep 0.03
  done
  echo "$n" >"writes-$1"
}

round() (
  set -x
  flockshift=$1 name=round$2 from=$3 to=$4
  { cat base.raw && head -c 4M /dev/urandom; } >"$name.raw"
  describe "$name"
  "$flockshift" import "$name.toml" "$from"
  "$flockshift" launch "$from:$name" --disks-only
  for leg in "$from $to 1M" "$to $from 9M"; do
    read -r here there offset <<<"$leg"
    head -c 1M /dev/urandom >fresh
    on_disk "$here:$name" -c "write -q -s fresh $offset 1M" -c flush
    qemu-io -f raw -c "write -q -s fresh $offset 1M" "$name.raw"
    "$flockshift" snapshot "$here:$name"
    # A move refuses a flock whose last client was cut off, until that client has had time to return.
    job=$("$flockshift" move "$here:$name" "$there" --disks-only --force --json | jq -er .job)
    on_disk "$there:$name" -c 'read -q 0 12M'
    "$flockshift" job wait "$job" --timeout "$patience"
  done
  "$flockshift" stop "$from:$name" --force
  "$flockshift" export "$from:$name" "$name"
  cmp "$name/vm/root.raw" "$name.raw"
  rm -r "$name" "$name".*
  for site in east west; do "$flockshift" rm "$site:$name" --yes; done
)

other() { if [[ $1 == east ]]; then echo west; else echo east; fi; }
job_is() { "$new" job show "$1" --json | jq -e "., ($2)"; }
waits='.state == "stalled" and (.error | contains("release"))'
is_run_by() { "$new" job ls "${1%%-*}" --json | jq -e ".jobs[] | select(.job == \"$2\") | .runner == \"$1\""; }
flock_is() { "$new" show "$1" --json | jq -e "., .state == \"$2\""; }

# SITE NAME: imports a flock of base.raw, and serves it.
serve() {
  cp base.raw "$2.raw"
  describe "$2"
  "$old" import "$2.toml" "$1" --snapshot first
  "$old" launch "$1:$2" --disks-only
}

# SITE NAME: a write small enough to become a patch, and a check of the whole disk.
scribble() {
  local request="write -q -P $((RANDOM % 255 + 1)) $((RANDOM % 2048 * 4))k 4k"
  on_disk "$1:$2" -c "$request" -c flush
  qemu-io -f raw -c "$request" "$2.raw"
  qemu-img compare -f raw -F raw "$2.raw" "$("$new" show "$1:$2" --json | jq -er '.vms[0].disks[0].nbd_uri')"
}

# Moves the flock that is named for its first site, and says what came of it.
declare -A home=([from-east]=east [from-west]=west)
try_move() {
  local from=${home[$1]} job
  scribble "$from" "$1"
  job=$("$new" move "$from:$1" "$(other "$from")" --disks-only --force --detach --json | jq -er .job)
  await job_is "$job" ".state == \"done\" or ($waits)"
  outcome=waited
  if job_is "$job" "$waits"; then
    scribble "$from" "$1"
    # It may have gone on meanwhile, if a node was only starting.
    "$new" job cancel "$job" || true
    await job_is "$job" '.state == "done" or .state == "cancelled"'
  fi
  if job_is "$job" '.state == "done"'; then home[$1]=$(other "$from") outcome=moved; fi
  scribble "${home[$1]}" "$1"
}

try_to_collect() {
  outcome=collected
  "$new" gc "$1" >said 2>&1 || { cat said && grep -q release said && outcome=waited; }
}

is_healthy() { "$new" status "$1" --json | jq -e '.healthy'; }
is_gone() { [[ $("$new" dev status --dir lab --json | jq ".nodes[] | select(.name == \"$1\").pid") == null ]]; }

"$old" dev up --dir lab --nodes 4 --hosts 1 --rtt 20ms >/dev/null
head -c 8M /dev/urandom >base.raw
load=()
for site in east west; do
  truncate -s 16M "guest-$site.raw"
  describe "guest-$site"
  "$old" import "guest-$site.toml" $site >/dev/null
  "$old" launch "$site:guest-$site" --disks-only >/dev/null
  (
    trap '(($? == 0)) || touch failed' EXIT
    guest_requests $site | on_disk "$site:guest-$site"
  ) >"guest-$site.log" 2>&1 &
  load+=($!)
done
round "$old" 0 east west >rounds.log 2>&1
{
  for site in east west; do
    serve $site from-$site
    serve $site fenced-$site
    "$old" copy $site:fenced-$site@first "$(other $site)"
  done
  serve east waiting
  # The link fails while a hand-over is on it, and is back once east has an upgraded link node.
  serve east given
  "$old" dev link set --dir lab --rtt 1s
  given=$("$old" move east:given west --disks-only --when complete --detach --json | jq -r .job)
  until flock_is east:given copy >/dev/null; do ((SECONDS < patience)); done
  kill -9 "$(<lab/link/pid)"
  flock_is west:given copy
} >mixed.log 2>&1

# Link nodes come first, then hosts.
in_order='.nodes | sort_by(.roles | [contains(["link"]), contains(["host"])] | map(not))[].name'
for site in east west; do
  for node in $("$old" node ls $site --json | jq -r "$in_order"); do
    await "$new" node ok-to-stop $site "$node" --restart
    "$new" node maintenance $site "$node" on >/dev/null
    kill "$(<"lab/$node/pid")"
    await is_gone "$node"
    "$new" dev start --dir lab "$node" >/dev/null
    "$new" node maintenance $site "$node" off >/dev/null
    await is_healthy $site
    await "$new" snapshot "$site:guest-$site"
    if [[ $node == east-1 ]]; then
      await is_run_by east-1 "$given"
      "$new" dev start --dir lab link
      "$new" dev link set --dir lab --rtt 20ms
      "$new" job wait "$given" --timeout ${patience}s
      scribble west given
    fi >>mixed.log 2>&1
    outcomes=
    for attempt in "try_to_collect $site" "try_move from-east" "try_move from-west"; do
      $attempt >>mixed.log 2>&1
      outcomes+=" $outcome"
    done
    echo "$node is upgraded:$outcomes"
  done
  if [[ $site == east ]]; then
    [[ $outcomes == " collected waited waited" ]]
    job=$("$new" move east:waiting west --disks-only --force --detach --json | jq -r .job)
    await job_is "$job" "$waits"
    scribble east waiting
    for from in east west; do
      "$new" promote "$(other $from):fenced-$from@first" --force
      await flock_is $from:fenced-$from copy
    done
  fi >>mixed.log 2>&1
done
[[ $outcomes == " collected moved moved" ]]

"$new" job wait "$job" --timeout ${patience}s >/dev/null
scribble west waiting >>mixed.log
{
  round "$old" 1 west east
  round "$new" 2 east west
} >>rounds.log 2>&1
for site in east west; do await "$new" gc $site; done

touch stop
for pid in "${load[@]}"; do wait "$pid"; done
for site in east west; do
  writes=$(<"writes-$site")
  for ((n = writes - 256; n < writes; n++)); do
    echo "read -q -P $((n % 251)) $((n % 256 * 64))k 64k"
  done | on_disk "$site:guest-$site" >>"guest-$site.log"
  "$new" snapshot "$site:guest-$site@last" >/dev/null
  "$new" verify "$site:guest-$site@last" >/dev/null
done
echo "$("$old" --version) to $("$new" --version): $(($(<writes-east) + $(<writes-west))) guest writes, all correct"

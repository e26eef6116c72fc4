#!/usr/bin/env bash
# Copies random data between two sites over real TCP and UDP, through a link that delays, queues and
# drops packets of 1,500 bytes. Prints a line of JSON for each case. It needs root, `ip` and socat.
#
#   cargo build --release --example packets
#   bench/packet-link.sh FLOCKSHIFT CASE...
#
#   0, 0.1, 1, ...   the copy alone, with that percentage of packets lost each way
#   rival            the copy beside one CUBIC flow, with no loss but the queue's
#   cubic, bbr       for scale: a plain flow of that kind in the copy's place, beside the same rival
#
# The environment may set MBIT (1000), RTT (80ms), QUEUE (80ms), MB (1000), NODES (3 a site, all link
# nodes), TMPDIR, PACKETS (the relay's path) and SYSCTLS (KEY=VALUE pairs, separated by semicolons).
# A copy is given up after LIMIT_S (30), and its `link_mb` then falls short of MB.
# The sites inherit the machine's default congestion control, which matters to release 0.5.0.
# `fill` is the job's link bytes over what the link could carry meanwhile. Headers leave 96.5%.
# `middle` is the share that packets took, headers and all, in the middle half of that time.
set -euo pipefail
shopt -s inherit_errexit
flockshift=$(realpath "$1")
packets=$(realpath "${PACKETS:-target/release/examples/packets}")
mbit=${MBIT:-1000} mb=${MB:-1000} nodes=${NODES:-3} limit=${LIMIT_S:-30}
declare -A net=([east]=10.0.1 [west]=10.0.2)

# SITE COMMAND...
at() { ip netns exec "$id$1" "${@:2}"; }
# As `at`, in the background, until the case ends.
start_at() {
  ip netns exec "$id$1" "${@:2}" >>log 2>&1 &
  pids+=($!)
}
ask() { at "$1" "$flockshift" --json --config "$1.toml" "${@:2}"; }
await() { until "$@" >/dev/null 2>&1; do ((SECONDS < 600)) && sleep 0.2; done; }
is_settled() { ask "$1" status "$1" | jq -e '.healthy and (.rebalancing | not)'; }

link_up() {
  "$packets" "${id}east" "${id}west" --rate "${mbit}mbit" --rtt "${RTT:-80ms}" --queue "${QUEUE:-80ms}" --loss "$1" &
  pids+=($!)
  await ip link show "${id}west"
  IFS=';' read -ra sysctls <<<"${SYSCTLS:-}"
  for site in east west; do
    ip netns add "$id$site"
    ip link set "$id$site" netns "$id$site" name wan
    at $site ip link set lo up
    # The device's own queue is long enough never to drop, so the relay's is the only one.
    at $site ip link set wan txqueuelen 30000 up
    for n in $(seq "$nodes"); do at $site ip address add "${net[$site]}.$n/16" dev wan; done
    for setting in "${sysctls[@]}"; do at $site sysctl -q "$setting"; done
  done
}

site_up() {
  local site=$1 n join=(site init "$1" --write-config "$1.toml")
  for n in $(seq "$nodes"); do
    ask "$site" "${join[@]}" --name "$site-$n" --address "${net[$site]}.$n:7400" \
      --roles catalog,link,storage --dir "$site-$n/node" --data "$site-$n/data" >/dev/null
    start_at "$site" "$flockshift" node run --dir "$site-$n/node"
    await ask "$site" node token "$site"
    join=(node join --token "$(ask "$site" node token "$site" | jq -r .token)")
  done
}

# PORT KIND: an endless flow, whose buffers are forced (options 32 and 33) past any limit on its window.
flow() {
  start_at west socat -b 1000000 -u "TCP-LISTEN:$1,sockopt-listen=1:33:i100000000" /dev/null
  start_at east socat -b 1000000 -u /dev/zero \
    "TCP:${net[west]}.1:$1,retry=50,setsockopt-int=1:32:100000000,setsockopt-string=6:13:$2"
}
received() { at west ss -tiH "sport = :$1" | grep -oP 'bytes_received:\K\d+' || echo 0; }
sample() {
  echo "{\"at\": $EPOCHREALTIME, \"rival\": $(received 5001), \"all\": $(at west cat /sys/class/net/wan/statistics/rx_bytes)}"
}

measure() (
  id=p$BASHPID pids=() work=$(mktemp -d)
  # shellcheck disable=SC2317
  finish() {
    set +e
    kill -9 "${pids[@]}"
    wait
    for site in east west; do ip netns delete "$id$site"; done
    rm -rf "$work"
  } 2>/dev/null
  trap finish EXIT
  cd "$work"
  if [[ $1 == [0-9]* ]]; then link_up "$1"; else link_up 0; fi
  if [[ $1 != cubic && $1 != bbr ]]; then
    for site in east west; do site_up $site; done
    for site in east west; do await is_settled $site; done
    cat east.toml west.toml >both.toml
    at east "$flockshift" --config both.toml site pair east west >/dev/null
    head -c "${mb}MB" /dev/urandom >disk.raw
    printf 'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{ name = "root", image = "disk.raw" }]\n' >f.toml
    ask east import f.toml east >/dev/null
    rm disk.raw
    await is_settled east
  fi
  if [[ $1 != [0-9]* ]]; then
    flow 5001 cubic
    sleep 4
    sample >alone
    sleep 2
    sample >>alone
  fi

  sample >beside
  while sleep 0.2; do sample; done >>beside &
  pids+=($!)
  if [[ $1 == cubic || $1 == bbr ]]; then
    flow 5002 "$1"
    ends=$((SECONDS + limit))
    until bytes=$(received 5002) && ((bytes >= mb * 1000000 || SECONDS >= ends)); do sleep 0.1; done
  else
    job=$(ask east copy east:f west --detach | jq -r .job)
    ask east job wait "$job" --timeout "${limit}s" >/dev/null 2>&1 || true
    bytes=$(ask east job show "$job" | jq .link_bytes)
  fi
  sample >>beside
  touch alone
  jq -cs --arg case "$1" --argjson bytes "$bytes" --argjson mbit "$mbit" --slurpfile alone alone '
    def percent: . * 8 / $mbit / 1e3 | round / 10;
    def seconds: .[-1].at - .[0].at;
    def share(count): ((.[-1] | count) - (.[0] | count)) / seconds | percent;
    {$case, seconds: (seconds * 10 | round / 10), link_mb: ($bytes / 1e6 | round), fill: ($bytes / seconds | percent)}
    + if $alone == [] then {middle: (.[length / 4 | floor : length * 3 / 4 | ceil] | share(.all))}
      else {rival_alone: ($alone | share(.rival)), rival_beside: share(.rival)} end' beside
)

for case in "${@:2}"; do measure "$case"; done

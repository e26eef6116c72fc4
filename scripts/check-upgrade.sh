#!/usr/bin/env bash
# Upgrades two local sites under load, from one protocol to another, as the changelog says.
#   check-upgrade.sh OLD NEW
#
# At each site a real guest runs and an NBD client writes and reads throughout, and a flock is still
# arriving. No guest may boot again, no disk may wait a minute, and the flock must arrive whole.
# Between the two upgrades, every refusal must name both protocols. Afterwards each guest must move live,
# and a second must obey a plain stop. A copy that the old release made must verify, export and be promoted.
# A failed check keeps its folder.
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "$2")
tiny=$("$(dirname "$0")/tiny-guest.sh")
work=$(mktemp -d)
cd "$work"
export FLOCKSHIFT_CONFIG=$work/lab/config.toml
patience=300
disk_wait_max=60

finish() {
  status=$?
  touch stop
  "$new" dev down --dir lab >/dev/null
  jobs -p | xargs -r kill 2>/dev/null || true
  if ((status)); then
    tail -n 12 commands.log client-*.log | sed "s/qemu-io> //g"
    echo "the upgrade failed; the logs are in $work"
  else
    rm -rf "$work"
  fi >&3
}
trap finish EXIT
trap 'exit 143' TERM
exec 3>&1 >commands.log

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

declare -A program=([east]=$old [west]=$old)
# SITE WORDS...: runs the command line that SITE understands.
at() { "${program[$1]}" "${@:2}" --json; }
uri() { at "$1" show "$1:$2" | jq -er '.vms[0].disks[0].nbd_uri'; }

# SITE NAME: imports and serves a flock of one VM whose disk is NAME.raw.
serve() {
  printf 'name = "%s"\n[[vm]]\nname = "vm"\ndisks = [{ name = "root", image = "%s.raw" }]\n' "$2" "$2" >"$2.toml"
  at "$1" import "$2.toml" "$1"
  at "$1" launch "$1:$2" --disks-only
}

# URI ARGUMENTS...: runs qemu-io. Like a guest, it waits for an agent that is restarting.
on_disk() {
  qemu-io --image-opts "${@:2}" \
    "driver=nbd,server.type=unix,server.path=${1#*socket=},export=root,reconnect-delay=$patience"
}

# Each write is followed by a read of the one made 255 writes before.
requests() {
  local n=0
  until [[ -e stop ]]; do
    echo "write -C -f -P $((n % 251)) $((n % 256 * 64))k 64k"
    ((++n < 256)) || echo "read -q -P $(((n - 256) % 251)) $((n % 256 * 64))k 64k"
    sleep 0.03
  done
  echo "$n" >"writes-$1"
}

declare -A client_uri console
lines() { grep -c "$2" "${console[$1]}"; }
has_written_since() { (($(lines "$1" FLOCK-WROTE) > $2)); }
is_healthy() { at "$1" status "$1" | jq -e .healthy; }
nodes_of() { "$new" dev status --dir lab --json | jq -r ".nodes[] | select(.site == \"$1\") | .$2 // empty"; }
is_down() { [[ -z $(nodes_of "$1" pid) ]]; }
names_both() { { "$@" 2>&1 || true; } | grep 'speaks protocol .* speaks protocol'; }

"$old" dev up --dir lab --nodes 5 --hosts 1 --rtt 20ms --link 20mbit
cp "$tiny"/* .
clients=()
for site in east west; do
  truncate -s 16M "client-$site.raw"
  serve $site "client-$site"
  client_uri[$site]=$(uri $site "client-$site")
  (
    trap '(($? == 0)) || touch failed' EXIT
    requests $site | on_disk "${client_uri[$site]}"
  ) >"client-$site.log" 2>&1 &
  clients+=($!)
  sed "1s/tiny/guest-$site/; s/quiet/quiet flock=write/" flock.toml >guest.toml
  at $site import guest.toml $site
  console[$site]=$(at $site launch "$site:guest-$site" | jq -er '.vms[0].console')
done
sed "1s/tiny/stays/; s/quiet/quiet flock=write/" flock.toml >guest.toml
at east import guest.toml east
console[stays]=$(at east launch east:stays | jq -er '.vms[0].console')
for guest in east west stays; do await has_written_since $guest 5; done
head -c 4M /dev/urandom >standby.raw
serve east standby
at east snapshot east:standby@old
at east copy east:standby@old west
head -c 128M /dev/urandom >arriving.raw
serve east arriving
job=$(at east move east:arriving west --disks-only | jq -er .job)
request='write -q -f -P 7 100M 1M'
on_disk "$(uri west arriving)" -c "$request"
qemu-io -f raw -c "$request" arriving.raw

for site in east west; do
  at west job ls west | jq -e ".jobs[] | select(.job == \"$job\") | .state != \"done\""
  nodes_of $site pid | xargs kill
  await is_down $site
  nodes_of $site name | xargs -P0 -n1 "$new" dev start --dir lab
  program[$site]=$new
  await is_healthy $site
  await has_written_since $site "$(lines $site FLOCK-WROTE)"
  [[ $(uri $site "client-$site") == "${client_uri[$site]}" ]]
  at $site snapshot "$site:client-$site"
  if [[ $site == east ]]; then
    names_both "$new" ls west
    names_both "$new" copy east:client-east west --dry-run
  fi
done

at west job wait "$job" --timeout ${patience}s
qemu-img compare -f raw -F raw arriving.raw "$(uri west arriving)"
for site in east west east west east west; do await at $site gc $site; done

touch stop
for pid in "${clients[@]}"; do wait "$pid"; done
for sites in "east west" "west east"; do
  read -r site other <<<"$sites"
  (($(lines "$site" FLOCK-READY) == 1))
  moved=$(at "$site" move "$site:guest-$site" "$other" --live --max-pause ${disk_wait_max}s)
  console[$site]=$(jq -er '.vms[0].console' <<<"$moved")
  at "$site" job wait "$(jq -er .job <<<"$moved")" --timeout ${patience}s
  await has_written_since "$site" 5
  (($(lines "$site" FLOCK-READY) == 0))
  at "$other" stop "$other:guest-$site"
  at "$site" move "$site:client-$site" "$other" --disks-only --when complete
  writes=$(<"writes-$site")
  for ((n = writes - 256; n < writes; n++)); do
    echo "read -q -P $((n % 251)) $((n % 256 * 64))k 64k"
  done | on_disk "$(uri "$other" "client-$site")"
done
qemu-img compare -f raw -F raw arriving.raw "$(uri west arriving)"

(($(lines stays FLOCK-READY) == 1))
at east stop east:stays --timeout ${patience}s
for site in east west; do
  at $site verify $site:standby@old
  at $site export $site:standby@old "export-$site"
  cmp standby.raw "export-$site/vm/root.raw"
done
at west promote west:standby --force
is_fenced() { at east show east:standby | jq -e '.state == "copy"'; }
await is_fenced

# qemu-io gives each write's time as H:MM:SS.
longest=$(awk -F '[,:]' 'NF == 7 && (s = $3 * 3600 + $4 * 60 + $5) > most { most = s } END { print most }' client-*.log)
((${longest%.*} < disk_wait_max))
echo "$("$old" --version) to $("$new" --version): $(($(<writes-east) + $(<writes-west))) writes, all correct," \
  "of which the slowest took $longest s" >&3

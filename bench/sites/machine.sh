#!/usr/bin/env bash
# Sets up one machine's part of the two sites for `bench estate --sites`. `flockshift` must be on the PATH.
#
#   machine.sh found PLAN HOST IP DIR        Found a site with HOST's first node. Writes the folder DIR/admin, which has the file `token`
#   machine.sh join PLAN HOST IP DIR TOKEN   Join HOST's other nodes, and start them and `bench guests`
#   machine.sh pair PLAN DIR EAST WEST       Pair the sites whose `admin` folders those are, and write the folder for --sites
#   machine.sh kill DIR                      Kill the nodes at one instant. The guests stay
#   machine.sh start DIR                     Start the nodes that are not running
#   machine.sh end DIR                       Kill the guests too
#
# PLAN has a line for each node of both sites, such as `east-7 storage+link r2 e7.example 7400`.
# A name begins with its site's and a hyphen. A node takes four ports from the given one, the last for metrics.
# IP is where metrics and guests listen. Anyone who reaches it can overwrite the disks, so keep to a test network.
set -euo pipefail
umask 077
GUESTS_PORT=9399

usage() {
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
}

# PID-FILE
is_running() {
  [[ -f $1 ]] && kill -0 "$(<"$1")" 2>/dev/null
}

# FOLDER ARGUMENTS...
keep_running() {
  is_running "$1/pid" && return
  ulimit -n "$(ulimit -Hn)"
  flockshift "${@:2}" </dev/null >>"$1/log" 2>&1 &
  echo $! >"$1/pid"
}

# NAME ROLES RACK HOST PORT, and then the words of the command
enrol() {
  local folder=$dir/nodes/$1 more=()
  mkdir -p "$folder" "$dir/guests"
  if [[ $2 == *host* ]]; then more=(--run-dir "$dir/guests/$1"); fi
  flockshift "${@:6}" --name "$1" --roles "${2//+/,}" --rack "$3" --address "$4:$5" \
    --metrics-listen "$ip:$(($5 + 3))" --dir "$folder/node" --data "$folder/data" "${more[@]}" >/dev/null
  keep_running "$folder" node run --dir "$folder/node"
}

own_lines() {
  awk -v host="$host" '$4 == host { print; found = 1 } END { exit !found }' "$plan" ||
    { echo "$plan has no node on $host" >&2 && return 1; }
}

found() {
  local lines node site
  lines=$(own_lines)
  read -ra node <<<"$lines"
  site=${node[0]%%-*}
  mkdir -p "$dir/admin"
  enrol "${node[@]}" site init "$site" --write-config "$dir/admin/config.toml"
  for _ in {1..60}; do
    flockshift --config "$dir/admin/config.toml" node token "$site" >"$dir/admin/token" && return
    sleep 1
  done
  return 1
}

# TOKEN
join() {
  local lines node
  lines=$(own_lines)
  while read -ra node; do
    is_running "$dir/nodes/${node[0]}/pid" || FLOCKSHIFT_JOIN_TOKEN=$1 enrol "${node[@]}" node join
  done <<<"$lines"
  keep_running "$dir/guests" bench guests "$dir/guests" --listen "$ip:$GUESTS_PORT"
}

# EAST WEST
pair() {
  local site urls
  mkdir -p "$dir"
  awk '{ print $1, $2, $4 ":" $5 + 3 }' "$plan" >"$dir/nodes"
  cat "$1/config.toml" "$2/config.toml" >"$dir/config.toml"
  cp "$1"/*-ca.pem "$2"/*-ca.pem "$dir"
  for site in east west; do
    urls=$(awk -v site="$site-" 'index($1, site) == 1 && $2 ~ /link/ { printf "\"https://%s:%d\", ", $4, $5 + 1 }' "$plan")
    sed -i "/^\[sites\.$site\]/,/^urls/s|^urls.*|urls = [$urls]|" "$dir/config.toml"
  done
  flockshift --config "$dir/config.toml" site pair east west
}

# FOLDER...
kill_all() {
  local folder pids=()
  for folder; do
    if is_running "$folder/pid"; then pids+=("$(<"$folder/pid")"); fi
    rm -f "$folder/pid"
  done
  ((${#pids[@]} == 0)) || kill -KILL "${pids[@]}"
}

case ${1:-}:$# in
  found:5 | join:6)
    plan=$2 host=$3 ip=$4 dir=$(realpath -m "$5")
    "$1" "${@:6}"
    ;;
  pair:5)
    plan=$2 dir=$3
    pair "${@:4}"
    ;;
  start:2) for folder in "$2"/nodes/*/; do keep_running "$folder" node run --dir "$folder/node"; done ;;
  kill:2) kill_all "$2"/nodes/* ;;
  end:2) kill_all "$2"/nodes/* "$2/guests" ;;
  *) usage ;;
esac

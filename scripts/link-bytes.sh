#!/bin/bash
# Counts the link bytes of a real flock's first two nights, by the emulator's own count.
# Usage: scripts/link-bytes.sh IMAGES [RATE]
# IMAGES holds base.raw, and VM.n1.raw and VM.n2.raw for each VM. FLOCKSHIFT names the binary.
set -euo pipefail
images=$(realpath "$1")
flockshift=${FLOCKSHIFT:-flockshift}
dir=$(mktemp -d)
trap '"$flockshift" dev down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
export FLOCKSHIFT_CONFIG=$dir/config.toml

flock_file() { # NAME SUFFIX
  echo "name = \"$1\""
  for image in "$images"/*"$2"; do
    printf '[[vm]]\nname = "%s"\ndisks = [{ name = "root", image = "%s" }]\n' \
      "$(basename "${image%%.n?.raw}" .raw)" "$image"
  done
}

carried() { "$flockshift" dev status --dir "$dir" | jq .link.bytes; }

send() { # NAME SUFFIX SNAPSHOT [IMPORT OPTIONS]
  flock_file "$1" "$2" >"$dir/flock.toml"
  "$flockshift" import "$dir/flock.toml" east --snapshot "$3" "${@:4}" --json >/dev/null
  local before began=$SECONDS
  before=$(carried)
  "$flockshift" copy "east:$1@$3" west --json >/dev/null
  echo "$1@$3: $(($(carried) - before)) bytes in $((SECONDS - began)) s"
}

"$flockshift" dev up --dir "$dir" --nodes 3 --hosts 0 --link "${2:-1gbit}" >/dev/null
send base base.raw held
send real .n1.raw night1
send real .n2.raw night2 --update
"$flockshift" verify west:real@night2

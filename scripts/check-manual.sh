#!/usr/bin/env bash
# Runs the commands that the manual shows, with BINARY as `flockshift`.
#   check-manual.sh BINARY [PAGE...]     with no PAGE, the README and all of docs/
#
# A page's `sh` blocks run as one script in an empty folder, but for those that build, test or
# measure the project. A page that starts no sites is given a local cluster and shop.toml, and one
# that imports nothing also finds that flock served at east, with --disks-only.
set -euo pipefail
binary=$(realpath "$1")
shift
root=$(realpath "$(dirname "$0")/..")
if ((!$#)); then
  printf '%s\0' "$root"/README.md "$root"/docs/*.md | xargs -0 -n1 -P $(($(nproc) / 16 + 1)) "$0" "$binary"
  exit
fi
# Real guests, so that a page may leave out --disks-only.
guest=$("$root/scripts/tiny-guest.sh")

commands() {
  awk '/^```/ { if (inside && block !~ /(^|\n|[ (])(cargo |bench\/|checker\/|scripts\/|fuzz\/)/) printf "%s", block
                inside = ($0 == "```sh"); block = ""; next }
       inside { block = block $0 "\n" }' "$1"
}

# A command in any other kind of block would escape this check. commands.md shows only their
# grammar, and `console` blocks need root, so scripts/system/run.sh covers them.
refuse_unchecked() {
  [[ $1 == */commands.md ]] ||
    awk '/^```/ { kind = kind ? "" : $0; next }
         kind && kind != "```sh" && /^(\$ )?flockshift [a-z]/ { print FILENAME ":" FNR ": put this in an sh block"; bad = 1 }
         END { exit bad }' "$1"
}

prelude() {
  if grep -qE 'flockshift (dev up|site init)' "$1"; then return; fi
  cat <<'END'
flockshift dev up --dir lab --nodes 3
export FLOCKSHIFT_CONFIG=$PWD/lab/config.toml
cp "$guest"/* .
{ echo 'name = "shop"' && for vm in db web; do sed "1d; s/\"tiny\"/\"$vm\"/" flock.toml; done; } >shop.toml
END
  if grep -q 'flockshift import' "$1"; then return; fi
  echo 'flockshift import shop.toml east && flockshift launch east:shop --disks-only'
}

run_page() (
  work=$(mktemp -d)
  # shellcheck disable=SC2317
  tidy() {
    for cluster in "$work"/*/cluster.json; do
      if [[ -e $cluster ]]; then "$binary" dev down --dir "${cluster%/*}" >/dev/null; fi
    done
    rm -rf "$work"
  }
  trap tidy EXIT
  commands "$1" >"$work/commands"
  [[ -s $work/commands ]] || exit 0
  mkdir "$work/bin"
  ln -s "$binary" "$work/bin/flockshift"
  {
    # shellcheck disable=SC2016
    echo 'trap '\''jobs -p | xargs -r kill; wait'\'' EXIT'
    prelude "$work/commands"
    cat "$work/commands"
  } >"$work/page.sh"
  cd "$work"
  guest=$guest PATH=$work/bin:$PATH:/usr/sbin timeout 600 bash -euxo pipefail page.sh >log 2>&1 || {
    tail -n 40 log
    echo "a command in $1 failed"
    exit 1
  }
  echo "the commands in ${1#"$root"/} work ($SECONDS s)"
)

for page in "$@"; do
  refuse_unchecked "$page"
  run_page "$page"
done

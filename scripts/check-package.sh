#!/usr/bin/env bash
# Packages BINARY, lints the package, unpacks it outside the checkout, and runs the demo from there.
set -euo pipefail
package=$("$(dirname "$0")/build-deb.sh" "$1")
lintian --fail-on error,warning "$package"
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
cd "$root"
dpkg-deb --extract "$package" .
test -s lib/systemd/system/flockshift.service
test -s usr/share/man/man1/flockshift-move.1.gz
usr/bin/flockshift demo

#!/usr/bin/env bash
# Lints and type-checks the web page and its tests, and validates docs/openapi.json. It also checks that
# the libraries in vendor/ are as they were published. It needs Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")/../crates/api/web"

[[ node_modules -nt package-lock.json ]] || npm ci --no-audit --no-fund
npm run --silent lint

published=$(mktemp -d)
trap 'rm -rf "$published"' EXIT
./vendor.sh "$published"
diff -rq "$published" vendor

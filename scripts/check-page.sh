#!/usr/bin/env bash
# Uses the web page in Chromium, on a local cluster of BINARY. It needs Node.js 20 or later.
set -euo pipefail
FLOCKSHIFT_BIN=$(realpath "$1")
export FLOCKSHIFT_BIN
cd "$(dirname "$0")/../crates/api/web"

[[ node_modules -nt package-lock.json ]] || npm ci --no-audit --no-fund
npm test --silent

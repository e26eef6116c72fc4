#!/usr/bin/env bash
# Lints and type-checks the web page's script. It needs Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")/../crates/api/web"

[[ -d node_modules ]] || npm ci --no-audit --no-fund
npm run --silent lint

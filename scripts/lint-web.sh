#!/usr/bin/env bash
# Lints and type-checks the web page's script, and validates docs/openapi.json. It needs Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")/../crates/api/web"

[[ node_modules -nt package-lock.json ]] || npm ci --no-audit --no-fund
npm run --silent lint

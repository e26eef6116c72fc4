#!/usr/bin/env bash
# Copies the page's libraries, at the versions in package-lock.json, from node_modules into FOLDER (default: vendor).
set -euo pipefail
cd "$(dirname "$0")"
into=${1:-vendor}

cp node_modules/{preact/dist/preact.mjs,htm/dist/htm.mjs,uplot/dist/uPlot.{iife.min.js,min.css}} "$into"
for library in preact htm uplot; do
  printf '==== %s %s ====\n\n' "$library" "$(jq -r .version "node_modules/$library/package.json")"
  cat "node_modules/$library/LICENSE"
  echo
done >"$into/LICENSES.txt"
echo 'export * from "preact";' >"$into/preact.d.mts"
echo 'export { default } from "htm";' >"$into/htm.d.mts"

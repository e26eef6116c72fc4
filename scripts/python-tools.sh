#!/bin/bash
# Installs ruff and mypy if they are missing, and prints their folder.
set -euo pipefail
venv=$(cd "$(dirname "$0")/.." && pwd)/.cache/checker-venv
if [ ! -x "$venv/bin/mypy" ]; then
    python3 -m venv "$venv"
    "$venv/bin/pip" install --quiet ruff==0.17.8 mypy==2.5.0 >&2
fi
echo "$venv/bin"

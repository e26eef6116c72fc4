#!/bin/bash
# Lints the cases, and type-checks what runs them.
set -euo pipefail
cd "$(dirname "$0")"
tools=$(../scripts/python-tools.sh)
"$tools/ruff" format --check .
"$tools/ruff" check .
"$tools/mypy" --strict --cache-dir ../.cache/mypy --explicit-package-bases run.py

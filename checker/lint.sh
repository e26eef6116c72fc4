#!/bin/bash
# Lints and type-checks the checker, and tests its rules.
set -euo pipefail
cd "$(dirname "$0")"
tools=$(../scripts/python-tools.sh)
"$tools/ruff" format --check .
"$tools/ruff" check .
"$tools/mypy"
python3 -B -m unittest --quiet

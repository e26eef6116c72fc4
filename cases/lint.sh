#!/bin/bash
# Lints the cases. The generated lists must be up to date.
# The manual's links and runbooks are checked with them.
set -euo pipefail
cd "$(dirname "$0")"
tools=$(../scripts/python-tools.sh)
"$tools/ruff" format --check .
"$tools/ruff" check .
"$tools/mypy" --strict --cache-dir ../.cache/mypy ../scripts/check-docs.py
../scripts/check-docs.py
./lists.py --check

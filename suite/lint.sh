#!/bin/bash
# Lints, type-checks and tests the queue.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=$(scripts/python-tools.sh)
"$tools/ruff" format --check suite
"$tools/ruff" check suite
"$tools/mypy" --strict --cache-dir .cache/mypy --explicit-package-bases suite cases/run.py cases/lists.py
python3 -B -m unittest discover --quiet --start-directory suite --top-level-directory .

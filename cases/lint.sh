#!/bin/bash
# Lints the cases, and type-checks what runs them. The known issues must list exactly the open ones.
# The manual's links and runbooks are checked with them.
set -euo pipefail
cd "$(dirname "$0")"
tools=$(../scripts/python-tools.sh)
"$tools/ruff" format --check .
"$tools/ruff" check .
"$tools/mypy" --strict --cache-dir ../.cache/mypy --explicit-package-bases run.py
"$tools/mypy" --strict --cache-dir ../.cache/mypy ../scripts/check-docs.py
diff <(grep -l '^# Expected to fail' ./*-*.py | cut -c3- | sort) \
  <(grep -oP '\]\(cases/\K[^)]+\.py' ../README.md | sort)
../scripts/check-docs.py

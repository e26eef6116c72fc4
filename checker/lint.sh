#!/bin/bash
# Lints and type-checks the checker, and tests its rules.
set -euo pipefail
cd "$(dirname "$0")"
venv=../.cache/checker-venv
if [ ! -x $venv/bin/mypy ]; then
    python3 -m venv $venv
    $venv/bin/pip install --quiet ruff==0.17.8 mypy==2.5.0
fi
$venv/bin/ruff format --check .
$venv/bin/ruff check .
$venv/bin/mypy
python3 -B -m unittest --quiet

#!/bin/bash
# The checker for sites with many flocks: estate.sh run BINARY [--load L] | check RECORD | doctor RECORD
set -euo pipefail
PYTHONPATH=$(dirname "$0") exec python3 -B -m estatecheck "$@"

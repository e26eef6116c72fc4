#!/bin/bash
# Records and checks a run on a fresh local cluster: run.sh BINARY [--seed N] [--seconds S] [--runs N]
# With --config FILE it uses those sites instead, and injects no faults.
set -euo pipefail
PYTHONPATH=$(dirname "$0") exec python3 -B -m flockcheck run "$@"

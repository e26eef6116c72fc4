#!/usr/bin/env bash
# A host's stop hook, for the guests of start-hook.sh.
set -euo pipefail
# shellcheck source=bench/sites/power.sh
source "$(dirname "$0")/power.sh"
rm -f "$(power_mark "$@")"

#!/usr/bin/env bash
# A host's status hook: a guest is on until it is asked to stop, and the process that start-hook.sh left has ended.
set -euo pipefail
# shellcheck source=bench/sites/power.sh
source "$(dirname "$0")/power.sh"
running=$(ps -e -ww -o args=)
if [[ -e $(power_mark "$@") || $running == *"start-hook.sh $1 $2 $3"* ]]; then echo on; else echo off; fi

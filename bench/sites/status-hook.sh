#!/usr/bin/env bash
# A host's status hook: a guest is on while the process that start-hook.sh left for it runs.
set -euo pipefail
running=$(ps -e -ww -o args=)
if [[ $running == *"start-hook.sh $1 $2 $3"* ]]; then echo on; else echo off; fi

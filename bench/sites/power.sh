# shellcheck shell=bash
# A guest must count as on after its boot has been replayed, or a move would leave it off.

# FLOCK VM URI: prints the name of a file that exists from the guest's start until it is asked to stop.
power_mark() { echo "${TMPDIR:-/tmp}/flockshift-guest-$(md5sum <<<"$*" | cut -c1-32)"; }

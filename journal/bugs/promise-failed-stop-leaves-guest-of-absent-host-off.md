# A failed stop left a guest off if its host was away

Left open by [the fix for failed stops](promise-failed-stop-leaves-guests-off.md).

**Cause.** The job undid the shut-down by calling each host once, and an agent that came back could not tell that it was over.

**Fix.** A job that gives up marks the flock's assignments as reprieved, and the next shut-down clears that before it asks. An agent
boots a guest that was asked to go and is reprieved (`agent/reprieves.rs`). It reads the mark from the catalog in the VM's turn,
so an old one cannot undo a later stop.

**Test.** `cases/guests/promise-failed-stop-leaves-guest-of-absent-host-off.py`.

**Cost.** An optional field, and one more transaction in a failed stop and in the next.

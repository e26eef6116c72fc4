# A drain or live move forgot that a guest might still shut down

Left open by [the fix for failed stops](promise-failed-stop-leaves-guests-off.md). A guest that obeyed a failed `stop` after it had moved stayed off.

**Cause.** The wait is a mark on the guest's host. A move that failed lost it too, since the new launch took its guest for off
before it had looked for it.

**Fix.** The job asks the source how long each wait has left (`host.move.lateness.v1`), and the time goes with the landing berth into
the new assignment. A launch looks for its guest first.

**Test.** `cases/guests/promise-late-shutdown-forgotten-by-live-move.py`.

**Cost.** One more call before the pause, and a letter if any guest is late. A host of 0.6.0 at either end forgets the wait as before.

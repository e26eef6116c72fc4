# A snapshot was saved with a guest that was no longer frozen

**Found by** a tester (a model) of clients and connectors.

**How it showed.** One guest rebooted while another was still flushing. The snapshot succeeded, and its file system needed recovery.

**Cause.** The host called a freeze lasting if it had not itself ended it.

**Fix.** The guest must thaw as many file systems as it froze. A failed or unanswered thaw proves nothing, which covers Windows ending a freeze after 10 s. The exception is a guest whose own hook fails once a lasting freeze is thawed. The status alone would not do, since an agent says `frozen` after something else has thawed its guest.

**Test.** `cases/guests/promise-snapshot-is-saved-with-guest-no-longer-frozen.py`, and `a_freeze_that_the_guest_has_ended_has_not_lasted`.

**Cost.** One more call to each guest's agent while it is frozen. A snapshot fails if a guest dies before its thaw, or takes over 5 s for it.

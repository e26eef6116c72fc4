# A rehearsal passed for flocks that it had not tried

Found by a tester, a model.

**Causes.** The web page took any later rehearsal that passed as mending a failed one, so one flock's success hid another's failure. And a rehearsal that skipped every flock had no failure, so it succeeded.
The same tester found that Ctrl-C left clones waiting six minutes for a check.

**Fix.** Only a rehearsal of the same flocks with the same check mends one. One in which no flock passes fails. A command that can no longer run its checks cancels its job.

**Tests.** The case of this name, and `a_rehearsal_passes_only_if_some_flock_has`.

<!-- area: homes -->

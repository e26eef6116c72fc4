# A site that woke ran a flock whose hand-over had been failed over

**Found by** a tester (a model), in one run of two. Two sites confirmed writes.

**Cause.** A hand-over that was read after an outage counted as its source's word since then. This one had lain in the frozen site's socket.

**Fix.** Only an offer since the outage counts, because a hand-over follows the answer to that. Any other arrival waits for the partners, or for `site resume --force`.
Guests that came with their memory were not held at all, and now wait too. That part was found by reading, and has no case.

**Test.** The case of this name. Its first form missed the race in six runs of six on a crowded machine. With the letter at a link node that wakes last, it showed the bug in four of four.

# A forced move asked twice, and overran `--within`

Found by a tester of the fixes, a model. With its runner cut from the host during the asking, `move --within 45s --force --timeout 30s` took 72 s.

**Cause.** [The search for another runner before any guest is forced](promise-forced-stop-on-cut-off-runner-asks-no-guest.md) caused this. The guest had had its time, and the new runner gave it all again.

**Fix.** A ping goes with each request, and that search is made only if some host has answered none.

**Test.** The case of this name.

**Left as it was.** If the cut comes before a later step of the `after` order is asked, the new runner still starts `--timeout` afresh. Keeping the old deadline would force that step unasked.

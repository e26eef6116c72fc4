# A copy that had been shown as done could still be cancelled

Found by a model that looked into what [an earlier fix](wrong-cancel-undone.md) had left. With the source cut off, `job show` said `done`, `job cancel` then
worked, and from then on `job show` said `cancelled`. The snapshot was whole at the destination.

**Cause.** The command line showed the destination's view, but always sent a cancel to the source.

**Fix.** It waits for both views of a copy, and sends the cancel of one that is done to the site that says so, which refuses it.

A cancel that reaches only the source took [another fix](wrong-copy-is-done-there-and-cancelled-here.md).

**Test.** The case of this name.

**Cost.** `job cancel` of a copy takes up to 3 s longer while a site does not answer.

# A copy that had been shown as done could still be cancelled

Found by a model that looked into what [an earlier fix](wrong-cancel-undone.md) had left. With the source cut off, `job show` said `done`, `job cancel` then
worked, and from then on `job show` said `cancelled`. The snapshot was whole at the destination.

**Cause.** The command line showed the destination's view, but always sent a cancel to the source.

**Fix.** It waits for both views of a copy, and sends the cancel of one that is done to the site that says so, which refuses it.

**Left.** If the cancel reaches only the source, the copy is `cancelled` there and `done` at its destination. The source cannot know, and must be able to cancel a copy to a
site that is lost. To agree later, one site would have to take back an end that it has reported, and the destination a snapshot that it has confirmed. [The manual](../../docs/moves.md) says so.

**Test.** The case of this name.

**Cost.** `job cancel` of a copy takes up to 3 s longer while a site does not answer.

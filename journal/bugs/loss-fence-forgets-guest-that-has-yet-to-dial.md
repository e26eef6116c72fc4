# After a fence, `stop` did not wait for a hooked guest

Found by a model that read the code while it fixed [a related fault](wrong-restart-forgets-cut-off-guest-and-launch-leaves-it-off.md). A plain `stop` succeeded
before a guest that an agent had hung up on could dial again and write its cache.

**Cause.** A fence removed the launch's folder, with [the ticket of such a guest](../absent-guests.md). Also, a client from before the fence cleared the `connected` mark of its successor as it left.

**Fix.** [The folder outlasts a fence](../fenced-guests.md), and a cut-off client removes only its own ticket.

**Test.** `a_guest_that_has_yet_to_dial_is_still_awaited_after_a_fence` and `a_cut_off_client_that_leaves_says_nothing_of_its_successor`.

**Cost.** None.

<!-- area: guests -->

# A drain's last question had no bound

Found by a model that read the code. A drain asks the new hosts once more whether they have the guests, after the 6 s of its pause have been checked.
A host that fell silent just then kept them paused for as long as a call may take.

**Fix.** That question counts against the same deadline. The wait for folds had a bound of 2 s already.

**Test.** `a_host_that_falls_silent_after_loading_the_guests_does_not_lengthen_their_pause`. The moment was not hit on a cluster.

**Cost.** None.

<!-- area: guests -->

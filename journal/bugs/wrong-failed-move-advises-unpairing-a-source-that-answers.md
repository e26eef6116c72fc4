# A failed move was `unknown`, and advised unpairing a source that answered

**Found by** a model that read the code, and then shown by this case on 0.9.0. It needs no live move.

**Cause.** The destination's launch had stalled on a lost host, and then failed. That transaction also ended the runner, which so never cleared the stall's cause.
A job that the destination has given up and that is stalled counts as one whose source may never answer. So a client that had heard only the destination stopped waiting, and printed the host's silence as the source's.

**Fix.** The transaction in which the destination's part fails clears the cause. Only a later failure to reach the source sets it again.

**Test.** The case of this name.

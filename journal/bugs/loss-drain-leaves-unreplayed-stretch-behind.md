# A drain left behind a stretch of the log that gave a passing read error

Found by a tester, a model. One sector failed as a site's only storage node replayed its log. That node was drained and removed, and a snapshot stayed damaged after the error had ended.

**Cause.** A drain goes by the index, which lacks the chunks of such a stretch.

**Fix.** A node that is leaving hands over all that it knows of, but is not done while it has such a stretch. Its `last_error` says so.

**Option that lost.** Refusing to list its chunks, which would keep the good ones on a failing disk.

**Test.** The case of this name.

**Cost.** Until the stretch reads or its pack is deleted, the site counts as rebalancing, so every `drain --wait` waits. That is so even if other nodes have all its chunks.
`node remove` does not check for such a stretch.

# An import that its twin had committed was told `not_found`

**Found by** a model, by reading.

**How it showed.** Two imports ran at once under one request id. One committed, and the other was told that its import had ended.

**Cause.** They share one open import, which takes no data once it is committed.

**Fix.** A client that finds its import ended asks once more under the request id, and so gets the first answer. If that opens a new import, there was no commit, and it aborts that one.
A beginning or a commit that fails because the other commit has just closed the hold gives that answer too. Those two windows were found by reading, and the case has not been seen to hit them.

**Test.** The case of this name.

# Two sites' usage differed when a wave's answer was lost

**Found by** the tester of recorded histories (a model). East had sent 8 MiB, and west had received 16.

**Cause.** The home counted only what an answer told it.

**Fix.** Link bytes are [counted where they arrive](../usage.md#link-bytes), whatever work asked for them, and the sending site copies those totals.

**Test.** The case of this name.

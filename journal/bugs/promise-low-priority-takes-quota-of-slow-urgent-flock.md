# A flock of low priority took the quota of a slow urgent one

The manual admitted it, and a model wrote the case.

**How it showed.** An urgent flock waited 15 s for the one that it came after. A flock of low priority began after 10 s and took the last of the quota.

**Cause.** Priorities were kept apart only by time.

**Fix.** A flock that does not fit beside the more urgent ones waits for them. See [which flocks fail](../which-flocks-fail.md).

**Test.** The case of this name.

**Cost.** Its failure is reported later.

# `usage` left out what an interrupted wave had sent

**Found by** the tester of recorded histories (a model). The link carried 16 MiB, and both sites counted 6.

**Cause.** A wave counted a project's bytes only along with a copy that it listed.

**Fix.** Link bytes are [counted where they arrive](../usage.md#link-bytes), whatever work asked for them, and the sending site copies those totals.

**Cost.** The sending site makes a call and a commit every 10 s while it sends. `usage` waits up to 3 s for a silent partner.

**Test.** The case of this name.

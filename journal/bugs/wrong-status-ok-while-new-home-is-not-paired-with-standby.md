# A new home that was not paired with the standby was `ok`

**Found by** a tester (a model) of how copies converge.

**How it showed.** The flock was copied no more, and `protection.error` was null.

**Cause.** Its copy ended as `unknown`, and only a failed one was reported.

**Fix.** Both are reported, and a repeat of `protect` tries either again.

**Test.** The case of this name.

**Cost.** None. After the pairing, the copy waits for that repeat or the next interval.

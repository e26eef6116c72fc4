# A power cut that killed one of three voters stopped the catalog for good

Found by a tester, a model. Two whole logs were left, and the only way on was a backup.

**Cause.** A restarted voter of three needs both others' answers, and nothing could say that one would never come.

**Fix.** [`site recover --lost`](../surviving-logs.md) says so, and the two elect a leader in the same epoch.

**Test.** The case of this name, and `loss-site-that-lost-most-voters-needs-a-backup`.

**Cost.** It takes an operator.

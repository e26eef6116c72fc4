# Collection swept a copy whose page was in unread stretches

**Cause.** Nodes with unread stretches denied the page, so it was presumed absent while the third owner was down.

**Fix.** One node that cannot read makes a look-up unknown. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/promise-gc-sweeps-copy-whose-page-is-in-unread-stretch.py`.

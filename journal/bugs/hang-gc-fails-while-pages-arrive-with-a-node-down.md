# With a node down, collection stalled or failed while a copy's maps arrived

Found by a tester of the fixes, a model. [A fix for P4](promise-gc-sweeps-copy-whose-owners-are-full.md) caused it. With one storage node of four dead, `gc` took 21 or 41 s
instead of 0.3 s, and once failed after 81 s.

**Cause.** A node withdrew all its denials if one of those pages had reached it since. The walk then waited for the dead node over each page that was still absent.

**Fix.** The node names the pages that it has by now. Only those are read again, with nothing presumed. Each other page is absent by the same rule as before.

**Not taken.** Letting the denial stand. A page that has just arrived looks like one that was lost, denied and repaired.

**Test.** The case of this name. The setting `Mended` of `ballot_model.rs` checks the rule, and misses a page if the denial stands (`LetTheDenialOfAnArrivalStand`).
It also found [a gap](promise-gc-misses-page-that-a-repaired-stand-in-hands-over.md).

**Cost.** The reply to `collect.stands-by.v1`, which no release has, is a list.

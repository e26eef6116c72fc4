# At the advised quota, a promoted flock was never copied back

Found by a tester, a model. The old home refused every scheduled copy.

**Cause.** Its two spare places held the last shared snapshot and `fenced-…`. The new copy was counted before those that it displaces.

**Fix.** Where a flock has a snapshot of saved writes, a scheduled copy needs no place if its arrival will have another pruned, and no other is arriving.

**Not taken.** Advising three spare places would fail at the second fail-over. Pruning ahead would leave fewer than the rule keeps if the copy failed.

**Test.** The case of this name.

**Cost.** The project is one snapshot over its quota for each such flock while the copy arrives.

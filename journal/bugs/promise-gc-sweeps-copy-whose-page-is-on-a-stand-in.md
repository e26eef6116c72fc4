# Collection swept an open copy's chunks when a stand-in had confirmed its page

Found by a model, while fixing [the same for two owners](promise-gc-sweeps-copy-after-rollback-and-death.md).

**How it showed.** A copy's page was on one owner and a stand-in of the same rack. One lost its disk and the other was down, in either
order of roles. Cycles took the page for one that had not arrived, and freed 5 MB of copies below it.

**Cause.** The guard asked only whether the owners had caught up from each other. None of them knew of the copy that was left.

**Fix.** [The catalog records that the site is unsettled](../unsettled.md) after any storage node's start or change of layout. Until that
is over, a cycle passes over a page only if every member of the layout is up and the page is certainly absent.

**Test.** `cases/storage/promise-gc-sweeps-copy-whose-page-is-on-a-stand-in.py`, also with `--swap`. `ballot_model.rs` has the setting `Settling`,
and misses the page under the old rule (`SettleAmongOwners`), or if the site settles again during the search (`TakeAnySettlementForTheSame`).
The first version of the fix had that second flaw.

**Wrong guesses.** Four nodes do not show the lost owner: it shares other partitions with the stand-in, so it never catches up. Nor do
chunks that are only on the same two nodes, since the one that is down sweeps nothing.

**Cost.** If a node is down before the site has settled, and a transfer's maps have yet to arrive, cycles fail until it is back or replaced.

# A failover was done with no row for a protected flock that the lost site had been moving to a third

Found by a tester (a model), by reading, and then shown on three sites.

**Promise.** A failover accounts for every flock (plans.md), and F4: "A move that east had begun to north, and not handed over, ends when the failover takes the flock" (homes.md).

**How it showed.** `shop` runs at east, and north is its standby. It is being moved to west, which dies before it takes the hand-over. North's link node restarts, and then east is lost.
The failover at north is `done`, **with no rows**. That at west is `done` too, and skips `shop`: "its standby is site north". West says that the flock lives at east, and north that it lives at west.
It runs nowhere, north has a whole copy, and neither `status` names the flock. Every run showed it.
It needs no restart: a notice that was pending, or the recap that each site makes every ten minutes, does the same. If north hears nothing from east meanwhile, its failover takes the flock.

**Cause.** East stores the new term, with west as the home, before west has taken it. `spread::settled_term` keeps that from being posted as news, but `recap::retell`, `notice::send` and the answers in `transfer/wire.rs` pass on `standing.term` as it is.
North then learns it. In `candidates::of`, `Need::of` returns `None` for a copy whose home is not the lost site, and east's inventory no longer lists the flock, since it is not live there. So it is no candidate.
`disowned::answer` at north counts the record as one that "has left the lost site", so west skips it for north.

**Where else to look.** `Census::judge_failover` gives way to the latest term even if the site that it names replies that it never took it (`was_refused` is used only for restores). An evacuation has a hand-over open for most of its time, so a source that dies in one is the likely way to meet this.

**Fix.** Until a hand-over is answered, notices, answers and comparisons tell every site but the destination the term from before it (`spread::term_for_others`).

**Test.** The case of this name.

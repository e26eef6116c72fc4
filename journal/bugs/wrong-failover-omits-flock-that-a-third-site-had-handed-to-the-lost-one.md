# A failover at the standby did not name a flock that a third site had just handed to the lost one

Found by a tester (a model), by reading, and then shown on three sites.

**Promise.** F3, and the row of homes.md's table for a third site that "had handed `shop` to east, and has had no answer": the failover fails `shop`, and says to fail it over there.

**How it showed.** `shop` runs at east, and north is its standby. East hands it over to west, which is lost before it answers. East, which is up, says that the flock lives at west.
`site failover west north --force` is `done` with no rows, and the flock runs nowhere. Every run showed it. If west is lost a moment later, the same command takes the flock.
Nothing is lost, and a failover to east would take it. But nothing at north tells the operator to run that.

**Cause.** East tells nobody of a hand-over that has had no answer (`settled_term`, `crates/flock/src/protect/spread.rs`), and west's list lacks the flock. So `candidates::of` at north has a copy whose home is east, which `Need::of` passes over.
The census that would find east's `Role::Moving` is taken only for candidates. The manual's row holds only if the standby's copy already names the lost site.

**Where else to look.** [The mirror image](wrong-failover-omits-flock-whose-hand-over-to-a-third-site-never-arrived.md), where the source is lost. An evacuation whose destination dies leaves many flocks so.

**Fix.** A failover asks the homes of its other copies which flocks they have handed to the lost site, and fails those with the site to fail them over at. A home that does not answer within 2 s is passed over, since those flocks are its own for all that anyone knows.

**Test.** The case of this name.

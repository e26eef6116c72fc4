# Returned voters that get no seat report no fork

Found by a tester (a model).

**The promise.** If lost voters return with changes to flocks that the restore did not see, `status` says that the site has forked, and nothing is collected until the operator chooses (catalog.md, "If lost voters return").

**How it showed.** Two voters of three confirm a snapshot and are lost. The third is recovered, and four new storage nodes take the seats. The two return, and serve as storage nodes.
`status` is `ok`, no log is saved, and `gc` frees all three copies of the snapshot. 3 of 3 runs. With two new nodes the old ones are seated, and the fork is named.

**The cause.** A log is compared with the restored catalog only in `save_unseen` (`catalog/src/server/saved.rs`), which runs when the leader sends that node an image (`gated.rs`, `receive`).
The leader sends one only to a node that is due a seat. A spare keeps its old log and says nothing but "this node's catalog is from before a restore" in its own log.

**Where else to look.** A site with enough spares refills its seats from them, so it should need no new nodes. Only a returned voter with the `catalog` role or an emptier rack would win its seat back.
A returned voter that is being drained gets no seat either. If it is seated months later, `status` should then advise restoring a log whose data has been collected.

**Fix.** A voter that hears of a restore compares its log with what that saw at once, seated or not. It remembers what it has reported, so a dismissed fork stays dismissed. A `gc` can still run in the moment between its return and its report, as it can while the node is away.

**Test.** The case of this name.

# Collection swept an open copy's chunks when two owners of its page were full

Suspected by the model that [let a site settle beside full nodes](hang-full-node-keeps-site-unsettled-and-gc-fails.md), and shown by another.

**How it showed.** The page of a move's first round was on one owner and a stand-in, and the other owners were full. The stand-in lost its disk, and the site settled.
Once that owner was down, cycles took the page for one that had not arrived, and freed 5 MB of copies below it.

**Cause.** Settling gives each owner with room a copy, which is what makes its denial mean something. Cycles took the denials of full owners too.

**The same mistake elsewhere.** A stand-in was believed if its copy had just been found damaged, which unsettles nothing. By the code, so was one that had been
wiped and had yet to tell the catalog of its start.

**Fix.** [The record](../unsettled.md) names the nodes that the site settled without, until they have had room for what they lack. A page is presumed absent only if
some other owner denies it. Afterwards each node that denied it must say that it is in the cycle and has not lost that page.

**Test.** The case of this name, also with `--damage`. In `ballot_model.rs` the site now settles without any number of owners, and a copy can go bad.
It misses the page under each old rule (`TakeTheWordOfTheFull`, `BelieveADamagedNode`). The two tests named `a_node_stands_by_nothing_…` cover the unreported start and a list of losses that has overflowed.

**Cost.** [Cycles fail](hang-gc-fails-with-two-owners-full-and-one-down.md) where they cannot tell. So do they, with a node down and a page absent, if a node that denies it
has lost more copies than it can list and has not restarted since. There is one new call, `collect.stands-by.v1`. While the record names a node, the first storage node asks each for its free space every 2 s.

# A late copy of a refused change to the site could act

Found by a model, while fixing [the same fault for flocks](loss-refused-rm-acts-later.md). It was not seen on a cluster.

**Cause.** A change such as `node remove` read its request's record and then acted in transactions of its own. A copy that was
held up between the two acted after another had been refused, or had succeeded and been overruled.

**Fix.** `catalog::provided` ends each writing transaction of the change with a read of that record, and notes which copy
acted. A refusal is not recorded while another copy is acting: the answer is `unavailable`, or success if what was to be removed is gone.

**What lost.** Passing the check down by hand, through eight routes and three crates. Letting the latest copy fence the others: two
live copies would keep failing each other.

**Test.** The tests in `crates/api/src/server/once.rs`.

**Cost.** One more read for each such transaction, and a table `api_acting`. A link node of 0.6.0 makes no such check.

<!-- area: moves -->

# A cycle that was under way ended a restore's reprieve

**Found by** a tester (a model) of the operator's tools. With no `gc`, a restored site freed all that was stored after the backup.

**Cause.** The coordinator asked whether a restore awaited the operator only before a cycle. A retry inside the cycle claimed the restored catalog, and so counted as the first `gc`.

**Fix.** A cycle belongs to the epoch in which it was decided on. `Catalog::within` drops the work before it writes in any other. Storage nodes leave a cycle once they are fenced.
Three more routes were found by reading: a `gc` that waits its turn at the coordinator, one that is inside the API, and the command line's own retries. Each now carries its epoch.

**Rejected, unbuilt.** Checking only in `claim`: the same cycle also closes holds, records losses and publishes its failure.

**Cost.** One more read in each of a cycle's writing transactions, and one more request for `gc`.

**Tests.** The case of this name, `loss-gc-under-way-ends-restores-reprieve`, and `only_an_order_from_after_a_restore_ends_its_reprieve`.

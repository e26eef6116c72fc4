# Beside a locked map with a lost page, no cycle ends while a storage node is down

Open. **Found by** a tester (a model) of [the shelter](../shelter.md).

**Cause.** With a node down the page cannot be proven absent, and `Worker::read` fails the walk before it looks at `passes_lost`. So the branch that keeps the last shelter without every node is never reached.

**Rejected, unbuilt.** Counting such a page as lost, if the set of lost pages is then the last shelter's. The shelter keeps only chunks that were stored when it was taken.
An import can since have stored the page again, with chunks below it that had been lost too. If the page's copies that are in reach then go bad before the next cycle, the set is the same as before.
The sweep would delete those chunks of a confirmed snapshot, though the node that is down has the page. Waiting for that node costs only space.

A safe fix needs a record that the page has not been stored since, and no node keeps one.

**Test.** The case of this name.

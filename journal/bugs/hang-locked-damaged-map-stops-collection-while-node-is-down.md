# Beside a locked map with a lost page, no cycle ends while a storage node is down

Open. **Found by** a tester (a model) of [the shelter](../shelter.md).

**Cause.** With a node down the page cannot be proven absent, and `Worker::read` fails the walk before it looks at `passes_lost`. So the branch that keeps the last shelter without every node is never reached.

**A fix to try.** Count such a page as lost, and go on only if the set of lost pages is then the last shelter's. It was not attempted.

**Test.** The case of this name.

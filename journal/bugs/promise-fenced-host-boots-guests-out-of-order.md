# A fenced host booted its guests out of order

**Found by** a tester (a model) of clients and connectors.

**How it showed.** When a paused host returned after a cancelled forced move, a VM booted before the one that it comes `after`.

**Cause.** Only a new agent gave its guests' turns back. A launch that was served again after a fence still had the want to run.

**Fix.** Both go through `Agent::restore_order`. The agent remembers which launches were fenced, since a job's request may take one on again before the agent itself does.

**Test.** `cases/guests/promise-fenced-host-boots-guests-out-of-order.py`.

**Cost.** Such a guest waits for a link node to give it its turn.

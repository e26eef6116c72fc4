# `status` does not name a link node that has lost its route

Open. Found by the tester `t3`, a model, with [the same gap in `ok-to-stop`](wrong-ok-to-stop-passes-last-link-node-with-a-route.md).

**How it shows.** One of two link nodes cannot reach the paired site, and an arriving flock depends on the other alone. `status` says `ok`, and lists no problem.

**Cause.** `status` goes by heartbeats and stalled jobs. The node is up, and the job goes round it.

**Why it stays.** No fix was tried. `ok-to-stop` and `node remove` probe the routes, and refuse the last node that has one. The same probe in `status`
would take seconds while a site is unreachable.

**Test.** The case of this name.

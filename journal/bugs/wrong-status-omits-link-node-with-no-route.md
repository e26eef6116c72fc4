# `status` did not name a link node that had lost its route

Found by the tester `t3`, a model, with [the same gap in `ok-to-stop`](wrong-ok-to-stop-passes-last-link-node-with-a-route.md).

**How it showed.** One of two link nodes could not reach the paired site, and an arriving flock depended on the other alone. `status` said `ok`.

**Cause.** `status` went by heartbeats and stalled jobs. The node was up, and the job went round it.

**Fix.** A link node to which all of a site's nodes seem down finds out in the background whether another of its own site reaches one. `status` asks each
for what it has found. Probing within `status` was not chosen, since that takes seconds while a site is unreachable.

**Test.** The case of this name.

**Cost.** One more call to each link node for a `status`, and a probe every few seconds while the link is cut. An idle link is tried once a minute, so the
news can be that late. A node that can dial out but cannot be dialled is not named, though `ok-to-stop` allows for it.

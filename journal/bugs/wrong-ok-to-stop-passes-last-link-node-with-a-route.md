# `ok-to-stop` passed the only link node that reached the other site

Found by the tester `t3`, a model. One of two link nodes had lost its route and was passed over. The other was called safe to stop, and an arriving flock's reads then hung.

**Cause.** The check counted heartbeats.

**Fix.** `ok-to-stop` and `node remove` ask the link nodes which paired sites they reach, and refuse a node that alone reaches one. A node that does not say,
as one of 0.6.0 cannot, counts as having a route.

**Test.** The case of this name, for `ok-to-stop`.

**Cost.** For a link node, a probe of each paired site, which takes some seconds if that site is unreachable.

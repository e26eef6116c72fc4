# `ok-to-stop` passes the only link node that the other site can dial

**Open.** Found by a tester of the fixes, a model. A firewall lets the second link node dial out, but not be dialled. Once the first is stopped, a flock that has moved away cannot read what has yet to arrive.

**Cause.** [The check](wrong-ok-to-stop-passes-last-link-node-with-a-route.md) asks which of this site's nodes reach the other site. Data is pulled, so the other direction matters too.

**Not yet tried.** Asking the other site which of this one's link nodes it reaches, which needs a new call between sites.

**Test.** `cases/wrong-ok-to-stop-passes-last-link-node-that-can-be-dialled.py`, expected to fail.

# `ok-to-stop` passed the only link node that the other site could dial

Found by a tester of the fixes, a model. A firewall lets the second link node dial out, but not be dialled. Once the first is stopped, a flock that has moved away cannot read what has yet to arrive.

**Cause.** [The check](wrong-ok-to-stop-passes-last-link-node-with-a-route.md) asks which of this site's nodes reach the other site. Data is pulled, so the other direction matters too.

**Fix.** It also asks the other site which of this one's link nodes answer its probes. `node remove` shares the check.

**Test.** `cases/catalog/wrong-ok-to-stop-passes-last-link-node-that-can-be-dialled.py`.

**Cost.** A new call between sites, which a site of 0.6.0 does not answer. With the link cut, the check can take 8 s for each paired site.

# A site that returned did not ask the restored site that it took a flock from

A tester (a model) found it in [the closing runs](../closing-runs.md). West was failed over, and east went down before west heard. West was restored and promoted the flock by force. East returned behind a cut link, and both ran it.

**Cause.** After an outage, a site did not wait for the one that it had just taken a flock from, since that is usually dead. It was left open at first, because the wait was judged the greater harm.

**Fix.** The exemption is gone, after a second tester found [a plainer way](loss-returned-site-runs-flock-that-it-had-taken-back.md) through it. See [the gate](../one-gate.md).

**Test.** The case of this name.

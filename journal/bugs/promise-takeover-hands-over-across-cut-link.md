# A move handed over across a cut link after a takeover

Found by the `moves` tester, a model.

**How it showed.** The link was cut during a shutdown and the job's node paused. Its successor gave the flock away, and it ran at neither site.

**Cause.** `stop` began as if the destination had just answered.

**Fix.** The runner notes each real answer. With none in the last second it asks, and starts the guests again if that fails.

**Test.** `cases/moves/promise-takeover-hands-over-across-cut-link.py`.

**Cost.** One more round trip of downtime after a takeover, or after waiting for the flock's lock.

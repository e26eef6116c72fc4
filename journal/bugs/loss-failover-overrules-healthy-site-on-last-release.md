# A failover overruled a healthy site that had yet to be upgraded

**Found by** a tester (a model) of upgrades, by reading.

**How it showed.** West ran 0.9.0 and east 0.8.0. `site failover --force` went through, and both ran the flock. Nothing could fence east before its upgrade.

**Cause.** The two refuse each other's calls, and any failed call counted as silence.

**Fix.** A handshake that names another protocol counts as a site that is up. The refusal says to upgrade, or to add `--even-if-up`.

**Test.** The case of this name.

**Cost.** The watcher makes two calls in place of one. It knows that refusal by its text, since the link passes on no more. A site whose link node runs the other release needs `--even-if-up`, even if the rest of it is lost.

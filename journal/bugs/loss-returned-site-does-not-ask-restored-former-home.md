# A site that returns does not ask the restored site that it took a flock from

A tester (a model) found it in [the closing runs](../closing-runs.md). West is failed over, and east goes down before west hears. West is restored and promotes the flock by force. East returns behind a cut link, and both run it.

**Cause.** After an outage, a site does not wait for the one that it has just taken a flock from, since that is usually dead.

**Open.** Asking it too would hold a failover's launches after any 7 s of trouble with the catalog, until an operator ran `site resume`. That was judged the greater harm, and was not built. When the sites meet, the loser's writes are kept as a snapshot.

**Test.** The case of this name.

<!-- area: homes -->

# After an outage of the catalog, `status` blamed a link node

**Found by** a model that rehearsed the runbooks, just after `site recover`.

**Cause.** With no leader, dead nodes go on showing as up. A link node missed their pings, took the fault for its own, and said so as soon as the catalog served.

**Fix.** It concludes that only while the catalog answers, and its leader has had 5 s to find out who is down. A real fault just after an election is reported that much later.

**Test.** The case of this name.

**Wrong guess.** That the record was from before the recovery, and needed an epoch.

**Failed attempts.** The case showed nothing while the old leader was left running, or while it killed the nodes and polled `status`.

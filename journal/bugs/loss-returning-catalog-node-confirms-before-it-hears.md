# A catalog node that was given up for lost confirms changes until it hears of the restore

Open. It is what remains of [the second site](loss-removed-catalog-node-returns-as-second-site.md), which a tester, a
model, found.

**Cause.** Old voters that are a majority of their own catalog serve as soon as they start. They first ask another node
after 5 s, and never hear if they can reach none. Their API confirms changes meanwhile, which the site then lacks. Their
hosts get no journal, so no write to a disk is confirmed.

**Tried.** Asking nodes of every role, which ends it. Waiting for an answer before serving was not tried: a catalog must
also start while all other nodes are down, so that could only shorten the time.

**Test.** `cases/loss-returning-catalog-node-confirms-before-it-hears.py`.

# `--force --timeout` gave a silent host only 10 s

Found by a model while it fixed [a related fault](promise-forced-stop-on-cut-off-runner-asks-no-guest.md). A cut of 20 s had a guest forced off unasked under `--timeout 60s`.

**Cause.** Each host was called once.

**Fix.** A host that shows as up at first is called again until it answers, or its step's share of the time is over. Giving up once it showed as down
brought the fault back in four runs of eight, since a node that nobody can reach counts as down after about 16 s.

**Test.** The case of this name.

**Cost.** Such a stop can take all of `--timeout`.

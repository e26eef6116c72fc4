# The export of a stopped, arriving flock was refused

**Found by** the tester of recorded histories (a model).

**How it showed.** It failed with "still arriving", where that of a running flock waits.

**Cause.** Only a snapshot's job waits for the rest, and only a running flock got one.

**Fix.** An export takes a snapshot of an arriving flock too. `restore` and clones do not, since they need not wait.

**Test.** The case of this name.

# A command that a quota refuses leaves a snapshot

Found by the tester `access`, a model. On a running flock, each refused `launch --as` and `copy` left a new snapshot, until
the project had none to spare. It is fixed for `launch --as` and `restore --vm`, and still open for `copy`.

**Cause.** Each command took its snapshot before the step that could be refused.

**Fix so far.** `launch --as` and `restore --vm` first run their real transaction and discard it. A copy is refused by its
destination, so it must ask there before it cuts, which needs a new letter. Deleting the snapshot afterwards was not
chosen: with the link cut the refusal may come hours later, when someone may rely on it.

**Test.** The case of this name, which is expected to fail.

**Cost.** One more transaction for each of those commands on a running flock.

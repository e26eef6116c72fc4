# A drain reported success after losing its guest

Found by the tester "crashes", a model. The new host died just before the guest went on. The drain was `done`, and no
QEMU was left.

**Cause.** Resuming skipped the guests whose host was down, and the job kept its earlier verdict.

**Fix.** The drain then launches those guests as a move does, on another host if theirs stays away. If one booted, the
job fails and names it.

**Test.** `cases/guests/wrong-drain-succeeds-with-guest-lost.py`.

**Cost.** One more call to the flock's hosts, after the pause.

`node drain --wait` then exits with an error too.

# `ok-to-stop` ignored a node without inodes

Found by a tester (a model) of the room for journals. It passed, and guests' writes then failed with `ENOSPC`.

**Cause.** A node that was asked for room counted only bytes.

**Fix.** It counts inodes too, also for `status`.

**Test.** [The case](../../cases/storage/wrong-ok-to-stop-ignores-node-without-inodes.py).

# A snapshot with `freeze` skipped a guest whose sockets had gone

Found by a tester, a model, after it emptied a run folder.

**Cause.** Nobody at the guest agent's socket was taken for a guest that is off.

**Fix.** The launch says whether it has a QEMU. If it has, and the socket does not answer, the snapshot fails.

**Test.** The case of this name.

**Cost.** Such a flock gets no snapshot until that VM has been stopped and launched.

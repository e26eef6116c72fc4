# A promotion left the paused guests of an unanswered live move

Suspected by the tester, a model, who found [the same after `stop --force`](promise-forced-stop-leaves-qemu-of-stalled-live-move.md). The QEMU
kept its memory until the other site answered, and under libvirt its domain's name.

**Cause.** A move that has handed over cannot be given up, so the promotion left it alone, berths and all.

**Fix.** The promotion gives up that move's berths. Under the later term, no answer could bring those guests back.

**Test.** `cases/homes/promise-promotion-leaves-qemu-of-unanswered-move.py`.

**Cost.** None.

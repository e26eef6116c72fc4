# A libvirt guest's live move failed after its agent's restart

Listed among the known issues, and reproduced by a model. Under libvirt 9.0, 3 of 6 moves from a restarted host failed. The agent's own guests moved 6 times of 6.

**Cause.** QEMU notices that a connection has ended only at the disk's next request. With no `<reconnect>`, that request fails, and so does the one that makes it dial again. For a disk that the guest had not used since,
those were the pause's flushes, so QEMU gave the move up: "QEMU stopped sending it, or has gone". If the guest used the disk while its memory crossed, it met [another bug](promise-disk-error-fails-live-move-of-libvirt-guest.md).

**Wrong guess.** It was listed as a matter of the first moments after the restart. An idle disk stays so for any time.

**Fix.** Before a hooked guest's memory leaves, the agent has QEMU flush each disk for which it has yet to dial, until it has.

Doing so at every start of the agent lost. That flush holds the whole guest for as long as storage takes to answer, and most restarts are followed by no move.

**Test.** The case of this name.

**Cost.** A few tenths of a second at the start of such a move.

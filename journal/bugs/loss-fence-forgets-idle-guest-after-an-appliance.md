# A fence forgot an idle guest once a tool's QEMU had looked at its disk

Found by a tester, a model, in [the fix for other onlookers](loss-fence-forgets-idle-guest-after-onlookers-flush.md). After an agent's restart and a fence, a plain `stop` did not wait for the guest, whose last write was lost.

**Cause.** With no hypervisor known, any QEMU that dialled was taken for it, and QEMU flushes as it quits. The earlier fix wrongly assumed that a known QEMU is the guest's.

**Fix.** At a fence, a QEMU counts as the guest only if the earlier agent hung up on it.

**Test.** The case of this name.

**Cost.** A fence keeps the tickets of more onlookers, so a `stop` may wait for one.

# `stop` failed for a fenced QEMU that had been destroyed

Found by a tester of the fixes, a model. An agent had earlier restarted under a reader, which was long gone.

**Cause.** [Keeping absent clients' tickets across a fence](loss-fence-forgets-guest-that-has-yet-to-dial.md) caused this. The next gate did not know that the guest had come back, and took the reader for it.

**Fix.** If the guest has shown itself, a fence keeps only the tickets of QEMUs that run guests, and of the start hook's process.

**Test.** The case of this name.

**Cost.** At first [a second client that wrote](loss-fence-forgets-idle-guest-after-onlookers-flush.md) passed for the guest.

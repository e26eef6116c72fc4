# `stop` failed for a guest behind a relay that flushed but did not write

Found by a tester of the fixes, a model. The guest had dialled a restarted agent and powered off.

**Cause.** [The rule that readers are onlookers](../absent-guests.md) caused this. Only a write was a sign of the guest.

**Fix.** So is a flush, a trim or write-zeroes.

**Test.** `cases/guests/promise-stop-fails-for-relayed-guest-that-only-flushes.py`.

**Cost.** A reader that flushes [passes for an unknown hypervisor](loss-second-client-passes-for-unknown-hypervisor.md).

# `stop` must wait for a hooked guest of the last release that has yet to dial

It is one of the cases about upgrades that 0.8.0 deleted, and now starts from 0.8.0.

**Cause and fix.** This is a further case for [the entry that has both](loss-stop-fences-absent-guest-after-a-probe.md).

**Test.** [The case of this name](../../cases/guests/loss-stop-fences-upgraded-guest-after-a-probe.py).

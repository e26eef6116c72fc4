# A failed launch killed a busy guest that 0.6.0 had started

Found by a tester, a model, in [the fix for other guests](loss-failed-launch-kills-guest-whose-monitor-is-busy.md).

**Cause.** That fix went by a mark which 0.6.0 does not set.

**Fix.** Any guest that an agent inherits counts as begun, unless it is marked otherwise.

**Test.** The case of this name.

**Cost.** None measured.

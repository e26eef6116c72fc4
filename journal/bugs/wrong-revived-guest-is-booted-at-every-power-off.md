# After a failed `stop`, a hooked guest was booted at every power-off

Found by a tester of the fixes, a model. It had been booted again already, and was owed no more.

**Cause.** [Running the start hook for a guest in doubt](../absent-guests.md) caused this. A dead relay's ticket stays, so the guest was in doubt whenever nobody was connected.

**Fix.** The debt is paid once the hook leaves a client connected where there was none, or runs after the guest was seen to leave.

**Test.** `cases/guests/wrong-revived-guest-is-booted-at-every-power-off.py`.

**Cost.** A hypervisor that first dials after its hook has ended can get [one boot too many](promise-guest-behind-relay-is-booted-once-too-often.md).

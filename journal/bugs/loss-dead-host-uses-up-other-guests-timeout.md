# A dead host used up the timeout of other hosts' guests

**Found by** a tester (a model) of the fixes to guests, before their release.

**How it showed.** `stop --force --timeout 30s` asked a sound guest only after 15 s, and killed it as it shut down.

**Cause.** Since [a host that is down is waited for](loss-forced-stop-asks-no-guest-while-agent-restarts.md), its step of the `after` order took its whole share.

**Fix.** A host that was down at the start, and still is, holds up no step while a later one has a guest that can be asked. It is waited for with the last step. Adding the time to the timeout would have broken `--within`.

**Test.** `cases/guests/loss-dead-host-uses-up-other-guests-timeout.py`.

**Cost.** The guests of a host that returns may be asked after those that they should precede.

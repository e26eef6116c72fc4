# A guest that had obeyed a `stop` was booted again, and then fenced

Its host rebooted while the `stop` waited for another guest. Only the run folder knew of the shut-down. A late `Start` could do the same.

**Fix.** The assignment counts shut-downs. See [the design](../guest-is-off-on-proof.md#the-proof-must-last).

**Tests.** `cases/guests/loss-stop-fences-guest-of-rebooted-host.py`, and `a_start_that_a_shut_down_has_overtaken_boots_nothing`.

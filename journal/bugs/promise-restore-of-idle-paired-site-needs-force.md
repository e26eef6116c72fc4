# A restore of an idle paired site needed `--force`

A tester (a model) found it. The newer log differed only in the pulse.

**Cause.** The list of tables that change by themselves lacked the newer ones.

**Fix.** `flock::TICKING_TABLES` lists them: the lock clock, the pulse, the count of returns, and the two of usage.

**Test.** The case of this name.

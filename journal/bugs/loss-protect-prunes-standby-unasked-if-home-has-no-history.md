# `protect` pruned the standby unasked if the home had no history

**Found by** a tester (a model).

**Cause.** `narrowing::deletions` took a home with no scheduled snapshot for a first schedule.

**Fix.** The standby is asked if the flock has ever had a schedule and was ever sent there. See [Narrower rules](../narrower-rules.md).

**Test.** The case of this name.

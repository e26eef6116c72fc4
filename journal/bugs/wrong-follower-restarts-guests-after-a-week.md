# A follower could start its guests again beside their flock

Found by a model that read the code.

**Cause.** A follower whose commit got no answer asks the site what became of it. The site took a missing import for one that had been ended, but it also forgets committed ones after seven days.

**Fix.** The import's job says which it was. If that is gone too the answer is an error, and the guests stay stopped.

**Test.** `a_follower_that_is_back_after_a_week_does_not_restart_its_guests`.

<!-- area: disks -->

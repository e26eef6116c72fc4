# `audit --since` misses what a partner's schedule has deleted

A tester, a model, searched the last 4 s while a schedule deleted a snapshot each second, and found nothing.

**Cause.** One entry sums up a day, and had the time of its first deletion.

**Fix.** It has the time of its latest, so it is also among the latest that `--limit` shows. `began` gives the first.

**Cost.** An entry that changes while the log is being paged moves to the newest page.

**Test.** The case of this name.

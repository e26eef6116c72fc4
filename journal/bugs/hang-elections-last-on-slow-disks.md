# Elections last on slow disks

**Found by** a tester (a model) of the catalog. With syncs of 1.6 s, three voters took 58 s and 17 terms to replace a leader.

**Cause.** An election takes four syncs in a row, and Raft's timeout of 0.5 to 0.8 s runs meanwhile. So each voter began another before the last could finish. The library has no back-off, and cannot change its timeout while it runs.

**Fix.** A voter sends no pre-vote for three times as long as its last vote took to sync. The slow disk may be another's, so it also waits 1, 2 and then 4 s after terms in a row with no winner. A vote's answer is awaited for 15 s.

**Rejected.** A longer timeout, which would lengthen every guest's wait for a paused leader.

**Test.** `a_leader_is_elected_on_slow_disks`, on a simulated clock. In five sites with syncs of 1 to 2.5 s, the first write took 6 to 10 syncs. Without the fix one took 15, and four had none within 60 s.

**Cost.** A leader that dies just after a slow election is replaced up to 10 s later.

<!-- area: catalog -->

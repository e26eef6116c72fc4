# Among many transfers, a copy did not say that a clone depended on its source

**Cause.** That fact was stored with the job's figures, and a node stores five jobs' figures a second. Among 1,000 transfers it would have been 200 s late.

**Fix.** A transfer that nothing depends on looks for clones every second, and stores its figures as soon as it finds one.

**Cost.** One transaction a second that only reads, for each such transfer that has left the queue.

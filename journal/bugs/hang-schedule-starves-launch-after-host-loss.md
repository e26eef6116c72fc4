# A short schedule kept `launch` from recovering a lost host's VMs

Found by a tester, a model. With a host silent, each scheduled snapshot held the flock's lock for 10 s, and the next took it at once.

**Cause.** The lock has no queue, and the scheduler needs one transaction less than a waiting job.

**Fix.** After a cut of its own that ran into the next interval, the scheduler leaves the lock free for a second.

**What lost.** A queue in the flock's record must be cleared of jobs that end, also by nodes on 0.6.0. Skipping the interval would cost a daily schedule a day.

**Test.** The case of this name.

**Cost.** Such a schedule's next cut is a second later. A job that misses that second waits for one more cut.

# A promotion that showed as cancelled still fenced the old home

Found by the tester `t4`, a model, in [the fix that let such a job end](promise-lost-site-keeps-space-and-jobs-for-ever.md). West promoted a flock, deleted it and cancelled the job.
East returned, and its next scheduled copy stopped its guests.

**Cause.** A site remembers a promotion after the flock's deletion, and tells whoever next offers that flock. The job's `cancelled` said otherwise.

**Fix.** The job ends as `failed`, with an error that says that the promotion stands, and `job cancel` exits with 1 for any job that ends as failed.

A promotion that no site can have heard of is now taken back when its flock is deleted, so this is for the others.

**What lost.** Forgetting those too: that memory is what refuses late hand-overs from before it, and the old home or a third site may have heard already.
Refusing the cancel again: the job's alert would then fire for ever.

**Test.** The case of this name, and `a_promotion_can_be_given_up_once_its_flock_has_ended_here`.

**Cost.** None beyond that exit status.

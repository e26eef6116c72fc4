# A read failed although its second look had found the chunk

Found by CI, in `an_owner_that_is_rolled_back_cannot_make_a_chunk_absent_while_another_is_down`. With its sibling, that test then failed 12 runs of 160 at a load of about 100.

**Cause.** A read passes over a node that is slow or has just failed, and presumes the chunk absent. It then looked again, but only to learn whether the absence was certain.
If that look found the chunk, the read still said that no node that answers had it. It did not look at all for a node that had answered but still counted as down.

**Fix.** The second look covers every such chunk, and keeps what it finds. A node that has replied since it went down counts as slow.

**Failed attempts.** Counting any reply of the last second failed 1 run of 100 at a load of about 220.
Leaving out such a node once it had been asked failed 2 runs of 300, as a reviewer, a model, found.

**Test.** The two `a_read_takes_the_only_copy_from_a_node…` tests each failed 20 runs of 20 without the fix. The older tests are unchanged.

**Cost.** A read that is going to fail may wait 2 s more for a node that counts as down and has replied since.

<!-- area: moves -->

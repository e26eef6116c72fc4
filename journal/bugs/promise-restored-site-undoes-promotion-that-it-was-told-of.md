# A restored site undid a promotion that it had been told of

Found by a tester, a model, in [the fix for repeated letters](hang-late-letter-fences-restored-flock.md), which caused it. No release has it. East had west's answer and waited for north's.
West promoted the flock meanwhile and told east, which then confirmed itself and fenced west.

**Cause.** A flock that awaited confirmation passed over every notice, and answered as if it had heard.

**Fix.** It heeds a notice whose term is a promotion.

**Test.** The case of this name, and `a_restored_flock_gives_way_to_a_promotion_that_it_is_told_of`.

**Cost.** Such a notice that stayed unsent through a whole move back would leave the restored flock a copy. Notices are tried every second.

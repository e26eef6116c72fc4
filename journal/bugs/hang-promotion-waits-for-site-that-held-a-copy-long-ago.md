# Every later promotion waited for a site that held a copy when the flock was once deleted

Found by a tester, a model, in [the fix for deleted homes](hang-promotion-waits-though-home-that-deleted-flock-answers.md), which caused it. No release has it.

**Cause.** The home never forgot who had held its snapshots.

**Fix.** It does once a later term is overruled. If the promotion in between is not done, no site is passed over anyway.

**Test.** The case of this name. **Cost.** None.

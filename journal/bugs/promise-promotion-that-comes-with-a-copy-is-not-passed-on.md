# A promotion that came with a copy was not passed on

Found by a tester of the fixes, a model. With three sites in a chain, the old home of 5 flocks in 52 went on writing after their promotions were `done`.

**Cause.** The middle site lacked the flock, and founded it under the term of the copy's offer. The promotion's notice was then no news to it.

**Fix.** It passes on a new term also when it founds a flock.

**Test.** The case of this name, which is a race and so tries 20 flocks. The models have two sites, and do not cover it. **Cost.** None.

# A drain after an outage left its guests paused

A model found it by reading [the fix for a hand-over that was failed over](loss-woken-site-takes-hand-over-that-was-failed-over.md), which had caused it.

**Cause.** That fix made paused guests wait until the site had heard from its partners, like any launch. That is right for guests that arrive, but not for those that a drain or a called-off move had paused at home.

**Fix.** Only guests that arrive wait.

**Test.** The case of this name.

<!-- area: homes -->

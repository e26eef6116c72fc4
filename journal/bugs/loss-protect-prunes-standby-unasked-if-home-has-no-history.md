# `protect` prunes the standby unasked if the home has no history

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. `narrowing::deletions` takes a home with no scheduled snapshot for a first schedule.

**What to try.** Skip the question only if the flock has never had a plan.

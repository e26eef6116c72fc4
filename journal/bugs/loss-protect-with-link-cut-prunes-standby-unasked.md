# `protect` behind a cut link prunes the standby unasked

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. `narrowing::deletions` excuses a silent standby if the rules keep as much as the home's last, which a new standby never had.

**What to try.** Excuse it only if it is the same standby.

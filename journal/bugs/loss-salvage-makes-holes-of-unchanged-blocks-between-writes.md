# A salvage makes holes of unchanged blocks between writes

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. It shows only where so many blocks changed that a leaf was replaced. The likely cause is that the new leaf's chunks span unchanged blocks too.

**What to try.** None is designed yet.

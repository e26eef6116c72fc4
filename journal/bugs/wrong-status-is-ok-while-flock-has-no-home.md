# `status` is ok while a flock has no home

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. After the restore each site believes that the other has it, and nothing compares that with the other's inventory.

**What to try.** Name a copy whose home does not list it.

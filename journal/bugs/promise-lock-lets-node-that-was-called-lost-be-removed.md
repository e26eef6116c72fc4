# A token removed running storage nodes that a restore had called lost

**Found by** a tester (a model) of locks. Those nodes were newer than the backup, and had a locked snapshot's last copies.

**Cause.** The site knew only their keys, and the guard passed over any node that it did not know to store data.

**Fix.** Under a lock, such a node is not removed while it answers, with or without `--force`.

**Test.** The case of this name.

**Cost.** Its roles are unknown, so a mere host of that kind must be stopped first too.

# After an upgrade, a restore forgot the nodes that were newer than its backup

It then called a whole snapshot lost. Only sites that an earlier build of 0.8.0 stored were affected, since 0.7.0 has no rosters.

**Cause.** A restore took its nodes from the roster's keepers alone. A roster from before that field has none, and gains them only at its next change of members.

**Fix.** A new epoch's keepers include every member that is not lost.

**Test.** The case of this name, which takes the field out of the stored rosters. A site that 93e5275 stored shows the same.

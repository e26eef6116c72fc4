# A recovered site calls lost chunks out of reach

**Found by** the drill of the runbooks (K42). After `site recover --lost` and the removal of the lost nodes, `status` named no damage until a `gc`.

**Cause.** The lost nodes could have let another join without the survivors, so no chunk counted as absent until the operator said that none had. Only `gc` said so.

**Fix.** After a recovery, removing the last of those nodes says so too, as step 4 of the manual has it: join the newer nodes, and then remove the lost. The doubt still lasts until `gc` if the log shows a sign of age, by lacking a node that the roster has, and after any restore of a backup, where newer nodes are likely.

**What cannot be had.** A proof. Survivors that were cut off while a node joined hold the same bytes as survivors that were not. An operator who removes the lost nodes before joining such a node sees damage, which clears when it joins.

**Test.** The case of this name.

**Cost.** A field in the `lost_witnesses` record.

# A console types a repeated write again after a drain

**Found by** a tester (a model). The guest read a line twice.

**Cause.** The ids of its writes stayed on the old host.

**Fix.** They travel with the last batch of the guest's memory, and 512 are kept in place of 64.

**Test.** The case of this name.

# `vm rm` dropped the start order of the other VMs

**Found by** a tester (a model).

**Cause.** The VM's name was deleted from each `after`, and nothing took its place.

**Fix.** The others inherit its list, also in an export of some VMs. `restore --vm` gives it its place again, unless that would close a cycle.

**Test.** The case of this name.

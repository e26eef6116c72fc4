# A live move swapped a guest's local disk

Found by a model. The guest's memory went on over the other host's file.

**Cause and fix.** See [the check of a guest's disks](../foreign-disks.md).

**Test.** The case of this name.

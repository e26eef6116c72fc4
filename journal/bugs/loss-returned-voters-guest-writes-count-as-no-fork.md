# A guest's writes in a saved log made no fork

A tester (a model) found it. `gc` ran, and the saved log then restored a damaged disk.

**Cause.** Only changes to `flock/` counted. A guest's writes change only its disk's record.

**Fix.** Changed disks count, under their flocks' names, and so do templates. A restore's `dropped.flocks` uses the same function.

**Test.** The case of this name.

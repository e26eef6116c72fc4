# A console loses its recent output when its log is shortened

**Found by** a tester (a model). `--recent` showed nothing of a guest that had printed 16 MiB and halted.

**Cause.** The log was emptied, and recent output is read from it alone.

**Fix.** The log keeps its last 16 MiB.

**Test.** The case of this name.

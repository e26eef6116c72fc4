# A disk that was full for a moment took its node down for good

**Found by** a tester (a model).

**How it showed.** The node called its index damaged, and counted as down until a restart, though the disk had room again.

**Cause.** Passing faults were told by their error numbers. The index writes one file through `tempfile`, whose errors have a kind and no number.

**Fix.** An error with no number is damage only if its kind says that something was missing or malformed.

**Test.** The case of this name.

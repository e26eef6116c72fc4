# A backup to standard output could not be restored

**Found by** a tester (a model) of the fixes to restores. The command succeeded, and a restore called the backup damaged.

**Cause.** The report was printed after the backup, in the same stream.

**Fix.** In that case the report goes to standard error, as text.

**Test.** The case of this name.

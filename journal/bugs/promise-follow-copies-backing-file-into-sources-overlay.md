# Following copies a backing file into the source's overlay

**Found by** a tester (a model). An idle guest's overlay grew from 1 to 150 MiB.

**Cause.** With `-drive copy-on-read=on`, QEMU copies what any reader reads.

**Fix.** Such a QEMU is refused if a followed disk has a backing file. Only its command line tells, so a drive that was added through the monitor with that option is missed.

**Test.** The case of this name.

# A snapshot that waited through the upgrade was cut late

A tester (a model) found it by upgrading from 0.8.0 with work in flight.

**How it showed.** It ended `done` with a write from 8 s after it was asked for.

**Cause.** 0.8.0 had its cut only in memory, so the next runner took the job for one that had not begun.

**Fix.** The disks' records show that a cut was made under the job's hold. If the flock is arriving, the job then fails and says to take another.

**Cost.** So does one whose runner dies in the second or so before an arriving flock's cut is listed.

**Test.** The case of this name.

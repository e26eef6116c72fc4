# Sites said `ok` before an overruled home was fenced

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** After a new pairing, east said `ok` and still confirmed writes to about 100 of 200 flocks that it had lost.

**Cause.** A comparison ends when the terms are stored, which only begins the fences.

**Fix.** `status` names every flock whose fence is open, whatever began it.

**Test.** The case of this name.

**Cost.** A site is `degraded` for the length of a fence.

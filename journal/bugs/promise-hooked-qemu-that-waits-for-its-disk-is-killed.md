# A hook's QEMU that waited for its disk was killed

**Found by** a tester (a model) of [a time limit on the monitor's first answer](hang-launch-waits-for-monitor-that-never-dials.md), which caused it. No release had it.

**How it showed.** A flock moved, and its source was paused for 90 s. The guest stayed off afterwards.

**Cause.** QEMU reads each disk's first sector before its monitor answers, and was killed after a minute's silence.

**Fix.** The limit is gone. The cost is that the other bug is open again.

**Test.** The case of this name.

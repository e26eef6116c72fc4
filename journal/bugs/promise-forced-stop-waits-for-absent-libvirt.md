# A forced stop waited for a libvirt that was down

**Found by** a tester (a model) of the fixes to guests, before their release.

**How it showed.** `stop --force` took 10 s, where 0.8.0 took 0.1 s.

**Cause.** The QEMU hook sat out libvirt's absence at a kill too.

**Fix.** A kill fails at once, and the agent repeats it in the background.

**Test.** `cases/guests/promise-forced-stop-waits-for-absent-libvirt.py`.

**Cost.** None.

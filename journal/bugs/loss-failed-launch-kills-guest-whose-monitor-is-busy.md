# A failed launch killed a guest whose QEMU was held up

Found by a tester, a model. One guest's QEMU was paused across its agent's restart. `launch --vm` of another VM failed, and stopped the whole flock by force. 0.6.0 has it too.

**Cause.** A failed launch stops a flock whose VMs are all off or starting. A new agent reported a guest as starting until its monitor answered.

**Fix.** Such a guest is `stalled` if it is on record as having run.

**Test.** The case of this name.

**Cost.** A guest that had powered off can show as `stalled` for a moment when it is launched again. Hosts of 0.6.0 report as before.

# `stop` booted a destroyed guest that was launched since its agent's restart

Found by a tester, a model, in [the fix for tools' QEMUs](loss-fence-forgets-idle-guest-after-an-appliance.md). A reader was connected when the agent restarted, and ended. The guest was then launched, fenced and destroyed. `stop` waited out its timeout, failed, and booted it.

**Cause.** At a fence a QEMU counted as the guest only if the earlier agent had hung up on it. So the reader's ticket passed to the next gate, which waited for it.

**Fix.** A QEMU also counts if it dialled while the start hook was running.

**Not taken.** Counting any QEMU that has written, as a tool's may have.

**Test.** The case of this name.

**Cost.** A tool's QEMU that dials during the start hook passes for the guest. A guest that first dials after its hook has ended does not count.

# A QEMU that had lost its monitor outlived a forced stop

Found by a tester, a model. The stop came while the agent was down, and the next agent left the guest running.

**Cause.** Leftovers were found only by their folders' pid files and monitors.

**Fix.** A returning agent also looks among the machine's processes for QEMUs whose disks lie in its run folders. A running agent remembers each QEMU's process, so a folder that is emptied under it hides none.

**What is left.** Another user's QEMU can be ended only by its hook. If no agent has seen it since its folder went, the VM's next start there destroys it.

**Test.** The case of this name.

**Cost.** One pass over `/proc` at each restart of an agent.

# An agent's third restart killed a guest whose QEMU was held up

Found by a tester, a model, with a paused QEMU. The guest lost its memory and stayed off. 0.6.0 has it too.

**Cause.** Each dead agent leaves a connection in the monitor's backlog. The third agent found that full, and took the error for a guest that had gone.
It started a second QEMU, which failed on the pid file, and then killed that file's holder.

**Fix.** A full backlog means that QEMU is there. The guest is adopted at once, and its own task dials again, so the host's other VMs do not wait.

**Test.** The case of this name. **Cost.** None.

# An agent killed the guests of a container with the same run folder

A model brought this in with [the search for leftover QEMUs](promise-guest-without-monitor-outlives-forced-stop.md), and found it when two copies of a case killed each other's guests. It was never released.

**Cause.** A QEMU was taken for the host's own by the path on its command line, which means another folder in another mount namespace.

**Fix.** It must also share the agent's mount namespace, or hold a pid file that has been deleted.

**Test.** The case of this name. The fix costs nothing.

# A launch waited without end for a monitor that never dialled

Listed among the known issues, and reproduced by a model with a QEMU hook that gave QEMU the wrong path. `launch` had not ended after 300 s.

**Cause.** The hook had a time limit, but the wait for its QEMU's first answer had none.

**Fix.** That wait has a minute. The QEMU, which has never run, is then killed, and the launch fails and names both sockets. A move's destination waits in the same place.

**What is left.** An agent that restarts within that minute waits without end, since it cannot tell that QEMU from a stalled one whose guest has memory to lose.

**Test.** The case of this name.

**Cost.** A hook of the operator's that returns more than a minute before its QEMU is up now fails the launch.

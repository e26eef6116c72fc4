# A relay with several clients on one pipe counted as one client

Known from reading the code, and shown by a model. On a host with no status hook, one client's clean exit let a plain `stop` fence another that had yet to dial again.

**Cause.** Only a process with a named or a network socket was taken for a relay.

**Fix.** So is one with a channel both ways to another program: a Unix socket whose other end is not the agent's, or pipes in and out that one process holds, or that no visible process does.
At first a script with another program at each end was still believed, [which lost too](loss-probe-through-filtered-relay-passes-for-the-guest.md).

**What lost.** Doubting every process with a pipe would catch any script that runs a command. A pipe's times would show whether it is in use, but newer kernels do not keep them.
The crate for `sock_diag` would add four dependencies for one request of 40 bytes.

**What is left.** A relay that goes by files or shared memory, or by two different programs and not its standard input, is missed. A status hook settles it.

**Tests.** The case of this name, and those in `host/src/relay.rs`.

**Cost.** A script that is driven through pipes, as by `ssh HOST SCRIPT`, needs `--force` once its connection has broken. It cannot be told from that relay.
So does one in another network namespace. Such a second dial can read every process's descriptors once.

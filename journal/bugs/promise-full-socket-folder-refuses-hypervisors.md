# A full run folder kept hypervisors out

Found by the tester `writers`, a model. With the run folder's file system full, every new NBD connection was closed in
the handshake, and the VM still showed as served. This was never released.

**Cause.** The [tickets](../who-may-dial-again.md) came with a rule that a connection which cannot be recorded is
refused.

**Fix.** It is served, and the folder of tickets is removed instead. Without one, nobody is known to be off.

**Test.** `a_client_that_cannot_be_recorded_is_served_and_its_socket_is_retired`, in the host crate.

**Cost.** The next stop retires that socket.

<!-- area: guests -->

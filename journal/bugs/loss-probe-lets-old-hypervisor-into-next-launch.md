# A probe passed for the hypervisor that the agent had hung up on

Found by the tester `crashes`, a model. After an agent restart, `qemu-img info` came and went while an idle QEMU had yet
to dial again. `stop` kept the socket, and that QEMU wrote into the next launch.

**Cause.** One mark said that somebody was expected back, and any client's departure cleared it.

**Fix.** Each connection has a ticket that names its process and disk, and outlives the agent. Only the same process can
take it up. See [who may dial again](../who-may-dial-again.md).

**Test.** `only_the_client_that_an_agent_hung_up_on_counts_as_having_come_back`, in the host crate.

**Cost.** A small file for each connection. An agent of 0.6.0 kept no tickets, so a `--disks-only` VM that runs through
the upgrade gets a new URI after its next stop.

<!-- area: guests -->

# A hypervisor with no connection at the stop wrote into the next launch

Found by the tester `history`, a model. A client lost its connection just before `stop --force`, dialled its old URI
after the next launch, and overwrote a flushed block.

**Cause.** A client that had hung up was taken to be off.

**Fix.** `--force` retires any socket that has been used. A plain stop keeps one only if each client asked to
disconnect, or was a QEMU that has ended. See [who may dial again](../who-may-dial-again.md).

**Test.** `force_retires_a_socket_whose_clients_have_all_gone` and
`a_stop_retires_the_socket_of_a_client_that_may_only_have_lost_its_connection`, in the host crate.

**Cost.** URIs change more often: after every forced stop of a disk that was used, and after a client other than QEMU
was killed or closed its socket without `NBD_CMD_DISC`. The socket's record has a new optional field.

<!-- area: guests -->

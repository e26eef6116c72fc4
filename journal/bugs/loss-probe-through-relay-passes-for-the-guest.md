# A probe through a relay passed for the guest

**Found by** a tester (a model) of clients and connectors.

**How it showed.** After an agent's restart, one `qemu-img info` through the guest's relay let a plain `stop` fence the running guest.

**Cause.** A new connection took up the ticket of a broken one from the same process, and its `NBD_CMD_DISC` handed that in.

**Fix.** If the process may be a relay, its broken connection stays in doubt. See [the design](../no-guesses-about-guests.md).

**Test.** `cases/guests/loss-probe-through-relay-passes-for-the-guest.py`. A Rust test had its own process, which listens on the network, hang up and then leave cleanly, and expected proof. It is now `a_client_that_hangs_up_counts_until_it_is_known_to_have_gone`, and expects doubt. The exception for a client that is no relay was [withdrawn later](loss-probe-through-relay-by-files-passes-for-the-guest.md).

**Cost.** On a host with no status hook, a launch whose relayed connection has broken needs `--force`, even if the guest has dialled again and left. The agent cannot tell that from the probe.

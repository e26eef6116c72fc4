# `stop` counted a client that had gone

Found by the tester `disks`, a model. A client with 32 MiB of reads waiting for a cut link was killed, and `stop` went
on saying that it was connected.

**Cause.** A connection at its limit of requests left its socket unread, and only a read could notice the hang-up.

**Fix.** Hang-ups are watched apart from the data, and end the waiting reads and writes. That holds after `NBD_CMD_DISC`
too, but for writes, which must be made.

**Test.** `a_client_that_hangs_up_is_let_go_however_many_of_its_requests_wait`, in the NBD crate.

**Cost.** One more descriptor for each socket that has had a client.

<!-- area: disks -->

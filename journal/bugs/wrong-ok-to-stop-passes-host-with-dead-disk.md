# A host with a dead data disk counted as down

Found by the edges tester, a model. Its VMs ran on, but `ok-to-stop` called it safe and `stop` failed. The fix of
`wrong-status-healthy-with-dead-disk` caused it.

**Cause.** A failed disk ended the heartbeats, which speak for all roles.

**Fix.** The node says so in its record. It then counts as down for storage, and as running for its guests, its link and
its jobs.

**Test.** `a_node_whose_index_is_damaged_goes_down`, which also requires it to be running.

**Cost.** An optional field in a node's record, which nodes of 0.6.0 ignore.

A second reader found that the quick test covers only part of the cause, so `cases/guests/wrong-ok-to-stop-passes-host-with-dead-disk.py` stays too.

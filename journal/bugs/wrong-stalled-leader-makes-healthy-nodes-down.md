# A leader with a stalled disk kept its followers

Found by the assumptions tester, a model. The catalog leader's disk stopped answering and another was elected, but
healthy nodes then showed as down.

**Cause.** Raft's core blocked on the disk, so its metrics went on naming this node as leader. It answered heartbeats
and watches from memory, and idle nodes never left it.

**Fix.** `track_leader` asks the core a question every second. After 2 s without an answer the node names no leader,
which ends its polls and refuses heartbeats.

**Test.** `cases/catalog/wrong-stalled-leader-makes-healthy-nodes-down.py`.

**Not taken.** Requiring a recent quorum. That would also have stopped a sound leader from reporting who is up while
most voters are down.

**Cost.** One message to the core a second.

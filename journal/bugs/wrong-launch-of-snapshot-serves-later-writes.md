# `launch FLOCK@SNAPSHOT` served writes made after the snapshot

Found by the tester `connectors`, a model. The guest wrote on after a snapshot and its host died. A launch of that
snapshot succeeded, with the later writes.

**Cause.** The snapshot was compared with the roots alone, which lack what is still in a journal.

**Fix.** A launched flock is also refused if any disk has a journal, or if the launch would have to wait for a job.

**Test.** The case of this name.

**Cost.** For a minute after its last write, a running flock is refused even if the snapshot does hold that write.

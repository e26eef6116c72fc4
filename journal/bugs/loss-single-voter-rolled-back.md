# A lone voter came back with an old disk unnoticed

Found by the history tester, a model. An acknowledged snapshot was gone, and `status` said healthy.

**Cause.** A restarted voter learns what it forgot from the others, and there were none.

**Fix.** While it votes alone, it syncs its log position to its own folder before it confirms an entry
(`server/mark.rs`). It refuses to start behind that. The data is still gone, but nothing is
answered from the old state.

**Test.** `a_lone_voter_starts_only_on_its_latest_disk`.

**Tried first.** Only abstaining. Every command then waited 20 s to fail, and the reason was deep in the log.

**Cost.** A second sync for each group of writes, at sites with one voter; not measured. A rollback of `--dir` along
with the data still goes unnoticed.

<!-- area: catalog -->

# The repeat of a failed recovery said that nothing was lost

**Found by** a tester (a model), failing each file write of `site recover` in turn.

**How it showed.** The first try went on from a lagging log, and could not write `node.toml`. The repeat said `lost_nothing: true`, though a confirmed snapshot was gone. After `--data` it printed no token.

**Cause.** The repeat found the first try's log, which holds all of its own commits. Nothing recorded that the operator had not been told.

**Fix.** The report, with its token, is written to `unreported-recovery.json` before the log is replaced, and deleted once it has been printed. A recovery in that same epoch gives it again.

**Rejected.** Having the repeat begin another epoch would stop every flock again, perhaps long after. Going by the audit entry cannot tell a repeat from a later recovery with the same `--lost`.

**Test.** The case of this name.

**Cost.** The token is on the node's disk until then, beside the node's key. A repeat on another node does not find the file.

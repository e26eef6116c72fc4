# A full quota left moved writes to the destination alone

A tester (a model) found it while trying to break the clearing of moves' snapshots, which caused it.

**How it showed.** A source with a full quota deleted its `move-…` snapshot. The destination was then restored to before the move, and writes that the source had confirmed were in no snapshot.

**Cause.** The fix of `promise-moves-take-source-past-snapshot-quota` let a quota delete the last state at a site.

**Fix.** That fix is undone.

**Test.** The case of this name.

**Cost.** Its bug is open again.

# Skewed link nodes shortened `--keep-within`

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** With clocks 30 s apart, a window of 120 s lost a snapshot that was 14 s old.

**Cause.** Each job's runner dated its cut, and the window added up only forward gaps, so it counted the skew at every change of node.

**Fix.** One node dates the cuts, and the window counts only monotonic time between two stamps of one process. See [doubtful dates](../doubtful-dates.md).

**Test.** `cases/moves/loss-keep-within-shrinks-with-skewed-link-nodes.py`.

**Cost.** One call within the site for each cut, which waits at most 0.4 s for a silent node.

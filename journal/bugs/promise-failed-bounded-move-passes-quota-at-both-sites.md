# A failed move left all its rounds

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** A move that could not meet `--max-pause` left 958 snapshots under a quota of 3.

**Cause.** Rounds were deleted only when a move was done.

**Fix.** Both sites keep eight rounds while a move is open, and one if it fails. Two were tried first, but three cases follow a move by its listed rounds, as a script may.

**Test.** `cases/tenants/promise-failed-bounded-move-passes-quota-at-both-sites.py`.

**Cost.** None measured.

# `move --force --when complete` needed a dead host

Found by the `moves` tester, a model.

**How it showed.** With a source host dead, it failed after 20 s and advised `--force`.

**Cause.** Each round needed a cut from every host.

**Fix.** With a host down, a forced move's round is the disks as last folded. That is not one cut, so it is sent as a preview and is no snapshot. The last state is taken after the disks are fenced, as before.

**Test.** `cases/moves/promise-forced-complete-move-needs-dead-host.py`.

**Cost.** Such rounds do not count against `job limits --copies`.

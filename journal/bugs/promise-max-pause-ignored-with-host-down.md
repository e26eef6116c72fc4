# `--max-pause` was ignored with a host down

Found by the `writers` tester, a model.

**How it showed.** A forced `--when complete` move with `--max-pause 1s` kept its guests down for 12 s.

**Cause.** [Sending the disks as last folded](promise-forced-complete-move-needs-dead-host.md) caused this. Those rounds leave out the journals, so they were quick and the forecast passed.

**Fix.** A move with `--max-pause` does not fall back on them. It fails with the other guests running, as in 0.6.0.

**Test.** `cases/guests/promise-max-pause-ignored-with-host-down.py`.

**Cost.** That move needs `stop --force` first, or no bound.

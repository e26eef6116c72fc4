# A flock that was stopped on a full site shows as running for good

Found by a tester (a model), in a recorded run of three sites with full disks. One flock served nothing for 150 s, until the run ended, while `show` called it running.

**The promise.** M6: a stopped flock is started at the destination unless `--keep-stopped` is given. S22 and R2: all is as it should be once a fault has ended, or `status` says what is not.

**How it showed.** On a full site, `stop` ends the VMs and then fails with "the disk is full". Its error does not say that the VMs are gone, or that it must be repeated.
Once there is room, `ls` and `show` go on saying `running`, with no job, no VM on any host, and `status` `ok`. A `move` is then `done`, and starts nothing at the destination, though both a running and a stopped flock
would be started. The standby is told that the flock is stopped. `import --update` is refused as "running", and shrinking a disk fails after 30 s as "in use". It showed in 6 of 6 runs.
No write is lost: exports, copies, clones, restores, waves and a fence all had the last ones.

**The cause.** `halt_and_fold` in `crates/flock/src/guests/stop.rs` marks every VM off and keeps the flock's mode, "since these VMs' disks are not folded". If the fold failed with `Full`, the job ends there,
and nothing folds the disks later or clears the mode. The flock then "looks like one whose guests have all powered off, which a move leaves off".

**Where else to look.** `fold_unlocked` ends in the same state on a failure. The same goes for a `stop` that fails for a lost chunk which is later mended, and for `stop --vm` of the last VM.

**A fix to try.** Treat `Full` like a cut link: leave a job that finishes the folds once there is room, which `status` names meanwhile, and have `stop` name it. A `fence` job already waits in this way.

<!-- area: guests -->

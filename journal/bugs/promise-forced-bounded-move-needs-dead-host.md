# With a host down, `--when complete --max-pause` failed despite `--force`

Left open by [the fix that kept the bound](promise-max-pause-ignored-with-host-down.md).

**Cause.** A round that forecasts the pause is a cut, and a cut needed every host.

**Fix.** After 20 s, such a move fences the disks of the VMs whose hosts are down, which folds their journals, and cuts the rest. The
VMs keep their assignments, so they go on or boot if their host returns and the move has failed.

**What lost.** Withdrawing those VMs, which would leave them off after a failed move. Launching them on other hosts, only to stop them again.

**Test.** `cases/moves/promise-forced-bounded-move-needs-dead-host.py`.

**Cost.** A host that was only cut off ends its guests when it finds their disks fenced, and [boots them again](wrong-guest-of-fenced-host-stays-starting.md).

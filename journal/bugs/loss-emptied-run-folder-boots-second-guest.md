# An emptied run folder led to a second guest on the same disks

**Found by** the model that fixed [the moved data folder](loss-moved-data-folder-boots-second-guest.md), looking for other ways to lose a guest.

**How it showed.** After the run folder was removed and the agent restarted, a VM had two QEMUs, both with the path of its disks' socket.

**Cause.** A monitor's socket that was missing counted as proof that its QEMU had ended.

**Fix.** If an inherited launch has no monitor, the agent looks among the machine's processes for a QEMU that was given that launch's disks.
While there is one, the guest counts as on. `--force` kills it, unless it is another user's.

**Test.** `cases/guests/loss-emptied-run-folder-boots-second-guest.py`.

**Cost.** One walk of `/proc` by an agent that finds a guest missing.

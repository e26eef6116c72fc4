# A host whose data folder had moved booted its guests a second time

**Found by** a tester (a model) of clients and connectors.

**How it showed.** After "Mount a disk elsewhere", each VM had two QEMUs. The first hung with the guest's memory, and outlived `stop --force`.

**Cause.** The default run folder is named after the data folder, and the agent looked only in the present one. A new `--run-dir` did the same.

**Fix.** The agent compares its run folder with the one in the catalog. Launches in an earlier folder stay there until they end, with their URIs, and those that were moved along with a folder are put back. If that fails, it serves nothing and says why. See [the design](../no-guesses-about-guests.md).

**Test.** `cases/guests/loss-moved-data-folder-boots-second-guest.py`, `cases/guests/loss-changed-run-folder-strands-guests.py` and `a_launch_stays_where_it_began_however_the_run_folder_changes`.

**Cost.** A host's record lists such launches until its next start after their end.

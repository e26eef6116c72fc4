# A drain fenced a running guest that it took for unbegun

**Found by** a tester (a model) of clients and connectors.

**How it showed.** A `launch` had failed while the hooks' daemon was down. A later drain met the agent's restart, gave the VM another host under its running guest, and ended as `done`.

**Cause.** The agent saved `Life::Unbegun` when the status hook gave no answer, so as to run the start hook. That state means only that a start is owed, and the drain took it for proof that there was no guest.

**Fix.** Silence leaves the state as it is, and the agent asks until it has an answer. It also asks after a start hook has failed, and starts again if the hypervisor was away. Someone else's VM now counts as unbegun only if it was proven off or its socket was never open. Drains, failed launches and full hosts all go by that one field. See [the design](../no-guesses-about-guests.md).

**Test.** `cases/guests/loss-drain-fences-running-guest-taken-for-unbegun.py`, and `a_launch_that_meets_silence_leaves_the_guest_begun_and_goes_on_at_the_answer`.

**Cost.** A status hook that is silent after a failed start or stop is run every second until it answers.

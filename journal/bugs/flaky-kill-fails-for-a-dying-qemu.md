# Killing a QEMU could fail as it died

Found by a model, when `a_guest_outlives_its_agent_and_is_rebooted_with_its_host` failed. On a loaded machine, 1 of 198 further runs failed with "cannot kill the QEMU".

**Cause.** Inferred, since the test logs no cause. A dying QEMU has let go of its lock, but not yet of its monitor's socket. The connection that checks the socket is then reset, which counted as a failure.

**Fix.** After a reset the agent looks again.

**Test.** `a_monitor_that_closes_as_it_is_dialled_fails_no_kill`.

**Cost.** None.

<!-- area: guests -->

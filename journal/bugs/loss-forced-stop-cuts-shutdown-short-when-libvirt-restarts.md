# A restart of libvirt cut a forced stop's timeout short

**Found by** a tester (a model) of clients and connectors.

**How it showed.** `stop --force --timeout 60s` fenced the disks after 0.4 s, under a guest that was shutting down.

**Cause.** The packaged stop hook gave up at one failed `virsh list`. The agent made any failure of a stop hook final, and force followed.

**Fix.** The want now says whether force follows. If it does, the agent runs a failed stop hook again every second, until the guest is off or the time is over. A status hook that hangs holds up the asking for two seconds at most. The packaged hooks also sit out a restart of libvirt. Mending only those would have left every other hook with the loss.

**Test.** `cases/guests/loss-forced-stop-cuts-shutdown-short-when-libvirt-restarts.py`, and `a_stop_hook_that_fails_is_run_again_if_force_would_follow`.

**Cost.** A stop hook that always fails makes a forced stop take its timeout. A plain stop still fails at once with the hook's words.

# A start hook outlived its agent, and two guests wrote one disk

Found by a tester, a model. The agent was killed during a start hook. The next agent ran the hook again beside the first run. Neither found a guest, each started one, and synced lines were lost. 0.6.0 has it too.

**Cause.** Nothing recorded that a hook was running.

**Fix.** A file in the launch's folder names the hook's process (`Trace` in `hook.rs`). An agent lets that process end, for up to two minutes, before it runs the VM's start or stop hook. The file is made first, so an agent that dies before naming the process costs only that wait.

A stopping agent and a fence no longer kill a start hook, since its children would race the next run. For the same reason, one that overruns is killed with its process group, unless a client is connected. These have no test.

**Not taken.** Always killing the group, which may hold the guest.

**Test.** The case of this name.

**Cost.** After a restart, `launch` and `stop` wait for the earlier hook.

**Left as it was.** A hook that an agent of 0.6.0 began is not recorded. Two runs of a QEMU hook can overlap too, but each leaves its QEMU paused, and the agent runs only one.

**A flaw in the first version.** A hook that ended before the agent had looked it up was recorded with no name. If the agent stopped just then, the next waited two minutes for it. By reading, that is why `the_start_hook_is_repeated_until_a_guest_that_obeyed_late_is_back` once failed. An ended child is now named too, as `a_child_that_ends_before_it_is_named_is_known_to_have_ended` checks.

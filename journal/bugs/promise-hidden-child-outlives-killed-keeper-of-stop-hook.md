# A stop hook's hidden child outlived a killed `flockshift-hook`

It is what [an earlier fix](loss-stop-hooks-daemon-outlives-its-stop.md) left. Such a child could go on to kill a later guest.

**Cause.** That process follows a hook's children as their subreaper. Once it was gone they were found by their group or by a variable, and this child had dropped both.

**Fix.** The run's random tag is also set as the soft `RLIMIT_LOCKS`. Linux has not enforced that limit since 2.4, but hands it down through `fork`, `setsid` and `exec`, and
shows it to everyone in `/proc/PID/limits`. It needs no privilege.

| Considered | Why not |
|---|---|
| A cgroup for each hook | It needs root, or one that was delegated |
| A PID namespace | A hook could no longer signal its hypervisor |
| The agent as a second subreaper | It would also adopt the hypervisors that start hooks leave, and could not tell whose an orphan is |
| A second keeper above the first | Whatever kills one by name kills both |

**What is left.** A child that resets that limit too, as a login through PAM may.

**Test.** The case of this name.

# A stop hook's hidden child outlives a killed `flockshift-hook`

**Open.** It is what [an earlier fix](loss-stop-hooks-daemon-outlives-its-stop.md) left, and a model has now shown it. The child must leave its session and drop its environment, and `flockshift-hook` must be killed while the hook runs.

**Cause.** That process follows a hook's children as their subreaper. Once it is gone they are found by their group or by a variable, and this child has neither.

| Considered | Why not |
|---|---|
| A cgroup for each hook | It needs root, or one that was delegated |
| A PID namespace | A hook could no longer signal its hypervisor |
| The agent as a second subreaper | It would also adopt the hypervisors that start hooks leave, and could not tell whose an orphan is |

**Test.** The case of this name, expected to fail.

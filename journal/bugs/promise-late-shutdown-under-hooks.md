# A guest under hooks that shut down late was never started again

Found by the tester "guests", a model. The guest obeyed the stop hook after the move had timed out. Nothing started it,
and `launch` did not run the start hook.

**Cause.** Only the agent's own guests were watched after a failed shut-down, and the start hook ran once for each
launch.

**Fix.** One watcher serves both kinds (`agent/vm/reprieve.rs`). Under hooks it runs the start hook once the hypervisor
has been gone for a second. `launch` runs that hook again for any VM whose hypervisor has hung up.

**Test.** `cases/guests/promise-late-shutdown-under-hooks.py`.

**Cost.** The start hook may run more often. It always had to be safe to repeat.

# A node that wakes at its task limit aborts

**Found by** a tester (a model). About one waking in thirty, after a pause of 12 s on one core.

**Cause.** One blocking thread was kept alive by using it every 2 s. After a pause its time-out had passed, and Tokio panics when it has no thread and gets none.

**Fix.** Blocking threads have no time-out, and the first starts with the process. Parking one for good would have stopped the panic too, but work would then wait for that thread.

**Cost.** A process keeps as many idle threads as it once needed, up to 512.

**Test.** The case of this name.

# A blind restore erased what the running site had confirmed

**How it showed.** One stale node was restored behind a cut. When that healed, it overruled three newer nodes, and their snapshot vanished.

**Cause.** Any node took up any higher epoch that it heard of.

**Fix.** The restore needs `--complete`. If that is false, the nodes that it missed refuse its epoch, and a log is saved before it is given up. See [the decision](../blind-restores.md).

**Test.** The case of this name stops at the refusal. `loss-false-word-erases-what-newer-nodes-confirmed`, `loss-restored-side-of-fork-destroys-log-of-newer-nodes` and `loss-restore-destroys-log-of-voters-that-were-called-lost` go past it.

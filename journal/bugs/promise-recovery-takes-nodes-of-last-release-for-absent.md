# A recovery took nodes of the last release for absent

**Found by** a tester (a model), losing voters halfway through an upgrade.

**How it showed.** With 0.9.0 installed and the nodes still running 0.8.0, `site recover` said that no node has a log, and advised a restore.

**Cause.** The survey of logs took every failed call for silence.

**Fix.** It notes the nodes that speak another protocol. `site recover`, `site restore` and `site init --backup` then refuse, and name those nodes and both protocols.

**Test.** The case of this name.

**Cost.** `--force` and `--lost` do not pass over such a node, which runs and cannot be fenced. It must be restarted or stopped.

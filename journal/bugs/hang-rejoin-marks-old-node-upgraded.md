# Repeating `node join` marked an old node as upgraded

Found by the tester "operator", a model.

**How it showed.** A move then went to a host of 0.5.0, which could not read it.

**Cause.** The record took the joining command's release.

**Fix.** A known node keeps its release, which only the running node changes.

**Test.** `a_repeated_join_leaves_the_running_nodes_release` in `crates/node/src/enrol.rs`.

**Cost.** None.

<!-- area: catalog -->

# Chunks showed as lost before a newer node had joined a recovered site

**How it showed.** It was found by reading. After a blind `site recover`, the lost nodes were removed before a node that only they knew of had joined again.

**Cause.** The removals ended the doubt about unknown nodes, though they say nothing of them.

**Fix.** A blind recovery needs `--complete`, and `--newer` names the nodes that its list lacks. No chunk counts as lost until those have joined.

**Test.** The case of this name.

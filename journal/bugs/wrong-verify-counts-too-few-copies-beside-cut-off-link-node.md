# `verify` counts too few copies beside a link node that is cut off

**Found by** a model that tried the last release's known bugs (K48). With one link node unable to dial one storage node, `verify` said that sound chunks had two copies.

**Cause.** A count passes over nodes that do not answer, and nothing said that it had.

**Fix.** A count also names the nodes that are up and gave no answer. The node that was asked repeats any part for which another link node names one. If it misses a node too, the reply lists that under `uncounted`.

**Rejected.** Failing the command, which would give no answer about a snapshot that is plainly whole.

**Test.** The case of this name.

**Cost.** Beside such a link node, its parts are read twice.

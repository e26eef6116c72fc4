# A flock stayed damaged for a chunk that was overwritten

A tester (a model) found it by comparing exports with `status`.

**How it showed.** Every byte could be exported, yet the site stayed `at_risk` and `copy` refused the flock.

**Cause.** The write lay in a patch, and the leaf below still named the lost chunk.

**Fix.** Mending applies the patches to such leaves, and records the new root if that is whole.

**Rejected.** Not counting covered chunks: transfers, seals and collection all rely on a map having every chunk that it names.

**Test.** The case of this name.

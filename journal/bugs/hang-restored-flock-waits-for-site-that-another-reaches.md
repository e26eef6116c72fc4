# A restored home waited for a partner that another partner could reach

**Found by** a model that looked for variants of [a source's wait](hang-flock-runs-nowhere-while-third-site-is-cut-off.md). It has the same cause.

**Fix.** The letters of a `confirm` job, and of a promotion, take [a detour](../detours.md) too.

**Test.** The case of this name.

# A restored site ran a flock that had left, if only lost nodes knew of the pairing

**How it showed.** Node c of three was off while the site was paired and a flock moved away. The others were lost, and the site was restored on c. It launched the flock.

**Cause.** The restore knew that it was blind, and went ahead. This was long held to have no fix, since c cannot tell.

**Fix.** It needs `--complete`, and flocks wait for every site that the client configuration names. See [the decision](../blind-restores.md).

**Test.** The case of this name.

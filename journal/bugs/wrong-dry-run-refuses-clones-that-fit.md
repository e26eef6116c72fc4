# An evacuation refused clones that fitted

The manual admitted it, and a model wrote the case.

**How it showed.** Six flocks that shared 42 MiB failed both the dry run and the evacuation to a site of 128 MiB.

**Cause.** Each counted, and reserved, the shared data for itself.

**Fix.** If the sum does not fit, the dry run measures all the flocks as one. The real run sends the later ones once the first have arrived. See [which flocks fail](../which-flocks-fail.md).

**Wrong guess.** The manual blamed only the dry run. The real run failed too.

**Test.** The case of this name.

**Cost.** One more estimate in such a dry run.

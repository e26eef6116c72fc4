# A dry run passed copies that failed together

A tester (a model) found it.

**How it showed.** With a quota of one snapshot, the dry run of two copies was `ready`, and the plan failed.

**Cause.** Only moves were added up.

**Fix.** Copies are too, at both sites, and by the function that admits a real offer.

**Test.** The case of this name.

**Cost.** None.

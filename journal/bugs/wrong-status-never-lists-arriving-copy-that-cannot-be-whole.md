# `status` never listed an arriving copy that could not be whole

Release 0.8.0 named it as a limit, and a tester (a model) wrote its case.

**How it showed.** Neither site had one chunk of a snapshot that was being copied. The destination showed a stalled job for ever, and nothing under `damaged`.

**Cause.** The look at a stalled transfer covered only its dependents, which are the flocks that have made disks from it. A plain copy has none.

**Fix.** It covers the job's own flock too. So the other paired sites are now asked for such a chunk as well.

**Test.** The case of this name.

# A new machine under a removed voter's name stopped the catalog

**How it showed.** With one voter of three down, another was removed by force, and its replacement joined under its name.

**Cause.** The join revoked the key that the catalog needed the old voter under.

**Fix.** No machine joins under a removed voter's name until its seat is gone. See [the decision](../blind-restores.md).

**Test.** The case of this name.

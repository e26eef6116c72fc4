# A locked snapshot with a damaged map stopped the whole site's collection

The design of locks in 0.8.0 named it, and a model wrote its case.

**How it showed.** Every `gc` failed until the snapshot was mended or its lock ended, which can take a year.

**Cause.** A lost page may name any chunk, so a cycle that meets one stops. The way out was to delete the snapshot, which a lock forbids.

**Fix.** While a damaged snapshot is locked, collection goes on [under a shelter](../shelter.md).

**Cost.** What was stored before the loss was found stays until the map is mended or deleted, even if it is garbage.

**Test.** The case of this name.

# A second restore trusted a site that had been replaced

**How it showed.** East was restored to before it met west, and paired with a rebuilt west. A second restore, of a backup with the old west, trusted that one again.

**Cause.** `site pair --replace` withdrew only the authority that the catalog had as paired, and this catalog had none.

**Fix.** Every pairing withdraws all other authorities of that name, those that only the nodes remember among them.

**Test.** The case of this name.

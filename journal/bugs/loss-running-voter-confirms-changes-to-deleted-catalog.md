# A running voter confirmed changes to a catalog that had been deleted

A tester (a model) deleted the catalog's folder under the only voter. It confirmed a snapshot, the site stayed healthy, and after a restart there was no catalog.

**Cause.** The voter went on syncing the file that it had open, which no longer had a name.

**Fix.** Such a sync fails, and the voter does what it does after any failed sync.

**Test.** The case of this name.

<!-- area: catalog -->

# A killed import stopped all collection

Found by the tester "storage", a model.

**How it showed.** If its client died as it opened, no cycle ran for an hour.

**Cause.** The hold was opened in one transaction, and made to give way in a second.

**Fix.** The first does both. The simulation's imports relied on a firm hold, and now pin their pages as real ones do.

**Test.** `cases/disks/promise-killed-import-stops-all-collection.py`.

**Cost.** None.

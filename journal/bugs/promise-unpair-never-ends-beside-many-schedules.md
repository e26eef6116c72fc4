# `site unpair` never ended beside many schedules

Found by a tester (a model) of size and load. It cancelled scheduled copies for a minute, and failed.

**Cause.** It needed an instant with no transfer, and ended the schedules only after that.

**Fix.** Once neither site objects, both end their schedules, and then the transfers are cancelled. The command waits for as long as those get fewer.

**Test.** `cases/homes/promise-unpair-never-ends-beside-many-schedules.py`.

**Cost.** An unpairing that fails after that point has ended the schedules, and says so.

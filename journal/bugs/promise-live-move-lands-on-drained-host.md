# A live move landed on a host that had been called empty

Found by the tester "guests", a model.

**How it showed.** `drain --wait` and `ok-to-stop` succeeded while a guest was on its way there.

**Cause.** Only assignments were counted, not berths.

**Fix.** A host's VMs include those in berths at either end of a move. `drain --wait`, `ok-to-stop` and `remove` then fail and say
so. The guest still lands there, and a second drain moves it on.

**Test.** `cases/guests/promise-live-move-lands-on-drained-host.py`.

**Cost.** None.

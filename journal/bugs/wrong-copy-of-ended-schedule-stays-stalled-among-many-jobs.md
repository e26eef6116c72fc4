# The copy of an ended schedule showed as stalled for minutes

It was known in 0.8.0 (K50).

**Cause.** Jobs that wait for a site take turns to look at their records, one a second once over 100 wait. Nothing woke a copy whose schedule had ended.

**Fix.** The transaction that ends or redirects a schedule, or deletes its flock, interrupts the copy's runner.

**Test.** The case of this name.

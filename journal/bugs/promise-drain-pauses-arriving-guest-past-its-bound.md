# With the link cut, a drain paused a guest of an arriving flock for 22 s

Found by a tester, a model. The guest had written part of a block that had not arrived. The drain then failed, and said that the guest was not running.

**Cause.** The pause included folding the disks' journals, with no bound, and that fold needed the link. Its error was transient, so the drain began again, and found no launch.

**Fix.** A drain gives those folds 2 s, and goes on whatever came of them (`vms::pass_on`). The next attachment takes the journal over, as after a host's death.
A move between sites still waits for them, since it hands over roots.

**Test.** `cases/guests/promise-drain-pauses-arriving-guest-past-its-bound.py`. In one more run the drain succeeded with a pause of 2.5 s, and an export had all 42 of the guest's writes.

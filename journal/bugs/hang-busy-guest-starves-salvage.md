# A busy guest starved `salvage`

Found by a tester (a model) of the link. Beside 100 MiB of writes a second, it had not ended after 45 s.

**Cause.** Each fold spoiled the try that was under way, and a try outlasted the time between folds. Filling had the same race.

**Fix.** After two lost tries, either asks the disk's host to rest its background folds, for up to three times as long as the last try took. The host times that itself, and stops resting once the root is replaced. The case then took 3.8 s, in one run on a busy machine. A deadline in the disk's record was passed over, since a host with a wrong clock would have stalled its guest.

**Test.** `cases/moves/hang-busy-guest-starves-salvage.py`.

**Cost.** A guest that fills its 64 MiB of unfolded writes waits for the rest, which is at most 20 s.

# A restored site forgot its promise to a partner that it had unpaired and paired again

**Found by** a tester (a model) of restores. It is a companion of [this bug](loss-restored-site-forgets-promise-to-partner-paired-again.md), which has the cause and the fix.
Here the backup has the two as paired, and the restore repeats the unpairing.

**Test.** The case of this name.

# A template in returned voters' log counts as no fork

Found by a tester (a model).

**The promise.** What another catalog confirmed is kept as a fork, and neither side destroys the other's (catalog.md, limits.md). A template outlives its snapshot (templates.md).

**How it showed.** While one voter of three is down, an image is imported and published, and its flock deleted. The other two are lost, the third is recovered, and they return.
They save their log, but `status` has no problem and `gc` runs. Once that log is restored, a launch fails with "template base lacks chunks". 4 of 4 runs. If the flock is kept, the fork is named and the template comes back.

**The cause.** `save_beyond` (`catalog/src/server/saved.rs`) records a fork only for unseen rows under `flock/`: "Collection harms nothing else that a log may hold". A template pins chunks too.
`loss-returned-voters-guest-writes-count-as-no-fork` has the same cause, for disks' records.

**Where else to look.** Everything else that has a pin: stand-ins for holes, and what a source keeps for another site's transfer.

**Fix.** Unseen rows of disks and templates make a fork too, and it names them.

**Test.** The case of this name.

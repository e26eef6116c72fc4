# A restored standby failed over a stale copy that came from a third site

**Found by** a tester (a model) of restores.

**How it showed.** A flock went from east through west to north. West unpaired north, was restored from a backup without the flock, got an old copy from south, and failed east over. West and north both wrote.

**Cause.** [An earlier fix](loss-restored-standby-fails-over-without-asking-newer-partner.md) doubted only records that were in the backup. One that was made after the restore passed for complete, whoever had sent it.

**Fix.** A restored site also doubts a flock of which no snapshot has crossed between it and the lost home. Its former partners must then be paired again or given up.

**Left as it was.** The rule for silent paired sites, which already waits for them all if a flock has only come from a third site.

**Test.** The case of this name.

**Cost.** It holds however old the restore is. Sites that were never restored, and flocks that the lost home has copied since, are not affected.

# A move to a site of two with one node down stranded the flock

**Found by** a tester (a model), in a fix that had not been released.

**How it showed.** The source handed over, and the destination could record neither *taken* nor *refused*.

**Cause.** Taking a flock had come to need both copies of the catalog, and nothing asked about the second beforehand.

**Fix.** Such a site refuses the offer and the hand-over, since a refusal needs no copy. As a source it fails the move before its guests stop.

**Test.** The case of this name.

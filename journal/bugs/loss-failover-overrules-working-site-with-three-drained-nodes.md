# A failover overruled a working site that had three storage nodes off

A tester (a model) found it. East ran its flock with three of nine storage nodes drained and off. A failover took it without `--even-if-up`.

**Cause.** The site called itself unable once three nodes in different racks were off, whatever they held.

**Fix.** It counts as working while its catalog commits and enough storage nodes run to take a write, since guests may then be writing. A draining node that is off counts for nothing.

**Cost.** A site that takes writes but cannot read all its data now needs `--even-if-up`.

**Test.** The case of this name.

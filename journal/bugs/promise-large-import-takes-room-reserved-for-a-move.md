# One large import took the room that a move had reserved

The model that fixed `promise-import-takes-room-reserved-for-a-move` found it.

**How it showed.** An import of 600 MiB passed at a site of 768 MiB, of which 600 were reserved.

**Cause.** It asked only when it began.

**Fix.** It asks beside each batch of pages that it pins.

**Test.** The case of this name.

**Cost.** One read of the catalog for each batch. What is in flight can still overshoot.

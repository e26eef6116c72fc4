# A copy that queued for a site too full for it left its snapshot

Found by the model that wrote [the check before the snapshot](promise-copy-to-full-site-leaves-snapshots.md).

**Cause.** That check passed any copy that had to queue.

**Fix.** Such a copy is refused if it would not fit even with no room reserved. The jobs ahead cannot change that: what they bring of its data takes the same room.

**Left.** [Room that goes while it queues](promise-copy-that-stops-fitting-in-the-queue-leaves-snapshot.md).

**Test.** The case of this name.

**Cost.** A copy is refused though a collection might have made room by its turn, as its `--dry-run` already was.

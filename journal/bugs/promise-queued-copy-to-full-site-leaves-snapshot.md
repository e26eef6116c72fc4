# A copy that queues and is then refused for lack of room leaves its snapshot

Open. It is what [the check before the snapshot](promise-copy-to-full-site-leaves-snapshots.md) leaves, and was found by the model that wrote that.

**Cause.** Whether a queued copy fits is known only at its turn, and its snapshot is taken when it is asked for.

**Why it stays.** Refusing at once would turn away copies that fit by their turn. Deleting the snapshot later could take one that someone has come to rely on.

**Test.** The case of this name, which is expected to fail.

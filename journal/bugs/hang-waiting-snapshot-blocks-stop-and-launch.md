# A snapshot that waited for the link blocked `stop` and `launch`

Found by the tester `disks`, a model. With the link cut and a sector written in a missing block, a snapshot kept the
flock's lock while it waited for that block.

**Cause.** The lock is held until the cut is stored, and only `stop --force` could take it.

**Fix.** A stop or a launch that has waited five seconds for a snapshot of an arriving flock ends that snapshot, which
fails and says why.

**What lost.** Letting the snapshot queue again would save a later instant than the one that was asked for, with nothing
to say so.

**Test.** The case of this name.

**Cost.** That snapshot is not saved.

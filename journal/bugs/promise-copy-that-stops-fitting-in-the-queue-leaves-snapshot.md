# A copy whose room went while it queued left its snapshot

It is what [a fix](promise-queued-copy-to-full-site-leaves-snapshot.md) left, and was found by the model that wrote that.

**Cause.** The snapshot is taken when the copy is asked for, and room is reserved at its turn. By then it had been listed, and a fence saved no writes that it held.

**Fix.** Until the destination has room the snapshot is private: it is not shown, and no command counts on it. A refusal deletes it.

**Rejected.** A pin with no entry in the flock. The snapshot would have no place in the order or the quota, and would not be mended.

**Test.** The case of this name.

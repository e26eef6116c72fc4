# A backup alone posed as a paired site at its address

**How it showed.** A machine with a backup of east, and the address of its link node, sent west a flock.

**Cause.** With no known link node answering, a partner believed whoever had the address of one.

**Fix.** [It believes only keys that it knows](../backup-is-no-identity.md).

**Test.** The case of this name.

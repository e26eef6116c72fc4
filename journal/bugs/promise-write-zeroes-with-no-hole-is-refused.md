# Write-zeroes with `NO_HOLE` was refused

**Found by** the model that made [the refusal](promise-no-hole-sets-no-space-aside.md). `nbdcopy --allocated` of a sparse image failed with "Operation not supported".

**Cause.** The protocol has a server that offers write-zeroes take the flag, and set space aside for later writes. A store that never overwrites cannot.

**Fix.** The flag is taken while the site has room for the whole disk, and refused as before otherwise. The disk's size counts and not the request's,
since a client zeroes a disk in many requests. A host asks for the room at most every 5 s.

**This is a compromise.** Nothing is set aside, so others can still use the room up. The refusal did no better: QEMU then writes zeros as data, which take no room either.
A reservation would not keep the promise, since each overwrite takes new room until collection. Not offering the command makes zeroing a sparse terabyte [take 50 minutes](../true-reports.md#no_hole).

**Test.** The case of this name, and the earlier bug's.

# A write to a second disk hid a fenced guest

Found by a tester of the fixes, a model. The guest dialled anew for one disk, and hung on its fenced connection to another. `show` gave no error.

**Cause.** [Ending the advice once a guest is back](wrong-show-says-to-destroy-a-sound-guest.md) caused this. The cut-off process itself ended it.

**Fix.** It does so only when it has dialled again for every disk from which it was cut off.

**Test.** The case of this name.

**Cost.** After an agent's restart, a guest that never uses one of its disks keeps the advice to destroy it if it hangs.

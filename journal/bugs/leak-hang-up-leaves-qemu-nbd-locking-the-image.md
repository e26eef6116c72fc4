# A hang-up left `qemu-nbd` locking an image

Found by a tester of [the fix for Ctrl-C](leak-one-ctrl-c-leaves-qemu-nbd-locking-the-image.md), a model. Forty imports whose terminal hung up left nine servers.

**Cause.** SIGHUP ended the command at once. It had been left alone, since a handler would undo `nohup`.

**Fix.** An import or export tidies up at a hang-up too, unless it was started with that signal ignored.

**Test.** The case of this name. **Cost.** None.

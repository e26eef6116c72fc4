# `disk resize` froze a guest whose writes were queued behind its I/O limit

Found by a tester, a model. The cause and the fix are those of [the waiting read](hang-resize-freezes-guest-with-waiting-read.md).
Lifting the limit meanwhile lost, since a project could pass it by resizing.

**Test.** The case of this name, in which the guest's longest silence is now 0.6 s.

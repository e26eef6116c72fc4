# A console skips bytes when its log is shortened

**Found by** a tester (a model). A reader that kept up lost 41 to 623 bytes, with no warning.

**Cause.** The log was copied and then emptied, and QEMU appended in between.

**Fix.** All but the last 16 MiB becomes a hole, so an offset always means one byte. A reader that is further behind, has missed a boot or cannot reach the host that its guest has left is told so, by `skipped` in the reply.

**Cost.** The log's length grows without end, though its room does not. Its file system must be able to punch holes.

**Test.** The case of this name.

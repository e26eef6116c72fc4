# A launch waits without end for a monitor that never dials

**Open.** Listed among the known issues, and reproduced by a model with a QEMU hook that gave QEMU the wrong path. `launch` had not ended after 300 s.

**Cause.** The hook has a time limit, but the wait for its QEMU's first answer has none.

**A fix that was undone** gave that wait a minute, and then killed the QEMU. It also [killed one that only waited for its disk](promise-hooked-qemu-that-waits-for-its-disk-is-killed.md).
That takes an ordinary fault, where this takes a broken hook. The agent cannot tell the two silences apart, nor either from a large guest's memory being set aside.

**Test.** The case of this name, expected to fail.

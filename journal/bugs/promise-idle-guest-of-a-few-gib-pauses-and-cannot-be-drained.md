# An idle guest of a few GiB pauses, and cannot be drained

**Open.** Found by a tester, a model, with no fault, in about three runs of four. A drain of idle emulated guests of 1.5 to 4 GiB under QEMU 7.2 pauses them for 6 s, and fails with "the destination did not answer in time". 0.6.0 has it too, and one `move --live` failed in the same way.

**Cause.** Not confirmed. QEMU's migration thread spins with its socket drained, and never ends the stream. It ends one when what is left fits in the downtime limit at the measured rate. The anchor in `qemu/migration.rs` counts as 8 MiB, which takes 4.2 kB/s at the largest limit, and an idle guest's passes may send less.

**Tried.** Nothing was built, for lack of time. A smaller anchor might do, but its size is what keeps QEMU from pausing a guest before the rest of its flock.

**Test.** The case of this name. It depends on speed, and so has eight guests.

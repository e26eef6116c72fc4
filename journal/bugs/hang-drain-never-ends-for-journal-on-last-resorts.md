# A drain never ended for a journal on its last resorts

Found by a tester (a model) of storage and live disks. Two nodes paused while two others were draining, and `drain --wait` went on for as long as guests wrote.

**Cause.** The segment went to the draining nodes, and a writer never looked again at one with three copies.

**Fix.** A writer [judges its segment](loss-journal-stays-in-two-racks-after-a-racks-restart.md) every second, and counts only the nodes that stay.

**Test.** [The case](../../cases/disks/hang-drain-never-ends-for-journal-on-last-resorts.py).

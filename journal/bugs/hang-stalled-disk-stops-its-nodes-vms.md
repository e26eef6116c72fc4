# A stalled disk stopped all of its node's VMs

Found by a tester (a model) of storage and live disks. Even a guest that only read had no answer in 45 s.

**Cause.** Small appends ran on the runtime's threads, under a lock that other tasks there took too.

**Fix.** Every append runs on a blocking thread, and a segment's tail is never locked across I/O. An append that a fence overtakes is refused. Requests of the journal take at most 320 of the 512 blocking threads.

**Test.** [The case](../../cases/guests/hang-stalled-disk-stops-its-nodes-vms.py).

**Cost.** A change of thread for each small append.

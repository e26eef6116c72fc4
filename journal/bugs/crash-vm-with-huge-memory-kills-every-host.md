# One VM with far too much memory killed every host's agent

Found by a tester, a model, with `8192GiB` for `8192MiB`. `launch` took the VM from host to host, each agent aborted, and each did so again when restarted. 0.6.0 has it too.

**Cause.** An agent that admitted the VM allocated its table of served blocks, a 256th of the VM's memory, before QEMU could refuse the guest.

**Fix.** The table is made when a guest first uses a disk, and is at most 1 GiB. A search of the host's, disk's and image's allocations found no other that a flock file's `memory`, `cpus` or disk sizes can make large.

**What lost.** Refusing such a VM, since no launch may be refused for lack of memory. The bound alone, which many such VMs would multiply.

**Test.** `cases/guests/crash-vm-with-huge-memory-kills-every-host.py`.

**Cost.** A live move of a guest of over 256 GiB may find fewer of its pages on its disks.

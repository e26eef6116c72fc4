# Changing a flock in place

Growing one disk meant exporting and importing the whole flock. A description is only a list of roots,
so every change is an edit of that list in one transaction, and no disk's data is read.

- **New bytes go through the import**, whose commit can now add to the flock's present state. A second
  upload path would have needed its own receipts, pins and checks. An empty disk takes the same path,
  at the price of a snapshot that nobody asked for.
- **Growing keeps the tree.** A map's depth follows from its size, so the old top becomes the first
  child of a new one, and every seal below it still holds. Patches may be listed only in a top page, so
  they move up. A disk grown from 3 MiB to 1 TiB in three steps, with 64 KiB written after each, sent
  under 0.5 MiB each time.
- **The flock must be stopped.** A cut refuses a flock that is partly launched, and an assignment
  carries its own copy of the VM's description. Changing one VM beside running ones needs both to
  change, and a running guest needs QEMU's hot-plug. None of that was tried.

Each of the seven commands took 40 to 159 ms on one VM of 16 MiB, and 76 to 147 ms on 60 VMs of 50 GiB
that held 16 MiB each. That is one run of a debug build on an overloaded machine.

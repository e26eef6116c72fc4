# Changing a flock in place

Growing one disk meant exporting and importing the whole flock, about two hours at 3 TB. A description is only a list of
roots, so every change is an edit of that list in one transaction, and no disk's data is read. The first version did that
for stopped flocks only, by replacing every disk's record. This one edits only the records that change, and the VMs run on.

## One transaction, and a host that catches up

A change must reach three records (the flock, the VM's assignment, the disk) and two processes (the agent and QEMU).
Three designs were weighed, and only the last was built.

| Design | Why not, or why |
|---|---|
| A job that takes the flock's lock, has the host grow the disk, then edits the flock | `stop --force` may seize the lock between the steps, and leaves a root whose size is not its description's. A dead host would keep the lock from the `launch` that replaces it |
| The host detaches the disk, grows it and attaches it again | The guest waits meanwhile, and on a full site the detach fails and leaves it with errors |
| One transaction edits all three records, and the host follows | No state lies between before and after. It needs the two rules below |

**A running VM's disks only grow and gain company.** So the host needs no history: it compares what it serves, and what QEMU
reports, with the assignment, and makes up the difference. It does so when asked, when it sees the revision rise, after
a restart, and before every cut and live move. That last costs a cut one catalog read on each host, and is what keeps a
snapshot from lacking a disk. Shrinking, removing and `vm set` therefore need that one VM stopped. Unplugging would need the
guest's consent anyway, and a `vm set` that waits for the next boot would give a live move two descriptions of one VM.

**The root grows behind its writer's back.** The journal lies over the longer root as before, and the writer may use the new
bytes only once it has read the record, so recovery never meets a write past the end. The danger is a fold that began from
the shorter root. Its commit checked only the journal's position, which growing does not move, so it now checks the length
too. With that check removed, `no_fold_undoes_the_growth_of_its_disk` finds the disk back at its old size in its first round.

A change does not take the flock's lock, but its transaction requires the lock to be free, and the client retries. It is
refused during a move, whose destination has been told the VMs already. It is also refused while a 0.5.0 node could rewrite
the flock's record, since that would drop the ids of added disks.

## Showing it to QEMU

- **An NBD node cannot grow.** QEMU learns the size at the handshake. So the agent adds a second node for the same export,
  swaps the device's `drive` with `qom-set`, and calls `block_resize`, which then only notifies the guest. Hanging up and
  waiting for QEMU to dial again was the other way, but an idle disk dials only at its next request. QEMU skips the flush
  of a node that it has not changed, so the new node is resized once before the swap as well. That one is reasoned, not tested.
- **q35's root bus takes no hot-plug.** A PCIe root port takes one device, and a VM may have 26 disks. One `pci-bridge` takes
  them all. The tiny guest's whole run under emulation took a median of 3.46 processor seconds with neither, 3.45 with the
  bridge and 3.93 with only eight root ports (seven runs each, in turn, on a busy machine). The bridge is function 4 of the chipset's slot,
  so a stored VM that fills all 29 slots still starts.
- **The description says which disks were added,** so they sit behind the bridge at every later boot too, and a live move's
  destination builds the same machine with no record of what was plugged when. It also mends a fault of the first version:
  network cards follow the disks on the root bus, so adding or removing a disk moved them, and Linux names them by slot.
- Asking QEMU for the bridge by its short path failed, since the device and its bus share the name. The first live move of a
  changed guest found that.

A Debian guest made a file system on an added disk, grew it under a writer, moved live and grew it again, on QEMU 10.0; on 7.2
it was taken as far as the move. Fourteen tiny guests that were changed 0 to 2.6 s into their boots all saw both changes. A
guest that 0.5.0 had started saw its disk grow after the upgrade, but has no bridge. libvirt names its own nodes and chooses its own
slots, so a guest of the QEMU hook is left alone, and the command says that it needs a restart.

## Stopped VMs

The flock's record lists the VMs that are stopped beside running ones. A cut takes their roots from the catalog, where the
lock keeps them still. The list travels with a move, outside the snapshot, so a clone or a restore starts every VM. An added
VM is stopped, as an imported one is. `restore --vm` must first save what it replaces, and the running VMs' last folds are not
one cut, so it takes a real snapshot and checks in its transaction that this still holds the VMs that it replaces.

## Maps

- **New bytes go through the import,** whose commit can add to the flock's present state. A second upload path would have needed its own
  receipts, pins and checks. It no longer takes a snapshot that nobody asked for.
- **Growing keeps the tree.** A map's depth follows from its size, so the old top becomes the first child of a new one, and every
  seal below it still holds. Patches may be listed only in a top page, so they move up.
- **Shrinking** stores the pages along the new end and the patches that cross it. Zeroing the tail through a fold would have reused more
  code, but the map must lose levels too.

Bytes on the wire for the next copy, both ways, of a served clone of a 4 GiB Debian image whose first copy took 169 MB:

| Change | Bytes |
|---|--:|
| Grown to 2 TiB | 2,562 |
| An empty 1 TiB disk added | 2,093 |
| A VM added, from the same image | 2,199 |
| That VM's disk cut to 200,000,001 bytes | 3,611 |
| That VM removed | 2,148 |

Every command took 20 to 70 ms on one VM and on 60 with 180 GB of data ([the table](parts-0.6.0.md#changes-to-a-flock)), where `ls` takes 20. Only those that
snapshot a running flock grow with it. Flocks of 3 TB were not tried.

## What the tests found

`change_races` adds and grows disks under a writer through 14 rounds of snapshots, agent deaths, each voter's death, a forced stop and moves, and then reads
back every acknowledged block. It lost none. Its first run killed the agent with a stack overflow, from transactions nested by
value in the new futures. Of 26 variants of a `vm add` file, 14 were read rightly and 12 refused with their cause. Two of the 14 had
names in Chinese and Japanese, which led to a panic in older code: a disk's serial number was cut at 20 bytes, inside a character.

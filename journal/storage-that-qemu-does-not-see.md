# Storage that QEMU does not see

## The problem

The follower and the hosts' check for foreign disks both took `query-block` for all of a guest's storage, and a dirty bitmap for all writes to a drive.
A tester (a model) showed three ways past them. With a passed-through LUN, 4 of 133 writes arrived while the job said 0 bytes behind.
A vhost-user disk was left behind, both by a cutover and by a move. A shareable disk arrived twice, each time without the other guest's writes.

## Which devices

| Option | Verdict |
|---|---|
| Refuse the types that the tester named | The next kind of device would lose writes in silence |
| Allow only known types, among all devices | QEMU 7.2 has hundreds, and nearly all are cards, screens and controllers. Each new one would refuse a VM |
| Ask QEMU which types are storage | Only `device_add help` has the categories, as text. Passed-through PCI and USB devices are not in that one |
| Read libvirt's XML | A plain QEMU has none, and `qemu:commandline` adds devices beside it |
| **An allow list for devices with a drive, and a list of families for those with none** | Chosen. A drive on an unknown type is refused. A passed-through PCI device is judged by its class, and refused if that cannot be found |

The gap that is left is a future type that keeps data, has no drive, and belongs to none of the families.
QEMU does not say whether a shared folder is read-only, or what a passed-through USB device is, so the follower refuses both.

## I/O threads

QEMU 7.2.22 aborts when an NBD client leaves a disk that is in an I/O thread. Closing from QEMU's side, by `block-export-del`, would avoid that, but a follower that is killed still hangs up.
Giving QEMU both ends of the socket would keep it open, and leave a reply stuck that a later drain waits for. Both were reasoned about and not built.
The assertion came with the fix for CVE-2024-7409, which distributions put into older versions too. So every QEMU before 8.2 is refused if a disk has an I/O thread, which also refuses some that would have worked.

## The second QEMU under libvirt

The last changes are read through a second QEMU, which was taken to have the first one's disks. A transient disk, or a hook that resets an image, breaks that.

| Option | Verdict |
|---|---|
| Compare the files' inodes | It misses a reset in place, and disks that are no files |
| Compare a few spans that the shutdown did not touch | An overlay differs from its base in few spans, so a sample misses it |
| **Keep a digest of the last write to each span, and find each on the second QEMU's disk** | Chosen. One more round before the shutdown leaves only those spans to be read there |

## `-no-reboot`

The first fix turned the option off for one `system_reset`, and put it back at once. QEMU then exited: SeaBIOS answers a warm reset with a hard one of its own.
A pause of a fixed length would be a race on a starved machine. The option now comes back once the guest has read a disk, which shows that the firmware is past that.

# One instant of the named files

An import could read a file that the operator never named, and could save a disk that never existed.

## What an image may name

A customer's qcow2 named a private file as its base, and the import copied it into that customer's disk.

| Option | Why not |
|---|---|
| Refuse every image that names another file | Overlays and VMDK extents are the usual case |
| Warn | The file has leaked by then |
| Allow what the importing user may read | The importer is often root |
| **The image's folder, and what the flock file lists** | Chosen |

Links are followed first. A device must be listed, since all devices share a folder. Data files and extents are checked from our own reading of the header, because `qemu-img info` already opens them: a named pipe there would hang it. They are checked again by the names that QEMU reports.

## Seeing writers

Files are compared by modification time after each read, and once more when all disks have been read, which makes the disks one instant. QEMU opens layers by name later, so a file that was replaced counts too. The change time would also catch a writer that restores the modification time, but libvirt changes the owner of a shared base whenever another guest starts. So since 0.11.0 a new change time does not fail the import: it has the file read a second time.

| For devices and NBD servers | What it misses, reasoned |
|---|---|
| Hold the device with `O_EXCL` | Writers that do not claim it, and other machines. It also refuses two overlays of one base |
| Compare the kernel's write counters | Other machines, a loop device's file, the whole disk beneath a partition, and NBD |
| **Read twice, and compare each span's hash** | A block that is changed and changed back |

A brief claim stays, so that a mounted device is refused at once. The second pass drops the page cache, starts a new `qemu-nbd`, skips holes and uploads nothing. It doubles what is read from such a source.

## Partition tables

| Library | Outcome, from its source |
|---|---|
| `gptman` with `mbrman` | It asserts on entries that are not 128 bytes, and allocates as many as the header claims. A guest controls both |
| `gpt` | It has the same assertion |
| **`gpt_disk_types`** | Chosen. It has both tables as plain types, with checked arithmetic |

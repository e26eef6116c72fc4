# Following running VMs

## The problem

A customer's VMs had to be off while `import` read their disks. A model that played an operator seeded a flock from a running QEMU, shut the guest down and ran `import --update`,
which reads everything again. For 3 TB that extrapolates to over half an hour. The aim was an outage of a shutdown, a boot and 5 s, at any size.

## Who holds the changes

| Option | Verdict |
|---|---|
| QEMU mirrors into a flock that is launched with `--disks-only` | Not built. The flock would exist, torn, from the first byte, and could be snapshotted or launched so. A host's disks are Unix sockets on another machine. A synchronous mirror puts the site's outages into the guest's writes |
| libvirt's checkpoints and pull backups | Not built. They need qcow2, write bitmaps into the customer's files, and do nothing for a plain QEMU |
| **Dirty bitmaps in memory, and reads through QEMU's NBD server, into one open import** | Chosen. Nothing is on the guest's write path or in its files. Nothing shows at the site until one commit, which already has request ids, quotas and pins |

The reads are not of one instant, and need not be: whatever changes under one is marked in the next bitmap. That saves a copy-before-write overlay, which would need scratch space, and fails the guest's write when that is full.

The client keeps a receipt for each span and for each page above them. A round renews only the pages over its spans, so the last one does not depend on the disk's size.

## libvirt ends QEMU with its guest

A plain QEMU is told `set-action shutdown=pause`, and its bitmaps outlive the guest. libvirt kills QEMU on the `SHUTDOWN` event whatever the action is, so the shutdown's own writes would be unknown.

| Option | Verdict |
|---|---|
| Read the disks again | Right, and as slow as before. It is what happens when a mirror is lost, but with the guest running again |
| `virsh reboot`, and catch the guest before it boots | A race with libvirt's own reset |
| Only pause libvirt's guests | That is `--force`. A database would recover from a power cut on its first day |
| `blockdev-backup sync=none` to learn first writes | A follower that dies then fails the guest's writes |
| **`drive-mirror sync=none copy-mode=write-blocking` to the follower, which keeps only the places** | Chosen, for the shutdown alone. When the follower was killed in the middle, QEMU dropped the job and the guest wrote on |

The mirror counts only if QEMU closed it in order, and was not seen to close it while the guest could write. The gap that is left: someone cancels that very job, and the guest writes and is off, all within one look of 50 ms and a `virsh`.

The marked spans are then read from a second QEMU, started with `virsh start --paused`. Opening the files directly was the first plan. It would have needed every format and protocol that QEMU has, and `qemu-img check`,
which grows with the disk. The paused QEMU also holds the locks, and going back is one `virsh resume`. It costs 0.6 s.

The mirror's socket was first to be passed as a descriptor, as the NBD server's is. QEMU's NBD client dials again after a failure, and a descriptor's number may by then be another file's, so this was dropped untried. The socket lies in the domain's own folder.

## One decision

The import's lease decides who runs. A cancel, or the follower's parting, ends it in the transaction that finds it uncommitted. A follower whose commit has failed starts no guest until the site has said which happened.
The site's own job launches the flock, so a follower that dies after the commit leaves nothing undone but its halted QEMUs.

At first only a report could tell the follower of a cancel. On an idle machine the last upload heard of it sooner, and the follower ended with "the import has ended" in place of its job's outcome.
The case had passed four times under a load of over 100, and then failed three times of three.

A failed cutover goes back to following, since ending the job would cost the first copy again. The hosts are asked for room and networks before any guest is stopped.

## Figures

[The measurements](parts-0.6.0.md#following-and-serving) has them, from [this script](following-running-vms/measure.py). A plain import of the same stopped disks, with all their data already at the site, is the least that the old way cost:
1.5 s for 100 MiB and 7.1 s for 1.6 GiB, in a run at a load of 180 where the cutovers took 0.8 s and 1.1 s, shutdown included.
Under libvirt, with only 400 MiB of data, that run's cutover took 8.7 s and the plain import 3.1 s: for small disks on a starved machine, following gains nothing.

Under libvirt each command is a `virsh` process, and about fifteen lie between a guest's power-off and the commit, beside libvirt's own stop and start. On a starved machine that is most of the outage.

## Not done

- A bitmap's unit is a span, because an import offers whole spans. Scattered 4 KiB writes are therefore read a thousand times over, though only their chunks are sent. Finer rounds need the old leaves at the client, or a patch in the import protocol.
- Superseded spans stay pinned until the import ends, so rounds are rationed.
- One follower reaches one host's QEMUs.
- Only libvirt's session daemon was tried, so neither AppArmor nor SELinux.

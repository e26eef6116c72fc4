# An export to a full share reported success

Found by the tester "assumptions", a model. On sshfs that ran out of room, `export` exited with 0. The image's end was zeros and the flock file was empty.

**Cause.** A delayed write reports its failure to the descriptor that made it. The export opened a file for each span, dropped it unchecked, and synced a fresh one.

**Fix.** Files are written 32 at a time, and stay open until their own descriptors are synced. The flock file is too. `qemu-img convert` runs with `-t writethrough`, since it otherwise never syncs. New folders are synced as well.

**Test.** `cases/disks/loss-export-to-full-share-reports-success.py`, which needs a real share.

**Not chosen.** Syncing after every span, which would wait for the device once for each 4 MiB.

**Cost.** Each group of 32 files waits for its syncs before the next starts, and a conversion to qcow2 syncs as it writes. On a loaded machine, a tester's qcow2 export of 2,000 scattered blocks took 5.3 and 5.6 s, against 1.1 and 1.3 s on 0.6.0.

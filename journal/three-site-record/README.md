# Recorded histories at three sites

As root, with nftables, loop devices and mkfs.ext4 (and binutils and QEMU for `GUESTS=1`):

    FLOCKSHIFT_BIN=… CASES_LIB=CHECKOUT/cases/lib setsid ./load.py OUT SEED SECONDS 9
    ./check.py OUT/record             # exits 1 if a promise broke; --errors counts the refusals
    ./check.py OUT/record --spoil     # seven forgeries; all were caught

Each node has an ext4 disk that also holds its own folder, so a power cut drops all that it had not synced. The disks take 3.6 GB in all.
A writer at every site uses whatever that site serves, with unaligned writes, trims, FUA and flushes. One project is locked at west, and one has tight quotas.

| Setting | Meaning |
|---|---|
| `NODES`, `MIB` | Nodes a site (3), and each one's disk (400). Under 300 the sites are always full |
| `KINDS` | `kill pause isolate power blackout full full+kill full+blackout rollback wipe drain`, or `none`. Links are cut and capped too, about every `LINK_REST` s |
| `CHORES`, `STEPS` | Each flock's commands, and `rest disaster evacuation`. `wild` promotes and moves at all three sites before they agree |
| `BALLAST=52` | Enough schedules for waves |
| `GUESTS=1 STEPS=rest` | QEMU guests that run `guest.s` and move live. They compare their memory with their disks |

Eight runs of 3 to 6 minutes, with 1, 3 or 4 nodes a site, one of them calm. The first runs, which only shook the harness out, are not counted.

- 32,105 writes, 7,541 reads, 3,355 exports and 9,953 commands
- 373 faults: 58 power cuts of a site (7 with failovers at both others), 34 of a node (9 onto an old disk), and 61 of full disks
- 478 promotions, failovers and restores, 1,067 locked snapshots, and 242 live moves with 6,759 writes of guests

**Held**, as far as a record shows: B1–B4 D1–D4 E5 E8 E9 E12 F3 F4 F7 F9 G1 H1 I8 I18 I19 L1 L6–L9 M1 M2 M7 M8 M13 M15 M16 M18 P1–P4 P7 P8
Q14 Q18–Q22 R1 R2 R11 R13 R15 S2 S3 S6 S21 T13 W6 W9 W14 W16. Many are checked only in part: Q22 without clocks or restores, and R13 only for its `code`.

**Broken**, with cases:
- S16, S17, S22: `hang-passing-full-disk-takes-node-down-for-good`
- M6: `wrong-flock-stopped-on-full-site-stays-running`

**Broken, of a known kind:** T12. After 9 failed or cancelled live moves only the source had counted their memory (`wrong-usage-leaves-out-memory-of-live-move-that-ends-early`).
That was read from a record, and the checker does not test it.

**Flagged, and no bug:**
- S22 twice: moves over a link capped at 1 Mbit/s outlasted the load's patience.
- F9 once: a write that failed with `ENOSPC` was read back and then vanished, which D2 allows.
- F9 for disks that a promotion set aside. The load does not read those back, so the checker now only counts them (4).

**Not reached:** all other ids. There are no hooks, libvirt, networks, upgrades, credentials, catalog restores, stepped clocks, rehearsals or templates,
and the link has no delay. Each flock has one request in flight, and one connection for each disk.

# Leads with no case yet

Models found most of these by reading the code, and saw the last ones once. [An earlier list](known-in-0.8.0.md) has more. Bugs that a case shows are [known issues](../README.md#known-issues).

- **Trust.** The command line takes a machine that has rebuilt a site if no real one objects, and other clients always do. Whoever may define a libvirt domain is root on that host, and the hooks give the node that right.
- **Guests.** QEMU reads a flock's kernel before it is fully confined.
- **Hosts.** `launch --disks-only` can choose a host with no hook. An ordinary move can pass `--max-pause` by its guests' shutdown.
- **Projects.** Only a host's log says that a project's writes are being slowed. If a destination's `--jobs` is lower than its source's, one busy schedule can keep another from a place there.
- **Collection.** A deleted flock that had copies leaves one small record for good. Once a stalled transfer has been overtaken, nothing is freed with a rack down in a site of two racks, or with two owners full and one down.
- **Clients.** A raw image that was cut short imports without a word, if it has neither a partition table nor an ext, XFS, Btrfs or NTFS file system.
- **Storage.** With 16 streams on a crowded machine, a guest's write can still wait [seconds with no fault](pacing-writers.md#one-budget-for-the-host).
- **Nodes.** A voter that cannot dial the others shows as down.
- **The catalog.** Two storage nodes can stop a site in which only three or four nodes can vote. So can a rack and one more node, in a site of under five racks.
- **Restores.** A backup from before the site grew can fill its nodes, until the newer ones have joined again. Until the first `gc`, a schedule can pass its quota.
- **At the full size,** [copies fill a third of the link](where-the-time-goes.md#the-full-size-on-229-machines), and that page lists what to try. A rehearsal's `--disks-only` clones have no memory, so they crowd onto the first hosts by name. One write waited 24 s in the minute of a leader's death.
- **At scale,** seen on earlier releases and not tried again. With 1,000 flocks, an evacuation that lost a rack took minutes longer, and protecting them all again took two of their periods. After another, a hundredth of guests' writes took 36 s. A move's largest node can take 40% more memory than in 0.7.0.
- **Checks.** The system check's closing `demo` fails on its two emulated cores. On a loaded machine `bench estate` can fail to evacuate, and [cases with time limits](starved-cases.md), the checker and [the test of killed receivers](bugs/flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md) can fail.
- **Seen once, under heavy load, and unexplained.** A libvirt guest booted one time too many in [the system check](runbooks.md). A bounded move gave up on a forecast of 1,208 s for one short burst. A live move over a link that delivered in steps fell to 120 kB/s. Boots stalled after a restart of 1,000 flocks on one machine. A cancelled job left 117 kB for three cycles, and 31 chunks crossed for 29. A live move took 117 s to fail after an agent's restart. On 0.6.0, reads stalled for 9 s in a storm of boots, and one export may have hung.
- **Jobs.** `bytes_remaining` jumps back to its first value for some seconds after a job's takeover. On starved nodes a copy fell to 70 kB/s, and [a site's copies to a fortieth of what was due](an-hour-of-load.md#what-it-showed).
- **More tests that a second model judged weaker.** Two moves with racing reads may send 1.17 times their minimum, where it was 1.15. Four checks of seals read the stores, and no longer go through `Site::sealed`. The page's test lets problems stand 800 px from the top, where it was 100.
- **Space that did not come back.** Seed 3 of the checker once ended with 13 MB stored at east, after everything was deleted and three cycles had marked and freed nothing, with no warning and no hold. The two cycles before had freed 277 MB, half a second earlier.
  Those two freed exactly what `status` had counted after the last deletion, and the rest is a multiple of three. So something stored 4.4 MB more, a second or two after its flock had gone. It may have been [a miss's guesses](bugs/promise-guesses-go-on-crossing-after-all-is-deleted.md), which are fixed, or a fold that had yet to learn of its fence.
  The load was about 120, and the seed has passed in every other run.
- **The simulation** reads the real free space of `TMPDIR`, so on a nearly full disk a seed does not replay.
- **Seen once at a load of 600.** Three of an evacuation's eight moves stood still for three minutes, with silent logs, after the source's link node was killed.
- **Tests that a second model judged weaker.** `leak-running-guest-keeps-addresses-it-has-lost` no longer starts with a guest that leaks. The helpers that repeat a command with `--complete`, `node admit` or a give-up would also pass with no refusal.
- **Guests that lost their disks.** Four did in the failover that ended [an hour of load](an-hour-of-load.md), perhaps for lack of room.

## From the testers of 0.11.0

All are from reading, unless they say otherwise.

- **Forks.** `Seen` goes by revision and ignores the term, so an old leader's uncommitted entries could hide others' confirmed changes. Six tries did not show it. The node that holds a fork's saved log can probably be removed with no warning.
- **Failovers.** Repeated after the new home was recovered, one was `done` with no flocks while they were down (seen once). A question that is relayed notes no return at the far site.
- **Drained nodes.** Three that are switched off before their removal stop a site of six, and `node remove` with it (seen twice).
- **Owed VMs.** A failover probably loses one after `launch --vm` of its sibling. A drain's failed start may not be recorded as owed. A drain may fail if a `stop` under way takes its host's last VM.
- **Packs.** One that is put into the wrong data folder of a node is taken into the wrong store, and then deleted. An index that is rebuilt while a returned pack is there replays the drops after it. On overlayfs, a copy-up may change a file's identity.
- **Full disks.** The ballast is taken back only at a start or a collection, so after a second filling `gc` may free nothing. Removing an open pack on a full disk takes the node down (seen once). A `site restore` that fails there advises `site recover`, where repeating it works (seen).
- **Rehearsals.** Two names for one bridge are one network in a failover, and two in a rehearsal. A check's cards are in alphabetical order. `ok-to-stop` and `node remove` count clones. A move that is stalled on a third site holds a rehearsal up.
- **Schedules.** Under a cap of 8 Mbit/s, small copies of low priority fell 55 to 100 s behind two large ones (seen, also in 0.10.0). Pruning failed copies moves the schedules' horizon, which could refuse a copy that waited longer. A wave's pace may blame a flock whose data never crossed.
- **Templates.** One of 0.10.0 that is never launched at a standby stays unscrubbed, so its roots differ from its home's. That may cost bytes, or blocks in a salvage.
- **Pairing.** `site pair` often logs that it refused a key, on healthy sites (seen).

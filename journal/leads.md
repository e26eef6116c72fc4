# Leads with no case yet

Models found most of these by reading the code, and saw the last ones once. [An earlier list](known-in-0.8.0.md) has more. Bugs that a case shows are [known issues](../README.md#known-issues).

- **Trust.** The command line takes a machine that has rebuilt a site if no real one objects, and other clients always do. Whoever may define a libvirt domain is root on that host, and the hooks give the node that right.
- **Guests.** QEMU reads a flock's kernel before it is fully confined.
- **Hosts.** An agent that wakes from a long pause at its limit on tasks can abort. `launch --disks-only` can choose a host with no hook. An ordinary move can pass `--max-pause` by its guests' shutdown.
- **Projects.** Only a host's log says that a project's writes are being slowed. If a destination's `--jobs` is lower than its source's, one busy schedule can keep another from a place there.
- **Collection.** A deleted flock that had copies leaves one small record for good. Once a stalled transfer has been overtaken, nothing is freed with a rack down in a site of two racks, or with two owners full and one down.
- **Clients.** A raw image that was cut short imports without a word, if it has neither a partition table nor an ext, XFS, Btrfs or NTFS file system.
- **Moves.** An `export` of an arriving flock [can fail](promise-check-0.10.0.md#what-it-found) beside a `stop` that is finishing, where it should wait.
- **Storage.** With 16 streams on a crowded machine, a guest's write can still wait [seconds with no fault](pacing-writers.md#one-budget-for-the-host).
- **Nodes.** A voter that cannot dial the others shows as down. An only voter whose catalog folder is [moved aside while it runs](closing-runs.md#variations-on-the-last-fixes) goes on confirming changes into the moved file, until its next start is refused.
- **The catalog.** Two storage nodes can stop a site in which only three or four nodes can vote. So can a rack and one more node, in a site of under five racks.
- **Restores.** A backup from before the site grew can fill its nodes, until the newer ones have joined again. Until the first `gc`, a schedule can pass its quota.
- **At the full size,** [copies fill a third of the link](where-the-time-goes.md#the-full-size-on-229-machines), and that page lists what to try. A rehearsal's `--disks-only` clones have no memory, so they crowd onto the first hosts by name. One write waited 24 s in the minute of a leader's death.
- **At scale,** seen on earlier releases and not tried again. With 1,000 flocks, an evacuation that lost a rack took minutes longer, and protecting them all again took two of their periods. After another, a hundredth of guests' writes took 36 s. A move's largest node can take 40% more memory than in 0.7.0.
- **Checks.** The system check's closing `demo` fails on its two emulated cores. On a loaded machine `bench estate` can fail to evacuate, and [cases with time limits](starved-cases.md), the checker and [the test of killed receivers](bugs/flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md) can fail.
- **Seen once, under heavy load, and unexplained.** A libvirt guest booted one time too many in [the system check](runbooks.md). A bounded move gave up on a forecast of 1,208 s for one short burst. A live move over a link that delivered in steps fell to 120 kB/s. Boots stalled after a restart of 1,000 flocks on one machine. A cancelled job left 117 kB for three cycles, and 31 chunks crossed for 29. A live move took 117 s to fail after an agent's restart. On 0.6.0, reads stalled for 9 s in a storm of boots, and one export may have hung.
- **Jobs.** `bytes_remaining` jumps back to its first value for some seconds after a job's takeover. On starved nodes a copy fell to 70 kB/s, and [a site's copies to a fortieth of what was due](an-hour-of-load.md#what-it-showed).
- **More tests that a second model judged weaker.** Two moves with racing reads may send 1.17 times their minimum, where it was 1.15. Four checks of seals read the stores, and no longer go through `Site::sealed`. The page's test lets problems stand 800 px from the top, where it was 100.
- **Space that did not come back.** Seed 3 of the checker once ended with 13 MB stored at east, after everything was deleted and three cycles had marked and freed nothing, with no warning and no hold. The two cycles before had freed 277 MB, half a second earlier.
  Those two freed exactly what `status` had counted after the last deletion, and the rest is a multiple of three. So something stored 4.4 MB more, a second or two after its flock had gone. It may have been a fold that had yet to learn of its fence.
  The load was about 120, and the seed has passed in every other run.
- **The simulation** reads the real free space of `TMPDIR`, so on a nearly full disk a seed does not replay.
- **Seen once at a load of 600.** Three of an evacuation's eight moves stood still for three minutes, with silent logs, after the source's link node was killed.
- **Tests that a second model judged weaker.** `leak-running-guest-keeps-addresses-it-has-lost` no longer starts with a guest that leaks. The helpers that repeat a command with `--complete`, `node admit` or a give-up would also pass with no refusal.
- **Founding.** A second `site init` under one name replaces `SITE-ca.pem` in the folder of its client configuration, though another configuration there may use it. A tester (a model) showed it. The first site's nodes still have their certificate.
- **Guests that lost their disks.** Four did in the failover that ended [an hour of load](an-hour-of-load.md), perhaps for lack of room.

# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice.
An entry describes the product as it was when written, and [the manual](../docs) describes it today.
[The glossary](../docs/glossary.md) explains the words. A folder beside an entry holds its scripts and the patches that lost.

## Ten to read first

1. [The size of chunks](chunk-size.md): the unit that is stored, shared and sent, and what each size costs.
2. [A live disk's journal](disk-journal.md): where a guest's write waits, so that a host keeps nothing.
3. [The hand-over](hand-over.md): how a flock changes its home and never has two writers.
4. [Time to running](time-to-running.md): what a boot needs from the link before the rest arrives.
5. [Six hundred machines](six-hundred-machines.md): the faults that one machine had hidden.
6. [One path for writes](one-path-for-writes.md): a fast path that lost data, and was taken out.
7. [One list of sites](list-of-sites.md): a simple rule for failovers, in place of an inference that kept failing.
8. [Random disasters](random-disasters.md): a simulated operator who tests that rule.
9. [Waves](waves.md): fresh copies of a thousand flocks.
10. [Where the time goes](where-the-time-goes.md): the main job on many machines, beside its limits, and what is still missed.

The rest are by topic. [Every bug](bugs/README.md) has an entry of its own.

## Chunks and maps

| Entry | Outcome |
|---|---|
| [Chunk size](chunk-size.md) | Chunks average 32 KiB. An import cuts them by content, and a guest's write keeps slices of the old ones |
| [The shape of a map](map-shape.md) | A leaf covers 4 MiB and a branch lists 256 pages, so a 60 GB disk has three levels |
| [Maps that grow by patches](patches.md) | Scattered writes go into sorted pages of changes, and are stored at 1.06 times their size instead of 2.73 |
| [Cheaper repeat moves](repeat-moves.md) | The hot pass no longer races the sweep, and old leaves wait for more changes. Compaction's copies and an old disk's scan have a floor |
| [The targets that old, busy flocks still missed](old-disks.md) | A busy flock's launch waited for a sample of its maps. Scans read joined windows. Packing scattered blocks saves processor time, but doubles a database's link bytes |
| [Bundles of scattered blocks](bundles.md) | Only blocks that are likely to stay share a chunk. Rebundling at merges stored up to twice as much. A repeat move is a quarter cheaper, far short of its target |
| [Convoys, and cheaper scattered changes](convoys.md) | Slightly changed disks are walked together, in a fraction of the calls. Scattered changes are still far from their target |
| [Blocks that a guest has moved](moved-blocks.md) | The source searches the basis as it sends. An index of blocks does not pay |
| [Folds of busy and old disks](compaction.md) | A chunk is copied once it is half overwritten. Its grouping of spans left cuts slow, which [patches](patches.md) fixed |

## Storage and collection

| Entry | Outcome |
|---|---|
| [A node's index](index.md) | The packs are the only log, and an LSM tree is a checkpoint of them, so a write needs one fsync |
| [Several data folders](data-folders.md) | Each disk has a whole store, chosen by fingerprint. A node for each disk was unsafe |
| [Placement](placement.md) | A stored table of 4,096 partitions. Rendezvous hashing would have left 15 to 39% of the disks unusable |
| [Catching up](catch-up.md) | Digests are compared again without the chunks that either node suspects, and then in slices. No list is believed, so old disks are found out |
| [Replication](replication.md) | One version number for the site keeps a wiped node's acknowledgement from counting. Health is the sum of the nodes' backlogs |
| [Two of three owners down](stand-ins.md) | The client writes to one owner and one of three fixed stand-ins, with no change of layout |
| [Nodes that are given up](given-up-nodes.md) | The layout remembers what each may have. Such a chunk is out of reach, and lost only once the node has answered or is removed |
| [Lost chunks](lost-chunks.md) | A loss voids every seal, so nothing vouches for missing data. A reader only raises a doubt, which is then checked |
| [Stuck arrivals](stuck-arrivals.md) | A state that is still arriving is damaged only if both of its sites are certain to lack one of its chunks |
| [What a chunk costs](transport-cost.md) | Calls are encrypted in one pass and answered from the disk's thread, which saves storage nodes a quarter to a third of their time. Fewer calls help only a large site |
| [Earlier storage figures](storage-figures.md) | The index at 300 million entries, and imports beside borg, restic and casync, on releases up to 0.5.0 |
| [Marks](marks.md) | Collection keeps sorted 8-byte prefixes for each cycle. A Bloom filter could not find absent chunks |
| [Presuming a page absent](unsettled.md) | A cycle passes over nodes that are down only once every copy has reached its owners since the last restart or change of layout |
| [Collection beside open transfers](overtaking-holds.md) | A stalled transfer or import keeps only its own data, and a transfer reserves room before it starts |
| [Sweeping while behind](sweeping-while-behind.md) | A restarted node may sweep once it has its peers' stamps, so a full one can make room to catch up |
| [Room for moves](room-for-moves.md) | Copies move only as far as there is room for them |
| [Room for journals](room-for-journals.md) | Journals leave room and files for what frees them |
| [A shelter for lost maps](shelter.md) | Collection goes on beside a locked snapshot that is damaged |
| [Proof of absence](proof-of-absence.md) | Nothing is given up without the word of every storage node |
| [A survey after restarts](survey-after-restarts.md) | Nodes that restart together are not taken on trust |
| [Files that are away](files-that-are-away.md) | One check before every confirmation, and a list of packs in each checkpoint, so that one which returns is taken in |

## The catalog and membership

| Entry | Outcome |
|---|---|
| [A key-value store](catalog-as-a-key-value-store.md) | The catalog offers optimistic transactions over opaque records, and knows nothing of flocks |
| [Transactions, failover and restore](catalog-transactions.md) | Reads are at one revision, a refused connection starts an election, and a restore raises every counter to the time |
| [Overload](catalog-overload.md) | Windows, priorities and fates by client. At three times its peak the catalog goes on working, where it fell to nothing |
| [What a transaction costs](catalog-speed.md) | Shared entries and checkpoints with no copy nearly halve it. It is still four times the roofline |
| [Joined reads](joined-reads.md) | A transaction's joined reads share one request, which halves the move of a flock of 6,656 disks |
| [Errands](errands.md) | The transactions of one letter or turn share a round of heartbeats, and fetch only what has changed |
| [A voter with an old or empty disk](voter-recovery.md) | It polls its peers before it votes, and doubts those that did not answer. Three simpler rules lose data in the model |
| [Restored catalogs](restored-catalogs.md) | Every node keeps the paired sites' names, and a restore waits for a majority's lists |
| [Returning voters](returning-voters.md) | Every node keeps the latest restore, and the first leader after an outage asks them all |
| [A year of snapshots](a-year-of-snapshots.md) | Voters compress records in memory and stream backups: 0.8 GB at rest instead of 3 |
| [Founding and joining a site](enrolment.md) | A site is founded once, offline. A removed node's key is revoked for good |
| [Surviving logs](surviving-logs.md) | Storage nodes vote, and losing voters loses nothing while a log survives |
| [Epochs](epochs.md) | Storage nodes vouch for each commit, which fences an old catalog |
| [A lease on the roster](roster-lease.md) | No host confirms writes by a roster that a restore may have passed |
| [Blind restores](blind-restores.md) | They need the operator's word, and fencing saves the other history |
| [What nodes remember](what-nodes-remember.md) | A restore gathers locks and revocations before it serves |
| [Remembering pairings](remembering-pairings.md) | Storage nodes keep the names of partners, so a restore learns of those that its backup lacks |
| [Arrival receipts](arrival-receipts.md) | A restore keeps locked copies that were arriving |
| [No automatic backups](no-automatic-backups.md) | Not built, and why |
| [Encrypted backups](encrypted-backups.md) | The command line encrypts them, to a key in its own configuration |
| [A backup is no identity](backup-is-no-identity.md) | A rebuilt machine needs one `node admit` |
| [Enrolled keys](enrolled-keys.md) | The authority's key alone does not make a node |
| [One protocol](one-protocol.md) | Programs of different versions refuse each other, and a site restarts together |

## Live disks and hosts

| Entry | Outcome |
|---|---|
| [Where a guest's writes wait](disk-journal.md) | A write is answered once all of its journal's storage nodes have it, so a host keeps nothing |
| [One sync for a flush](flush-log.md) | Small flushes share a ring of checksummed sectors on each node |
| [Large writes](large-writes.md) | A stream goes straight to chunks, under a hold that anyone can move forward |
| [Nodes that lag](laggards.md) | A host judges each node once, against the rest of the site, so a full site does not move its journals about |
| [What a small write costs](desk.md) | Appending on the receiving thread halves a node's context switches and speeds lone writes, but saves an estate under 3%. It stays a patch |
| [A node's threads](threads.md) | Blocking work gets one more thread at a time, so a busy processor does not multiply them |
| [Pacing writers](pacing-writers.md) | Writers slow down before the end of their budget, and while collection is behind |
| [Streams are not synced](unsynced-streams.md) | Entries that are about to be folded go to files that can be deleted unwritten |
| [A paused leader](paused-leader.md) | A host whose guest waits tells the voters, which check for themselves |
| [Guests' disks beside Ceph](guest-io.md) | Pauses, wake-ups and failed nodes, and the targets that are not shown to be met |
| [Damaged journals](journal-damage.md) | Recovery takes each entry from any sound copy, and a mark of the last sync tells damage from a torn tail |
| [One cut across hosts](cut.md) | All hosts hold writes before any releases them. No clock is used |
| [The NBD server](nbd-server.md) | A request gets its own task only if it must wait: 1.5 times as fast at QEMU's queue depth |
| [Guests that outlive their agent](guests.md) | The agent binds QEMU's control socket itself, so after a restart it always finds the guest |
| [A hypervisor left running](forgotten-hypervisors.md) | Each connection had a ticket. Removed: such a socket is now [retired](../docs/hosts.md#sockets) |
| [Restarts](restarts.md) | A silent host's VMs are withdrawn and launched in one transaction. Silence counts only while the catalog answers, and it is off by default |
| [A lease on reads](read-lease.md) | The catalog renews it, or else the storage nodes, at which a taker recalls the host. Only the next host's first write waits |
| [One way to take a VM](taking-a-vm.md) | Every taker leaves the record, and the host, which has the proof, decides whether a guest is left |
| [What should run](what-should-run.md) | A failed start leaves the VM owed, in the record that moves and failovers already carry |
| [Hot chunks in a boot storm](hot-chunks.md) | One cache for each host. Extra copies, and hosts that serve each other, both lost |
| [Networks](networks.md) | The agent opens taps for QEMU. Each site grants networks and MAC prefixes to projects |
| [One path for writes](one-path-for-writes.md) | Large writes are journalled whole. It undoes the entry on large writes |
| [Segments name their log](segments-name-their-log.md) | A lost flush log is noticed, with no new sync |
| [A summary of the flush log](flush-log-summary.md) | Damage to the log costs only the segments that it can hide |
| [Folds without the link](folds-without-the-link.md) | An arriving disk takes writes while its source is away |
| [Writes that cannot be folded](unfolded-writes.md) | A root stands for its disk only once its journal is closed |
| [One owner for each guest](one-owner-for-each-guest.md) | Jobs write a want, and a function with no I/O brings the guest there. The code grew by a tenth |
| [A guest is off on proof](guest-is-off-on-proof.md) | One trait, a status hook and a socket for each launch. It replaces the three entries on dialling, absent and fenced guests |
| [No guesses about guests](no-guesses-about-guests.md) | Silence leaves a guest's state unknown |
| [Who may dial again](who-may-dial-again.md) | A socket is kept only if every client of the last launch is known to be off |
| [Waiting for a guest that has not dialled again](absent-guests.md) | A stop goes by which processes run and who has written, and a failed one runs the start hook |
| [What a fence leaves of a hooked launch](fenced-guests.md) | Its folder stays, and the tickets of cut-off clients are set aside |
| [Foreign disks](foreign-disks.md) | QEMU is asked around each cut whether all writable disks are the flock's |
| [Domain XML](domain-xml.md) | A parser places the edits |
| [Confining guests](confined-guests.md) | Each QEMU sees only its own files, and sends only from its project's addresses |
| [Revoking unplugs](revoking-unplugs.md) | Hosts confirm a revocation, and address ranges protect their owner |
| [A guest's identity](guest-identity.md) | The UUID and the generation id are part of a VM's description |

## Moves and jobs

| Entry | Outcome |
|---|---|
| [The hand-over](hand-over.md) | Both sites repeat their state until they agree: two round trips, and no lease |
| [Jobs wait for upgrades](jobs-wait-for-upgrades.md) | Each node's record has its release, and each site holds every offer while one of its link nodes or hosts is behind |
| [Jobs](jobs.md) | Every command with two steps is a job, and a cancel resumes it just as a takeover does |
| [Starting at once, or waiting for the boot set](boot-set-wait.md) | A first move sends most of its boot set before it stops the guests. A repeat move stops them at once |
| [Kernels first](kernels-first.md) | Kernels cross before the boot set: 2.5 s sooner at 100 Mbit/s, and 0.3 s later at 1 Gbit/s |
| [Bounded moves](bounded-moves.md) | `--max-pause` forecasts from the last two rounds. `--within` sends until just before its deadline. A guest that outruns the link has its writes held half of the time |
| [What a job has left](bytes-left.md) | `bytes_remaining` falls with every chunk that becomes durable, the boot set's included |
| [The largest flock](largest-flock.md) | A transaction may have 35 MiB and a flock 12,288 disks. A larger one is refused before it stops |
| [Changing a flock in place](changing-a-flock.md) | Each change is one transaction, and a running VM's host catches up with it |
| [Waiting jobs](waiting-jobs.md) | One prober for each site wakes the jobs that need it |
| [Silent nodes while guests are stopped](silent-nodes.md) | A paused host costs 4 s instead of 24. A link node's cost came from its silence, not its death |
| [A transfer's machines](transfer-machines.md) | Each site has one pure function of events, whose effects are catalog writes |
| [One outcome](one-outcome.md) | Only the source decides how a job ends |
| [The commits of a move](commits-of-a-move.md) | Steps share commits, and reservations and quota checks that are far from their limits do not conflict |
| [Forecasts](forecasts.md) | A pause is forecast from the rates of writes and of the link, and guests are slowed by as much as those call for |
| [Maps before a hand-over](maps-before-a-hand-over.md) | Changed pages cross in one round trip, beside the launch |
| [Open cuts](open-cuts.md) | An arriving flock's cut is recorded before its last blocks come |
| [A need outlasts its job](needs.md) | A source keeps what it sent until the destination needs it no more |
| [Salvage](salvage.md) | Holes are a second map, and one mender fills them |
| [Totals of jobs](totals-of-jobs.md) | The server adds them up once |

## Protection and schedules

| Entry | Outcome |
|---|---|
| [Schedules](schedules.md) | A record that starts ordinary snapshots and copies, and follows its flock. The host alone thaws a frozen guest |
| [Protection by default](protection-by-default.md) | A project's schedule is copied into its flocks' plans, and is borrowed after a failover |
| [Many schedules](many-schedules.md) | An idle flock's turn notes only the time |
| [Fresh copies of a thousand flocks](fresh-copies.md) | Small copies take no place, and a backlog waits uncut. A turn has half the calls, which is far from enough: what waves should be |
| [Waves](waves.md) | Routine turns share their calls and commits, lock nothing, and leave every other case to jobs |
| [Copies back](copies-back.md) | A move counts as its interval's copy, and none is put off beyond that |
| [An hour of minutes](an-hour-of-minutes.md) | Scheduled snapshots share their outline, and a voter's file is compressed |
| [What a copy knows of its home](standby.md) | Every save of a flock restates a bulletin, so no command can forget to tell the standby |
| [Knowing that a failover would work](readiness.md) | A standby counts all its flocks in together, and keeps the answer |
| [Priorities on a short link](priorities.md) | High copies go first, and a flock that outruns the link goes last. Link nodes give way gradually, since parts that leapt left the link half empty |
| [One end for a turn](one-end-for-a-turn.md) | Jobs, waves and skipped turns end in one function, and a snapshot records until when it stood |
| [Narrower rules](narrower-rules.md) | A site spares the snapshots that new rules would delete, unless that was agreed for it |
| [Sound snapshots](sound-snapshots.md) | One function says what a snapshot is good for |
| [The order of snapshots](snapshot-order.md) | Term and sequence decide which is newest, and no clock does |
| [Doubtful dates](doubtful-dates.md) | A date that a wrong clock may have given deletes nothing |
| [A clock that is wrong from its start](clock-wrong-from-its-start.md) | One process's dates displace no other's, and the client is a witness |
| [Locks](locks.md) | One check ends every transaction, and locks run by a counter that no change of date moves |

## Failovers, plans and homes

| Entry | Outcome |
|---|---|
| [Plans](plans.md) | One job over many flocks records ordinary jobs and follows them, so it has no say in where a flock lives |
| [One list of sites](list-of-sites.md) | Every site answers a failover or has been given up. It replaces the inference about third sites |
| [Asking after an outage](asking-after-an-outage.md) | A site that was down asks before it attaches a flock |
| [A site's return](returning-site.md) | Its hosts neither serve nor read the flocks that were taken |
| [One gate, and no dates](one-gate.md) | Hosts ask a running link node before each attachment and start, and every restart of a site counts as an outage |
| [Work belongs to its epoch](work-and-epochs.md) | Jobs and loops begin again after a restore, at no cost in round trips |
| [Counting the silence](counting-silence.md) | A wait of 2 s for a site that had long been silent was built, and withdrawn as unsafe |
| [Every flock](every-flock.md) | A standby knows all the flocks of its partner, and one function admits them |
| [What a failover may take](failover-evidence.md) | Each promotion rests on a recent, unbroken silence, and on third sites' answers |
| [Rehearsals](rehearsal.md) | Clones are no flocks, agents switch their frames, and the check runs on the caller's machine |
| [Ready guests](ready-guests.md) | The guest's agent says when a port listens, and no job waits for that |
| [What plans owe a flock](what-is-owed.md) | Launches and ways back are stored |
| [Which flocks of a plan fail](which-flocks-fail.md) | A run admits flocks as its dry run does |
| [Weighing a plan's flocks in lots](weighing-in-lots.md) | The first 32 begin while the next are weighed, by a bound from their records |
| [Admitting moves](admission.md) | Places follow the lag of the destination's nodes, and the boots that queue on its hosts. Bulk streams give way before moves do, and a failover's urgent flocks boot first |
| [The census](census.md) | Two agreeing rounds of questions decide a flock's home after a restore |
| [Comparing terms](comparing-terms.md) | Each pairing finds overruled homes |
| [Detours](detours.md) | A third site carries questions round a cut link |
| [When a promotion's job is done](canvass.md) | The job visits every site, and passes over a silent one only once it has found the old home |
| [Third sites' news after a restore](hearsay.md) | It is noted, and the latest decides once every partner has answered |
| [Final unpairing](final-unpairing.md) | An agreement cannot be taken back |

## Live moves

| Entry | Outcome |
|---|---|
| [Who may let a paused guest run](live-hand-over.md) | Only a launch that has the disks. A second record keeps a QEMU alive but cannot run it |
| [Moving libvirt's guests](live-libvirt.md) | A hook starts QEMU paused with a second monitor, so both kinds of guest move by the same steps. A block node that cannot be activated keeps `virsh resume` from running one twice |
| [Holding QEMU back](live-hold.md) | An empty dirty bitmap keeps a migration from ending until the whole flock is ready |
| [Pages that need not cross](live-pages.md) | Pages that a disk or a sibling has, or nearly has, are sent as references: 22% of QEMU's bytes |
| [The pause on busy hosts](live-pause.md) | Idle guests' QEMUs spun between rounds and in the pause. Guests whose last pages are late now go back within the bound |
| [Where a live move's time went](live-speed.md) | A small window and one loading thread. Now twice as fast as QEMU at 1 Gbit/s, and about level with it at 10 |
| [Real guests that reboot](real-guests-0.5.0.md) | Earlier releases' figures, which the manual no longer carries |

## Bytes on the link

| Entry | Outcome |
|---|---|
| [Claims](link-claims.md) | A fetch claims each chunk at a storage node first: 1.006 copies cross instead of 3.85 |
| [Coding against a basis](link-coding.md) | Runs of 128 bytes or more are copied from the earlier version, or from similar chunks at the destination |
| [Small files in other orders](small-files.md) | A table of sent blocks, shared by the source's link nodes, takes them from 1.3 to 5.1 times the minimum down to 1.01 to 1.35 |
| [Bundles, streams and levels](link-streams.md) | A connection is one long zstd stream, so small pieces cost no extra bytes |
| [When the zstd level falls](link-level.md) | It falls from 9 only after a node has coded 1.6 GB for a link with room. Revised by the next entry |
| [Level 1 comes back](level-one.md) | Levels are 1, 3, 9, 16 and 19. Level 1 sends 16% more of real disks, and is used when processors are the limit |
| [Forwarding stored chunks](forwarding.md) | On a fast link, a disk that the destination has nothing of crosses as it is stored. That saves processor time, and costs about a quarter more bytes |
| [Coding for a link with room](effort.md) | The level falls with the bytes sent to a link with room, and a starved source sends larger pieces |

## Filling and sharing the link

| Entry | Outcome |
|---|---|
| [Transport](transport.md) | Bulk takes TCP with BBR, and guests' misses take QUIC |
| [One schedule](one-scheduler.md) | A link node decides in one value with no clock, around one table of wanted chunks. Reads beside a paused node take under 1 s. The code is no smaller |
| [Shared connections](shared-connections.md) | Pieces take any warm TCP connection, which beat a connection for each lane and tied with QUIC. A move keeps an eighth of a link whose queue others fill |
| [A link for real packets](packet-link.md) | Two namespaces and a relay show loss and a competing flow on one machine. It found that a pacer which reads only delay starves beside CUBIC |
| [Pacing by pairs](pacing-by-pairs.md) | Each pair of link nodes paces its own part of the link. It needs no second controller, and was not shown to be faster. [One schedule](one-scheduler.md#what-is-worse-than-050) has its later figures |
| [Pacing](link-pacing.md) | One rate for the site, applied at the source, beat a window at the destination. Superseded by [pacing by pairs](pacing-by-pairs.md) |
| [Slow pairs](slow-pairs.md) | A window for each pair of link nodes under that one rate. Superseded by [pacing by pairs](pacing-by-pairs.md), and its advice against BBR by [transport](transport.md) |
| [Queues that the pacer cannot see](hidden-queues.md) | Two fixes for fair-queueing routers were tried, and neither adopted. Superseded by [pacing by pairs](pacing-by-pairs.md) |
| [The order of bulk](link-order.md) | The shortest job goes first, and one piece in eight goes to the job that has waited longest |
| [Clones that follow their elder](follow-the-elder.md) | Starting on clones while the first is still crossing showed no gain on one machine. Adopted later, in the next entry |
| [Mixed copies](mixed-copies.md) | Comparing clones' maps runs beside sending new data: 90% fill instead of 55%. Parts were [removed later](walk-ablation.md#the-choice) |
| [Link nodes that fall behind](stragglers.md) | A task that is 4 s old also goes to a second node, and the first to end wins |
| [The walk's mechanisms, each alone](walk-ablation.md) | Walking from the end and pacing the comparison gained nothing, and were removed. The rest stay |
| [Bulk on the nodes kept for guests](spare-link-nodes.md) | They carried bulk while no guest missed. Superseded by [hedged misses](hedged-misses.md): all nodes carry bulk |
| [Link paths that fail](link-paths.md) | A link node that has lost one of its networks is passed over |

## Booting while data arrives

| Entry | Outcome |
|---|---|
| [Borrowed profiles](borrowed-profiles.md) | A disk that never booted borrows from up to three similar disks, by content. That covered 96% of a like server's boot |
| [Reading around a miss](read-around.md) | A narrow window goes first and wider ones follow at lower priority, sized by the link's rate |
| [Misses on large disks](large-misses.md) | One clone's leaves come early and predict the others'. Its link nodes kept free of bulk were [removed](hedged-misses.md#what-this-replaced) |
| [One call for a miss](one-call-a-miss.md) | A host sends a miss straight to a link node, and the source reads at once: 103 ms instead of 118 |
| [A chunk that bulk has asked for](overtaking.md) | A guest's chunk is taken out of its queued piece and sent alone, so it still crosses once |
| [The slowest reads, and two stalls](slowest-reads.md) | The pacer judges whole chunks, and pieces take QUIC beside busy guests |
| [Bulk after boots](bulk-after-boots.md) | A large flock's bulk waits up to 12 s while its guests miss, so they run sooner and the copy ends later |
| [Slow link nodes](slow-link-nodes.md) | Hosts avoided nodes that lagged, and nothing tried helped boot sets. Superseded by the next entry |
| [Hedged misses](hedged-misses.md) | A miss also asks another node once its own has been silent for 260 ms |
| [Boot storms](boot-storms.md) | A prefetch takes a host's slots only once its chunks are in the site, and sockets wake less often |
| [Hot data](hot-data.md) | Hosts count each disk's use, and a move sends the most used parts right after the boot set |

## Imports, exports and tenants

| Entry | Outcome |
|---|---|
| [Templates](templates.md) | Each has a pin of its own, and a running card's MAC address has a claim |
| [A guest's console](console.md) | A log and a named pipe, read by long polls under one audited ticket |
| [Metering](usage.md) | Samples, corrected by events that ride in other commits. Link bytes are running totals at the receiver |
| [Counting snapshots](counting-snapshots.md) | The meter counts a patched map's blocks once, in the background, so that folds need not |
| [The import protocol](import-protocol.md) | The client offers each leaf and uploads only what is asked for. 2.6 times borg's speed, against a target of 3 |
| [Import plans](import-plans.md) | The site tries an import's commit before its upload, with the commit's own code |
| [Image formats](image-formats.md) | Other formats are read through `qemu-nbd`, and content never picks the format |
| [How an export writes](export-writes.md) | The same span of up to 32 disks at a time, with direct writes from huge pages: about as fast as `cp` |
| [Following running VMs](following-running-vms.md) | Dirty bitmaps feed one open import. A mirror that keeps only places sees a libvirt guest's last writes |
| [Storage that QEMU does not see](storage-that-qemu-does-not-see.md) | One list says which devices' writes pass the block layer. A VM with any other is not followed |
| [Scrubbing templates](scrubbing-templates.md) | Publishing cuts out the used part of each chunk that is overwritten in part |
| [Serving a snapshot](serving-snapshots.md) | NBD on the caller's machine, over an export. Changed blocks come from the maps |
| [Slow clients](slow-clients.md) | Each project may take only a share of a node's free request slots |
| [Quotas](quotas.md) | Usage is derived from the records that a transaction writes. Only checks conflict, so no hand-over waits for a quota. Open imports may hold twice the disk quota |
| [Limits on disks](disk-limits.md) | The agent holds each disk to a rate. Beside two heavy writers, a neighbour keeps 82% of its synced writes instead of 9% |
| [The audit log](audit-log.md) | An entry is in the catalog before its request acts, and keeps only listed words. A project's stay for a week, and a flood is refused |
| [Timing between projects](timing-between-projects.md) | A project's copy commits after a random delay. A guest's reads of an arriving disk still show what the site holds |
| [One instant of the named files](imports-are-one-instant.md) | An image is kept to its folder, and devices are read twice |
| [Image headers](image-headers.md) | The import reads each format's tables itself, and QEMU reads only the data |
| [Turnover](turnover.md) | What a project stores and deletes is bounded |

## Operating a site

| Entry | Outcome |
|---|---|
| [The web page](the-web-page.md) | Small replies from a survey that is renewed while someone looks. A plan's forecast goes by its recent pace |
| [True reports](true-reports.md) | Where `status` learns of stalls, and what refusing `NO_HOLE` costs |
| [`status` without waiting for the link](quick-status.md) | A large site uses what it heard in the last 3 s, and says so. It is no quicker in an evacuation |
| [Kept reports](kept-reports.md) | Tables that fetch their changes, in place of stored indexes |
| [Repeating a command](repeating-a-command.md) | Only what is given changes |
| [Runbooks](runbooks.md) | A lint ties each problem to its runbook. Following the first drafts showed four to be wrong |

## Scale and measurements

| Entry | Outcome |
|---|---|
| [The baseline](baseline.md) | The figures of the first working build, before any tuning |
| [The main job in 0.8.0](moves-0.8.0.md) | Guests run as soon as on 0.7.0, and copies complete up to 0.7 s later. It has the figures of 0.6.0 too |
| [What the fixes of 0.10.0 cost](cost-of-0.10.0.md) | A first move is as fast as on 0.9.0, and a repeat move completes 0.2 s later. An estate of 200 flocks differs within the noise |
| [Beside the release](beside-the-release.md) | 1,000 flocks lose at most 7.5 s where 0.9.0 lost 104. A crowd of 500 moves a fifth sooner, and each is down twice as long. Scattered changes gain only a sixth |
| [The figures of 0.10.0](figures-0.10.0.md) | Every run behind the manual's figures, beside 0.9.0, Ceph and other tools, with what got worse |
| [Figures of releases 0.6.0 and 0.8.0](figures-0.8.0.md) | The earlier manual's runs beside Ceph and other tools, over real packets and on fast links |
| [Measurements of the parts](parts-0.6.0.md) | Commands, import, cuts, the catalog, replication and the store, in 0.6.0 to 0.8.0 |
| [Real guests in 0.6.0](real-guests-0.6.0.md) | Live moves beside QEMU's own, and the outage as a client sees it |
| [Figures of releases 0.2.0 to 0.5.0](figures-0.5.0.md) | The earlier manual's measurements on one machine. [Performance](../docs/performance.md) has the present ones |
| [Time to running](time-to-running.md) | On a slow link a boot is bound by bytes, not round trips. Guests stop when 1.5 s of the boot set remain |
| [Time to the first start](time-to-start.md) | Half of it was a nearly full site measuring what it lacked. It now asks the source, in one round trip |
| [Slow hosts](slow-hosts.md) | A host measures the share of its processor time that it gets |
| [Placing a thousand flocks](placing-an-estate.md) | Each node counts its own choices, and guesses the others'. Speed weighs only a few VMs |
| [Disks by the thousand](disks-by-the-thousand.md) | Grouped transactions, one watch for each host, and cuts of idle disks from memory |
| [An estate of 500 flocks](estate-at-500.md) | One run, in which the old site's return did not end |
| [Figures of an estate](estate-figures.md) | A restart and placement meet their targets. Evacuation and repeat moves miss theirs, and failover was not measured |
| [An estate on separate machines](estate-on-machines.md) | At a tenth of the bytes, failover and evacuation meet the target. A lost rack costs too much, and a large move is no cheaper for each GB |
| [A benchmark that plays the target](playing-the-target.md) | Guests run beside their hosts, replay whole boots, and find by a search which of their writes a disk kept |
| [An hour at a fortieth of the load](an-hour-of-load.md) | Memory, descriptors and stored bytes level off, and the standby's records had yet to |
| [Where the time goes](where-the-time-goes.md) | The main job beside its limit. With few bytes an evacuation waits in its queue. With a quarter of the writes, full storage nodes set off a storm of journal moves. Without that, priorities halve the link and boots wait for the hosts. At the full size the writes are carried, but copies fill only a third of the link and fall behind |
| [The figures of 0.8.0 at scale](scale-0.8.0.md) | An estate at a tenth of the bytes, a quarter of a large flock, and the rules for sizing that came from them |
| [A night's moves](night.md) | An apparent regression was the machine's load. Boot sets got a window of their own |
| [A link node's memory](memory.md) | Most was freed memory that allocators kept. The fix was jemalloc, and a bound on each stage |
| [Hundreds of nodes](hundreds-of-nodes.md) | Different steps share calls, and one clone goes first: 8.3 calls a chunk instead of 45 |
| [Leaner calls](leaner-calls.md) | Writers' reports spare most offers, and a claim's keeper answers the second look-up. Letting a put release its claim gained nothing |
| [Reads in place](reads-in-place.md) | Cached chunks are read with no index search or change of thread, and cold ones all at once with no read-ahead |
| [Calls on a beat](calls-on-a-beat.md) | Bulk calls to each storage node are gathered and leave on that node's own timer. Small copies pay for the wait |
| [Six hundred machines](six-hundred-machines.md) | Four runs at full size took a 3 TB flock's time to running from 35 s to 18, and showed faults that one machine had hidden |
| [Release 0.5.0 on up to 1,000 nodes](scale-0.5.0.md) | A 3 TB flock ran 14 to 18 s after the request. |
| [Release 0.6.0 on 1,000 nodes](scale-0.6.0.md) | With recorded Debian boots a 3 TB flock runs in 6 to 9 s, and a first move fills the link. Most targets are missed, each with its measured limit |
| [Second designs, at a quarter of the size](scale-quarter.md) | VMs start in half the time, but a first move runs no sooner. A storm is bound by its hosts' processors, and fewer link nodes save a fifth of the processor time |
| [The cost of 0.9.0](cost-of-0.9.0.md) | Streams of writes have about half the rate, and small writes 71 to 80% |
| [What those rules cost](cost-of-0.8.0.md) | A repeat move completes 0.1 s later, and flushed writes are 3% fewer |
| [What the fixes cost](cost-of-0.7.0.md) | Flushed writes, storms and live pauses are somewhat slower |

## Testing

| Entry | Outcome |
|---|---|
| [The promise checker](promise-checker.md) | A black-box checker that shares no code with the system, proved by removing guards and syncs |
| [Its runs of release 0.5.0](promise-checker-0.5.0.md) | The runs passed, one on 673 machines, but dealt one failure at a time. See the next entry |
| [Checking past one failure](checking-past-one-failure.md) | Faults that damage every copy, take two nodes or fill a site. Each catches release 0.5.0 |
| [Checking release 0.6.0](promise-checker-0.6.0.md) | Reading found a hang, and runs found two figures that flattered a job and a snapshot. No run lost saved data, on one machine or 29 |
| [Checking release 0.8.0](promise-check-0.8.0.md) | Reading and aimed trials found 12 bugs, and records two. Once they were fixed, eight recorded runs broke no promise |
| [Checking release 0.10.0](promise-check-0.10.0.md) | A checker for waves, streams, rehearsals and restarts, and one command that gives each promise a verdict |
| [The closing runs of 0.10.0](closing-runs.md) | 200 flocks kept every byte through each step. Reading the exceptions found four second writers that random runs had missed |
| [Simulation](simulation.md) | Replacing the C library's clock and randomness makes a seed replay exactly |
| [systemd, libvirt and upgrades](real-systems.md) | They are run in an emulated Debian 13 machine, outside CI. The upgrade check allows no command to fail |
| [Restores and half-working nodes in the checker](checker-restores-and-half-faults.md) | CI restores a backup under load, cuts and stalls nodes within a site, and counts chunks. The new runs found four bugs |
| [Three rare test failures](rare-test-failures-of-jobs.md) | Hundreds of runs did not show their causes |
| [A quicker CI](quick-ci.md) | Stages run side by side, with their scratch folders in memory |
| [The time of a build](build-time.md) | A release build takes 0.84 of the time. A chain of front ends is left |
| [One queue](one-queue.md) | All of CI is admitted by measured cost |
| [Stored sites](stored-sites.md) | Cases start from data that 0.8.0 wrote |
| [Making CI steady](steady-ci.md) | Six unsteady tests were faults of the product. The queue books measured costs, and one command crowds it on purpose |
| [A record of three sites](three-site-record/README.md) | A tester's load with power cuts, full disks, locks and live moves, and its checker |
| [Tests that the fixes of 0.11.0 changed](changed-tests-0.11.0.md) | A second model found two weaker, and both were mended |
| [Unsteady tests](unsteady-tests.md) | Why three tests fail on a starved machine |
| [Random disasters](random-disasters.md) | Four sites of whole nodes under a random operator, and what the seeds found |
| [Cases that starved each other](starved-cases.md) | CI starts no case while every core is taken |
| [A record, checked against every promise](promise-record/README.md) | Three loads and 50 trials by testers, with their checkers and verdicts |

## Bugs and open work

| Entry | Outcome |
|---|---|
| [Every bug](bugs/README.md) | One file each, with its cause, its fix and its test |
| [Leads](leads.md) | Suspected bugs with no case yet |
| [What was known of 0.8.0](known-in-0.8.0.md) | A verdict on each loss, wrong answer and leak that its own records admitted |
| [Suspicions about guests and disks](leads-about-guests.md) | Those that showed no bug, and how each was tried |
| [Work that is not yet whole](unfinished/README.md) | Patches for private projects and volumes, and designs for node roles and a port filter |

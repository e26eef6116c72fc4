# Promises of Flockshift 0.10.0

The sections from V to N are what 0.9.0 and 0.10.0 add. The rest are [those of 0.8.0](../promise-record/promises.md), with the same numbers, and with each change that the changelog or the manual names in bold.
Their other words were not compared with the manual again. A source, in brackets, is a page of `docs/` or a named file. [The verdicts](verdicts.md) name the known issues.

## V. Waves

- V1. What a wave makes of a flock is one instant across all its disks, and no older than its date and `age_s` say. [internals/schedules.md; failures.md]
- V2. That is an ordinary snapshot to a failover, a restore, a rehearsal, a lock, a quota and the keep rules. [internals/schedules.md]
- V3. Collection keeps all of it, at both sites, for as long as it is listed. [failures.md]
- V4. A wave leaves no hold behind, whichever node dies in it. [journal/waves.md]
- V5. Whatever fails or stalls in a wave does so as a job, which `show` and `status` name. [internals/schedules.md]
- V6. A link node begins at most 16 scheduled cuts at once, and 16 more of high priority, the most overdue first. [internals/schedules.md]

## K. Streams and pacing

- K1. An acknowledged write of a stream is on every node of its segment, though it may never be synced. It outlives the death of its host, of any node and of all of the site's processes, and after a FLUSH a power cut. [internals/disks.md]
- K2. While folds are late, a disk takes no more than 64 MiB. Its writers wait, and go on afterwards. [internals/disks.md]
- K3. From 40 MiB they are slowed by degrees, and earlier if over four of the host's disks are folding. No disk waits for another's fold. [internals/disks.md]
- K4. A node that is short of room, and has lately freed some, slows writers so that its room lasts. [internals/disks.md]
- K5. A damaged journal entry costs no other write, and a lost flush log is noticed. [CHANGELOG.md]

## X. Rehearsals

- X1. A rehearsal accounts for each flock, and each clone holds the snapshot that the report names. [rehearsal.md]
- X2. Real flocks are only read. No clone's write shows in one, their snapshots stay, and their schedules go on. [rehearsal.md]
- X3. Clones end with their job, also after a cancel or the death of a link node, a host or the site, and their space comes back. [rehearsal.md]
- X4. `ls` lists no clone. [rehearsal.md]
- X5. Clones count against no quota. A project's credential rehearses only its own flocks. [rehearsal.md]
- X6. A clone's VMs and its check reach each other and nothing else. [rehearsal.md]
- X7. A rehearsal goes in batches if memory is short, and gives way to a move or a failover. [rehearsal.md]
- X8. It exits with 1 if any flock failed or none passed, and a flock passes only once it has been tried. [rehearsal.md]

## A. Automatic restarts

- A1. Once a host has been silent for `--restart-after`, its VMs get other hosts, with every acknowledged write. [restarts.md]
- A2. Their disks are fenced first, so the old host confirms no further write. [restarts.md]
- A3. Nothing is restarted for a host that is back in time, while the catalog is down or slow, or when all hosts vanish together. [restarts.md]
- A4. A project's setting wins over the site's. [restarts.md]
- A5. Each restart is in the audit log, with its VMs, hosts and job. [restarts.md]
- A6. Nothing is restarted for a host in maintenance, one of another release, one that only the leader cannot hear, or more hosts together than a rack has. `site relaunch` starts the VMs of the last. [restarts.md]
- A7. The old guest is killed, or its stop hook run, as soon as its agent hears the catalog. [restarts.md]
- A8. A VM that loses a fourth host within an hour is stopped, and `status` names it. [restarts.md]
- A9. Restarts are off until they are turned on, and go by priority and `after`. A guest that had powered itself off stays off. [restarts.md]

## J. Projects' schedules

- J1. Each flock of a project has its schedule, unless it has its own or `--off`. So has each that comes later. [protection.md]
- J2. `project set` changes only what is given, and returns once the flocks have the change. [protection.md]
- J3. No change of rules or of the interval deletes a snapshot at any site unless someone agreed to that. [protection.md; CHANGELOG.md]
- J4. A flock keeps its inherited schedule through a move, a failover and a failback. Meanwhile the project borrows it at the other site. [protection.md]
- J5. `ls --unprotected` and `status` name each flock with no fresh copy, unless someone chose that. [protection.md]
- J6. `protect` on a protected flock changes only what is given. [protection.md]
- J7. A failed cut is tried again once its host is back, and a schedule's failure shows until a success. [protection.md]

## N. The rest of 0.9.0 and 0.10.0

- N1. `site failover --before` takes each flock's last sound snapshot from before that time. [plans.md]
- N2. A site that was down serves no flock with a copy elsewhere until its partners have answered, or `site resume --force`. [homes.md]
- N3. A failover needs an answer from every other site that pairings have ever joined, and ends if the lost site returns. [homes.md; plans.md]
- N4. A failover, a failback and their dry runs account for every flock. A dry run is not ready with a missing or late copy. [plans.md]
- N5. Templates give new identities, share their chunks, and outlive their snapshots and flocks. [templates.md]
- N6. `console` shows each byte once and types nothing twice, through reboots, moves and the death of nodes. [console.md]
- N7. `usage` counts nothing twice through restarts. [usage.md]
- N8. `import --follow` and `job cutover` bring running VMs with their last writes, also while nodes die. A cutover that fails starts them again. [arriving.md]
- N9. `network revoke` and `network rm` unplug running guests, and succeed only once every host has confirmed that. [networks.md]
- N10. A guest sends only from its project's MAC and IP addresses, and two running VMs never have one MAC address on one network. [networks.md]
- N11. `serve` gives a snapshot's exact bytes, and `--changed-since` marks every block that differs. [serving.md]
- N12. `after` and a plan's `downtime_s` wait until a guest is `ready`. [hosts.md]
- N13. An import is one instant of all its files, and an image names no file outside its folder unless `backing` lists it. [importing.md]
- N14. Moves are admitted by how busy their destination is, and pass over a silent host or link node within seconds. [jobs.md]
- N15. A libvirt guest with a writable disk that is not the flock's, or whose QEMU is silent, gets no snapshot and does not move. [libvirt.md]
- N16. A site of two nodes confirms no snapshot that only one has. [CHANGELOG.md]
- N17. A blind restore needs `--complete`. After a false word neither catalog destroys the other's, and `status` names the fork. [catalog.md]
- N18. Only an enrolled key is a node, so a backup alone lets no machine in and no partner believes it. [security.md]
- N19. A guest that breaks out of the agent's QEMU finds only its own disks. [hosts.md]
- N20. No damaged, holed or overruled snapshot takes a sound one's place, or counts as protection. [protection.md]
- N21. A salvage loses only blocks that changed, within the limits of limits.md. [salvage.md]
- N22. A running node puts back or reports deleted packs, and a site checks its flocks after storage nodes restart together. [failures.md]
- N23. A paused catalog leader delays a write by about 0.3 s. [CHANGELOG.md]

## B. The brief

- B1. A snapshot counts as saved only once its commit is acknowledged. After that, every block of every VM reads back byte-identical even if any one node per site crashes or restarts. [the brief: Promises]
- B2. A restore or migration shows every VM of the flock at the same cut, never a mix of cuts. [the brief: Promises]
- B3. A VM launched early reads exactly the snapshot's bytes. A block that has not arrived stalls or errors, and never returns zeros or stale data. [the brief: Promises]
- B4. A chunk referenced by a committed snapshot or an in-flight migration is never collected, including one that the destination has just said it has. [the brief: Promises, Failures]
- B5. With the link cut, new launches may be refused. An interrupted migration resumes without resending chunks confirmed at the destination. [the brief: Promises]
- B6. A 3 TB flock runs at the destination in under 2 minutes, over a shared 10 Gbit/s link at 80 ms. [the brief: first paragraph]
- B7. Each shared block crosses the link once. **Narrowed in 0.9.0:** chunks cross once. Blocks that the destination holds in other chunks may cross again. [the brief: first paragraph; README.md]
- B8. Nothing that the destination already holds is sent. **Narrowed in 0.9.0,** as B7. [the brief: first paragraph; README.md]
- B9. VMs boot once a small working set has arrived, and the rest streams in the order recorded from earlier boots. [the brief: second paragraph]
- B10. It serves about 200 flocks a night, each of 20 to 60 VMs of 40 to 100 GB, on sites of 300 storage nodes and 2 PB. [the brief: first paragraph]
- B11. Learning what the destination has does not cost a round trip for each chunk, even with 250 billion fingerprints. [the brief: Failures]
- B12. 1,000 new VMs that fault on the same missing boot chunks make no hot node, no congested link and no boots of minutes. [the brief: Failures]
- B13. The system is written in Rust, and tested on up to 1,000 small Linux nodes with an emulated link and synthetic layered images. [the brief: last paragraphs]

## P. The eight named promises

- P1. Saved. Once a snapshot's commit is acknowledged, every block reads back identical even if any one node per site crashes or restarts. A guest write acknowledged by FLUSH or FUA is saved too. [failures.md: What is promised]
- P2. One cut. A restore or move shows every VM at one cut. If write A finished before write B began, on any disks of the flock, no snapshot holds B without A. The cut is an instant during the command. [failures.md: What is promised; promises.md: What is checked]
- P3. Exact bytes. A VM launched early reads exactly the snapshot's bytes. A block that has not arrived stalls or errors, and never reads as zeros, a hole or stale data. [failures.md: What is promised; disks.md: Reads]
- P4. Never collected. No chunk that a snapshot, a live disk or an unfinished transfer refers to is collected. [failures.md: What is promised]
- P5. Resume. An interrupted transfer resumes without resending a chunk that the destination confirmed. If both sites restart during a copy, no chunk crosses that was in two of the destination's packs. [failures.md: What is promised; promises.md: What is checked]
- P6. Once. A chunk crosses once however many VMs, moves and faults want it, and not at all if the destination holds it. Only an unconfirmed chunk may be repeated, after a failure or a stall. [failures.md: What is promised]
- P7. One writer. A disk has at most one writer, across hosts and sites. No write of a fenced writer is acknowledged or seen. Only `promote --force` overrides this. **Narrowed in 0.9.0 and 0.10.0:** so can each row of "Two writers" in limits.md, and after a restore it rests on a timeout. [failures.md: What is promised; promises.md: What is checked]
- P8. One guest. A guest moved live runs in at most one place, with memory and disks of one cut. Any failure before the hand-over, other than of its own host, leaves it running at the source. [failures.md: What is promised]

## S. Storage and repair

- S1. Every chunk has three copies in a site of three or more storage nodes, and a write counts only once two are synced. [security.md; internals/placement.md]
- S2. No number of failures makes a read return wrong bytes from a snapshot: every chunk is checked against its hash. [failures.md]
- S3. With one storage node dead, paused or cut off, reads and writes go on. After 10 minutes its data is copied elsewhere, unless it is in maintenance, fewer than three would remain, or it may have a last copy. [failures.md; internals/placement.md]
- S4. With two storage nodes down, or a rack and one more, writes, cuts and moves go on with two copies, while two nodes and most voters are up and the partition has an owner. A read waits only if every copy is down. [failures.md; internals/placement.md]
- S5. A node whose disk is replaced, rolled back or damaged catches up by itself, and until then is not believed when it says that a chunk is absent. [failures.md]
- S6. After a whole site restarts or loses power, everything saved is there and jobs resume. Only writes that no FLUSH covered may be gone. **Narrowed in 0.10.0:** a site that was down starts no flock with a copy elsewhere until its partners answer (N2), and is not `healthy` until it has checked its flocks. [failures.md]
- S7. A bad copy that a read, `verify` or the scrub finds is dropped and fetched from another owner. Stores are scrubbed at least weekly. [internals/placement.md; security.md]
- S8. A lost or damaged index gives errors, never "absent", and is rebuilt from the packs at the next start. A failed fsync stops the store confirming anything until a restart. [internals/storage.md]
- S9. Read errors and silent nodes never prove a chunk lost, so `gc`, `restore`, `node drain` and `node remove` keep such data. [CHANGELOG.md; internals/collection.md]
- S10. Once a read, `verify`, repair or collection has met a loss, `status` is `at_risk` and names each snapshot, as out of reach if a node may still have the chunks and as damaged only on proof. [failures.md; promises.md]
- S11. A guest's read of a lost block waits, `export` fails, and `copy` and `move` refuse the snapshot. No copy or import of it ends damaged. [failures.md; promises.md]
- S12. A site fetches lost chunks from its paired sites by itself, within the link's cap, and tries again at most 10 minutes apart. [internals/losses.md]
- S13. Importing the same images again, under any name, mends a damaged snapshot. [troubleshooting.md]
- S14. After all copies of a chunk go back to older disks together, new imports and transfers are still whole. [failures.md]
- S15. A partition's three owners are in different racks, unless one rack has over about 40% of the weight. **Narrowed in 0.9.0:** a rack with over a third of the weight may take two copies, and copies that fit nowhere stay at two. [internals/placement.md]
- S16. On a full site, new imports, transfers and snapshots are refused with that cause. Reads, deletions and collection go on, also after a restart. [failures.md]
- S17. A storage node whose data disk fails, is read-only or stalls for 20 s counts as down, and is up again once the disk works. Its VMs and link go on. [internals/placement.md]
- S18. `node drain --wait` of a storage node returns only once three others have its data, and is refused if they have no room. [nodes.md; commands.md]
- S19. `node remove` refuses a node that still has data, recent writes, a vote or VMs, and the last running link node. After `--force`, copies are made again at once. **Narrowed in 0.10.0:** a removed voter that still has its seat cannot join again under its name. [nodes.md]
- S20. `ok-to-stop` succeeds only if the other copies, journals included, are up with nothing to repair and most voters remain. Without `--restart` it refuses a host with VMs and the only working link node. [nodes.md; internals/disks.md]
- S21. `verify` reads and checks every chunk of a snapshot and counts its copies. [commands.md]
- S22. After each fault ends, every job and drain ends, the site becomes `healthy`, and no node has panicked or exited. [promises.md]

## C. Catalog, recovery, backup and restore

- C1. Transactions are strictly serializable and applied at most once. One that fails as unavailable has changed nothing. [internals/catalog.md]
- C2. An acknowledged transaction survives any crashes, network faults and lost disks while one log that holds it is left. If that may not be so, the catalog waits for `site recover`. [internals/catalog.md]
- C3. A site seats five voters by itself, or three if three or four nodes can vote, emptiest racks first. Any two of five, or one of three, may fail at once. [catalog.md]
- C4. A spare replaces a voter that is silent for 60 s. A voter in maintenance keeps its seat while no second is away. [catalog.md; nodes.md]
- C5. With most voters down, commands fail, guests keep reading, and they write until their journal needs the catalog. **Narrowed in 0.9.0:** with one storage node of three down too, writes stop after about a minute. [failures.md]
- C6. An overloaded catalog slows down and serves guests first. What cannot be done in 20 s fails as unavailable. [internals/catalog.md]
- C7. A voter whose file fails its checksums copies the others'. On a full disk the catalog uses its reserve, so deletions and collection work. [internals/catalog.md]
- C8. `site recover` reports `lost_nothing: true` only if every confirmed change is kept, and guests then run on. From any lesser log it reports `false`, and with no log it refuses. [catalog.md]
- C9. `site recover` refuses to go on from one log while a voter not named as lost is silent or cannot read its file. If every link node is lost, its node takes that role. [catalog.md]
- C10. A backup is every record at one instant. With a `backup_key` it is encrypted and nothing else opens it. With none it is plain, and the command says so. **Changed in 0.10.0:** with no key it is refused, unless `--plain` is given. [catalog.md]
- C11. `site restore` refuses a newer log, an unreadable file or a silent voter not named as lost. `--force` passes over them and reports `dropped` and `unread`. Another site's backup is refused. **Narrowed in 0.10.0:** one that may not know every node also needs `--complete`. [catalog.md; promises.md]
- C12. A restore that reaches too few storage nodes fails, names the silent ones, and changes nothing. [internals/epochs.md]
- C13. Once a restore has taken effect, no earlier catalog confirms a change and none of its hosts confirms a write, unless nodes called `--lost` still run. [internals/epochs.md]
- C14. With too few storage nodes vouching, the catalog only reads: `status` works, changes fail after 20 s, and guests' writes wait after at most 6 s. Work resumes by itself when they return. **Narrowed in 0.10.0:** only `status`, the metrics and the page answer. Other reads need `--stale`. [internals/epochs.md; internals/disks.md; troubleshooting.md]
- C15. Other nodes take a restored catalog whatever their folders hold. Lost voters that return confirm nothing, and take it or stop. [catalog.md]
- C16. After a restore and until the first `gc`, nothing stored after the backup is deleted, no cycle starts by itself, and no schedule prunes a snapshot from before the restore. [catalog.md]
- C17. After a restore, no chunk counts as lost until each storage node that the backup lacks has joined again or been removed, nor before the first `gc` if it needed `--lost`. [CHANGELOG.md; internals/epochs.md]
- C18. Removed nodes, revoked credentials, withdrawn grants and ended pairings stay so after a restore. It names those that it brings back, and prints an admin token if none would be left. [catalog.md]
- C19. A restore ends open imports and exports. Open copies, moves and plans end as `unknown`, and data that was arriving goes on arriving. [catalog.md; plans.md]
- C20. After a restore, nothing is swept until a paired site that was fetching has its data. [catalog.md]
- C21. After a restore each disk is in a state that it had. A flock whose disks may be of different instants is listed as damaged, saved as `salvaged-…`, and cannot be launched, snapshotted, exported or sent. **Narrowed in 0.10.0:** a disk that has streamed about 16 MiB since the backup goes back to the backup's state. [catalog.md]
- C22. After a restore, a snapshot reads back unless `status` names it or is still checking, and always if it was never deleted. [promises.md]
- C23. After a restore, every job ends at both sites, each flock with a sound snapshot can run again, and removing all leaves no byte. [promises.md]
- C24. No revision, term, fencing number or generation repeats, even if one backup is restored twice. [internals/catalog.md]
- C25. With the catalog nodes' machines lost, `site init --backup` on a new machine, or `site restore` on any node left, brings the site back with a new admin credential. **Narrowed in 0.10.0:** a new machine needs `node admit` on a survivor, or else `site pair` again. [catalog.md]
- C26. While most voters are left, another node can replace the only link node with no loss, backup or restart. [nodes.md]

## D. Live disks and NBD

- D1. An acknowledged write, trim or write-zeroes survives the loss of the host and any one storage node. After FLUSH or with FUA it also survives a power cut of the whole site. [internals/disks.md]
- D2. Each block read is the last acknowledged write, or one in flight or failed. [promises.md]
- D3. Requests work at any alignment, on a disk of any length, and a trimmed range reads as zeros. [hosts.md; internals/disks.md]
- D4. A block that cannot be reached makes the read wait, and is never answered or reported by block status as zeros. [internals/disks.md]
- D5. Write-zeroes with `NO_HOLE` gets `ENOTSUP` and changes nothing. A request over 32 MiB gets `EOVERFLOW`. **Changed in 0.10.0:** `NO_HOLE` is taken while the site has room for all of the disk. [internals/disks.md; testing.md]
- D6. A VM takes up to 256 connections, and a flush on one covers them all. [hosts.md]
- D7. A client that sent `NBD_CMD_DISC` has all its writes made. The writes of one that hung up never land on another client's later requests. [hosts.md]
- D8. A URI lasts as long as its launch, across restarts of the agent. An ended launch's socket refuses clients, so a forgotten hypervisor never reaches a later launch. [hosts.md]
- D9. `launch` and `show` give a URI only once its socket listens. The sockets' folder is closed to other users. [hosts.md]
- D10. While the agent's QEMU or the QEMU hook's runs a VM, its exports are read-only. [hosts.md]
- D11. When a host restarts or another attaches the disk, the old attachment's writes fail. An old or empty storage disk never shortens a journal. [internals/disks.md]
- D12. A journal damaged in different places on its nodes is pieced together whole. If an entry is lost in every copy, the disk cannot be attached and `status` is `at_risk` and names it. [failures.md]
- D13. After such a loss, `stop --force` and then `restore` work, and keep what is left as `salvaged-…`. [troubleshooting.md]
- D14. Writes leave a storage node that has been silent for 0.25 s, and a segment short of copies is replaced within seconds of a node's return. [internals/disks.md]
- D15. On a full site, writes come to fail with `ENOSPC` and reads go on. The agent's guests go on by themselves once there is room. [internals/disks.md; troubleshooting.md]
- D16. With the link cut, an arriving disk takes writes once its top page is here, and `stop` returns after 10 s and names the job that will finish it. [internals/disks.md]
- D17. A write to part of a lost block stays in the journal while other writes go on, and is given up only on proof. `restore` keeps all other writes as `salvaged-…`, or sets the disks aside. [internals/disks.md; internals/losses.md]
- D18. A host or coordinator that dies or stalls in a snapshot holds other hosts' writes for 2 s at most. If it is a host, that cut fails. [hosts.md]
- D19. A boot profile only decides what is fetched early. Snapshots carry it, and an import borrows one only from its own project. [internals/disks.md]

## H. Hosts, hooks, libvirt, networks and identity

- H1. If the agent is killed, upgraded or loses its data folder, guests wait and go on when it is back, with no acknowledged write lost. **Narrowed in 0.9.0:** under the start hook and libvirt before 9.2, a guest needs `virsh resume`. [hosts.md]
- H2. `launch` starts a dead host's VMs elsewhere with every acknowledged write. If the host returns it kills its own copies, and a removed one kills its guests and exits. **Narrowed in 0.9.0:** `launch` first waits 10 s for the host. [hosts.md; troubleshooting.md]
- H3. A rebooted host's guests boot again in `after` order. Those that a `stop` or `move` is shutting down boot only if that fails. [hosts.md]
- H4. A VM starts only once those that it comes `after` have booted or are stopped, across hosts, restarts, reboots and drains, and then with no further command. `stop` takes the reverse order. [hosts.md; CHANGELOG.md]
- H5. Without `--force`, `stop` and `move` go on only with proof that each guest is off and every other client has gone. [hosts.md]
- H6. If a guest is still on at `--timeout`, the command fails, and guests that shut down, then or up to ten minutes later, are booted again. [hosts.md]
- H7. If there can be no proof, or the guest is on with no stop hook, `stop` and `move` fail within seconds and ask no guest. A start hook without a status hook is named by `launch`, `show` and `stop`. [hosts.md]
- H8. `--force` kills the agent's guests and fences the disks even if the host is dead, and keeps every acknowledged write. [hosts.md; commands.md]
- H9. `move` leaves off a guest that had powered itself off. [hosts.md]
- H10. A VM returns to its last host unless that is away or crowded, and simultaneous launches spread evenly. A host short of memory or open files takes no more, and `stop` ends a launch that waits for room. [hosts.md; CHANGELOG.md]
- H11. A QEMU that is held up hangs no `stop` or drain, and delays no other guest. [CHANGELOG.md; internals/hosts.md]
- H12. Disks appear in the flock file's order, with their names as serial numbers. A VM boots its `kernel`, else the disk with `boot = true`, else the first bootable one. [hosts.md]
- H13. UEFI variables are in every snapshot, and a VM does not boot on firmware that needs a store of another size. [hosts.md]
- H14. No API caller can change a host's settings. A hook runs as `PROGRAM PROJECT/FLOCK VM URI...` with no shell, and its failure fails the command with its last line of error output. [hosts.md; libvirt.md]
- H15. One VM's hooks run one at a time on a host, across launches and restarts of the agent. [libvirt.md]
- H16. A hook is killed at its time limit. A stop hook and its children, daemonised or not, end with its `stop` or the agent. The children of a start hook that has exited live on. [libvirt.md]
- H17. Only `on` or `off` with exit 0 within 10 s counts from a status hook. Anything else proves nothing. [libvirt.md]
- H18. `flockshift libvirt` prints a VM's disk XML, without `firmware-vars`. With the packaged hooks, `launch`, `stop` and `move --disks-only` start and shut down its domain. [libvirt.md]
- H19. A project gets only the networks granted to it at that site. A launch, a move or its own import that needs another is refused before any guest stops. [networks.md]
- H20. Projects share a network only with MAC prefixes that do not overlap, and a card is given only an address within its prefix. [networks.md]
- H21. After `network revoke`, running guests stay connected, no guest boots on that bridge even after a reboot of its host, and a move on its way there fails. **Withdrawn in 0.10.0:** running guests are unplugged. See N9. [networks.md]
- H22. A clone's network cards are connected only with `--network`. [commands.md]
- H23. A VM's UUID and generation id are kept by stop and launch, any move, a drain and a restart elsewhere. Import, `vm add`, `restore`, a clone, `promote` and a catalog restore give a new generation id. [identity.md]
- H24. The UUID is the flock file's or the snapshot's, is kept by an `--update` whose file has none, and is written by `export`. Hooks get both values. [identity.md]

## I. Import, export and changing

- I1. Raw, qcow2, VMDK, VHDX, VHD and VDI images, compressed ones, one-disk archives and NBD exports import as the disk that they present, with backing files flattened. [importing.md]
- I2. A format is never guessed from content. An overlay must record its backing file's format, and an archive's disk may name no file outside it. [importing.md]
- I3. An image that is cut short, fails `qemu-img check`, is encrypted or lacks its parent is refused with the cause, though a short raw file cannot be told. So is a 4,096-byte GPT disk with no `sector_size`. [importing.md]
- I4. An image that a running QEMU has locked for writing is refused, as is an overlay of one. QEMU cannot open an image for writing during its import. [importing.md]
- I5. An unknown key in a flock file is an error that gives its line. An import that could not be committed is refused before it uploads. [importing.md]
- I6. Nothing shows at the site until the whole import is committed. Run again after a failure, it does not send what the site still holds, which is kept for at least one cycle. [importing.md]
- I7. `--update` adds a snapshot to a stopped flock and stores only the blocks that differ. It refuses to drop a VM or a disk, or shrink one, without `--discard`. [importing.md]
- I8. `export` writes sparse images, the VMs' files and a `flock.toml` that imports them again. All exports of a snapshot are equal. [importing.md; promises.md]
- I9. Exported files get their names only once whole and synced, only their owner can read them, and none is replaced without `--force`. The folder holds one whole export, or no `flock.toml`. [importing.md]
- I10. An export keeps its snapshot readable even if that is pruned. An import, export or `verify` ends after an idle hour or when its flock is deleted, and `rm --imports` ends an import at once. [openapi.json; jobs.md; failures.md]
- I11. A flock may have 1,024 VMs, 26 disks a VM, disks of any length from 0 bytes to 64 TiB, names of 128 bytes in any script, and 4,096 snapshots. [importing.md; moves.md]
- I12. Two sites that first import the same image get the same root, and zero blocks are never stored. [internals/architecture.md]
- I13. No change to a flock alters a snapshot or stops its other VMs, and the next move sends only the change. [changing.md]
- I14. A running guest sees an added or grown disk. Shrinking, `disk rm`, `vm set` and `restore --vm` are refused for a running VM, and those that ask need `--yes` away from a terminal. [changing.md]
- I15. A change waits for a snapshot, launch or stop, and is refused while the flock is moving or arriving. If the host is away the command fails, and the guest gets the saved change on its return. [changing.md]
- I16. `--vm` acts only on the named VMs. Snapshots and copies hold stopped VMs too, and any move takes them along and leaves them stopped. [changing.md]
- I17. Adding or removing a disk moves no network card to another PCI slot. [changing.md]
- I18. `restore` sets a stopped flock back and first saves the state that it replaces. `--before` takes the last snapshot before that time, passing over those that only saved replaced writes. [commands.md; protection.md]
- I19. A command that replaces writes which no snapshot holds saves them as `before-…`, `fenced-…` or `salvaged-…`. `prune` leaves those, and only `rm` deletes one. [moves.md]
- I20. `rm` deletes a flock only when it is stopped, and a deleted flock never comes back. [commands.md; promises.md]

## M. Moves, jobs and the link

- M1. `copy` leaves the source running. `move` makes the destination the only site that may write the flock, and the source keeps its snapshots. [moves.md; commands.md]
- M2. The destination records taken or refused once and never changes it. The source resumes only on refused. [internals/moves.md]
- M3. With `--when complete`, guests start only once all data is there, so the flock never depends on its source. [moves.md]
- M4. With `--max-pause T`, writers are slowed to no less than a quarter for at most a minute, and then the move fails and they run on at full speed. An overrun of 2 s boots them again at the source, and a second fails the move. [moves.md]
- M5. With `--within T`, guests start at the destination by T after the request. [moves.md]
- M6. A stopped flock is started at the destination unless `--keep-stopped` is given. One launched `--disks-only` stays so through a move or a promotion. [moves.md; protection.md]
- M7. With the link cut before the hand-over, the job is `stalled` and the guests run at the source, or are started again. Jobs and stalled reads go on within seconds of healing. [moves.md; internals/link.md]
- M8. A move fails and the flock runs on if a guest ignores `--timeout`, a source host is down for 20 s, or the destination lacks room, a host, QEMU, a network, a bridge or firmware. `--dry-run` checks room and the last four. [moves.md; collection.md]
- M9. If a VM cannot start after the hand-over, the job fails, its data still arrives, and the flock stays there. [moves.md]
- M10. A job outlives its command, the death of any link node, and a restart of either whole site. [jobs.md; moves.md]
- M11. The source may `rm` the flock as soon as `move` returns, and all of it still arrives. [moves.md]
- M12. `snapshot`, `copy` and `export` of an arriving flock capture its state at once, and finish when the rest has arrived. Another `move` waits for that. [moves.md]
- M13. A site with an unrelated flock of the same name refuses the job. A paired site cannot change the bytes of a snapshot that is whole here. [moves.md; CHANGELOG.md]
- M14. On a copy, commands with no `@SNAP` take the newest complete snapshot that did not merely save replaced writes. `launch --as` prefers a newer arriving one, and refuses if its source is silent. [moves.md]
- M15. `copy` with no `@SNAP` sends the present state, and leaves no snapshot if the destination refuses it. A done move's earlier rounds are deleted, unless copied or promoted. [moves.md]
- M16. Only the source decides a transfer's outcome, once. The destination shows that outcome or `unknown`, and no job shows two. [jobs.md; promises.md]
- M17. `job wait` succeeds only if the job ends as done. A snapshot that has all arrived can be used at once, and stays however its job ends. [commands.md; jobs.md]
- M18. `job cancel` before the destination has taken the flock leaves it running at the source. It is refused after that, and for a copy that a clone depends on. Of two jobs for one snapshot, the other goes on. [jobs.md]
- M19. A job without `--detach` fails if its destination has not answered once in 25 s. Any other waits as long as it takes. [jobs.md]
- M20. One job at a time starts, cuts or stops a flock's VMs, and `stop --force` overrides it. A `stop` whose last writes wait for the link holds up no other job. [jobs.md; CHANGELOG.md]
- M21. `job limits` bounds moves and copies, but for jobs recorded in the same instant. A job waits only for those of the same or a higher priority, and guests run until their turn. **Narrowed in 0.9.0 and 0.10.0:** `--moves` is only the most, and stops counting a move whose guests take 10 s to shut down. `--copies` does not count scheduled copies of up to 32 MiB. [jobs.md; night.md]
- M22. `link cap` limits, each way, all that no guest waits for, mending and live memory included. It never limits guests' reads. [commands.md; internals/link.md; CHANGELOG.md]
- M23. Guests' reads cross first, then boot sets, then bulk by priority and shortest job. One piece in eight goes to the job that has waited longest. [protection.md; internals/link.md]
- M24. A disk that the destination holds costs one look-up and no link bytes, and unchanged blocks of a changed chunk are not sent. A miss costs one round trip, or two without its leaf. [internals/link.md]
- M25. Wrong bytes from a peer are dropped before anyone sees them. A chunk that crosses again after a failure is counted in `chunks_sent_again`. [internals/link.md]
- M26. Transfers go on past a paused link node in about 3 s, blocked UDP in about 2 s, and a firewall that forgets connections in about 5 s. [internals/link.md]
- M27. `--dry-run` of a copy or move only says how much would cross, counting a running flock's latest writes. [commands.md; CHANGELOG.md]

## L. Live moves

- L1. Guests pause together once, and go on at the other site with their processes, caches, connections and addresses. `pause_ms` says for how long. [live.md]
- L2. Guests are paused only after a round that fitted `--max-pause`, by default 1 s, or 2 s with `--when complete`. If the last pages are late, they go on at the source within the bound and the move fails. [live.md]
- L3. Only a site that is slow to fence or attach disks, or the wait for the destination's answer after the hand-over, makes a pause longer. **Narrowed in 0.9.0:** a slow catalog lengthens it too. [live.md]
- L4. Guests that outrun the link are slowed by half. If three more rounds or a minute do not help, the move fails and they run on at full speed. [live.md]
- L5. A live move is refused before any pause if the processor differs, and is refused if it would overcommit a host's memory. A guest that is suspended or not yet thawed is not moved, and the move says so. [live.md]
- L6. With the link cut, guests run on while memory crosses, go on at the source if it is cut in the pause, and after the hand-over stay paused until the destination answers. [live.md]
- L7. A restarted agent, a lost destination host or a cancel before the hand-over leaves the guests running at the source. A link node's death does not end the job, if the pause allows. [live.md]
- L8. If a destination host is lost after the guests were taken, its guests boot from the cut, and the move gives that as their `error`. [live.md]
- L9. If a source host is away when a move is given up, its paused guests go on within seconds of its return. [live.md; failures.md]
- L10. A hooked QEMU that a move has paused refuses to run, whoever asks. **Narrowed in 0.9.0:** an operator can take the latch apart. [internals/live.md; libvirt.md]
- L11. `node drain` moves a host's guests live without pausing the flock's others, and gives a pause up after 6 s. A guest that cannot move is left running. [live.md]
- L12. A drain fails if its chosen host is out of reach for 10 s, or silent for a minute. A guest lost with its new host is booted on another, and the job fails and says so. [live.md]
- L13. The arrive hook runs for each guest that came with its memory, does not hold it up, and shows its failure as the VM's `error`. A `freeze` guest's clock is stepped forwards, never back. **Changed in 0.10.0:** it also runs for guests that boot after a move, failover, drain or restart. [live.md]
- L14. Memory crosses under TLS and is never stored. A page that is zero, a disk block or already sent costs a few bytes. [internals/live.md]

## W. Protection, schedules, homes and salvage

- W1. A schedule snapshots at once and in every interval, copies the newest, and prunes at both sites. It outlives restarts, and a failed turn is tried again at the next. [protection.md]
- W2. A schedule pauses only while its flock is arriving or a move is sending it, and not for a queued or stalled move. With the link cut, snapshots go on. [protection.md]
- W3. A schedule follows its flock: after a move to the standby or a promotion there, copies go the other way. `--off` cancels the copy under way and leaves the snapshots. [protection.md]
- W4. A snapshot stays if any keep rule keeps it, by UTC periods that have a snapshot. With no rule, the last 12 and 7 daily ones stay. Rules that keep over 3,072 are refused. **Changed in 0.10.0:** the default also keeps one for each of 60 minutes and 24 hours, and rules keep one more for each restart of the node that dates them. [protection.md]
- W5. A pause or a step of the clock does not empty `--keep-within`, where at least five stay. A wrongly dated snapshot, a damaged one or a move's round takes no other's place. [protection.md]
- W6. A schedule prunes only its own snapshots, and `prune` neither deletes nor counts those while it is on. [protection.md]
- W7. Neither deletes the standby's newest complete snapshot, at either site, or the one being copied. [protection.md]
- W8. The home asks every 10 s whether the standby's copy is still whole, and sends it again if not. [protection.md]
- W9. The copy that `show` reports is complete and a cut no older than its `age_s`, which is normally at most the interval plus one copy. [protection.md; promises.md]
- W10. At a site with over 50 schedules, only a flock that is the same as its last snapshot goes without a new one, and for at most 12 hours. A cut waits up to a minute for a queued copy. [protection.md]
- W11. Every site with a copy learns, as soon as the link allows, that the flock was launched, stopped, given a priority or deleted at home. [protection.md]
- W12. A standby checks, without the home, whether all its protected flocks could run together. It lists shortages of quota, network, host and room in `unready`, naming the flocks that come last by priority and name. [protection.md]
- W13. With `freeze`, `snapshot` and schedules cut only while all such guests are frozen. A silent guest agent, a cut 20 s late, a dead link node or a killed agent saves no cut, and the guests are thawed. **Narrowed in 0.10.0:** only `snapshot` fails. A schedule saves its cut anyway, marked `unfrozen`. [protection.md]
- W14. `promote` takes only a complete snapshot: by default the newest by term and order, whatever the clocks say, passing over damaged ones and those that only saved replaced writes. [protection.md; homes.md]
- W15. Without `--force`, a site becomes a flock's home only once every site that may have it has said that it has none. Otherwise a plain `promote` is refused, and a `confirm` job waits. [homes.md]
- W16. After `promote --force`, the old home fences its disks when it hears, and keeps later writes as `fenced-…`. The job is `done` only once every site that may have the flock has given way. **Narrowed in 0.10.0:** it is refused if the home was unpaired. [homes.md]
- W17. Deleting the flock at its new home takes a promotion back, until another site has been reached or a copy is pending. [homes.md]
- W18. Promoting an earlier snapshot over an arriving flock keeps its running disks as `NAME-aside-…`, which becomes whole if the source returns. `rm` of that works even if `stop` cannot finish. [homes.md]
- W19. A restored site's flocks are stopped until confirmed, and no move resumes. One that had left becomes a copy, with its unsaved writes in `fenced-…`. [homes.md]
- W20. If either site is restored before a hand-over, the flock stays at its source. After it, the destination keeps the flock if it still has it, and otherwise the source takes it back as it left. [homes.md]
- W21. A site rebuilt under its old name never answers for the old one. A flock that a lost, rebuilt or given-up site may have had needs `promote --force`. [internals/moves.md; homes.md]
- W22. `site unpair` acts at both sites, cancels their transfers, ends their schedules, and keeps every flock and whole snapshot. It refuses while a flock is arriving, or a `promote` or `confirm` job is open. **Narrowed in 0.10.0:** once the other site has agreed, it cannot be called off. [homes.md]
- W23. `site unpair --force` ends transfers as `unknown`, frees their data, names stranded flocks, and ends jobs' waits for that site. Pairing again brings a stranded flock the rest. [homes.md; troubleshooting.md]
- W24. `salvage` keeps all that arrived and all that was written since, for clones and snapshots too. Guests run on, a waiting `snapshot` or `stop` finishes, and an interrupted salvage can be run again. [salvage.md; failures.md]
- W25. `salvage` refuses while the source answers with the data, unless forced, and while a storage node that may have a missing block is down or gives read errors. [salvage.md]
- W26. A read that touches a hole fails at once with `EIO`, and block status calls it data. A write, trim or write-zeroes closes exactly the bytes that it covers. [salvage.md]
- W27. Holes are kept through stop, launch, snapshot, restore, clone, resize, `gc`, copy, move and promote. Pruning keeps the newest snapshot without holes. [salvage.md]
- W28. With holes, `status` is `degraded`, `show`, `promote` and `restore` give `missing_bytes`, `verify` fails, and `export` refuses. `export --partial` writes zeros and lists each range. [salvage.md; CHANGELOG.md]
- W29. Holes fill by themselves from any paired site that has the data, and no byte written since changes. No schedule at the source prunes the snapshot that it sent. [salvage.md]

## E. Plans, evacuation, failover and failback

- E1. `site evacuate` moves every flock and loses nothing. When its job is done, no flock needs the site. [plans.md]
- E2. In an evacuation, stopped flocks and VMs stay stopped, schedules follow, and a flock whose guest will not shut down fails and runs on unless forced. `--live` boots those that cannot move live. [plans.md]
- E3. During an evacuation its site takes copies but no moves, and a flock imported, cloned or promoted there joins the plan. Afterwards it takes moves again. [plans.md]
- E4. A dry run changes nothing, and exits 1 unless all is ready. It holds all moves together against the destination's quotas, hosts and room. [plans.md]
- E5. `site failover --force` promotes each flock's newest complete copy, and launches the same VMs in the same way. A stopped flock, or a copy from before 0.8.0, stays stopped. [plans.md]
- E6. A failover skips a flock that was deleted at home or has another standby. It fails one that is still arriving, or lacks a quota or network, which then stays a copy. **Changed in 0.10.0:** it also fails a flock with no copy, unless that has `protect --off`. [plans.md]
- E7. Without `--even-if-up`, a failover is refused if the old site says within 8 s that its catalog commits and under two storage nodes are down. Third sites are asked whether a flock has moved on. **Narrowed in 0.10.0:** a silent third site fails each flock, until it answers or is given up. Since 0.9.0 a site with two storage nodes down counts as up. [plans.md]
- E8. A repeated failover leaves alone what it has brought up. Its report gives each flock's outage and the age of its copy. [plans.md]
- E9. When the failed site returns, it stops its guests and keeps every write after the last copy in `fenced-…`. [plans.md; promises.md]
- E10. A failback takes just what an evacuation or failover brought, and leaves flocks moved or promoted by hand. Only the changes cross. [plans.md; promises.md]
- E11. No flock outside `--match`, `--project` or the list moves. [plans.md; promises.md]
- E12. A plan is `done` only if every flock that it was meant for is `done` or `skipped`. A `done` flock has moved, a `cancelled` or `skipped` one has not, and a running one runs on unless it is `failed`. [plans.md; promises.md]
- E13. A plan file with a mistake changes nothing, and the error names the line. A plan has up to 10,000 steps, and each flock once. [plans.md]
- E14. A step begins only once those in its `after` run at their destination or are copied, and not at all if one fails. [plans.md]
- E15. Flocks begin by priority, 128 at a time, and one that is not up after 10 s holds up no others. Their jobs obey `job limits` and quotas, and a passing failure gets three tries. [plans.md]
- E16. `plan run` begins at `--at`, and at `--by` gives up copies and moves not yet handed over. A second run skips what has moved. A late evacuation says so and goes on. [plans.md]
- E17. A plan survives the death of any node. A cancel begins nothing more, and flocks already handed over or promoted stay so. [plans.md]
- E18. Evacuation, failover and failback need an admin, and their dry runs an operator. A project's credential can use only `plan run`. [plans.md]

## G. Collection and space

- G1. Collection runs safely beside imports, live disks and transfers, and its safety rests on no clock or timeout. [collection.md]
- G2. A deleted snapshot, flock or aborted import is freed after two cycles, or three on a node that missed one or if a transfer began between them. On a quiet site that is to the byte. [collection.md; promises.md]
- G3. A transfer or import that stays open keeps its own data and nothing else, however long it stalls. [collection.md]
- G4. `gc` runs one whole cycle and reports `bytes_freed` over all copies, and `blocked_by` names a hold that is in the way. [collection.md]
- G5. Cycles start by themselves after 15 minutes or ten cycles' length, and after 90 s or one cycle's length when a node is nine tenths full. [collection.md]
- G6. Nothing is swept while a pinned map is damaged, or a page may be only on a node that is silent or gives read errors. A failure in the walk deletes nothing. [collection.md; internals/collection.md]
- G7. In a settled site, collection goes on beside a stalled copy with a node down. [internals/collection.md]
- G8. A transfer's hold never expires. A fold or snapshot whose hold was closed has its commit refused. [collection.md]
- G9. Chunks that a journal names are kept while its segment is listed. With the host down, that hold moves on within about two minutes. [internals/disks.md]
- G10. A copy or move reserves room at its destination first, and fails if it does not fit beside other reservations. Imports stop at reserved room, and guests' writes are never refused for it. [collection.md]
- G11. If the destination fills, a handed-over move stalls and goes on once space is freed. One not yet handed over fails and its flock runs on, except in the rounds of `--when complete`. [collection.md]
- G12. A catalog that is older than the stores, and was not restored as a backup, collects nothing and says so. [collection.md]

## Q. Projects, quotas, locks and security

- Q1. No API route answers without a valid token. The site keeps only a token's hash. A revoked or expired token stops working at once, or within 5 s for chunk traffic. [api.md; security.md]
- Q2. `read-only` can list and describe, and cannot read a disk. `backup` can also snapshot, copy and verify, and cannot delete, cancel a job or change a schedule. [api.md]
- Q3. Only `admin` manages credentials, networks, quotas, nodes, pairing, caps and limits, reads the audit log, or backs up the catalog. `join` enrols nodes and nothing else. [api.md]
- Q4. A project's credential reaches that project alone, and none of `status`, `/metrics`, `gc`, nodes or pairing. Only an admin of the whole site sets quotas and locks, or grants networks. [security.md; api.md; projects.md; networks.md]
- Q5. A project's credential sees `null` for link bytes, chunk counts and seconds in jobs and dry runs, and uploads even what the site holds for others. Its transfers take at least 2 s to commit. [api.md]
- Q6. Knowing a fingerprint gives a project no access: it reads only its own exports' chunks, and commits only what its own imports uploaded. [api.md]
- Q7. Slow clients hold up only their own project. A connection is closed after 15 s with no request, 30 s with no body, or 60 s with its reply unread. [api.md]
- Q8. A command that would pass a quota changes nothing, fails with `conflict`, and names the figure. Racing requests cannot pass it together. [projects.md]
- Q9. Quotas count every disk's size, every snapshot, every VM that lives at the site whether running or not, and queued or running transfers either way. [projects.md]
- Q10. A destination's quota refuses a move before any guest stops, and keeps room for one that it has admitted. `--dry-run` asks both sites. [projects.md]
- Q11. A quota never stops a guest, deletes data, or refuses `stop` or `rm`. A project gets over it only by a lowered quota, by saved writes, or by pruning that a wrong clock or a restore held back. **Narrowed in 0.9.0:** it may delete `move-…` snapshots, and unsound snapshots can take a project past `--snapshots`. [projects.md]
- Q12. A project's uncommitted imports hold at most twice `--disk`. After importing over that in two cycles, it is refused imports while the site has less room than that. **Widened in 0.9.0:** its copies and moves are then refused too, and its writes slowed. [projects.md]
- Q13. I/O limits apply to each disk over all its connections, and reach running disks at once. A request over the limit waits. [projects.md]
- Q14. Every request with a valid token that can change something or read a disk, refused ones and backups included, is in the audit log before it is acted on. [projects.md]
- Q15. An audit entry never holds a token, a VM's description or an error's text. A project's admin sees only that project's entries. [projects.md]
- Q16. What a project's credentials did is kept for a week whatever they do next. Past about 10,000 requests a day for one role, further ones fail and change nothing. [projects.md]
- Q17. For a site's credential, the first and last use of each route on each thing is kept for a week. [projects.md]
- Q18. What another site's schedule deletes is audited as `prune`. Nothing else that a partner does deletes a snapshot, except its own job's unfinished or passing ones. [projects.md]
- Q19. A locked snapshot is kept against every token, schedule and paired site. `rm` of it or its flock is refused, `prune` passes over it, and moves, promotions, unpairing and `gc` leave it. [locks.md]
- Q20. Nobody can undo a lock. A snapshot's own can only be lengthened, and a project's shorter one takes effect only after the old period. [locks.md]
- Q21. A project's lock covers each snapshot from when it is whole at that site, and those already there from when it is set. It does not cover a move's passing snapshots, or travel with a copy. [locks.md]
- Q22. No jump of a clock ends a lock sooner. Locks outlast `site recover` and `site restore`, also those set after the backup. [locks.md]
- Q23. While a site has any lock, `node remove --force` refuses a running storage node. No lock over the site's maximum, by default 366 days, is granted, and no token changes that. [locks.md]
- Q24. Locked snapshots can be launched, cloned, copied, exported, restored and mended. A schedule deletes one at its first turn after the lock ends. [locks.md]
- Q25. Traffic between nodes and between sites is TLS 1.3 with certificates at both ends, and the API is TLS 1.2 or 1.3. The product connects only to addresses that its operators give it. [security.md]
- Q26. Within seconds both sites refuse a removed node's certificate, and it exits with status 3. `site pair --replace` ends every connection with the replaced site. [nodes.md; security.md]

## R. Reports, API and page

- R1. `healthy` means that every node is up, the voters have caught up, and every chunk and journal segment stored before the command has all its copies, unmet damage aside. [monitoring.md; internals/disks.md]
- R2. `state` is `ok` only while `problems` is empty, and `at_risk` when some chunks may have one reachable copy or none. Each problem has a runbook. [monitoring.md]
- R3. `status` names a flock whose I/O has waited 5 s, and a cut-off partner within 5 s, also on an idle link. [monitoring.md]
- R4. A flock with a VM on a host that is down or removed is in `hostless_flocks`, and is `unknown` in `ls` and `show`. [monitoring.md]
- R5. Both sites name a failing schedule at once, and a late copy after two intervals, or one and 10 s if longer. **Narrowed in 0.10.0:** above 100 flocks, a partner's answer may be 3 s old. [monitoring.md]
- R6. A killed node shows as down at once, and a paused or cut-off one after 4 s. One cut off only from the answering link node is `unreached`, and counts as up. [internals/catalog.md; monitoring.md]
- R7. `boot_set_here` is not true before the boot set has come. `downtime_s` runs from the request to stop the guests until they are started, less one trip. [CHANGELOG.md; jobs.md]
- R8. `/metrics` is the same at any link node and agrees with `status`. Its `jobs_…` sums cover all jobs, and each packaged alert fires on its stated condition. [monitoring.md; metrics.md]
- R9. The web page needs a token of the whole site. It lists up to 150 of the last day's jobs, stalled and failed first, and its totals count the rest too. **Changed in 0.10.0:** the page is new, and a project's token shows that project. The limit of 150 jobs is withdrawn. [monitoring.md]
- R10. If its node fails or is silent for 10 s, the page says so and shows the state as `unknown`. [monitoring.md]
- R11. A request repeated with the same `request_id`, at any node, does not act again. Jobs and ids are kept for a week, but for a schedule's. [api.md; jobs.md]
- R12. A refused request is refused again under the same id, unless it has a later `Flockshift-Asked`. [api.md]
- R13. A failure has `code` and an `error` with the cause and next step, under the documented status. An unknown key, parameter or state, or a body over 20 MiB, is refused. [api.md]
- R14. Paging with `after` skips and repeats nothing when the list changes meanwhile. [api.md]
- R15. A command exits 0 when done, 1 on failure and 2 for wrong usage. With `--json` it prints one document, with `code` and `error` on failure. [commands.md; api.md]
- R16. A command carries on at another listed link node. It gives up after 8 s of refusals or 30 to 60 s of silence, and gives the request id if it may have taken effect. [api.md]
- R17. Every link node serves the same API, which openapi.json describes, and the command line uses nothing else. [api.md]

## U. Installing and upgrading

- U1. The commands of night.md, and of "Two sites" in installing.md, run as they stand on one machine. `demo` moves a flock and checks every byte. [night.md; installing.md; README.md]
- U2. `site init`, `node join` and `site pair` can be repeated, and the first two report `changed`. A repeated join changes rack, weight or addresses, or adds a role. [installing.md]
- U3. A whole site can be renumbered and restarted in any order. Paired sites follow changes to each other's link nodes by themselves. [installing.md]
- U4. A node refuses to start while a data disk is not mounted or is another node's. A site founded again needs empty folders. [installing.md; encrypting.md]
- U5. After one of a node's disks is replaced, only that disk's chunks are copied again. [installing.md]
- U6. A node renews its certificate at every start and weekly, and a renewal never shortens it, whatever the clock says. [installing.md]
- U7. A site works and restarts while DNS is out, and `status` names the nodes. [internals/placement.md]
- U8. Data that one release stores opens whole in every later one. A store folder of a later format is refused. [formats.md; internals/storage.md]
- U9. Through the upgrade from 0.7.0, running launches keep their sockets and guests wait for their disks. Transfers wait until both sites are done. Installing alone restarts nothing. **Changed:** the upgrade is now from 0.9.0. [CHANGELOG.md; nodes.md]
- U10. Programs of different protocols refuse each other in a message that names both, except a command line from before 0.8.0. [nodes.md]
- U11. A node keeps data and keys only in the places that encrypting.md lists. [encrypting.md]
- U12. `dev up` runs two sites without root, `dev down` stops every node and guest, and a later `dev up` brings the same data back. [lab.md; commands.md]
- U13. A URL, or a path such as `s3:bucket/x`, is refused where a local path is wanted. [CHANGELOG.md]

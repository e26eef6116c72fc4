# What was known of 0.8.0

A reading of that release's manual and journal listed its admitted faults, numbered worst first. K1 to K27 are losses and second writers, K28 to K53 wrong answers,
K54 to K83 hangs, K84 to K101 security holes, and the rest other promises and leads. These verdicts are model-labelled, and each says whether anything was run.

- K1: fixed, by [a unit test](bugs/loss-old-copy-of-a-copy-takes-rebuilt-site-for-its-home.md) (ran). It was not run on a real 0.7.0.
- K2: fixed, by `loss-failover-overrules-silent-third-site` and `loss-failover-trusts-pairings-heard-before-a-cut` (ran). A schedule's standby still does not wait for a third site that it is not paired with (read).
- K3: no fix possible; open with `loss-old-catalog-confirms-if-only-lost-nodes-knew-its-members` (run).
- K4: no fix possible (read only): nothing stops machines that nobody reaches and that suffice among themselves. docs/catalog.md no longer contradicts the limit.
- K5: two storage nodes down is fixed by `loss-failover-overrules-site-with-two-storage-nodes-down` (ran). For a site that is cut off or silent for 8 s no fix is possible: the standby sees what it sees of a dead one, and `--force` is the operator's word on that.
- K6: fixed where a holder links the two sites; loss-promotion-leaves-unpaired-home-writing (ran; fails without the fix). With no such site, no message can reach the old home, and the job asks for a pairing.
- K7: no fix keeps the other promises; open with `loss-restored-site-runs-flock-if-only-lost-nodes-knew-of-pairing` (run).
- K8: fixed; `a_forced_promotion_outranks_a_claim_that_has_had_its_last_answer` (ran). It covers the asked site only, and the race was not run on real sites.
- K9: fixed, loss-probe-through-piped-relay-passes-for-the-guest and loss-probe-through-filtered-relay-passes-for-the-guest (ran). A relay that goes by files or shared memory, or by two programs and not its standard input, is still missed, since NBD has no name for a client: open, with `loss-probe-through-relay-by-files-passes-for-the-guest` (read).
- K10: no fix possible (read). The hook is the only witness of a guest with no connection. A connected client still blocks the stop.
- K11: open, with `promise-hidden-child-outlives-killed-keeper-of-stop-hook` (read). Following such a child needs a cgroup or a PID namespace for hooks, and work handed to a daemon is out of any reach.
- K12: no fix possible (read only): if every record of a commit goes back, nothing is left to notice by.
- K13: open by design (read only). Two voters would stop the site when either fails; giving both the catalog role chooses that.
- K14: fixed by the flush log's summary. Ran `loss-damage-in-unused-flush-log-costs-every-journal` (passes), which covers the unused part; the live part I only read of (journal/flush-log-summary.md). Left: damage to both summary and ring after a crash, or a log of 0.8.0.
- K15: second half fixed, since `set_mark` (disk/src/journal/file.rs) syncs the mark before the reply, and the ring has `no_damage_passes_for_a_tear`. First half has no possible fix on the node: a confirmed write that the device loses leaves the same bytes as one never made. Only read. journal/journal-damage.md is out of date.
- K16: large writes fixed (journalled whole; `loss-large-write-dies-with-its-host-and-one-node`). Chunks are still confirmed at two copies, by design: three would stop a three-node site with one down. Only read; the 20 to 40 s was not checked.
- K17: the large write's chunk is fixed (as K16). An entry damaged in every copy has no possible fix; the sound entries before it are given up too (docs/failures.md), which could be improved. Only read.
- K18: no possible fix: what had not crossed was only at the lost source, or was deleted by hand. Only read the entry; `loss-source-lost-while-flock-arrives` covers the salvage.
- K19: does not occur; `Flock::promotable` takes a holed snapshot only if none is intact (read).
- K20: no fix possible for what only the lost catalog held (read only). Flocks with disks of different instants are listed as damaged.
- K21: no fix possible (read only): a backup that opens without the operator's key is plain. `site init` says to keep a copy.
- K22: second half fixed for a full disk (ran `loss-full-disk-forgets-unreadable-chunk`, passes), not for a file system that takes no change at all. First half (a lost file under gaps/) is open, documented in docs/internals/storage.md, and has no case; only read.
- K23: fixed, loss-forced-stop-asks-no-guest-while-agent-restarts and promise-forced-stop-on-cut-off-runner-asks-no-guest (ran). A host that stays down for the whole timeout cannot ask its guests.
- K24: open, with `loss-clock-that-is-wrong-from-the-start-replaces-a-days-snapshot` (ran). A site's own records are the same as for a snapshot taken later, so they allow no fix.
- K25: `rm` still deletes it, as asked, but the home sends it again at once; promise-copy-deleted-at-standby-is-not-sent-again (ran). With the home lost, `rm` has no guard.
- K26: the unlisted folder is synced with `syncfs`; the two existing cases pass, and no power cut was tried. Renames no longer replace a file wherever the file system can prevent it; that race has no test. On a share with neither hard links nor `RENAME_NOREPLACE` it remains, and the only cure found, taking the name with an empty file, leaves a false image after a crash (read).
- K27: shrunk, promise-latch-can-be-deleted-through-monitor passes (ran). The rest has no fix: promise-latch-can-be-taken-apart-through-monitor (ran).
- K28: fixed; wrong-failover-boots-guest-that-powered-off (ran, with hooks; not with QEMU). A status hook that takes over 1.5 s is never seen off, as in a move.
- K29: no fix is possible for what a lost home told nobody. What any other holder heard now reaches the standby (ran: wrong-copy-misses-news-without-a-pairing).
- K30: open and documented (docs/failures.md), no case. No node can tell by itself, but a survey after all owners restart together could. Only read.
- K31: fixed, wrong-libvirt-guest-does-not-get-its-uuid (ran; the generation id only read).
- K32: fixed by `wrong-dry-run-names-other-flocks-than-fail` (ran). Flocks still race if the destination is silent when the plan begins, or the estimates take over 20 s.
- K33: fixed by `wrong-dry-run-passes-copies-that-fail-together` and `wrong-dry-run-refuses-clones-that-fit` (ran).
- K34: not changed (read only). Whether a guest will boot or shut down, and how much it will write, cannot be known by a run that must change nothing. A client that has a disk open now may close it when asked, so it is no ground for failing either.
- K35: fixed; wrong-status-ok-while-slow-partners-schedule-fails (ran).
- K36, K37: fixed; wrong-restore-before-repeats-answer-for-other-time and wrong-restore-before-holds-later-writes (ran).
- K38: does not occur in my trial (ran twice): four flocks that a survey passed over, written to as they arrived, were all named. That had no restore; in the one run with a restore the flock was named before it could be launched. `examine` in mend.rs counts roots that were folded over. By reading, `look_into` still drops a doubt whose disk folds before it looks; not shown.
- K39: open, with `promise-bios-guest-with-unnamed-boot-disk-stops-at-stub` (ran). An unknown stub cannot be told from a boot loader, and `boot = true` settles it. Hooks are still not told of `boot = true` (read).
- K40: fixed, by `wrong-import-takes-disk-that-its-partitions-do-not-fit` and `an_image_that_is_written_meanwhile_is_refused` (run). A cut file with no partition table or known file system cannot be told from a whole one. Writes to a block device or an NBD server are still not seen.
- K41: fixed; ran wrong-recovered-site-says-node-cannot-reach-storage (4 of 4 failed before, 4 of 4 pass). It shows the fault after an outage of the catalog, not through `site recover` itself.
- K42: first half fixed for `site recover`; ran `wrong-recovered-site-calls-lost-chunks-out-of-reach`. It rests on the operator's word, since no proof is possible (see its journal entry). After a restore of a backup it still takes `gc`, on purpose.
- K43: first half fixed, by wrong-status-never-lists-arriving-copy-that-cannot-be-whole (ran). The second half is by design, as before.
- K44: not changed (read only). The manual says that a node which cannot call the leader shows as down. It can take no work, so calling it up would be the wrong answer.
- K45: no fix keeps the other promises; open with `wrong-voter-that-was-called-lost-answers-from-old-records` (run).
- K46: open, with no case; not attempted. Labels of 0.6.0 record neither term nor site (read).
- K47: fixed: `ok-to-stop` asks the journal service itself. Ran `wrong-ok-to-stop-ignores-node-that-refuses-journals` (passes).
- K48: fixed; ran `wrong-verify-counts-too-few-copies-beside-cut-off-link-node`. The reply with `uncounted`, for when the asked node is the one that is cut off, was not run.
- K49: not changed (read only). `unknown` is true: the restored catalog cannot know what the lost one decided. `cancelled` beside a whole snapshot arises when a cancel cannot reach the destination, and the alternative is a cancel that waits for the link.
- K50: fixed, by `wrong-copy-of-ended-schedule-stays-stalled-among-many-jobs` (run, and fails on 2de1cb0e).
- K51: fixed, by the tests in `crates/flock/src/unpair/parting.rs` (run). No case cuts the link between the last two calls. If the agreement's answer is lost for good, the command fails and the other site unpairs alone.
- K52: narrowed earlier (read). The state is rewritten in place, needs no space and is retried every second. It takes an I/O error in the run folder and the agent's death before a retry works.
- K53: read only. A plan's `bytes_remaining` in lists, and queued moves in the metric, are fixed. A transfer's stays an estimate, and `job ls` shows 0 for one that has not cut its disks. I did not look at the odd-sized disk or the restored standby.
- K54, K55, K56: fixed; ran `hang-damaged-inode-keeps-node-down`, `hang-damaged-index-or-journal-inode-keeps-node-down` and `hang-damaged-catalog-inode-keeps-voter-down`, which pass.
- K57: fixed, by hang-scattered-writes-stall-arriving-disk (ran). The bound is now about 30 million runs, which was calculated and not run.
- K58, K146: any two storage nodes may be down wherever five nodes can vote, and journal/surviving-logs.md shows that no majority can survive every pair of four. Only read, and no code changed. A rack and one more at the same moment, in three or four racks, is open with no case: nine or seven seats would do, and were not built. Ran `hang-rack-and-then-one-more-voter-stop-the-site` (passes).
- K59: no fix is possible while a disk may have been rolled back. After a reboot a voter cannot tell whether it and the missing one alone confirmed a change. `site recover` is the way out. Only read.
- K60: a page that may be only on a silent node must stop a sweep, since it may name any chunk; starting or removing the node ends that. Ran `hang-gc-fails-with-a-rack-down-in-a-small-site` and `hang-gc-fails-with-two-owners-full-and-one-down` (pass). What their journal entries leave (two racks; a transfer that was overtaken) is open with no case, and was not attempted.
- K61: fixed, by hang-locked-snapshot-with-damaged-map-stops-collection (ran). Garbage from before the loss was found stays until the map is mended. Mending from a partner was there already (read). The collection model was not extended.
- K62: no fix possible (read only). At the limit, either a locked snapshot goes or a new one is refused. Protection resumes when locks end (`hang-protection-never-resumes-when-standbys-locks-end`).
- K63: no fix is possible, since the same silence is what a catalog sees after a restore on the other side of a cut. `site recover --lost` is the way out. Only read.
- K64: no fix possible (read). A client that ended without `NBD_CMD_DISC` may have been a relay, and a start hook's guest may not have dialled yet. The refusal names the status hook and `--force`.
- K65: fixed earlier, hang-flock-runs-nowhere-if-hosts-fill-during-its-move (ran), unless a host fills within seconds of the hand-over.
- K66 and K105: no fix possible, since the source cannot tell a lost letter from a lost answer; promise-cut-after-hand-over-overruns-pause stays open (read). Waits for a fence before the hand-over are bounded, for drains too.
- K67: no fix possible (read). A block's other bytes are unknown, so a snapshot or a read that finished would be wrong. The write stays in the journal, and `restore` or `salvage` is the way out.
- K68: open, with `hang-writes-wait-for-top-page-of-arriving-disk` (ran); not attempted. The bound of 65,536 sectors has no case (read). The variant with holes is fixed, by `hang-arriving-disk-with-holes-takes-no-writes-with-link-cut` (ran).
- K69: not examined beyond its journal entries (read). A refused `stop` or `launch` no longer ends the copy; a valid `launch` that finds nothing to start still does, and the copy says that it failed.
- K70: partly fixed. A cut link no longer stops a restored flock if a third site reaches both ends (`hang-restored-flock-waits-for-site-that-another-reaches`, run). A partner that nobody reaches may have the flock, so that wait must stay. The refusals of a plain `promote` after a lost partner were not attempted (read only); `--force` is the way out.
- K71: open, with `hang-libvirt-guest-cannot-get-past-a-hole` (ran). libvirt has no read policy that pauses for one error only. That a VM whose kernel has a hole cannot start has no possible fix. Guests that 0.7.0 started were not tried.
- K72: still so, and is what `after` promises (read). `show` says what the VM waits for, and stopping the VM that it comes after ends the wait.
- K73: fixed in the simulation (`finds_its_share_behind_a_queue_that_was_there_first`: 12 to 15% of the link; ran). Not run on real packets.
- K74: open, with `promise-write-waits-for-election-when-leader-is-paused` (ran); not attempted. The wait with no fault is unexplained, and has no case.
- K75: fixed earlier, hang-deaf-guest-holds-up-other-moves (ran).
- K76: still possible by its journal entry, and not reproduced (read). The service restarts the agent, and guests wait for it.
- K77: open, with `hang-one-failed-sync-stops-store-until-restart` (ran); not attempted. The damaged index and the stuck `site recover` have no case (read). A restart, or ending that command, gets out of them.
- K78: another process name was fixed earlier (read). Behind a relay it still shows: open, hang-relayed-qemu-cannot-write-last-sector-of-odd-disk (ran).
- K79: a site that fills after a move began is fixed: the move is cut short and `status` says so. Ran `hang-repair-fills-site-that-is-too-small`, `hang-called-off-drain-leaves-site-full` and `a_move_is_cut_short_when_its_receiver_runs_out_of_room`. A drain must wait for an unreadable only copy, or it would delete it; `node remove --force` is the way out (only read).
- K80: waiting while a bad sector may hide an entry's only copy is right, since going on would drop a flushed write. Ran `hang-bad-sectors-in-different-places-lock-a-journal` (passes). A copy with an unreadable header is tried again at each request and gives nothing meanwhile: open, only read.
- K81: still shows under the start hook: open, promise-old-libvirts-guest-stays-paused-after-agent-restart (ran). Under the QEMU hook guests go on (cluster tests, ran).
- K82: fixed under the packaged service by `CAP_KILL` (read; only a signal to another user's QEMU was run).
- K83: not reproduced (run). With link nodes five hours apart for eight days and the advised quota, protection went on, on this release and on 0.8.0. Since that script shows nothing on 0.8.0, it was not kept.
- K84: fixed for guests, leak-qemu-opens-nodes-key-and-other-disks (ran). That every node can change all records is open, with no case (journal/unfinished/trust.md).
- K85: fixed; ran leak-authority-key-outlasts-removal. The key itself still cannot be changed.
- K86: fixed while the site works; ran leak-token-adds-node-to-site-with-locks. An admin's token can still fetch a backup, and rebuild the site with it during an outage.
- K87: open, not attempted: a paired site is trusted with this. Only its enrolled keys now count; ran leak-stolen-backup-poses-as-paired-site.
- K88: fixed, leak-guest-sends-from-another-projects-address and leak-libvirt-guest-reaches-other-guests (ran), and leak-libvirt-guest-dials-monitor-of-starting-domain (read).
- K89: open; leak-read-time-tells-what-others-store, whose entry shows why it has no fix.
- K90: backups still hold the key and can be plain, but that is no longer enough against a working site; ran the three leak-stolen-backup-* cases.
- K91: fixed, by `promise-project-fills-the-site-by-overwriting` and `…-with-deleted-copies`. journal/turnover.md has what is left.
- K92: fixed; leak-projects-share-a-compression-window (ran).
- K93: fixed; ran a_voter_relays_no_call_that_goes_by_its_callers_name (not seen to fail on the old code). Raft's messages still name their sender in the body.
- K94: fixed for browsers by `site browser-ca`; ran leak-browser-trusts-site-for-every-website, with OpenSSL and no browser. `SITE-ca.pem` itself stays unconstrained (journal/enrolled-keys.md).
- K95: the bridge half is fixed, as the helper needs no capability (scripts/check-bridge.sh, ran). The libvirt half is open: whoever may define a domain is root (read).
- K96: the flood and the unnamed snapshots are fixed, by `promise-flood-hides-new-credential-and-plan-from-audit` and the tests of `audit/` (run). Invalid tokens are still not logged, and a partner's prunes are still not in the link nodes' logs, both as documented.
- K97: a link node with no `lock_max_s` now goes by the site's, by `promise-new-link-node-grants-lock-over-the-maximum` (ran). The rest are the documented bounds of locks (read).
- K98: partly fixed (ran). A running guest stays connected as the API promises, but cannot reboot, keeps only its own address, and loses that once it is another project's. `--disks-only` cards are the operator's XML, and need no grant.
- K99: not fixed (read). The manual promises that a declared image may name its own files, and backing files in other folders are usual, so a refusal would break that.
- K100: changed, but not tested under a flood: QUIC handshakes now take a place in a lobby, and are sent a Retry when it is half full.
- K101: not changed (read). All are documented limits. A killed import's unpacked image stays, in a folder that only its owner can enter.
- K102: fixed for blocks in the basis or in four other disks that both sites hold, at any rate (`promise-held-blocks-cross-again`, `crates/link/tests/held.rs`; ran, the fast path by tuning and not at 10 Gbit/s). The rest is open as `promise-blocks-that-only-the-destination-holds-cross-again`.
- K103: the time limit is gone (`a_guest_waits_for_a_piece_however_slowly_it_comes`; ran, but not against the old code). The case passed 11 runs of 16 at loads of 40 to 200 and stays open: a node that stalls for 0.3 s is gone round, as the manual promises.
- K104: a keeper that is slow but answering is now waited for, up to 2 s (no test of its own). One that is silent for 0.3 s still lets the fetches under way go unclaimed, which P6 allows after a stall; open with `promise-guest-reads-cross-twice`. A chunk whose holders are all down is still sent again, since a transfer should not wait for them (read only).
- K106: fixed, promise-live-move-pauses-on-stale-disk-forecast (6 of 6 on the last design, at a load of 75 to 200). A burst of load during the pause can still fail a move, within its bound.
- K107: fixed, promise-newer-qemu-does-not-slow-a-fast-guest (ran). For libvirt's QEMU only the signals were run, by scripts/system/run.sh. Under the QEMU hook a passing disk error no longer fails the move, by `promise-disk-error-fails-live-move-of-libvirt-guest` (read).
- K108: still so, as docs/moves.md says: promise-shutdown-burst-overruns-pause passes (ran). The time that a guest takes to shut down cannot be forecast.
- K109: a short cut no longer fails the move, since the factor is raised (promise-short-cut-ends-slowing-and-fails-bounded-move, ran). A cut of most of a minute still fails the move of guests that outrun the link, since they may be slowed for only a minute (read).
- K110: fixed for updates from this release on, by promise-reimport-does-not-mend-partly-replaced-chunk (ran). No fix is possible for slices that 0.8.0 stored, since nothing says what they held.
- K111: fixed where the copy has a shape that the snapshot once had here, by promise-copy-does-not-mend-reshaped-snapshot (ran). Otherwise nothing can prove that the copy is the same snapshot.
- K112: fixed earlier, by `wrong-second-run-is-done-with-flock-down` (run), and after an upgrade by `wrong-second-run-skips-flock-that-last-release-left-down` (ran).
- K113: no fix possible (read only): 0.7.0's command line sends nothing that tells it from other programs, which must keep working.
- K114: open, with `promise-write-zeroes-with-no-hole-is-refused` (ran). No fix keeps both the protocol and the manual (read). D5 says that the flag gets `ENOTSUP`. The specification says that a server which offers write-zeroes must take it, and that later writes then never fail for space, which a store that never overwrites cannot promise. Not offering the command satisfies both on paper, but breaks programs that follow 0.8.0's manual, and makes zeroing a sparse terabyte take 50 minutes (journal/true-reports.md).
- K115: the wrong clock is fixed (`promise-schedule-passes-snapshot-quota`, run). After a restore a schedule can pass its quota until the first `gc`, since the other ways end protection or delete the only copies of lost work (read only).
- K116: docs/failures.md now says that one promise rests on a timeout. journal/roster-lease.md shows that a host which is cut off can be stopped only by time or by refusing the restore. Only read.
- K117: drains and rebalancing now leave reserved room; ran `promise-drain-takes-room-reserved-for-arriving-flock`. Guests' writes and repair may still take it, on purpose: the manual promises that no guest's write is refused for a reservation.
- K118: open by design. A rack with over 40% of the weight must hold two copies of some partitions, or the other racks fill first. 0.9.0 widens that to a rack with over a third, once a node would be 85% full. Only read.
- K119: fixed earlier, promise-fenced-host-boots-guests-out-of-order (ran).
- K120: by design. A drain that meets a live move fails and says so, since the guest may yet go on there. One that lands on a draining host moves on by itself. Ran `wrong-drain-during-live-move-gives-raw-error` and `promise-live-move-stays-on-draining-host` (pass).
- K121: fixed, by `promise-low-priority-takes-quota-of-slow-urgent-flock` (ran). Flocks still race where K32 says so.
- K122: `restore --before` takes `--vm`, by `promise-restore-before-refuses-one-vm` (ran). The bound on guests' reads [was fixed](bugs/flaky-reads-flood-a-link-that-heals.md) before 0.8.0, whose list was out of date (read). The address is open, with `hang-wrong-api-address-that-resolves-needs-restart` (ran).
- K123: open, with no case; not attempted. The tombstone is what tells a restored standby of a deletion, so it has no safe time to go.
- K124: fixed. The table and the text both give `flockshift/0.9` (read).
- K125, K126: open, with no case. Descriptors are a possible cause, and `hang-many-written-disks-use-up-storage-descriptors` fixed that, but 1,000 flocks were not run again. With 200 on seed 4, all boots after the restart ended with every flushed write, in both of two runs. A hundredth of the writes took 9 and 12 s, at a load of about 300.
- K127: cause not found. A run of scripts/system/run.sh on an idle machine had five boots for five (read, in its log). journal/runbooks.md has an unproven candidate.
- K128: open, with no case (read, in the log of a run on an idle machine). Every step of the script passed, the changed one too, up to the closing `demo`. Its move failed with "west did not answer in time", on two emulated cores. The same demo passes outside that machine.
- K129: does not occur in 2,000 commands (ran). That proves little, since 11,509 did not show it before the fix. The runtime is no longer shut down, which removes the call that the kernel's log pointed to (read).
- K130: open, and of the benchmark's making as far as is known. Both of two runs of `restart evacuate` with 200 flocks failed, at a load of about 300. The first had the old message, but its binary had another name, so by the code the host took it for a relay. In the second a client was still connected. The benchmark's guests write on through a move with no stop hook, and writes took up to 25 s, which would explain that. The earlier fix, to a half-written ticket, was not tested.
- K131, K149: open, with no case (read). They take many machines, and no cause was looked for. They are known issues, and no longer limits.
- K132: for the pauses, see K74. K106 is fixed (read).
- K133: a gap in the tests, which stays (read). Cases now upgrade real programs during a `stop`, but from 0.8.0, so they miss the path from 0.7.0. A first roster's keys and a partner that lies still have only tests within one process.
- K134: no new journal has names, so only those that 0.8.0 left are at stake. With a named chunk of one lost, the upgraded site refused the disk and named the cause, and `restore` saved the rest as `salvaged-…`. With none lost it read back (ran once each; the script was not kept). The janitor's decision and the longer copy still have no test (read).
- K135: read errors in the flush log are tested, by `loss-passing-read-error-deletes-flush-log` (ran). `hang-stalled-disk-stops-its-nodes-vms` stalls a device (ran), but no test aims at the guard of reads in place (read).
- K136: with 40 flocks on one machine, a failover, the old site's return and the read-back of 170 MB all ended, and found no wrong byte (ran once). The benchmark's faults in both were mended before 0.8.0 (read). Neither has been run on many machines, or with 1,000 flocks.
- K137: open, with no case (read). None of the three was seen again or looked into. They cost space or link bytes, and lose nothing.
- K138: `virsh_cannot_resume_…` is fixed, since its cut no longer races the hand-over (read). The other two are unchanged, and still need a machine that does a round in time. The case passed (ran), and the test passed in two runs of CI (read). The 117 s are open, with no case.
- K139: the two chunks are probably the false matches of short hashes that 0.7.0 ended; ran `promise-false-block-match-sends-chunk-twice` (passes), but no copy of 3 TB. The export and the stalled reads were seen once on 0.6.0, and stay unexplained (read).
- K140: does not occur: `hang-snapshot-of-busy-wide-flock-cannot-be-used` passed at a load of about 250 (ran). The second fix's gain is still unmeasured.
- K141: all five guards held on real sites (ran once each; the scripts were not kept, so they still have no case). A plain `promote` and a restored site's `launch` were refused after `site pair --replace`. A source did not take a hand-over back from a site that it gave up. `gc` and a new import worked after a restore of a backup with an import open. A backup from a rebuilt site's wait kept the flock waiting. A late report of an unpairing did not undo a newer pairing.
- K142: a gap in the tests, which stays. `transfer-mutants.patch` no longer applies (ran `git apply --check`), so no mutant of transfers has been tried on this release.
- K143: open, with no case; not measured again (read). docs/performance.md gives the larger figure.
- K144: partly fixed. CI now runs `--plans`, the open cases and one checker run on a disk (ran). It still cuts no machine's power, and the checker's two excuses stay.
- K145: fixed. The case of K106 has no mark, and CI runs it.
- K147: fixed, as K32; ran `wrong-dry-run-names-other-flocks-than-fail` and `wrong-evacuation-dry-run-overlooks-lack-of-room`. Naming too many clones is open, with `wrong-dry-run-names-clones-beside-flock-that-does-not-fit`; its fix was undone.
- K148: the gaps in plans, reports and restores are fixed, as K112, K35, K41 and K36. For the boots, see K127 and K125 (read).
- K150: see K74. The wait is among the known issues, and is no limit (read).
- K151: fixed, as K1. The limit is gone, and P7 names each way in which an operator can make a second writer (read).
- K152: four of the five are fixed, as K28, K33, K112 and K75; ran `wrong-failover-boots-guest-that-powered-off`. The record that stays, K123, is a known issue and no longer a limit.
- K153: these stay, for the reasons under K60, K4, K10 and K63. For `NO_HOLE`, see K114 (read).
- K154: the `gc` is no longer needed, as K42; ran `wrong-recovered-site-calls-lost-chunks-out-of-reach`. The `rm` stays by design, since `restore` must save the state that it replaces, damaged or not (read).
- K155: fixed. docs/encrypting.md says that the script as a whole has not passed (read).
- K156: open, as K39, and its case is back as it was (ran).
- K157: both are fixed, as K96 and K91 (read).
- K158: fixed while the site works, as K86; ran `leak-token-adds-node-to-site-with-locks`. The rest is open, with `leak-backup-rebuilds-site-that-is-down-despite-its-locks`.
- K159: stays (read). At half speed, guests that need 1.5 times the link do not get through in a minute. The least factor that suffices is still tried first.
- K160: fixed, as there is no such time limit any more. The checker's excuse for it is gone too (read).
- K161: stays by design, with an upgrade step in the changelog of 0.8.0. Only an unchanged flock goes without, and its copy's age stays true; ran `idle-flocks-age-stays-true` (passes).
- K162: still true (read). Each set of testers of 0.9.0 found new losses, so more should be expected.
- K163: mostly closed (read). [The wider record](promise-record/coverage.md) covers locks, salvage, `site recover`, hooks, upgrades, racks, credentials, quotas, sealed backups, keep rules and large writes, some only by a script and not under faults. No record has libvirt, and locks and readiness are still not simulated.
- K164: testers have since aimed at the link's priorities, the `backup` role, the audit of a partner's deletions, the flood limits, rosters and stops, and found bugs in each, which have cases. The 16 places for urgent cuts still have no test (read).
- K165: a gap in the models, which stays (read). Those that it names have not grown. New ones cover needs and the roster's lease, and cases cover some of the rest.
- K166, K174: not run, since this release had one machine. docs/scale.md says so.
- K167: CI runs `scripts/check-upgrade.sh` from 0.8.0, and checks the package (read). Both demos passed (ran). An install from a git URL was not run for this verdict. An upgrade during a live move is still only warned against.
- K168: nine cases about guests that live through an upgrade are back, from 0.8.0, and one has a QEMU that ends meanwhile; ran `promise-stop-fails-for-qemu-that-ended-during-upgrade`. The command line of 0.8.0 is refused by name. Two lost voters that returned on 0.8.0 after a restore confirmed no change, and answered reads as in K45 (both ran once; the script was not kept). For the command line of 0.7.0, see K113.
- K169: fixed earlier, by hang-busy-guest-starves-salvage (ran): a salvage or a filling that loses twice has the folds rest.
- K170: still not run under KVM or with the kernel's NBD client. The README and docs/live.md say the first (read).
- K171: a gap in the tests, which stays (read). `--machines` has not run on this release. Cases do cut the power of real file systems; ran `promise-logged-flushes-outlive-a-power-cut` (passes).
- K172: still so (read). Nothing records whether a flock is meant for hooks, and the manual says to give them to each host. Writes with the top page missing were not tried.
- K173: ran `hang-link-node-loses-its-route-to-the-source` and `…-to-the-destination` once each: all 16 reads were answered and every move ended. The reads were not timed more finely than those cases' 60 s.

## Seen by testers of 0.8.0, with no number

- A connection that broke just after the link healed: fixed, by `a_call_on_quic_outlasts_a_cut_that_tcp_is_quicker_to_get_over` (read).
- The web page's jobs, shares and search after a failover: fixed, by `wrong-page-disagrees-with-job-list` (read).
- `export` of an arriving flock's `before-restore-…` snapshot: still refused, with the job to wait for, as docs/moves.md says of any snapshot that has yet to arrive. It then read back whole (ran).
- `stop` after `virsh suspend` and `virsh reset`: fixed, by `hang-stop-leaves-suspended-and-reset-domain-paused` (seen to fail before the fix).
- `TZ=CET-1CEST`: fixed, by `wrong-plan-takes-unknown-zone-for-utc` (seen to fail before the fix).

# What was known of 0.8.0

A reading of that release's manual and journal listed its admitted faults, numbered worst first. K1 to K27 are losses and second writers, K28 to K53 wrong answers,
and K84 to K101 security holes. These verdicts are model-labelled, and each says whether anything was run. A number that is not here has none yet.

- K1: fixed; the unit test above (ran). It was not run on a real 0.7.0.
- K2: fixed, by `loss-failover-overrules-silent-third-site` and `loss-failover-trusts-pairings-heard-before-a-cut` (ran). A schedule's standby still does not wait for a third site that it is not paired with (read).
- K3: open, not attempted (read only). The excuse applies only when all who knew the newer roster or restore are called lost or are silent. The restore then sees just what it would if they did not exist, and the manual promises that it goes through then. Only refusing `--lost` would close it.
- K4: no fix possible (read only): nothing stops machines that nobody reaches and that suffice among themselves. docs/catalog.md no longer contradicts the limit.
- K5: two storage nodes down is fixed by `loss-failover-overrules-site-with-two-storage-nodes-down` (ran). For a site that is cut off or silent for 8 s no fix is possible: the standby sees what it sees of a dead one, and `--force` is the operator's word on that.
- K6: fixed where a holder links the two sites; loss-promotion-leaves-unpaired-home-writing (ran; fails without the fix). With no such site, no message can reach the old home, and the job asks for a pairing.
- K7: open, with no case; only read. If every node that stored a pairing is `--lost`, nothing at the site knows of it.
- K8: fixed; `a_forced_promotion_outranks_a_claim_that_has_had_its_last_answer` (ran). It covers the asked site only, and the race was not run on real sites.
- K9: open, loss-probe-through-piped-relay-passes-for-the-guest (ran). Relays on sockets were fixed.
- K10: no fix possible (read). The hook is the only witness of a guest with no connection. A connected client still blocks the stop.
- K11: open, no case (read). Following such a child needs a cgroup or a PID namespace for hooks, and work handed to a daemon is out of any reach.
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
- K24: open, with no case; not attempted. A clock that is wrong from a node's start, with dates in order, cannot be told from a pause (read).
- K25: `rm` still deletes it, as asked, but the home sends it again at once; promise-copy-deleted-at-standby-is-not-sent-again (ran). With the home lost, `rm` has no guard.
- K26: the unlisted folder is synced with `syncfs`; the two existing cases pass, and no power cut was tried. Renames no longer replace a file wherever the file system can prevent it; that race has no test. On a share with neither hard links nor `RENAME_NOREPLACE` it remains, and the only cure found, taking the name with an empty file, leaves a false image after a crash (read).
- K27: no whole fix possible, and not shrunk; promise-latch-can-be-deleted-through-monitor stays open (read).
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
- K39: no fix possible for an unknown stub, which cannot be told from a boot loader; `boot = true` settles it. Hooks are still not told of `boot = true` (read).
- K40: fixed, by `wrong-import-takes-disk-that-its-partitions-do-not-fit` and `an_image_that_is_written_meanwhile_is_refused` (run). A cut file with no partition table cannot be told from a whole one. Writes to a block device or an NBD server are still not seen.
- K41: fixed; ran wrong-recovered-site-says-node-cannot-reach-storage (4 of 4 failed before, 4 of 4 pass). It shows the fault after an outage of the catalog, not through `site recover` itself. This ends the README bullet "Reports".
- K42: first half open, ran: `wrong-recovered-site-calls-lost-chunks-out-of-reach`; the message and runbook do say to run `gc`. Second half has no possible fix, since a node that is down may hold the chunk; only read.
- K43: first half open, ran once: `wrong-status-never-lists-arriving-copy-that-cannot-be-whole`. Second half is by design, since a restored source cannot prove absence before `gc` (docs/internals/losses.md); only read.
- K44: open, not attempted (read only). Heartbeats take no detour on purpose, so that such a node gets no new work.
- K45: open, not attempted (read only). Such voters cannot tell a restore from storage nodes that are down, when `status` is promised to work.
- K46: open, with no case; not attempted. Labels of 0.6.0 record neither term nor site (read).
- K47: fixed: `ok-to-stop` asks the journal service itself. Ran `wrong-ok-to-stop-ignores-node-that-refuses-journals` (passes).
- K48: open, ran 2 of 2: `wrong-verify-counts-too-few-copies-beside-cut-off-link-node`.
- K49: not changed (read only). `unknown` is true: the restored catalog cannot know what the lost one decided. `cancelled` beside a whole snapshot arises when a cancel cannot reach the destination, and the alternative is a cancel that waits for the link.
- K50: open, no case (read only, not run). A parked copy sees that it is orphaned only at its turn to look, one a second. Ending a schedule should interrupt its copy.
- K51: open, with no case; not attempted. A lost last answer cannot be told from a lost last request, but the command could say that it does not know (read).
- K52: narrowed earlier (read). The state is rewritten in place, needs no space and is retried every second. It takes an I/O error in the run folder and the agent's death before a retry works.
- K53: read only. A plan's `bytes_remaining` in lists, and queued moves in the metric, are fixed. A transfer's stays an estimate, and `job ls` shows 0 for one that has not cut its disks. I did not look at the odd-sized disk or the restored standby.
- K65: fixed by `hang-flock-runs-nowhere-if-hosts-fill-during-its-move` (ran), unless a host fills within seconds of the hand-over.
- K75: fixed by `hang-deaf-guest-holds-up-other-moves` (ran). K121: fixed by `promise-low-priority-takes-quota-of-slow-urgent-flock` (ran).
- K84: fixed for guests, leak-qemu-opens-nodes-key-and-other-disks (ran).
- K84: that every node can change all records is open, with no case (journal/unfinished/trust.md).
- K85: fixed; ran leak-authority-key-outlasts-removal. The key itself still cannot be changed.
- K86: fixed while the site works; ran leak-token-adds-node-to-site-with-locks. An admin's token can still fetch a backup, and rebuild the site with it during an outage.
- K87: open, not attempted: a paired site is trusted with this. Only its enrolled keys now count; ran leak-stolen-backup-poses-as-paired-site.
- K88: fixed, leak-guest-sends-from-another-projects-address and leak-libvirt-guest-reaches-other-guests (ran), but for the open case about a starting domain's monitor.
- K89: open; leak-read-time-tells-what-others-store, whose entry shows why it has no fix.
- K90: backups still hold the key and can be plain, but that is no longer enough against a working site; ran the three leak-stolen-backup-* cases.
- K91: fixed, by `promise-project-fills-the-site-by-overwriting` and `…-with-deleted-copies`. journal/turnover.md has what is left.
- K92: fixed; leak-projects-share-a-compression-window (ran).
- K93: fixed; ran a_voter_relays_no_call_that_goes_by_its_callers_name (not seen to fail on the old code). Raft's messages still name their sender in the body.
- K94: fixed for browsers by `site browser-ca`; ran leak-browser-trusts-site-for-every-website, with OpenSSL and no browser. `SITE-ca.pem` itself stays unconstrained (journal/enrolled-keys.md).
- K95: the bridge half is fixed, as the helper needs no capability (scripts/check-bridge.sh, ran). The libvirt half is open: whoever may define a domain is root (read).
- K96: the flood and the unnamed snapshots are fixed, by `promise-flood-hides-new-credential-and-plan-from-audit` and the tests of `audit/` (run). Invalid tokens are still not logged, and a partner's prunes are still not in the link nodes' logs, both as documented.
- K97: open by design (read only): these are the documented bounds of locks.
- K98: partly fixed (ran). A running guest stays connected as the API promises, but cannot reboot, keeps only its own address, and loses that once it is another project's. `--disks-only` cards are the operator's XML, and need no grant.
- K99: not fixed (read). The manual promises that a declared image may name its own files, and backing files in other folders are usual, so a refusal would break that.
- K100: changed, but not tested under a flood: QUIC handshakes now take a place in a lobby, and are sent a Retry when it is half full.
- K101: not changed (read). All are documented limits. A killed import's unpacked image stays, in a folder that only its owner can enter.
- K113: no fix possible (read only): 0.7.0's command line sends nothing that tells it from other programs, which must keep working.
- K114: open, unchanged (read the specification). A server that offers write-zeroes MUST take the flag, so the refusal does break it. Taking it would break promise-no-hole-sets-no-space-aside and D5, and not offering write-zeroes breaks a documented command.
- K123: open, with no case; not attempted. The tombstone is what tells a restored standby of a deletion, so it has no safe time to go.
- K127: cause not found. One run of scripts/system/run.sh (debug build, load over 100) had exactly five boots and passed every step up to the closing `demo`, whose storage nodes did not answer. It has not reached its end.

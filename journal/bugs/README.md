# Bugs

<!-- cases/lists.py writes this page from the entries' titles. -->

Each entry says who found a bug, how it showed, its cause, its fix, its test and what the fix cost. The testers were models.
Those that are open are among [the known issues](../../README.md#known-issues).

- [Homes](#homes). Which site may run a flock: failover, promotion, plans and pairing
- [Catalog](#catalog). The catalog and a site's nodes: voters, backups, restores and joins
- [Moves](#moves). Moves, copies and schedules, the link, and disks that are still arriving
- [Guests](#guests). Guests and hosts: launch, stop, hooks, libvirt and live moves
- [Disks](#disks). Guests' disks: writes, journals, snapshots, imports and exports
- [Storage](#storage). Chunks and storage nodes: repair, collection, and full or bad disks
- [Tenants](#tenants). Projects, quotas, credentials, locks and the audit log

## Homes

- [A failback after the upgrade must find what 0.8.0 displaced](failback-takes-flocks-displaced-before-upgrade.md)
- [A failover does not wait for a move that the lost site had begun](failover-ends-move-from-lost-site-to-third.md)
- [A failover is refused for a site that it cannot ask, and says how to go on](failover-is-refused-until-far-site-is-paired.md)
- [A failover is refused for any silent site, and says how to go on](failover-is-refused-until-silent-site-is-given-up.md)
- [A failover must spare a flock that left by a pairing which the standby does not know](failover-spares-flock-that-came-by-far-pairing.md)
- [A flock that was arriving at a rebuilt site could not be promoted](hang-arriving-flock-of-rebuilt-site-cannot-be-promoted.md)
- [The copy of a blank flock stalled every evacuation of its source](hang-copy-of-blank-flock-stalls-every-evacuation.md)
- [A drain after an outage left its guests paused](hang-drain-after-outage-leaves-guests-paused.md)
- [Old news of a far site's promotion fences a restored flock that was promoted back](hang-far-sites-old-promotion-fences-flock-that-was-promoted-back.md)
- [A fence never ended after a later promotion](hang-fence-job-never-ends-after-promote.md)
- [A flock ran nowhere while its source was cut off from a third site](hang-flock-runs-nowhere-while-third-site-is-cut-off.md)
- [`site unpair --force` failed beside many schedules](hang-forced-unpair-fails-beside-many-schedules.md)
- [An interrupted unpairing could not be finished](hang-interrupted-unpairing-cannot-be-finished.md)
- [A queued move outlived a promotion](hang-move-outlives-promote-unguarded.md)
- [An old promotion fenced a restored flock that its standby had deleted](hang-old-promotion-fences-restored-flock-that-standby-deleted.md)
- [A third site's old news fenced a restored flock that came back by `promote`](hang-old-promotion-fences-restored-flock-that-was-promoted-back.md)
- [An old promotion's job fenced a restored flock](hang-old-promotion-fences-restored-flock.md)
- [A lost site's move kept the promoted home from moving the flock](hang-overruled-move-from-lost-site-blocks-the-new-home.md)
- [A partner that was overruled fences a restored flock](hang-overruled-partner-fences-restored-flock.md)
- [A site lost track of its pair's link nodes](hang-paired-site-loses-replaced-link-node.md)
- [Plans in both directions waited for each other's places in `--jobs`](hang-plans-in-both-directions-wait-for-each-others-job-places.md)
- [A promotion that waited for a lost third site with a copy could not be ended](hang-promotion-that-waits-for-lost-standby-cannot-be-cancelled.md)
- [A promotion's job waited for a lost site two pairings away](hang-promotion-waits-for-ever-for-partners-lost-partner.md)
- [A promotion that was taken back made later ones wait for a lost site](hang-promotion-waits-for-one-that-was-taken-back.md)
- [Every later promotion waited for a site that held a copy when the flock was once deleted](hang-promotion-waits-for-site-that-held-a-copy-long-ago.md)
- [A promotion waited for a lost third site if the old home had deleted the flock](hang-promotion-waits-though-home-that-deleted-flock-answers.md)
- [Protection did not resume when a standby's locks ended](hang-protection-never-resumes-when-standbys-locks-end.md)
- [A rebuilt site was overruled by an earlier restore](hang-rebuilt-site-is-overruled-by-earlier-restore.md)
- [A lost site's copies kept their places in the queue](hang-replaced-sites-copies-block-the-queue.md)
- [A restarted site waits for a site that no pairing leads to](hang-restarted-site-waits-for-site-that-no-pairing-leads-to.md)
- [A restored flock with no snapshot could not be promoted](hang-restored-clone-cannot-be-promoted.md)
- [A restored clone was locked if its site was full at the restore](hang-restored-clone-is-locked-if-its-site-was-full.md)
- [A restored home waited for a partner that another partner could reach](hang-restored-flock-waits-for-site-that-another-reaches.md)
- [A later catalog restore locked a flock that had been set aside](hang-set-aside-flock-is-locked-by-later-restore.md)
- [A third site's news of an old promotion fenced a restored flock](hang-third-sites-old-promotion-fences-restored-flock.md)
- [A replaced site went on reading](leak-replaced-site-keeps-reading.md)
- [A second restore trusted a site that had been replaced](leak-second-restore-trusts-site-that-was-replaced.md)
- [A backup calls a site gone that was paired again](loss-backup-calls-site-gone-that-was-paired-again.md)
- [A site with a copy at second hand took a rebuilt site for the flock's home](loss-copy-of-a-copy-takes-rebuilt-site-for-its-home.md)
- [The earlier of two close restores overruled the later](loss-earlier-of-two-close-restores-overrules-the-later.md)
- [A site that was failed over ran its flock again when it came back before its link](loss-failed-over-site-runs-flock-again-after-restart-behind-cut.md)
- [A failover overruled a healthy site that had yet to be upgraded](loss-failover-overrules-healthy-site-on-last-release.md)
- [A failover overruled a home that its site had been told of](loss-failover-overrules-home-that-its-site-was-told-of.md)
- [A failover overrules a recovered site that it has just answered](loss-failover-overrules-recovered-site-that-it-has-just-answered.md)
- [A failover overruled a returned site that it had just answered](loss-failover-overrules-returned-site-that-it-has-just-answered.md)
- [A failover overruled a silent third site](loss-failover-overrules-silent-third-site.md)
- [A failover overruled a site that another link node reached](loss-failover-overrules-site-that-another-link-node-reaches.md)
- [A failover overruled a site that was copied to during a cut](loss-failover-overrules-site-that-was-copied-to-during-a-cut.md)
- [A failover overruled a working site with two storage nodes down](loss-failover-overrules-site-with-two-storage-nodes-down.md)
- [A failover overruled a working site that had three storage nodes off](loss-failover-overrules-working-site-with-three-drained-nodes.md)
- [A failover passed over a site that was given up and had come back](loss-failover-passes-over-site-that-came-back-after-it-was-given-up.md)
- [A failover took a flock from a site that had joined while the standby was down](loss-failover-takes-flock-from-site-paired-while-standby-was-down.md)
- [A failover took a flock from a site that only the lost one was paired with](loss-failover-takes-flock-from-site-that-standby-never-paired.md)
- [A failover took a flock that a lost third site had passed on](loss-failover-takes-flock-that-given-up-third-site-passed-on.md)
- [A failover took a flock that a third site had passed on](loss-failover-takes-flock-that-third-site-passed-on.md)
- [A failover took a flock whose first copy had come unheard](loss-failover-takes-flock-whose-first-copy-came-unheard.md)
- [A failover took an unpaired site for down](loss-failover-takes-unpaired-healthy-site-for-down.md)
- [A failover trusted a copy that a former home had sent](loss-failover-trusts-copy-that-came-from-former-home.md)
- [A failover trusted pairings that it heard before a cut](loss-failover-trusts-pairings-heard-before-a-cut.md)
- [A failover trusted a restored site that had passed the flock on](loss-failover-trusts-restored-site-that-passed-flock-on.md)
- [A failover trusted a restored third site whose backup lacked the flock](loss-failover-trusts-restored-third-site-that-forgot-the-flock.md)
- [A fence trusted a copy that the new home had lost](loss-fence-saves-nothing-if-new-home-had-lost-the-copy.md)
- [A fenced home changed the new home's schedule](loss-fenced-home-changes-new-homes-schedule.md)
- [A forced promotion could lose to a claim that had just asked](loss-forced-promotion-loses-to-claim-that-had-asked.md)
- [`promote --force` took the flock of an unpaired site, which then ran it again](loss-forced-promotion-takes-flock-of-unpaired-site.md)
- [`--even-if-up` took the flock of an unpaired site, which then ran it again](loss-hasty-failover-takes-flock-of-unpaired-site.md)
- [An earlier release's copy of a copy took a rebuilt site for its home](loss-old-copy-of-a-copy-takes-rebuilt-site-for-its-home.md)
- [Two sites that were paired again both wrote one flock](loss-paired-again-after-failover-both-sites-write.md)
- [Pairing again freed what a stranded flock was fetching](loss-pairing-again-frees-what-stranded-flock-needs.md)
- [A voter with part of the log overruled a file that was set aside](loss-partly-copied-log-overrules-set-aside-catalog.md)
- [A partner could replace a whole snapshot](loss-partner-replaces-whole-snapshot.md)
- [A plain promote takes a flock that a lost site passed on](loss-plain-promote-takes-flock-that-lost-site-passed-on.md)
- [A promotion at a parted stranger left the home writing](loss-promotion-at-parted-stranger-leaves-home-writing.md)
- [A restored former home took a flock from a site that it had unpaired](loss-promotion-at-restored-former-home-leaves-unpaired-home-writing.md)
- [A promotion left a home writing that was not paired with the promoted site](loss-promotion-leaves-unpaired-home-writing.md)
- [A misspelt rule pruned what it was meant to keep](loss-protect-ignores-unknown-keep-key.md)
- [`prune` deleted the writes of an overruled hand-over](loss-prune-deletes-writes-of-overruled-hand-over.md)
- [A refused failover acted later](loss-refused-failover-acts-later.md)
- [A second restore overstated what a standby had heard](loss-restore-of-newer-backup-overstates-what-standby-has-heard.md)
- [A restored site forgot its promise to a partner that was newer than the backup](loss-restored-site-forgets-promise-to-newer-partner.md)
- [A restored site forgot its promise to a partner that it had paired with again](loss-restored-site-forgets-promise-to-partner-paired-again.md)
- [A restored site forgot its promise to a partner that it had unpaired and paired again](loss-restored-site-forgets-promise-to-partner-that-it-paired-with-again.md)
- [A restored site forgot that its flock had a copy, and ran it after a failover](loss-restored-site-forgets-that-its-flock-has-a-copy.md)
- [A restored site misses a pairing whose witness falls silent](loss-restored-site-misses-pairing-whose-witness-falls-silent.md)
- [A restored site ran a flock that had left, if only lost nodes knew of the pairing](loss-restored-site-runs-flock-if-only-lost-nodes-knew-of-pairing.md)
- [A restored standby failed over a stale copy that its restored home had sent](loss-restored-standby-fails-over-stale-copy-from-restored-home.md)
- [A restored standby failed over a stale copy that came from a third site](loss-restored-standby-fails-over-stale-copy-that-came-from-third-site.md)
- [A restored standby failed over without asking a site that it had unpaired](loss-restored-standby-fails-over-without-asking-former-partner.md)
- [A restored standby failed over without asking a partner that its backup lacked](loss-restored-standby-fails-over-without-asking-newer-partner.md)
- [A restored standby forgot that it had passed a flock on](loss-restored-standby-forgets-that-it-passed-flock-on.md)
- [A restored standby never heard that a flock had gone further](loss-restored-standby-never-hears-that-flock-went-further.md)
- [A returned site booted the guest of an interrupted live move](loss-returned-site-boots-guest-of-interrupted-live-move.md)
- [A site that returned did not ask the restored site that it took a flock from](loss-returned-site-does-not-ask-restored-former-home.md)
- [A returned site ran a flock that a stranger had promoted](loss-returned-site-runs-flock-that-a-stranger-promoted.md)
- [A returned site ran a flock that it had taken back](loss-returned-site-runs-flock-that-it-had-taken-back.md)
- [A site that was down ran a promotion that nobody had heard of, unasked](loss-returned-site-runs-untold-promotion-unasked.md)
- [A returned site served flocks that were waiting for their fence](loss-returned-site-serves-flocks-that-wait-for-their-fence.md)
- [A returned site trusted a standby that had forgotten its failover](loss-returned-site-trusts-standby-that-forgot-its-failover.md)
- [A site whose clock stood still counted no outage](loss-returned-site-whose-clock-stood-still-runs-flock-again.md)
- [A returned standby overruled a site that had unpaired it](loss-returned-standby-overrules-healthy-site-that-unpaired-it.md)
- [A site that was back within 7 s ran a flock that was being failed over](loss-site-that-restarts-at-once-behind-cut-runs-flock-being-failed-over.md)
- [A site that went down under 0.9.0 ran a flock that had been failed over](loss-site-that-went-down-on-last-release-runs-failed-over-flock.md)
- [An old file that was set aside replaced the latest catalog](loss-stale-set-aside-catalog-overrules-latest.md)
- [A stalled failover overruled a site that had returned](loss-stalled-failover-overrules-site-that-has-returned.md)
- [After a restore, the standby pruned by a rule that the home had lost](loss-standby-prunes-by-lost-rule-after-restore.md)
- [A standby that a third site had given up failed over a flock which that site took](loss-standby-that-was-given-up-fails-over-flock-of-third-site.md)
- [Two restored sites overrule the true home](loss-two-restored-sites-overrule-the-true-home.md)
- [Two standbys promoted one flock at once](loss-two-standbys-fail-one-flock-over-at-once.md)
- [Two unpaired standbys both failed a flock over](loss-two-unpaired-standbys-both-fail-a-flock-over.md)
- [A site that woke ran a flock whose hand-over had been failed over](loss-woken-site-takes-hand-over-that-was-failed-over.md)
- [Pairing again must fence a home whose flock has since moved on](pairing-again-fences-home-of-flock-that-moved-on.md)
- [A new site joins only once all have stored it](pairing-is-refused-until-every-site-has-heard.md)
- [An outage at the standby does not hold up what it serves or takes](paused-site-keeps-serving-and-starts-what-it-has-taken.md)
- [An evacuation ended protection at the advised quota](promise-advised-quota-ends-protection-after-evacuation.md)
- [A promotion that showed as cancelled still fenced the old home](promise-cancelled-promotion-still-fences-home.md)
- [A copy that the standby's restore cut short was not sent again](promise-copy-cut-short-by-standbys-restore-is-not-sent-again.md)
- [A copy that was deleted at the standby was not sent again](promise-copy-deleted-at-standby-is-not-sent-again.md)
- [An earlier promotion, of a flock since deleted, fenced a later one](promise-earlier-promotion-beats-later.md)
- [An evacuation gave the quota to low priorities after a silence](promise-evacuation-gives-quota-to-low-priorities-after-a-silence.md)
- [An evacuation along a new pairing was refused while an unrelated site was silent](promise-evacuation-is-refused-while-unrelated-site-is-silent.md)
- [A failover went back a whole interval, though the move's source had the later state](promise-failover-at-standby-passes-over-later-state-at-the-moves-source.md)
- [A failover waited again and again for an unrelated site](promise-failover-waits-for-unrelated-silent-site.md)
- [A node with a new folder counted towards the majority of witnesses](promise-new-folder-counts-as-witness.md)
- [Over a one-way link, the old home was never fenced](promise-one-way-link-never-fences-old-home.md)
- [A promotion at a restored site lost to an earlier one](promise-promote-after-restore-is-undone.md)
- [A promotion was done without the old home having been told](promise-promotion-is-done-without-telling-the-home.md)
- [A promotion left the paused guests of an unanswered live move](promise-promotion-leaves-qemu-of-unanswered-move.md)
- [A promotion that came with a copy was not passed on](promise-promotion-that-comes-with-a-copy-is-not-passed-on.md)
- [Nodes that joined after a backup were never asked about pairings](promise-restore-older-than-pairing-gives-two-writers.md)
- [A restore revived a pairing that the other site had ended](promise-restore-revives-pairing-that-partner-ended.md)
- [A restore started a flock that ran at a third site, after a refused hand-over](promise-restored-refused-hand-over-gives-two-writers.md)
- [A restored site refused a hand-over without asking a site that was paired after its backup](promise-restored-site-refuses-without-asking-later-partner.md)
- [A restored site undid a promotion that it had been told of](promise-restored-site-undoes-promotion-that-it-was-told-of.md)
- [Two restores revived a pairing that had been ended between them](promise-restores-revive-pairing-that-was-ended-between-them.md)
- [A one-node site rebuilt from a backup older than its pairing launched a flock that had moved](promise-site-rebuilt-from-old-backup-gives-two-writers.md)
- [A copy's holes never filled from a home that had filled its own](promise-standbys-holes-never-fill-from-home-that-has-filled.md)
- [`site unpair` never ended beside many schedules](promise-unpair-never-ends-beside-many-schedules.md)
- [The upgrade forgot plans' request ids](promise-upgrade-forgets-request-ids-of-plans.md)
- [A site that was once restored refused moves along an old pairing](promise-upgraded-site-refuses-moves-along-old-pairing.md)
- [After a restore that lost a partner, `promote` needed `--force` even for newer flocks](promote-takes-flock-made-after-restore-that-lost-a-partner.md)
- [A site that was down starts shared flocks only on an answer or the operator's word](site-that-was-down-asks-before-it-starts-flocks.md)
- [The audit log says that a failover promoted a flock that it skipped](wrong-audit-says-that-failover-promoted-flock-that-it-skipped.md)
- [A check reached no guest if its clone had a VM without cards](wrong-check-cannot-reach-clone-that-has-a-vm-without-cards.md)
- [A dry run refused a copy that worked](wrong-copy-dry-run-refuses-copy-that-passes.md)
- [A copy missed the news of a time without a pairing](wrong-copy-misses-news-without-a-pairing.md)
- [A detached plan failed its command if it ended at once](wrong-detached-plan-fails-its-command-if-it-ends-at-once.md)
- [`node drain --wait` failed for a rehearsal's clone](wrong-drain-fails-for-a-rehearsals-clone.md)
- [A dry run counted clones' shared data once for each in their turnover](wrong-dry-run-counts-clones-turnover-once-each.md)
- [A dry run missed recent writes](wrong-dry-run-misses-recent-writes.md)
- [A dry run named clones that fit, beside a flock that did not](wrong-dry-run-names-clones-beside-flock-that-does-not-fit.md)
- [A dry run named other flocks than failed](wrong-dry-run-names-other-flocks-than-fail.md)
- [An evacuation's dry run left out the turnover that its own moves add](wrong-dry-run-overlooks-turnover-that-evacuation-adds.md)
- [A dry run passed copies that failed together](wrong-dry-run-passes-copies-that-fail-together.md)
- [A held-back flock crowded out one that the dry run had passed](wrong-dry-run-passes-flock-that-a-held-back-one-crowds-out.md)
- [An evacuation refused clones that fitted](wrong-dry-run-refuses-clones-that-fit.md)
- [An evacuation made the emptied site the standby](wrong-evacuated-site-becomes-the-standby.md)
- [An evacuation's dry run was ready at a site that held its flocks back](wrong-evacuation-dry-run-is-ready-at-site-that-holds-its-flocks-back.md)
- [An evacuation's dry run was ready while a source host was down](wrong-evacuation-dry-run-is-ready-with-source-host-down.md)
- [An evacuation carried off a flock that it had left stopped](wrong-evacuation-is-done-with-flock-that-it-left-stopped.md)
- [An evacuation was done while its site was the only way to fill holes](wrong-evacuation-of-middle-site-is-done-while-it-relays.md)
- [An evacuation trusted the dormant need of a silent site](wrong-evacuation-trusts-dormant-need-of-silent-site.md)
- [A failback booted a flock that was moved by hand](wrong-failback-boots-flock-that-was-moved-by-hand.md)
- [A failback was done over a flock that had no home](wrong-failback-is-done-over-flock-with-no-home.md)
- [A failback left a flock that was evacuated twice](wrong-failback-leaves-flock-evacuated-twice.md)
- [A failback left a flock whose hand-over was failed over](wrong-failback-leaves-flock-whose-hand-over-was-failed-over.md)
- [A failback left flocks behind, and said `done`](wrong-failback-leaves-flocks-behind.md)
- [A failback took a flock that was promoted by hand](wrong-failback-takes-flock-promoted-by-hand.md)
- [A failover at a restored standby said nothing of newer flocks](wrong-failover-at-restored-standby-omits-newer-flocks.md)
- [A failover back was done over a flock that ran nowhere](wrong-failover-back-is-done-over-flock-that-runs-nowhere.md)
- [A failover back understated the lost work](wrong-failover-back-understates-work-lost.md)
- [A failover with `--before` started a later state](wrong-failover-before-a-time-starts-later-state.md)
- [A failover's dry run ignored a silent third site](wrong-failover-dry-run-ignores-silent-third-site.md)
- [A failover's dry run was ready with a copy that was a month old](wrong-failover-dry-run-is-ready-with-copy-from-before-a-move.md)
- [A failover's dry run called an ageing copy ready](wrong-failover-dry-run-is-ready-with-old-copy.md)
- [A failover's dry run was ready without flocks that had no copy](wrong-failover-dry-run-is-ready-without-flocks.md)
- [A failover's dry run passed an unpaired site](wrong-failover-dry-run-passes-unpaired-site.md)
- [A failover forgot the launch that an evacuation owed](wrong-failover-forgets-launch-that-evacuation-owed.md)
- [A failover was done over a flock whose standby was silent](wrong-failover-is-done-over-flock-whose-standby-is-silent.md)
- [A failover passed over a flock whose standby was given up](wrong-failover-is-done-over-flock-whose-standby-was-given-up.md)
- [A failover left out a flock that was handed to the lost site meanwhile](wrong-failover-leaves-out-flock-handed-to-lost-site-meanwhile.md)
- [A failover let a move to the lost site go on](wrong-failover-lets-move-to-lost-site-go-on.md)
- [A failover at the standby did not name a flock that a third site had just handed to the lost one](wrong-failover-omits-flock-that-a-third-site-had-handed-to-the-lost-one.md)
- [A failover was done with no row for a protected flock that the lost site had been moving to a third](wrong-failover-omits-flock-whose-hand-over-to-a-third-site-never-arrived.md)
- [A failover's outage left out its wait](wrong-failover-outage-leaves-out-its-wait.md)
- [A failover revived a flock that its home had promoted and then deleted](wrong-failover-revives-flock-deleted-after-promotion-at-its-home.md)
- [A failover skipped a flock for the sake of a former standby](wrong-failover-skips-flock-for-former-standby.md)
- [A failover skipped a flock for a standby that knew nothing of it](wrong-failover-skips-flock-for-standby-that-once-deleted-its-copy.md)
- [A failover skipped a flock that its site had just handed to the lost one](wrong-failover-skips-flock-that-it-handed-to-lost-site.md)
- [A failover took a stale copy once the lost site was given up](wrong-failover-takes-stale-copy-once-lost-site-is-given-up.md)
- [A failover's fence left libvirt's guests running](wrong-fence-is-done-while-libvirt-guest-runs-on.md)
- [A flock that was deleted after a failover ran again at its old home](wrong-flock-deleted-after-failover-runs-again.md)
- [`job ls` does not show a plan as stalled](wrong-job-list-does-not-show-plan-as-stalled.md)
- [The loser of two promotions was not overruled](wrong-loser-of-two-promotions-is-not-overruled.md)
- [The metrics count an evacuation's bytes twice](wrong-metrics-count-evacuation-twice.md)
- [A move that a failover overtook showed as `cancelled`](wrong-move-that-failover-overtakes-shows-as-cancelled.md)
- [The page counts an evacuation's bytes twice](wrong-page-counts-evacuation-twice.md)
- [The page drops a failed failover among many jobs](wrong-page-drops-failed-failover-among-many-jobs.md)
- [The page overstates the time left of an evacuation](wrong-page-overstates-time-left-of-evacuation.md)
- [Sites said `ok` before an overruled home was fenced](wrong-paired-sites-say-ok-before-overruled-home-is-fenced.md)
- [A plan's copy was `done` with an old snapshot](wrong-plan-copy-is-done-with-old-snapshot-once-flock-has-left.md)
- [A plan's time lost its zone or its date](wrong-plan-drops-zone-and-date-of-its-time.md)
- [A plan takes a zone that it cannot read for UTC](wrong-plan-takes-unknown-zone-for-utc.md)
- [After a clock step, `promote` took an older snapshot](wrong-promote-after-clock-step-takes-older-snapshot.md)
- [After a copy back, `promote` took the fenced history](wrong-promote-after-copy-takes-fenced-history.md)
- [`promote` could take an older snapshot than it need, after a promotion by 0.8.0](wrong-promote-guesses-what-an-old-promotion-overruled.md)
- [`promote` passed over a copy of the present state](wrong-promote-skips-copy-of-present-state.md)
- [A promoted flock forgot `--disks-only`](wrong-promoted-flock-forgets-disks-only.md)
- [A promotion was done while its old home wrote on behind a site on 0.6.0](wrong-promotion-is-done-behind-site-on-last-release.md)
- [A promotion is done while a restored home's old host writes](wrong-promotion-is-done-while-restored-homes-old-host-writes.md)
- [A promotion was done while its old home, three pairings away, wrote on](wrong-promotion-is-done-with-home-three-pairings-away.md)
- [Changing a schedule after a move made `protection` name no copy](wrong-protect-again-disowns-the-copy.md)
- [Protection went on reporting damage that had been mended](wrong-protection-disowns-mended-copy.md)
- [The home reported a copy that its restored standby no longer had](wrong-protection-names-copy-that-restored-standby-lost.md)
- [`protection` named a copy that had failed](wrong-protection-names-copy-that-standby-lacks.md)
- [A recovered standby lets the site that it failed over serve old disks](wrong-recovered-standby-lets-failed-over-site-serve-old-disks.md)
- [A rehearsal passed for flocks that it had not tried](wrong-rehearsal-passes-for-flocks-that-it-did-not-try.md)
- [A rehearsal passed over VMs that a failover starts](wrong-rehearsal-passes-over-vms-that-a-failover-would-start.md)
- [A rehearsal's report replaces a pipe or a link](wrong-rehearsal-report-replaces-pipe-or-link.md)
- [`restore --before` chose a fenced home's snapshot](wrong-restore-before-takes-fenced-homes-snapshot.md)
- [A restored copy never found its home once the old one was emptied](wrong-restored-copy-never-finds-home-once-old-home-is-emptied.md)
- [A restored standby was ready by its backup's list of the lost site's flocks](wrong-restored-standby-is-ready-by-its-backups-list.md)
- [A repeated unpairing named no stranded flock](wrong-retried-unpairing-names-no-stranded-flock.md)
- [A returning site missed how its flocks ran at their new home](wrong-returned-site-misses-news-and-fails-over-by-old.md)
- [A returned site undid a failover at a restored standby](wrong-returned-site-undoes-failover-at-restored-standby.md)
- [A promoted site's schedule did not copy its own snapshot](wrong-schedule-skips-own-snapshot-after-failover.md)
- [A second evacuation was done with a flock down](wrong-second-evacuation-is-done-with-flock-down.md)
- [A plan's second run was done with a flock down](wrong-second-run-is-done-with-flock-down.md)
- [A plan's second run passed silently over a flock that 0.8.0 moved and did not start](wrong-second-run-skips-flock-that-0.8.0-did-not-start.md)
- [A plan's second run skipped a flock that 0.8.0 had moved and not started](wrong-second-run-skips-flock-that-last-release-left-down.md)
- [A misspelt `--project` made a whole-site command `done`](wrong-site-plans-are-done-for-misspelt-project.md)
- [A copy with holes counted as protection](wrong-standby-counts-copy-with-holes-as-protection.md)
- [A standby did not say that a flock was deleted at home](wrong-standby-does-not-say-flock-was-deleted.md)
- [A standby kept a schedule that had been replaced](wrong-standby-keeps-replaced-schedule.md)
- [A standby kept the schedule of a deleted flock](wrong-standby-keeps-schedule-of-deleted-flock.md)
- [A fenced site promoted its own snapshot over the new home's copy](wrong-standby-offers-fenced-sites-snapshot.md)
- [A standby whose clock was behind called a new copy late](wrong-standby-with-slow-clock-calls-copy-late.md)
- [`status` was `ok` beside a flock with no copy](wrong-status-is-ok-beside-flock-without-copy.md)
- [`status` was ok while a flock had no home](wrong-status-is-ok-while-flock-has-no-home.md)
- [After a forced unpairing, `status` was slow to name a stranded flock](wrong-status-is-slow-to-name-a-stranded-flock.md)
- [`status` was ok while flocks waited for a restored partner](wrong-status-ok-while-flocks-wait-for-restored-partner.md)
- [A new home that was not paired with the standby was `ok`](wrong-status-ok-while-new-home-is-not-paired-with-standby.md)
- [A standby was `ok` while its slow partner's schedule failed](wrong-status-ok-while-slow-partners-schedule-fails.md)
- [`status` said `ok` with a partner cut off](wrong-status-ok-with-partner-cut-off.md)
- [Two failovers were done and both skipped a flock, one for the other and one for an old `--off`](wrong-two-failovers-skip-flock-whose-new-standby-has-not-heard.md)
- [Two standbys each skipped a flock for the other](wrong-two-standbys-each-skip-flock-for-the-other.md)
- [`site unpair` succeeded alone on an old agreement](wrong-unpair-succeeds-alone-on-an-old-agreement.md)
- [`site unpair` could succeed while the other site still listed this one](wrong-unpair-succeeds-while-other-site-lists-this-one.md)
- [An upgrade sorted a newer snapshot first](wrong-upgrade-sorts-newer-snapshot-first.md)
- [Half way through an upgrade, `status` said that the sites had not been paired](wrong-upgraded-site-says-it-was-not-paired.md)

## Catalog

- [A node exited if `site recover` had its folder](crash-node-exits-while-recovery-has-its-folder.md)
- [A lone voter with a full `--dir` stopped](crash-upgraded-lone-voter-dies-on-full-disk.md)
- [The checker sampled the standby before a restore took effect](flaky-checker-samples-standby-before-the-restore.md)
- [A host could not tell new voters that their leader was paused](flaky-host-does-not-know-new-voters.md)
- [A node that a backup lacks hands its chunks to the restored site](flaky-newer-node-hands-over-to-restored-site.md)
- [Backups could not be restored after a restore whose clock was ahead](hang-backup-refused-after-restore-with-clock-ahead.md)
- [A backup was useless once the catalog nodes' machines were lost](hang-backup-useless-once-catalog-machines-are-lost.md)
- [A catalog node waited for a seat while a storage node had one](hang-catalog-node-waits-while-storage-node-votes.md)
- [An outage of the catalog filled the site with journals](hang-catalog-outage-fills-site-with-journals.md)
- [A damaged inode of the catalog's file stopped its node](hang-damaged-catalog-inode-keeps-voter-down.md)
- [A damaged template stopped collection while `status` was ok](hang-damaged-template-stops-collection-while-status-is-ok.md)
- [A site took itself down while only its catalog nodes' names resolved](hang-dns-outage-spares-only-catalog-nodes.md)
- [An outage of DNS took down the only active host](hang-dns-outage-takes-down-only-active-host.md)
- [An outage of DNS took down a site's only host](hang-dns-outage-takes-down-only-named-host.md)
- [An outage of DNS made a site take itself down](hang-dns-outage-takes-the-whole-site-down.md)
- [A drain just after a voter's death stopped the catalog](hang-drain-just-after-voters-death.md)
- [Elections last on slow disks](hang-elections-last-on-slow-disks.md)
- [A catalog file that was set aside was not taken back if an earlier one had been deleted](hang-gap-hides-unreadable-catalog-file.md)
- [`gc` failed after a restore of a backup that was taken during an export](hang-gc-fails-after-restore-of-backup-taken-during-export.md)
- [Collection was refused after a forgotten restore whose clock was ahead](hang-gc-refused-after-forgotten-restore-with-clock-ahead.md)
- [After a catalog restore, a given-up node kept a flock from being restored](hang-given-up-node-wedges-restored-flock.md)
- [A leader that was half cut off blocked the election](hang-half-cut-off-leader-blocks-election.md)
- [A host that could not reach the catalog's leader stalled its guests](hang-host-cut-from-catalog-leader.md)
- [Joining a removed voter again stopped the catalog](hang-join-of-removed-voter-stops-the-catalog.md)
- [The last link node could be removed](hang-last-link-node-removed.md)
- [A host on 0.6.0 got no journal from storage nodes that were cut off from the leader](hang-last-releases-host-stalls-when-stores-are-cut-from-leader.md)
- [A flock that had moved away and back since the backup was a copy at both sites](hang-late-letter-fences-restored-flock.md)
- [A leader that was cut from storage kept the lead](hang-leader-cut-from-storage-keeps-the-lead.md)
- [A leader behind a shut port stopped the site](hang-leader-that-accepts-no-connections.md)
- [The advice for a lost link node stopped a catalog of three voters](hang-link-role-advice-ends-catalog-of-three.md)
- [A lone voter never started again after a repeated join](hang-lone-voter-joined-again-never-restarts.md)
- [A lone voter that was knowingly started on an old disk never served](hang-lone-voter-on-old-disk-never-serves.md)
- [A mistyped `api_address` could not be corrected](hang-mistyped-api-address-cannot-be-corrected.md)
- [A new machine under a removed voter's name stopped the catalog](hang-new-machine-under-removed-voters-name-stops-the-catalog.md)
- [No restore could follow one made with a clock far ahead](hang-no-way-back-from-restore-with-clock-ahead.md)
- [A node and a partner that were off must follow a site's new keys](hang-node-that-was-away-refuses-newer-voters.md)
- [`site recover` both demands and refuses a node's name](hang-recovery-from-older-log-refuses-name-of-lost-node.md)
- [A restore cannot be given up once a node has joined](hang-recovery-wants-and-refuses-name-of-newer-node.md)
- [Nodes took an earlier site's restore into a site that was founded again](hang-refounded-site-never-repairs-journals.md)
- [Repeating `node join` marked an old node as upgraded](hang-rejoin-marks-old-node-upgraded.md)
- [A renumbered site never came back](hang-renumbered-site-never-comes-back.md)
- [A recovery that was cut off at its last step left a site that never served](hang-repeat-of-interrupted-recovery-never-serves.md)
- [A restore forgot the new addresses of running nodes](hang-restore-forgets-new-addresses.md)
- [A restore gave the storage role back to a host](hang-restore-gives-storage-role-back-to-host.md)
- [Nobody found a catalog that was restored on a spare](hang-restore-on-spare-is-never-found.md)
- [A clock 30 s ahead left rebuilds overruled for three weeks](hang-restore-puts-counters-three-weeks-ahead.md)
- [A restore took back a catalog file that had been set aside](hang-restore-takes-back-unreadable-catalog.md)
- [A node named as its site kept every restored flock waiting](hang-restore-with-node-named-as-site.md)
- [The old voters never met the restored catalog](hang-restored-catalog-never-overrules-old-voters.md)
- [A restored flock whose root had been collected was stuck for good](hang-restored-flock-stuck-for-good.md)
- [A site that was off for two years never starts](hang-site-that-was-off-for-two-years-never-starts.md) (open)
- [A voter that was off while others joined refused them](hang-voter-that-was-away-refuses-newer-voters.md)
- [A voter with a stalled disk kept its seat](hang-voter-with-stalled-disk-keeps-its-seat.md)
- [A voter that was killed during its rewrite left a hidden catalog](leak-killed-rewrite-leaves-hidden-catalog.md)
- [A removal died with the catalog that confirmed it](leak-removal-dies-with-the-catalog-that-confirmed-it.md)
- [A node that was newer than a backup outlasted its removal](leak-removed-node-newer-than-backup-serves-on.md)
- [Removing a node revoked the key that the backup knew](leak-removed-node-serves-on-after-restore.md)
- [A removed voter that kept its seat joined a site with locks](leak-removed-voter-that-keeps-its-seat-joins-site-with-locks.md)
- [A restore of 0.8.0's backup trusted a partner's double](leak-restore-of-last-releases-backup-trusts-partners-double.md)
- [A restore let a removed node back in](leak-restore-readmits-removed-node.md)
- [`site backup` overwrote another site's backup](loss-backup-overwrites-another-file.md)
- [A backup's disk dropped a write although a given-up node had its block](loss-backups-disk-drops-write-though-given-up-node-has-block.md)
- [A bad sector ended a running lone voter's catalog](loss-bad-sector-ends-running-lone-voters-catalog.md)
- [A blind restore erased what the running site had confirmed](loss-blind-restore-erases-what-the-running-site-confirmed.md)
- [After a failed sync, the catalog built on pages that no disk held](loss-catalog-restart-after-failed-sync-trusts-page-cache.md)
- [Lost voters that returned and could reach nobody confirmed changes](loss-cut-off-catalog-node-confirms-after-restore.md)
- [A drain after a restore left a newer backup's journal behind](loss-drain-after-restore-leaves-newer-backups-journal-behind.md)
- [A flipped bit in a spent log entry ended a lone voter's catalog](loss-flip-in-spent-log-entry-ends-lone-voters-catalog.md)
- [A bit that flipped in a running voter's file was served](loss-flipped-bit-in-running-voters-file-is-served.md)
- [A host with an old roster confirmed flushes after a restore](loss-host-with-old-roster-confirms-after-restore.md)
- [An intact log was dropped once its node's folder was lost](loss-intact-log-is-dropped-once-its-node-folder-is-lost.md)
- [A journal's repair crossed a restore, and flushed writes were deleted](loss-journal-repair-across-restore-deletes-flushed-writes.md)
- [A lagging voter and an empty one overruled a file that was set aside](loss-lagging-voter-and-empty-one-overrule-set-aside-catalog.md)
- [A lagging voter overruled two whose files gave a passing read error](loss-lagging-voter-overrules-set-aside-catalogs.md)
- [A lost catalog node that returns on 0.6.0 confirms changes](loss-last-releases-catalog-node-confirms-after-restore.md)
- [A host on 0.6.0 that left the restored catalog still got a journal](loss-last-releases-host-leaves-restored-catalog.md)
- [A lost host on 0.6.0 wrote on after a restore](loss-last-releases-host-writes-on-after-restore.md)
- [A leader on 0.6.0 vouched for a host that had left the restored catalog](loss-last-releases-leader-vouches-for-host-that-left.md)
- [A confirmed lock must outlast a catalog that dies at once](loss-lock-dies-with-the-catalog-that-confirmed-it.md)
- [Losing the only catalog node's disk lost all work since the backup](loss-lost-catalog-forgets-work-since-the-backup.md)
- [An old catalog confirmed beside a restored one, if only lost nodes knew its members](loss-old-catalog-confirms-if-only-lost-nodes-knew-its-members.md)
- [An earlier site's catalog overruled the new one](loss-old-catalog-overrules-new-site.md)
- [Restoring one backup deleted a journal that a newer one lists too](loss-older-restore-deletes-journal-of-both-backups.md)
- [Restoring one backup deleted a newer one's journal](loss-older-restore-deletes-newer-backups-journal.md)
- [A voter that was refilling a new disk overruled a file that was set aside](loss-partly-refilled-voter-overrules-set-aside-catalog.md)
- [One passing read error set the only catalog aside](loss-passing-read-error-discards-the-catalog.md)
- [A power cut that killed one of three voters stopped the catalog for good](loss-power-cut-with-one-voter-lost-needs-a-backup.md)
- [One read error after a failed sync cost the catalog its cached pages](loss-read-error-after-failed-sync-drops-catalog-pages.md)
- [A rebuilt site deleted a locked snapshot](loss-rebuilt-site-deletes-locked-snapshot.md)
- [A rebuilt site did not hear of a lock that a newer node kept](loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md)
- [A rebuilt site missed the lock of a node that had joined through a newer link node](loss-rebuilt-site-misses-lock-of-node-that-joined-through-newer-one.md)
- [A site that was lost under 0.8.0 and rebuilt under 0.9.0 missed a newer node's lock](loss-rebuilt-site-misses-lock-of-node-that-joined-under-last-release.md)
- [A catalog node that was given up for lost came back as a second site](loss-removed-catalog-node-returns-as-second-site.md)
- [A drained and removed node still had its vote](loss-removed-voter-still-needed.md)
- [After a restart, nodes followed the catalog of before a restore](loss-restarted-nodes-go-back-to-catalog-of-before-restore.md)
- [A restored site deleted a locked copy after another flock's damage](loss-restore-deletes-locked-copy-after-another-flocks-damage.md)
- [A restored site deleted a locked copy that had lost its top page](loss-restore-deletes-locked-copy-that-lost-its-top-page.md)
- [A restore ended copies that could have finished](loss-restore-ends-copy-that-could-finish.md)
- [A restore forgot nodes' racks](loss-restore-forgets-racks-of-nodes.md)
- [A backup from before a salvage restored a damaged snapshot](loss-restore-of-backup-from-before-salvage-damages-snapshot.md)
- [A restore on a returned voter dropped its log unsaved](loss-restore-on-returned-voter-drops-its-log-unsaved.md)
- [A restore unlocked a snapshot that was arriving in the backup](loss-restore-unlocks-snapshot-that-was-arriving-in-backup.md)
- [A restored site dropped writes whose blocks were on newer nodes](loss-restored-site-drops-write-whose-block-is-on-newer-nodes.md)
- [A restored site misses a pairing that only newer nodes saw](loss-restored-site-misses-pairing-that-only-newer-nodes-saw.md)
- [A restored site takes a flock that a lost site passed on](loss-restored-site-takes-flock-that-lost-site-passed-on.md)
- [A restored snapshot stayed at one copy](loss-restored-snapshot-keeps-one-copy.md)
- [A second `site init --backup` kept the records of the first try's older backup](loss-retried-rebuild-keeps-older-backup.md)
- [A guest's writes in a saved log made no fork](loss-returned-voters-guest-writes-count-as-no-fork.md)
- [A template in returned voters' log counts as no fork](loss-returned-voters-template-counts-as-no-fork.md)
- [Returned voters that get no seat report no fork](loss-returned-voters-without-a-seat-report-no-fork.md)
- [A catalog node that was given up for lost confirmed changes until it heard of the restore](loss-returning-catalog-node-confirms-before-it-hears.md)
- [A running voter confirmed changes to a catalog that had been deleted](loss-running-voter-confirms-changes-to-deleted-catalog.md)
- [A lone voter came back with an old disk unnoticed](loss-single-voter-rolled-back.md)
- [A source freed what a newer backup of a restored site needed](loss-source-frees-what-newer-backup-of-restored-site-needs.md)
- [A stream after a backup cost the restored disk its journal](loss-stream-after-backup-costs-the-restored-disk-its-journal.md)
- [A site of two called a snapshot saved before its second node had it](loss-two-node-site-confirms-snapshot-before-its-copy.md)
- [A lone voter forgot what it owed its copy](loss-two-node-site-forgets-debt-to-its-copy.md)
- [A site of two forgot a snapshot when one node was lost](loss-two-node-site-forgets-snapshot-when-one-node-is-lost.md)
- [A voter confirmed changes into a catalog that was deleted](loss-voter-confirms-into-catalog-that-was-deleted.md)
- [A voter on an old disk overruled one that could not read its file](loss-voter-on-old-disk-overrules-set-aside-catalog.md)
- [Voters that have all lost their folders must come back from the best log](loss-voters-without-folders-need-a-backup.md)
- [A founding with a new folder as its configuration could not be repeated](promise-founding-with-folder-as-config-cannot-be-repeated.md)
- [With the command line of 0.6.0, a refused request id stays refused](promise-last-releases-command-stays-refused.md)
- [A paused link node replayed an old move into a restored catalog, and two sites ran the flock](promise-late-letters-revive-flock-at-restored-site.md)
- [Locks let running storage nodes be removed after a restore](promise-lock-lets-running-newer-nodes-be-removed.md)
- [A mended voter counted as a dead spare](promise-mended-voter-counts-as-dead-spare.md)
- [Names in some scripts were refused](promise-names-in-some-scripts-are-refused.md)
- [Running nodes never found the new machine that had rebuilt their site](promise-nodes-never-find-new-storage-machine-that-rebuilt-their-site.md)
- [A rebuilt site took a new folder's word on its pairings](promise-rebuilt-site-takes-new-folders-word.md)
- [A recovery took nodes of the last release for absent](promise-recovery-takes-nodes-of-last-release-for-absent.md)
- [A new address took effect before the node listened there](promise-rejoin-address-acts-at-once.md)
- [A node with a key newer than the backup was shut out of the rebuilt site](promise-rejoined-node-is-shut-out-of-rebuilt-site.md)
- [A repeated recovery stopped a site that served](promise-repeated-recovery-stops-site-that-serves.md)
- [The repeat of a removal removed a node that had joined since](promise-repeated-removal-removes-node-that-joined-since.md)
- [A restore of an idle paired site needed `--force`](promise-restore-of-idle-paired-site-needs-force.md)
- [A restore let in a link node that had confirmed its own removal](promise-restore-readmits-link-node-that-confirmed-its-own-removal.md)
- [A restore let in a removed voter that had kept its seat](promise-restore-readmits-removed-voter-that-kept-its-seat.md)
- [A second restore fenced flocks with their own term](promise-restore-twice-strands-flocks.md)
- [A restored site refused a hand-over while its own old host still wrote the flock](promise-restored-site-refuses-while-its-old-host-writes.md)
- [The upgrade stopped backups that are made with the public key](promise-upgrade-stops-backups-made-with-the-public-key.md)
- [Voters stayed in the racks that joined first](promise-voters-stay-in-one-rack.md)
- [A write waited for an election when the catalog's leader was paused](promise-write-waits-for-election-when-leader-is-paused.md)
- [Writes stop with no catalog and one storage node down](promise-writes-stop-without-catalog-and-one-storage-node.md) (open)
- [A restore must need no `--force` once every log is lost](restore-needs-no-force-once-every-log-is-lost.md)
- [`site backup` replaced a link or a pipe](wrong-backup-replaces-link-or-pipe.md)
- [The role `backup` is refused a chunked request](wrong-backup-role-is-refused-a-chunked-request.md)
- [A backup to standard output could not be restored](wrong-backup-to-standard-output-cannot-be-restored.md)
- [A restore left disks of different instants, and said nothing](wrong-catalog-restore-mixes-cuts.md)
- [Chunks showed as lost before a newer node had joined a recovered site](wrong-chunks-show-as-lost-before-newer-node-joins-recovered-site.md)
- [A copy failed with "no job" when its destination was restored](wrong-copy-fails-with-no-such-job-when-destination-is-restored.md)
- [The drain of the last voter with the catalog role failed](wrong-drain-of-last-catalog-role-voter-fails.md)
- [A drain succeeded when its node was removed by force](wrong-drain-succeeds-when-its-node-is-removed-by-force.md)
- [A lost node ousted its replacement](wrong-lost-node-newer-than-backup-ousts-its-replacement.md)
- [A node made an empty data folder in place of one that was away](wrong-node-makes-an-empty-data-folder-in-place-of-one-that-is-away.md)
- [`ok-to-stop` counted a voter with a stalled disk](wrong-ok-to-stop-counts-voter-with-stalled-disk.md)
- [`ok-to-stop` ignored a node that refused journals](wrong-ok-to-stop-ignores-node-that-refuses-journals.md)
- [`ok-to-stop` passed a host with running guests, if it showed as down](wrong-ok-to-stop-passes-host-that-shows-as-down.md)
- [`ok-to-stop` passed the only link node that the other site could dial](wrong-ok-to-stop-passes-last-link-node-that-can-be-dialled.md)
- [`ok-to-stop` passed the only link node that reached the other site](wrong-ok-to-stop-passes-last-link-node-with-a-route.md)
- [`ok-to-stop` passed nodes that must vouch](wrong-ok-to-stop-passes-nodes-that-must-vouch.md)
- [A site's only named node counted as up once its name was gone](wrong-only-named-node-counts-as-up.md)
- [A rebuilt site called a snapshot lost that unknown nodes held](wrong-rebuilt-site-calls-snapshot-on-unknown-nodes-lost.md)
- [`site recover` on a stopped node said that nothing was lost](wrong-recover-on-stopped-node-says-nothing-is-lost.md)
- [A recovered site calls lost chunks out of reach](wrong-recovered-site-calls-lost-chunks-out-of-reach.md)
- [After an outage of the catalog, `status` blamed a link node](wrong-recovered-site-says-node-cannot-reach-storage.md)
- [After `site recover`, a disk lost its journal without a word](wrong-recovery-drops-lost-journal-in-silence.md)
- [`site recover` on the only link node advises commands that need one](wrong-recovery-of-only-link-node-advises-commands-that-need-it.md)
- [A recovery that was repeated on another node said that nothing was lost](wrong-recovery-repeated-on-another-node-says-nothing-is-lost.md)
- [A recovery says that a renumbered node has the link role](wrong-recovery-says-renumbered-node-has-link-role.md)
- [The repeat of a failed recovery said that nothing was lost](wrong-repeat-of-failed-recovery-says-nothing-is-lost.md)
- [Repeating `node join` reset the rack and other options](wrong-repeated-join-resets-options-that-were-left-out.md)
- [After an upgrade, a restore forgot the nodes that were newer than its backup](wrong-restore-after-upgrade-forgets-newer-nodes.md)
- [A restore did not name a dropped snapshot whose name was reused](wrong-restore-omits-dropped-snapshot-of-reused-name.md)
- [After a restore, `status` advised removing a sound flock](wrong-restore-tells-operator-to-remove-a-sound-flock.md)
- [A restored disk had a later flushed write without an earlier one](wrong-restored-disk-lacks-earlier-sector-write.md)
- [A restored site called a snapshot on newer nodes lost](wrong-restored-site-calls-snapshot-on-newer-nodes-lost.md)
- [A second restore unmarked a flock whose disks were of different instants](wrong-second-restore-unmarks-mixed-flock.md)
- [A second `site init` replaced the first site's authority file](wrong-second-site-init-replaces-first-sites-authority.md)
- [A repeated `site init` ignored a new rack, weight or file](wrong-site-init-ignores-new-rack-and-config.md)
- [A restored flock pinned chunks that had been collected](wrong-snapshot-after-restore-unreadable.md)
- [After a restore, a sound snapshot counts as damaged](wrong-sound-snapshot-borrows-lost-profile-after-restore.md)
- [A leader with a stalled disk kept its followers](wrong-stalled-leader-makes-healthy-nodes-down.md)
- [A node with a dead disk counted as healthy](wrong-status-healthy-with-dead-disk.md)
- [`status` said `ok` while reads stalled](wrong-status-ok-while-reads-stall.md)
- [`status` was ok while several nodes' names did not resolve](wrong-status-omits-nodes-whose-names-are-gone.md)
- [Several nodes whose names were gone counted as up](wrong-two-nodes-whose-names-are-gone-count-as-up.md)
- [A node of another release was called down](wrong-upgraded-node-is-called-down.md)
- [A voter that was called lost answered reads from its old records](wrong-voter-that-was-called-lost-answers-from-old-records.md)

## Moves

- [A move held all its kernels in a link node's memory](crash-move-holds-all-kernels-in-link-nodes-memory.md)
- [A run of the checker ended before it had dealt each fault](flaky-checker-runs-out-of-time.md)
- [A map's top page crossed before a case's salvage](flaky-maps-top-page-crosses-before-a-salvage.md)
- [The pacer kept a long queue after its partner changed](flaky-pacer-keeps-a-queue-after-its-partner-changes.md)
- [The pacer took a burst after a stall for a faster link](flaky-pacer-takes-a-burst-after-a-stall-for-a-faster-link.md)
- [A port that the kernel picked was free for TCP alone](flaky-port-is-free-for-tcp-alone.md)
- [A read failed although its second look had found the chunk](flaky-read-drops-the-copy-that-its-second-look-found.md)
- [Guests' reads flood a link as it heals](flaky-reads-flood-a-link-that-heals.md)
- [A restarted sender's first pieces crossed twice](flaky-restarted-sender-sends-pieces-twice.md)
- [A seed of the simulation had two traces](flaky-simulation-depends-on-addresses.md)
- [A slow basis was done without](flaky-slow-basis-is-done-without.md)
- [Two moves missed their limit by a hair](flaky-two-moves-miss-their-limit-by-a-hair.md)
- [With a node down, an arrival is mended one disk at a time](hang-arrival-is-mended-one-disk-at-a-time-with-a-node-down.md)
- [An arrival was not mended while a storage node of its destination was down](hang-arrival-is-not-mended-with-a-node-down.md)
- [An arrived copy of a deleted flock never ended](hang-arrived-copy-of-deleted-flock-never-ends.md)
- [An arriving disk stalled after its agent restarted](hang-arriving-disk-stalls-after-agent-restart.md)
- [With its source away, an arriving disk that had holes took no more writes](hang-arriving-disk-with-holes-takes-no-writes-with-link-cut.md)
- [An arriving flock waited for good for chunks that a third site had](hang-arriving-flock-is-never-mended-from-third-site.md)
- [A busy guest starved `salvage`](hang-busy-guest-starves-salvage.md)
- [A busy schedule took every place in `--jobs` from another](hang-busy-schedule-takes-every-job-place-from-another.md)
- [A copy between releases could not be cancelled](hang-cancel-of-copy-between-releases-never-ends.md)
- [Copies from a site that was down held up another's schedule](hang-copies-from-a-site-that-is-down-hold-up-anothers-schedule.md)
- [A copy did not commit while its clones were being replaced](hang-copy-never-commits-while-clones-come-and-go.md)
- [A guest that did not shut down held up other moves](hang-deaf-guest-holds-up-other-moves.md)
- [A flock ran nowhere if hosts filled during its move](hang-flock-runs-nowhere-if-hosts-fill-during-its-move.md)
- [A move that its source had forgotten never ended](hang-ghost-move-after-restore.md)
- [A flock had no home if its destination was restored to an earlier round at the hand-over](hang-hand-over-lacks-round-that-restored-destination-forgot.md)
- [A hand-over waited for a round that a cut link had left](hang-hand-over-waits-for-round-that-a-cut-link-left.md)
- [Holes from a lost third site held up an evacuation for good](hang-holes-of-lost-third-site-keep-need-for-good.md)
- [A link node that was cut off from its own site stalled moves to it](hang-link-node-cut-from-own-site.md)
- [A link node that reached its catalog but not its storage stalled arriving disks](hang-link-node-cut-from-storage-stalls-arriving-reads.md)
- [A link node without a route stalled the jobs that it ran](hang-link-node-loses-its-route-to-the-destination.md)
- [A link node without a route stalled a third of guests' reads](hang-link-node-loses-its-route-to-the-source.md)
- [A link node that restarted while the catalog was down stalled arriving disks](hang-link-node-restarted-in-catalog-outage-stalls-arriving-reads.md)
- [After a short cut of the link, a live move stood still for minutes](hang-live-move-after-short-link-cut.md)
- [A move from a site of two with one node down left the guests stopped](hang-move-from-site-of-two-with-one-down-leaves-the-guests-stopped.md)
- [A move never ends if its restored destination has forgotten taking the flock](hang-move-never-ends-if-restored-destination-forgot-taking-it.md)
- [A move left its flock at neither site](hang-move-strands-flock-at-neither-site.md)
- [A cut between one link node and one host stranded moved flocks](hang-move-strands-flock-if-one-link-node-cannot-reach-host.md)
- [A stalled move kept the copy that was deleted for it](hang-move-to-full-site-keeps-the-copy-that-was-deleted-for-it.md)
- [A move to a site of two with one node down stranded the flock](hang-move-to-site-of-two-with-one-down-strands-the-flock.md)
- [A move to a site whose hosts were in maintenance left the flock down](hang-move-to-site-with-hosts-in-maintenance.md)
- [A move without `--detach` waited for ever if its destination could not dial back](hang-move-waits-for-ever-on-one-way-link.md)
- [A move must neither wait for a profile nor drop it](hang-move-waits-for-profile-on-given-up-node.md)
- [A move waited for a round that its restored destination had forgotten](hang-move-waits-for-round-that-restored-destination-forgot.md)
- [A restored source waited for good for a round that its destination had passed](hang-move-waits-for-round-that-restored-source-forgot.md)
- [Moves were refused after the clocks had been ahead for a week](hang-moves-refused-after-clocks-were-ahead-for-a-week.md)
- [Link nodes on either side of midnight filled a snapshot quota](hang-one-skewed-link-node-ends-pruning-and-protection.md)
- [With its source down, an arriving disk could not read its own writes](hang-own-writes-unreadable-while-source-is-down.md)
- [A restored site's refusal waited for a cancelled move between two other sites](hang-refusal-waits-for-cancelled-move-to-third-site.md)
- [After a restore, a flock whose move had been refused was a copy at both sites](hang-refused-move-strands-restored-flock.md)
- [A restored destination waited for a move that had ended](hang-restored-destination-awaits-ended-move.md)
- [A restored move waits for ever for a destination that took it long ago](hang-restored-move-was-long-since-taken.md)
- [A restored site with a node down waited for others' holes](hang-restored-site-with-node-down-waits-for-others-holes.md)
- [With the link cut, very many scattered writes stalled an arriving disk](hang-scattered-writes-stall-arriving-disk.md)
- [Scheduled copies were refused after the clocks had been ahead](hang-schedule-refused-after-clocks-are-corrected.md)
- [A schedule was stuck on the copy of a damaged snapshot](hang-schedule-stuck-on-damaged-snapshot.md)
- [A schedule took every place in `--jobs` from an evacuation](hang-schedule-takes-every-job-place-from-evacuation.md)
- [A second salvage took memory and time by the disk's size](hang-second-salvage-of-large-disk-takes-gigabytes.md)
- [A site of three nodes could not replace its only link node](hang-site-of-three-nodes-cannot-replace-its-link-node.md)
- [The manual had no way to replace a site's only link node](hang-site-that-loses-its-only-link-node-takes-no-other.md)
- [A source's link node that was cut off from its own site stalled guests' reads](hang-source-link-node-cut-from-own-site.md)
- [A copy that had finished unheard could not be cancelled](hang-stalled-copy-that-ended-there-cannot-be-cancelled.md)
- [A standby chose a snapshot that could never arrive](hang-standby-prefers-copy-that-will-never-arrive.md)
- [`stop` of an arriving flock waited for a cut link](hang-stop-of-arriving-flock-waits-for-cut-link.md)
- [A stopped flock with an old damaged snapshot was never copied](hang-stopped-flock-with-old-damaged-snapshot-is-never-copied.md)
- [A copy with 1,000 clones could not commit](hang-thousand-clones-block-the-copys-commit.md)
- [Guests of an arriving flock stall while only one site has left 0.5.0](hang-upgrade-stalls-arriving-flock.md)
- [A vain pass over large holes hid a source that had returned](hang-vain-pass-over-large-holes-hides-returned-source.md)
- [Waves that outlasted the interval never began a copy](hang-waves-that-outlast-the-interval-never-begin-a-copy.md)
- [Writes to an arriving disk stalled with one node down](hang-writes-to-arriving-disk-stall-with-one-node-down.md)
- [Writes to an arriving disk stalled at every fold with two storage nodes down](hang-writes-to-arriving-disk-stall-with-two-nodes-down.md)
- [Writes waited for the top page of an arriving disk](hang-writes-wait-for-top-page-of-arriving-disk.md)
- [A caller could have a copy called done that never arrived](leak-copy-called-done-pins-its-data-for-good.md)
- [A copy that a cancel ended as done stayed pinned](leak-copy-ended-as-done-is-pinned-for-good-after-restore.md)
- [Changing a flock's priority deleted its history](loss-changing-priority-resets-retention.md)
- [A clock that was behind cost a real day its snapshot](loss-clock-behind-takes-a-real-days-place.md)
- [A copy back reshaped a whole snapshot under its backup](loss-copy-back-reshapes-whole-snapshot-under-its-backup.md)
- [A failover passed over a whole copy whose wave waited for others](loss-failover-passes-over-whole-copy-in-slow-wave.md)
- [A first source freed what a third site was fetching](loss-first-source-frees-what-third-site-fetches-once-middle-is-restored.md)
- [A given-up site's holes were kept only for the last snapshot sent](loss-given-up-sites-holes-are-kept-only-for-the-last-snapshot-sent.md)
- [A hand-over deleted the copies that gave a passing read error](loss-hand-over-deletes-copies-that-gave-read-errors.md)
- [A hole over compacted blocks never filled](loss-hole-over-compacted-blocks-never-fills.md)
- [`--keep-within` pruned a state that skipped turns stood for](loss-keep-within-prunes-state-that-idle-turns-stood-for.md)
- [Skewed link nodes shortened `--keep-within`](loss-keep-within-shrinks-with-skewed-link-nodes.md)
- [A move after a restore let the schedule prune the lost work](loss-move-after-restore-prunes-lost-work.md)
- [A move deleted the snapshot that a copy had confirmed](loss-move-deletes-snapshot-that-copy-confirmed.md)
- [Rules that 0.9.0 narrowed pruned a former standby's history](loss-move-prunes-by-rules-that-last-release-narrowed.md)
- [A move pruned a former standby's history unasked](loss-move-prunes-former-standbys-history-unasked.md)
- [`move` returned before a slow link had brought its changed pages](loss-move-returns-before-slow-link-brings-its-changed-pages.md)
- [`move` returned without its changed pages after a short cut](loss-move-returns-without-its-changed-pages-after-a-short-cut.md)
- [An old backup took back a flock that had moved](loss-old-backup-takes-back-a-moved-flock.md)
- [A link node of 0.6.0 cancelled a copy under its clones](loss-old-link-node-cancels-copy-under-clones.md)
- [A passing read error deleted every copy](loss-passing-read-error-deletes-every-copy.md)
- [A promotion pruned what the old home's later rules had kept](loss-promotion-prunes-what-old-homes-later-rules-kept.md)
- [`protect` pruned the standby unasked if the home had no history](loss-protect-prunes-standby-unasked-if-home-has-no-history.md)
- [`protect` behind a cut link pruned the standby unasked](loss-protect-with-link-cut-prunes-standby-unasked.md)
- [`snapshot` and then `prune` deleted the only sound snapshot](loss-prune-counts-new-snapshot-of-damaged-state.md)
- [`prune` deleted writes whose copy had never crossed](loss-prune-deletes-writes-of-copy-that-never-crossed.md)
- [`prune` deleted what the schedule kept](loss-prune-for-the-others-deletes-schedules-history.md)
- [`prune` kept a damaged snapshot and deleted the sound one](loss-prune-keeps-damaged-snapshot-instead-of-sound-one.md)
- [`prune` took a new snapshot for examined, by its name](loss-prune-trusts-reused-snapshot-name.md)
- [A recorded step pruned days from before a restart](loss-recorded-clock-step-prunes-days-from-before-a-restart.md)
- [A refused hand-over brought back holes that could no longer fill](loss-refused-hand-over-brings-back-holes-that-can-no-longer-fill.md)
- [A refused `rm` deleted the flock later](loss-refused-rm-acts-later.md)
- [A restore brought back holes that could no longer fill](loss-restore-brings-back-holes-that-can-no-longer-fill.md)
- [A restored site deleted a locked copy that was arriving in the backup](loss-restore-deletes-locked-copy-that-was-arriving-in-backup.md)
- [A restore revived a flock that had moved on to a third site](loss-restore-revives-flock-that-moved-on.md)
- [A restored site stopped answering for holes that it had passed on](loss-restored-site-stops-answering-for-holes-that-it-passed-on.md)
- [A restored source swept what was filling holes](loss-restored-source-collects-what-salvaged-flock-is-fetching.md)
- [A restored source vouches for a late hand-over](loss-restored-source-vouches-for-late-hand-over.md)
- [Rules that 0.9.0 narrowed pruned a former standby after a move](loss-rules-that-last-release-narrowed-prune-former-standby.md)
- [A salvage gave up the template of a flock too](loss-salvage-gives-up-all-of-a-flock-from-a-template.md)
- [A salvage gave up unchanged blocks beyond 8 MiB of changed map](loss-salvage-gives-up-unchanged-blocks-beyond-8-mib-of-map.md)
- [A salvage gave up the unchanged blocks of a clone's clone](loss-salvage-gives-up-unchanged-blocks-of-a-clones-clone.md)
- [A salvage gave up unchanged blocks of a flock from a template](loss-salvage-gives-up-unchanged-blocks-of-flock-from-template.md)
- [A salvage gives up unchanged blocks once the destination has deleted the basis](loss-salvage-gives-up-unchanged-blocks-once-the-destination-deletes-the-basis.md) (open)
- [A salvage gave up unchanged blocks once the source lacked the basis](loss-salvage-gives-up-unchanged-blocks-once-the-source-lacks-the-basis.md)
- [A salvage made holes of blocks that 0.9.0 had joined](loss-salvage-makes-holes-of-blocks-that-last-release-joined.md)
- [A salvage made holes of blocks under leaves that never came](loss-salvage-makes-holes-of-blocks-under-missing-leaves.md)
- [A salvage made holes of blocks under a patch that never came](loss-salvage-makes-holes-of-blocks-under-missing-patch.md)
- [A salvage made holes of unchanged blocks between writes](loss-salvage-makes-holes-of-unchanged-blocks-between-writes.md)
- [A schedule cleared a move's snapshot that stood for saved writes](loss-schedule-clears-move-snapshot-that-stood-for-saved-writes.md)
- [A schedule pruned just after a restore](loss-schedule-prunes-before-restored-flock-is-confirmed.md)
- [A schedule pruned its last sound snapshot](loss-schedule-prunes-last-sound-snapshot.md)
- [A schedule pruned the standby's copies of work that a restore had lost](loss-schedule-prunes-newer-copies-after-restore.md)
- [A schedule pruned the snapshot that would have filled a salvaged clone](loss-schedule-prunes-what-fills-salvaged-holes.md)
- [A disk that was salvaged twice could keep a hole for good](loss-second-salvage-strands-a-rewritten-block.md)
- [A shorter interval agreed to narrower rules for a lost home](loss-shorter-interval-agrees-to-narrower-rules-for-lost-home.md)
- [A site freed what its own holes needed](loss-site-frees-what-its-own-holes-need-once-partner-is-restored.md)
- [The source collected a round that was still crossing](loss-source-collects-round-that-is-still-crossing.md)
- [A source dropped the only copy when it heard of a salvage](loss-source-drops-only-copy-when-it-hears-of-salvage.md)
- [A flock whose source was lost while it arrived could not be used](loss-source-lost-while-flock-arrives.md)
- [A source that was paired again freed what was still arriving](loss-source-paired-again-frees-what-is-still-arriving.md)
- [A source that filled its own holes dropped what it had sent](loss-source-that-fills-its-holes-drops-what-it-sent.md)
- [Giving up a second source let the first free its data](loss-unpairing-second-source-lets-first-source-free-its-data.md)
- [An upgraded source dropped the need of an older salvage](loss-upgraded-source-drops-need-of-older-salvage.md)
- [An upgraded source filled its holes and dropped what it had sent](loss-upgraded-source-fills-its-holes-and-drops-what-it-sent.md)
- [A misdated snapshot took a real day's place](loss-wrong-date-takes-a-real-days-place.md)
- [A block that had arrived waited on somebody else's read](promise-arrived-block-waits-on-anothers-read.md)
- [Blocks in a disk that only the destination holds cross again](promise-blocks-that-only-the-destination-holds-cross-again.md) (open)
- [A copy stayed `cancelled` at its source and `done` at its destination](promise-cancel-under-clone-with-link-cut.md)
- [A late offer brought back a deleted flock](promise-cancelled-copy-revives-deleted-flock.md)
- [A cancelled move went on crossing](promise-cancelled-move-goes-on-crossing.md)
- [A cancelled move leaves its destination past the disk quota](promise-cancelled-move-leaves-destination-past-disk-quota.md)
- [A cancelled move left its flock down while hosts were in maintenance](promise-cancelled-move-stays-down-in-maintenance.md)
- [A move with `--when complete` failed when its destination filled](promise-complete-move-fails-when-site-fills.md)
- [A connection broke a second after the link had healed](promise-connection-breaks-just-after-link-heals.md)
- [A copy did not mend a damaged snapshot whose map had another shape](promise-copy-does-not-mend-reshaped-snapshot.md)
- [A copy fetched its deleted basis, past the link's cap](promise-copy-fetches-deleted-basis-past-the-cap.md)
- [A copy fetched a deleted lender, past the link's cap](promise-copy-fetches-deleted-lender-past-the-cap.md)
- [A copy failed because an earlier one was cancelled](promise-copy-retried-across-cut-link-fails.md)
- [A copy whose room went while it queued left its snapshot](promise-copy-that-stops-fitting-in-the-queue-leaves-snapshot.md)
- [A copy that was refused for lack of room left its snapshot](promise-copy-to-full-site-leaves-snapshots.md)
- [A copy to a site that is lost for good keeps its data](promise-copy-to-lost-site-keeps-its-data.md)
- [A live move's pause has no bound once the flock is handed over](promise-cut-after-hand-over-overruns-pause.md) (open)
- [A cut link during its rounds fails a move with `--max-pause`](promise-cut-link-counts-in-bounded-moves-round.md)
- [A disk could not be added just after a cancelled live move](promise-disk-add-after-cancelled-live-move.md)
- [A drain takes the room that a move has reserved](promise-drain-takes-room-reserved-for-arriving-flock.md)
- [`move --dry-run` passed options that the move refused](promise-dry-run-passes-a-refused-move.md)
- [The export of a stopped, arriving flock was refused](promise-export-of-stopped-arriving-flock-is-refused.md)
- [A failed job printed no `code`](promise-failed-job-json-has-no-code.md)
- [Failed turns left records without bound](promise-failed-turns-leave-records-without-bound.md)
- [A flock in waves never outran the link](promise-flock-in-waves-never-outruns-the-link.md)
- [With a host down, `--when complete --max-pause` failed despite `--force`](promise-forced-bounded-move-needs-dead-host.md)
- [`move --force --when complete` needed a dead host](promise-forced-complete-move-needs-dead-host.md)
- [A forced move asked twice, and overran `--within`](promise-forced-move-asks-twice-and-overruns-within.md)
- [`stop --force --timeout` overrode no job](promise-forced-stop-with-timeout-waits-for-job.md)
- [Giving up a move ended the flock's schedule](promise-giving-up-a-move-ends-the-schedule.md)
- [Guesses went on crossing after everything was deleted](promise-guesses-go-on-crossing-after-all-is-deleted.md)
- [Guests' reads crossed the link twice](promise-guest-reads-cross-twice.md) (open)
- [A hand-over sent pages that the destination held](promise-hand-over-sends-pages-that-the-destination-holds.md)
- [Blocks that the destination holds in another order crossed again](promise-held-blocks-cross-again.md)
- [A move of high priority got one link node's share](promise-high-priority-gets-one-link-nodes-share.md)
- [Random moves and salvages among three sites must leave no hole](promise-holes-fill-after-random-moves-and-salvages.md)
- [Holes that 0.8.0 had passed on never filled through the site between](promise-holes-that-last-release-passed-on-never-fill.md)
- [A late first offer reopened a move that a restored site had forgotten](promise-late-first-offer-reopens-move-that-restored-site-forgot.md)
- [A late offer made a restored site take a hand-over twice](promise-late-offer-makes-restored-site-take-hand-over-twice.md)
- [A live move failed if a link node died while its kernel was crossing](promise-live-move-fails-if-link-node-dies-under-its-kernel.md)
- [`move --live --when complete` paused guests on an old forecast, and failed](promise-live-move-pauses-on-stale-disk-forecast.md)
- [A lost site kept space and jobs for ever](promise-lost-site-keeps-space-and-jobs-for-ever.md)
- [Mending an arrival fetched each chunk from every paired site](promise-mending-an-arrival-fetches-from-every-partner.md)
- [Mending an arrival ignores the link's cap](promise-mending-an-arrival-ignores-the-cap.md)
- [During an upgrade, a move without `--detach` failed after 25 s](promise-move-fails-instead-of-waiting-for-upgrade.md)
- [A move fails if its destination fills during the boot set or the last changes](promise-move-fails-when-site-fills-near-its-stop.md)
- [Scattered writes were admitted without room](promise-move-of-scattered-writes-is-admitted-without-room.md)
- [A move that was stalled on a full site flooded the link](promise-move-stalled-on-full-site-floods-the-link.md)
- [A move took a flock that had been restored to a damaged snapshot](promise-move-takes-flock-restored-to-damaged-snapshot.md)
- [A move that had waited was admitted by its old size](promise-move-that-waited-is-admitted-by-its-old-size.md)
- [Write-zeroes with `NO_HOLE` set no space aside](promise-no-hole-sets-no-space-aside.md)
- [Over a one-way link, an old home on 0.6.0 was never fenced](promise-one-way-link-never-fences-last-release.md)
- [A partner that was down never followed a site to its new machine](promise-partner-that-was-down-never-follows-moved-site.md)
- [A plan's priority did not reach its copies](promise-plans-priority-does-not-reach-its-copy.md)
- [A project that had been set to `none` never borrowed a schedule](promise-project-set-to-none-never-borrows-a-schedule.md)
- [A queued copy was admitted by a basis that was gone](promise-queued-copy-is-admitted-by-a-basis-that-is-gone.md)
- [A copy that queued for a site too full for it left its snapshot](promise-queued-copy-to-full-site-leaves-snapshot.md)
- [A queued move stopped its flock's schedule](promise-queued-move-stops-the-schedule.md)
- [The queue of copies failed a move with `--max-pause`](promise-queued-rounds-fail-bounded-move.md)
- [A refused copy of an arriving flock left its snapshot](promise-refused-copy-of-arriving-flock-leaves-snapshot.md)
- [A refused `launch` ended a waiting copy](promise-refused-launch-ends-waiting-copy.md)
- [A refused move filled its destination](promise-refused-move-fills-the-destination.md)
- [A refused `stop` ended a waiting copy](promise-refused-stop-ends-waiting-copy.md)
- [A restored site never pruned one of a schedule's copies](promise-restored-site-keeps-scheduled-copy-for-good.md)
- [A restored site refused a hand-over that it had taken, and the source ran the flock beside a third site](promise-restored-site-refuses-hand-over-that-it-took.md)
- [A site restored from before a move refused its hand-over, and the source ran the flock beside a third site](promise-restored-site-refuses-move-that-it-forgot.md)
- [A restored site refused a hand-over while its own onward one was on its way](promise-restored-site-refuses-while-onward-hand-over-is-late.md)
- [A restored site took a hand-over twice, and ran a flock that it had moved on](promise-restored-site-takes-hand-over-twice.md)
- [After a move to the standby, copies went to a site that the flock had left earlier](promise-schedule-copies-to-site-that-the-flock-left-earlier.md)
- [A short cut ended the slowing of busy guests, and so failed their move](promise-short-cut-ends-slowing-and-fails-bounded-move.md)
- [A short cut of the link failed a move with `--max-pause`](promise-short-link-cut-fails-bounded-move.md)
- [A burst of writes during the shutdown overran `--max-pause`](promise-shutdown-burst-overruns-pause.md)
- [A site with one big node admitted a move that could not fit](promise-site-with-one-big-node-admits-move-that-cannot-fit.md)
- [A small copy waited a minute behind what a faster link had asked for](promise-small-copy-waits-behind-window-of-faster-link.md)
- [Small urgent copies left the link idle](promise-small-urgent-copies-leave-the-link-idle.md)
- [An outage of its source during its rounds fails a move with `--max-pause`](promise-sources-outage-counts-in-bounded-moves-round.md)
- [An open copy kept deleted snapshots](promise-stalled-copy-keeps-deleted-snapshots.md)
- [A move handed over across a cut link after a takeover](promise-takeover-hands-over-across-cut-link.md)
- [A transfer starved beside a flow that keeps the queue full](promise-transfer-starves-beside-full-queue.md)
- [Holes that could not fill kept other deleted flocks](promise-unfillable-holes-keep-other-deleted-flocks.md)
- [An urgent small copy waited minutes after the link slowed](promise-urgent-small-copy-waits-minutes-after-link-slows.md)
- [`--within` kept guests down for a whole round](promise-within-keeps-guests-down-for-a-whole-round.md)
- [A boot set was reported late, or although it had not come](wrong-boot-set-is-reported-late-among-many-moves.md)
- [`bytes_remaining` fell to nothing while data was missing](wrong-bytes-remaining-falls-to-nothing.md)
- [A cancelled copy later showed as `done`](wrong-cancel-undone.md)
- [A cancelled move was `done` at a destination that was promoted meanwhile](wrong-cancelled-move-is-done-at-promoted-destination.md)
- [Among many transfers, a copy did not say that a clone depended on its source](wrong-clone-among-many-copies-seems-not-to-need-its-source.md)
- [A third site with a copy heard nothing once the flock had moved](wrong-copy-at-third-site-hears-nothing-after-move.md)
- [A copy was done at its destination and cancelled at its source](wrong-copy-is-done-there-and-cancelled-here.md)
- [The copy of an ended schedule showed as stalled for minutes](wrong-copy-of-ended-schedule-stays-stalled-among-many-jobs.md)
- [A schedule pruned one of its old snapshots as soon as `copy` brought it back](wrong-copy-of-scheduled-snapshot-is-done-and-gone.md)
- [A destination listed no damage when its source lost a chunk of a moved flock](wrong-destination-never-names-chunk-lost-during-move.md)
- [`downtime_s` was off by the skew between link nodes](wrong-downtime-is-off-by-skew-of-link-nodes.md)
- [Downtime left out a stop that a cut link had undone](wrong-downtime-leaves-out-stop-that-a-cut-link-undid.md)
- [An evacuation was done while holes still needed the site](wrong-evacuation-is-done-while-holes-need-the-site.md)
- [An evacuation was done while 0.8.0's holes needed the site](wrong-evacuation-is-done-while-older-holes-need-the-site.md)
- [A failed move was `unknown`, and advised unpairing a source that answered](wrong-failed-move-advises-unpairing-a-source-that-answers.md)
- [A failed move started VMs that `stop --force` had ended](wrong-failed-move-relaunches-flock-stopped-by-force.md)
- [A failed scheduled snapshot raised no alert](wrong-failed-scheduled-snapshot-raises-no-alert.md)
- [`status` called a failing schedule well during each try](wrong-failing-schedule-looks-well-during-retry.md)
- [A finished copy was cancelled just after a cut](wrong-finished-copy-is-cancelled-before-it-stalls.md)
- [A copy that had been shown as done could still be cancelled](wrong-finished-copy-is-cancelled.md)
- [An idle flock's copy aged by hours at its first change](wrong-idle-flocks-copy-ages-by-hours-at-its-first-change.md)
- [An idle flock's schedule stayed failing after its copy arrived](wrong-idle-flocks-schedule-stays-failing-after-its-copy-arrived.md)
- [A job blamed the link when the other site's release refused its requests](wrong-job-blames-the-link-for-a-release-that-refuses.md)
- [A job that was cancelled at its destination with the link cut could end differently at its source](wrong-job-ends-differently-at-its-two-sites.md)
- [Two `job limits` commands undid each other](wrong-job-limits-lose-a-change.md)
- [A late copy of a refused change to the site could act](wrong-late-change-to-site-acts.md)
- [A late offer could bring back a deleted snapshot](wrong-late-offer-revives-deleted-snapshot.md)
- [A job's `link_bytes` is low after link nodes die](wrong-link-bytes-are-low-after-link-nodes-die.md)
- [No alert fired for the flock of a failed move](wrong-no-alert-for-flock-of-failed-move.md)
- [One burst left an urgent flock last for good](wrong-one-burst-leaves-urgent-flock-last-for-good.md)
- [The page disagrees with `job ls` after a failover](wrong-page-disagrees-with-job-list.md)
- [The page said that nothing was left of a failed move whose flock was still arriving](wrong-page-shows-nothing-left-of-failed-move.md)
- [`pause_ms` left out the time for which the hand-over was held up](wrong-pause-leaves-out-held-up-hand-over.md)
- [`{"off": false}` ended a schedule](wrong-protect-with-off-false-ends-the-schedule.md)
- [`protection` named a copy that had been deleted](wrong-protection-reports-copy-deleted-before-protect.md)
- [A refused move showed as running for good after its destination's restore](wrong-refused-move-shows-as-running-after-restore.md)
- [A schedule forgot its failure while it tried again](wrong-schedule-forgets-its-failure-while-it-tries-again.md)
- [The source's web page overstated what had arrived of like disks](wrong-source-page-overstates-what-has-arrived.md)
- [`status` never listed an arriving copy that could not be whole](wrong-status-never-lists-arriving-copy-that-cannot-be-whole.md)
- [`status` said `ok` while a protected copy was late](wrong-status-ok-while-protected-copy-is-late.md)
- [`status` did not name a link node that had lost its route](wrong-status-omits-link-node-with-no-route.md)
- [A time in the hour that autumn repeats was put off by a day](wrong-time-in-repeated-hour-is-put-off-by-a-day.md)
- [An upgrade severed the transfers of a site that was once restored](wrong-upgrade-severs-transfers-of-once-restored-site.md)
- [A job that only waited did not show a cut link](wrong-waiting-job-hides-cut-link.md)
- [A waiting snapshot was cut again later](wrong-waiting-snapshot-is-cut-again-later.md)

## Guests

- [A guest with a network card died at its first reboot after a live move](crash-guest-that-moved-live-dies-at-its-reboot.md)
- [A host's agent aborted when it could not start a thread](crash-host-aborts-at-task-limit.md)
- [A node that wakes at its task limit aborts](crash-node-that-wakes-at-task-limit-aborts.md)
- [One VM with far too much memory killed every host's agent](crash-vm-with-huge-memory-kills-every-host.md)
- [An agent came back before its guest had rebooted](flaky-agent-is-back-before-the-reboot.md)
- [A host that was back for a moment still counted as silent](flaky-host-that-is-briefly-back-stays-silent.md)
- [Killing a QEMU could fail as it died](flaky-kill-fails-for-a-dying-qemu.md)
- [A backslash in a domain's XML kept it from being destroyed](hang-backslash-in-domain-xml-keeps-guest-from-being-destroyed.md)
- [A link cut at launch left a BIOS guest unbooted for good](hang-bios-guest-never-boots-after-short-link-cut.md)
- [A move that is cancelled during its shut-down keeps guests down until `--timeout`](hang-cancelled-move-keeps-guests-down-until-timeout.md)
- [A comment in a domain's XML left a domain that no stop ended](hang-comment-in-domain-xml-leaves-domain-that-no-stop-ends.md)
- [A drain between hosts that were cut apart locked the flock](hang-drain-between-cut-hosts-locks-the-flock.md)
- [A drain held its flock when a waiting VM's new host died](hang-drain-holds-flock-when-waiting-vms-new-host-dies.md)
- [Drains and launches kept choosing a host that could not run the guest](hang-drain-keeps-choosing-host-that-cannot-run-guest.md)
- [Every drain of a hooked guest chose a host with no QEMU hook](hang-drain-keeps-choosing-host-without-qemu-hook.md)
- [A drain that meets a QEMU that is held up keeps the flock's lock](hang-drain-of-guest-whose-monitor-is-busy-locks-the-flock.md)
- [A drain gave a waiting VM back to its host, and nobody started it](hang-drain-returns-waiting-vm-and-never-starts-it.md)
- [A guest that was slow to freeze stayed frozen after a live move](hang-frozen-after-live-move.md)
- [A guest stayed frozen when its mark could not be written](hang-guest-stays-frozen-when-mark-is-not-written.md)
- [A guest that refused to freeze could never move live](hang-guest-that-refused-freeze-never-moves-live.md)
- [Guests stalled once their agent had another group](hang-guests-stall-once-agent-has-another-group.md)
- [A host that joined after the backup was given no VMs](hang-host-rejoined-after-restore-takes-no-vms.md)
- [A host that only a link node reached kept VMs that it could not serve](hang-host-that-only-a-link-node-reaches-keeps-its-vms.md)
- [VMs were placed on a host that the link node could not reach](hang-launch-goes-to-host-cut-from-leader.md)
- [A launch waits without end for a monitor that never dials](hang-launch-waits-for-monitor-that-never-dials.md) (open)
- [Leftover domains kept a restarted host from serving](hang-leftover-domains-keep-restarted-host-from-serving.md)
- [A libvirt guest cannot get past a salvaged hole](hang-libvirt-guest-cannot-get-past-a-hole.md) (open)
- [A libvirt guest got no disks once the run folder was emptied](hang-libvirt-guest-gets-no-disks-once-run-folder-is-emptied.md)
- [A lost boot profile kept a flock from moving](hang-lost-boot-profile-blocks-moves-for-good.md)
- [A lost route stalled a crowd of reads for longer](hang-lost-route-stalls-crowd-of-reads-for-longer.md)
- [A lost sector held up a launch, and VMs that did not need it](hang-lost-sector-holds-launch-and-unrelated-vms.md)
- [A QEMU named `kvm` was not known as QEMU](hang-qemu-named-kvm-is-not-known-as-qemu.md)
- [A QEMU behind a relay cannot write the last sector of a disk of an odd length](hang-relayed-qemu-cannot-write-last-sector-of-odd-disk.md) (open)
- [A resize froze a guest that was writing UEFI variables](hang-resize-freezes-guest-that-writes-uefi-variables.md)
- [`disk resize` froze a guest that had a read waiting](hang-resize-freezes-guest-with-waiting-read.md)
- [A resize holds the whole guest while storage is stopped](hang-resize-holds-guest-while-storage-is-stopped.md) (open)
- [Retries of one VM hold up its flock's schedule](hang-retries-of-one-vm-hold-up-its-flocks-schedule.md)
- [A short schedule kept `launch` from recovering a lost host's VMs](hang-schedule-starves-launch-after-host-loss.md)
- [A guest that slept through a live move never woke](hang-sleeping-guest-never-wakes-after-live-move.md)
- [A guest's slow thaw hook was run for ever](hang-slow-thaw-hook-is-run-for-ever.md)
- [A guest that is being slowed must run on if its agent dies](hang-slowed-guest-stays-stopped-when-agent-dies.md)
- [Snapshots failed for good after `launch --vm` overtook a stop](hang-snapshots-fail-after-launch-vm.md)
- [A stalled disk stopped all of its node's VMs](hang-stalled-disk-stops-its-nodes-vms.md)
- [`stop --timeout` never ended for a QEMU that had yet to answer a new agent](hang-stop-ignores-timeout-for-guest-whose-monitor-is-busy.md)
- [`stop` timed out for a domain that was suspended and then reset](hang-stop-leaves-suspended-and-reset-domain-paused.md)
- [`stop --timeout` does not end if the agent restarts during it beside a QEMU that is held up](hang-stop-never-ends-if-agent-restarts-beside-busy-monitor.md)
- [`stop --vm` of an arriving flock kept its lock until the link was back](hang-stop-vm-of-arriving-flock-locks-it.md)
- [A stop waited behind a launch that had no room](hang-stop-waits-behind-launch-with-no-room.md)
- [A copy of an arriving flock held up `stop` and `launch`](hang-waiting-copy-blocks-stop-and-launch.md)
- [A snapshot that waited for the link blocked `stop` and `launch`](hang-waiting-snapshot-blocks-stop-and-launch.md)
- [A comment in a domain's XML lifted its card's filter](leak-comment-in-domain-xml-lifts-address-filter.md)
- [A guest rebooted on a revoked network while its agent was down](leak-guest-reboots-on-revoked-network-while-agent-is-down.md)
- [A guest without a monitor rebooted onto a revoked network](leak-guest-without-monitor-reboots-on-revoked-network.md)
- [Hooks inherited the node's capabilities](leak-hook-inherits-nodes-capabilities.md)
- [A libvirt guest could dial the monitor of a domain that was starting](leak-libvirt-guest-dials-monitor-of-starting-domain.md)
- [A libvirt guest could reach the others' disks, monitors and addresses](leak-libvirt-guest-reaches-other-guests.md)
- [The agent's QEMU could read the node's key, and open other VMs' disks](leak-qemu-opens-nodes-key-and-other-disks.md)
- [A running guest kept addresses that its project had lost](leak-running-guest-keeps-addresses-it-has-lost.md)
- [A running guest stayed on a revoked network](leak-running-guest-stays-on-revoked-network.md)
- [An agent killed the guests of a container with the same run folder](loss-agent-kills-guest-of-container-with-same-run-folder.md)
- [A host must keep its guests when its run folder changes](loss-changed-run-folder-strands-guests.md)
- [A dead host used up the timeout of other hosts' guests](loss-dead-host-uses-up-other-guests-timeout.md)
- [A drain fenced a running guest that it took for unbegun](loss-drain-fences-running-guest-taken-for-unbegun.md)
- [An emptied run folder led to a second guest on the same disks](loss-emptied-run-folder-boots-second-guest.md)
- [A failed `launch` fenced a running guest](loss-failed-launch-fences-guest-that-waits-for-its-disks.md)
- [A failed launch killed a busy guest that 0.6.0 had started](loss-failed-launch-kills-busy-guest-of-last-release.md)
- [A failed launch killed a guest whose QEMU was held up](loss-failed-launch-kills-guest-whose-monitor-is-busy.md)
- [A failed `stop` booted a guest that was off, under a tool that was writing its disk](loss-failed-stop-boots-guest-under-a-writing-tool.md)
- [After a fence, `stop` did not wait for a hooked guest](loss-fence-forgets-guest-that-has-yet-to-dial.md)
- [A fence forgot an idle guest once a tool's QEMU had looked at its disk](loss-fence-forgets-idle-guest-after-an-appliance.md)
- [A fence forgot an idle guest once another client had flushed](loss-fence-forgets-idle-guest-after-onlookers-flush.md)
- [A tool's QEMU that dialled during a start hook passed for the guest at a fence](loss-fence-takes-start-hooks-appliance-for-the-guest.md)
- [A host from before a restore went on acknowledging writes](loss-fenced-host-writes-on-after-restore.md)
- [A forced stop with a timeout asked no guest whose agent was restarting](loss-forced-stop-asks-no-guest-while-agent-restarts.md)
- [A restart of libvirt cut a forced stop's timeout short](loss-forced-stop-cuts-shutdown-short-when-libvirt-restarts.md)
- [A guest that ended under an overlay was moved without it](loss-guest-that-ended-under-libvirt-overlay-is-moved.md)
- [Skipped turns called a copy fresh under a libvirt overlay](loss-idle-turns-call-copy-fresh-under-libvirt-overlay.md)
- [A large write was lost with its host and one storage node](loss-large-write-dies-with-its-host-and-one-node.md)
- [`launch` rebooted the guests of a host whose agent was restarting](loss-launch-takes-guest-from-restarting-host.md)
- [`launch` started a second copy of a guest on a full host](loss-launch-takes-running-guest-from-full-host.md)
- [A live move left a guest's writes in libvirt's overlay](loss-live-move-leaves-writes-in-libvirt-overlay.md)
- [A live move swapped a guest's local disk](loss-live-move-swaps-libvirt-guests-local-disk.md)
- [A move left a guest's writes in libvirt's overlay](loss-move-leaves-writes-in-libvirt-overlay.md)
- [A move left writes on a vhost-user disk behind](loss-move-leaves-writes-on-vhost-user-disk.md)
- [A host whose data folder had moved booted its guests a second time](loss-moved-data-folder-boots-second-guest.md)
- [A machine that took a host name from 0.6.0 gave out a retired socket](loss-older-host-name-admits-old-hypervisor.md)
- [One look decided whether an unheard host kept its guests](loss-one-look-at-unheard-host-restarts-its-vms.md)
- [A probe passed for the hypervisor that the agent had hung up on](loss-probe-lets-old-hypervisor-into-next-launch.md)
- [A relay on a terminal or behind filters counted as one client](loss-probe-through-filtered-relay-passes-for-the-guest.md)
- [A relay with several clients on one pipe counted as one client](loss-probe-through-piped-relay-passes-for-the-guest.md)
- [A probe through a relay that went by files passed for the guest](loss-probe-through-relay-by-files-passes-for-the-guest.md)
- [A probe through a relay passed for the guest](loss-probe-through-relay-passes-for-the-guest.md)
- [A QEMU hook that outlived its agent ran beside its next run, and both started a QEMU](loss-qemu-hook-overlaps-its-next-run.md)
- [A removed node killed the guests of the node that had its run folder](loss-removed-node-kills-successors-guests.md)
- [A machine that joined under a new name gave out a retired socket](loss-renamed-host-admits-old-hypervisor.md)
- [A restart left writes in an overlay behind](loss-restart-leaves-writes-in-libvirt-overlay.md)
- [A retry takes a running guest from a host that is up, and starts a second one](loss-retry-takes-running-guest-whose-hypervisor-is-silent.md)
- [A second client can pass for a guest whose hypervisor is not known](loss-second-client-passes-for-unknown-hypervisor.md)
- [After an upgrade, a plain move fenced a hooked guest that was slow to shut down](loss-slow-hooked-guest-is-fenced-after-upgrade.md)
- [A snapshot lacked the writes in libvirt's overlay](loss-snapshot-lacks-writes-in-libvirt-overlay.md)
- [A QEMU that does not answer must not pass the check of its disks](loss-snapshot-trusts-hooked-qemu-that-does-not-answer.md)
- [A start hook outlived its agent, and two guests wrote one disk](loss-start-hook-outlives-agent-and-boots-second-guest.md)
- [A start hook's child wrote to the next launch's disk](loss-start-hooks-child-outlives-forced-stop.md)
- [A start hook's guest left its writes in libvirt's overlay](loss-start-hooks-guest-leaves-writes-in-libvirt-overlay.md)
- [A look at its disk let `stop` fence a guest that was shutting down](loss-stop-fences-absent-guest-after-a-probe.md)
- [A QEMU that only read a disk passed for its hypervisor](loss-stop-fences-guest-after-a-read-only-appliance.md)
- [A guest that had obeyed a `stop` was booted again, and then fenced](loss-stop-fences-guest-of-rebooted-host.md)
- [A reader's exit let `stop` fence a guest behind a relay](loss-stop-fences-guest-once-an-earlier-reader-ends.md)
- [With no hooks, `stop` fenced an idle hypervisor 18 s after an agent's restart](loss-stop-fences-idle-client-without-hooks.md)
- [A plain `stop` did not wait for an idle guest after a fence and a restart](loss-stop-fences-idle-guest-after-fence-and-restart.md)
- [`stop` must wait for a hooked guest of the last release that has yet to dial](loss-stop-fences-upgraded-guest-after-a-probe.md)
- [`stop` must go by whether a hooked QEMU of the last release still runs](loss-stop-fences-upgraded-qemu-after-a-probe.md)
- [After an agent's restart, a plain stop under hooks fenced a guest that was shutting down](loss-stop-hook-is-not-awaited-after-agent-restart.md)
- [A stop hook's child outlived its `stop`, and destroyed the next launch's guest](loss-stop-hooks-child-kills-the-next-launch.md)
- [A daemon that a stop hook began outlived its `stop` and its agent](loss-stop-hooks-daemon-outlives-its-stop.md)
- [An agent's third restart killed a guest whose QEMU was held up](loss-third-agent-restart-kills-guest-whose-monitor-is-busy.md)
- [A live move lost the UEFI variables that were set meanwhile](loss-uefi-variables-in-live-move.md)
- [A live move lost UEFI variables that libvirt kept in a local file](loss-uefi-variables-in-local-nvram.md)
- [UEFI variables of another size were silently not kept](loss-uefi-variables-of-another-size.md)
- [A full site left a hole in the UEFI variables](loss-uefi-variables-on-full-site.md)
- [A drain during a live move lost UEFI variables](loss-uefi-variables-when-drain-meets-live-move.md)
- [An unknown client that dials again and leaves cleanly proves nothing](loss-unknown-client-that-came-back-passes-for-the-guest.md)
- [The QEMU hook destroyed a domain that was being restored](promise-agent-destroys-domain-being-restored.md)
- [An agent that restarts during a launch starts its VM ahead of its turn](promise-agent-restart-in-launch-ignores-after.md)
- [An agent's death in a live move broke `virsh save`](promise-agents-death-in-live-move-breaks-virsh-save.md)
- [A data disk that Parted had partitioned counted as bootable](promise-bios-boots-partitioned-data-disk.md)
- [With no `boot = true`, a BIOS guest stops at a data disk's unknown stub](promise-bios-guest-with-unnamed-boot-disk-stops-at-stub.md) (open)
- [A BIOS guest booted only from its first disk](promise-bios-skips-bootable-second-disk.md)
- [A BIOS guest could not be told which disk to boot](promise-bios-stops-at-unknown-stub.md)
- [A boot profile on a given-up node was dropped](promise-boot-profile-on-given-up-node-is-dropped.md)
- [A cancelled live move broke `virsh save`](promise-cancelled-live-move-breaks-virsh-save.md)
- [A change gave up on a slow stop](promise-change-gives-up-on-a-slow-stop.md)
- [A console loses its recent output when its log is shortened](promise-console-loses-recent-output-when-its-log-is-shortened.md)
- [A console types a repeated write again after a drain](promise-console-types-repeated-write-again-after-drain.md)
- [A cut between two steps starts `--force --timeout` again](promise-cut-between-steps-restarts-forced-timeout.md)
- [A passing disk error failed a libvirt guest's live move](promise-disk-error-fails-live-move-of-libvirt-guest.md)
- [A domain outlived its move when libvirt was restarting](promise-domain-outlives-forced-move.md)
- [A drain blamed the guests for a slow catalog](promise-drain-blames-guest-for-slow-catalog.md)
- [A drain blamed idle guests for a slow host](promise-drain-blames-idle-guest-for-slow-host.md)
- [A guest whose QEMU hook used `-drive` could not move live](promise-drain-fails-for-hook-that-uses-drive.md)
- [A drain guessed a BIOS guest's boot disk](promise-drain-guesses-boot-disk.md)
- [A drain that changed its runner failed if a VM was off](promise-drain-on-cut-off-runner-fails-for-a-vm-that-is-off.md)
- [With the link cut, a drain paused a guest of an arriving flock for 22 s](promise-drain-pauses-arriving-guest-past-its-bound.md)
- [A drain runs a VM that a failed launch left waiting](promise-drain-runs-vm-that-a-failed-launch-left-waiting.md)
- [A drain passed over a guest whose boot was put off](promise-drain-skips-guest-whose-boot-is-put-off.md)
- [A drain left a waiting VM stopped when its new host died](promise-drain-stops-waiting-vm-whose-new-host-dies.md)
- [A drain's last question had no bound](promise-drain-waits-for-silent-host-past-its-bound.md)
- [A failed stop left a guest off if its host was away](promise-failed-stop-leaves-guest-of-absent-host-off.md)
- [A failed `stop` left a hooked guest off while a reader had its disk open](promise-failed-stop-leaves-guest-off-beside-a-reader.md)
- [A failed stop left guests off after a node had restarted](promise-failed-stop-leaves-guests-off.md)
- [A `stop` that timed out ran a waiting VM, which snapshots then did not freeze](promise-failed-stop-runs-waiting-vm-unfrozen.md)
- [A fenced host booted its guests out of order](promise-fenced-host-boots-guests-out-of-order.md)
- [A forced stop booted a guest that had shut down, and then killed it](promise-forced-stop-boots-a-guest-that-obeyed.md)
- [A forced stop booted a guest again beside a reader](promise-forced-stop-boots-guest-beside-a-reader.md)
- [A forced stop that overrode another left later guests no time](promise-forced-stop-gives-later-guests-no-time.md)
- [`--force --timeout` gave a silent host only 10 s](promise-forced-stop-gives-up-on-a-short-cut.md)
- [`stop --force` left the guests of a stalled live move](promise-forced-stop-leaves-qemu-of-stalled-live-move.md)
- [A forced stop left QEMU running when the agent had no descriptors](promise-forced-stop-leaves-qemu-without-descriptors.md)
- [`--force --timeout` asked no guest whose host its runner could not reach](promise-forced-stop-on-cut-off-runner-asks-no-guest.md)
- [A forced stop waited for a libvirt that was down](promise-forced-stop-waits-for-absent-libvirt.md)
- [A snapshot with `freeze` skipped a guest whose sockets had gone](promise-freeze-snapshot-skips-guest-without-monitor.md)
- [A frozen guest waited for a cut link](promise-frozen-guest-waits-for-cut-link.md)
- [A full run folder kept hypervisors out](promise-full-socket-folder-refuses-hypervisors.md)
- [A hooked guest that was given up ran on](promise-given-up-hooked-guest-runs-on.md)
- [A guest behind a relay can be booted once too often](promise-guest-behind-relay-is-booted-once-too-often.md)
- [A guest from a template boots its seed disk](promise-guest-from-template-boots-its-seed-disk.md)
- [A guest that obeyed a failed `stop` unseen was not booted again](promise-guest-that-obeys-unseen-stays-off.md)
- [A guest waited for a piece that borrowed from itself](promise-guest-waits-for-piece-that-borrows-from-itself.md)
- [A QEMU that had lost its monitor outlived a forced stop](promise-guest-without-monitor-outlives-forced-stop.md)
- [A stop hook's hidden child outlived a killed `flockshift-hook`](promise-hidden-child-outlives-killed-keeper-of-stop-hook.md)
- [A hook's QEMU that waited for its disk was killed](promise-hooked-qemu-that-waits-for-its-disk-is-killed.md)
- [After a host's reboot, a VM ran before a guest that it comes after](promise-host-reboot-runs-vm-before-put-off-guest.md)
- [A host that was removed twice left its first guests running](promise-host-removed-twice-leaves-its-guest-running.md)
- [A host that restarts during a drain runs a waiting VM](promise-host-restart-in-drain-runs-waiting-vm.md)
- [A working host lost its guests if the leader also judged restarts](promise-host-that-only-the-leader-cannot-hear-loses-its-guests.md)
- [An idle guest of a few GiB could not move live](promise-idle-guest-of-a-few-gib-cannot-move-live.md)
- [An idle guest of a few GiB paused, and could not be drained](promise-idle-guest-of-a-few-gib-pauses-and-cannot-be-drained.md)
- [A libvirt guest ran at both sites if its latch was deleted](promise-latch-can-be-deleted-through-monitor.md)
- [A libvirt guest runs at both sites if its latch is taken apart](promise-latch-can-be-taken-apart-through-monitor.md) (open)
- [A libvirt guest that obeyed a failed stop late could stay off](promise-late-libvirt-guest-is-left-off.md)
- [A drain or live move forgot that a guest might still shut down](promise-late-shutdown-forgotten-by-live-move.md)
- [A guest under hooks that shut down late was never started again](promise-late-shutdown-under-hooks.md)
- [On a full site, the first `launch` after a host's death failed](promise-launch-after-host-loss-fails-on-full-site.md)
- [A `launch` for a dead host took the guests of a restarting one](promise-launch-for-dead-host-takes-guests-of-restarting-one.md)
- [`launch` left the old hooked guest running](promise-launch-leaves-old-hooked-guest-running.md)
- [A libvirt guest of an old machine type did not boot](promise-libvirt-guest-of-old-machine-type-does-not-boot.md)
- [A libvirt guest on a network of Open vSwitch did not boot](promise-libvirt-guest-on-switch-network-does-not-boot.md)
- [libvirt rejected a disk whose name was not ASCII](promise-libvirt-rejects-disk-name.md)
- [A restart of libvirt during a stop left the guest off](promise-libvirt-restart-in-stop-leaves-guest-off.md)
- [`libvirt` printed nothing if one VM was stopped](promise-libvirt-xml-refused-beside-stopped-vm.md)
- [A live move failed beside a VM that was owed a launch](promise-live-move-always-fails-beside-vm-that-is-owed-a-launch.md)
- [A live move landed on a host that had been called empty](promise-live-move-lands-on-drained-host.md)
- [A libvirt guest's live move failed after its agent's restart](promise-live-move-of-libvirt-guest-fails-after-agent-restart.md)
- [A live move that changed its runner failed if a VM was off](promise-live-move-on-cut-off-runner-fails-for-a-vm-that-is-off.md)
- [A live move resumed a suspended domain](promise-live-move-resumes-suspended-domain.md)
- [A live move resumed a restored domain that was suspended](promise-live-move-resumes-suspended-restored-domain.md)
- [A guest that landed on a draining host stayed there](promise-live-move-stays-on-draining-host.md)
- [`--max-pause` was ignored with a host down](promise-max-pause-ignored-with-host-down.md)
- [A move went to hosts whose firmware did not fit](promise-move-ignores-other-firmware.md)
- [A new bridge must not unplug running guests](promise-new-bridge-unplugs-running-guest.md)
- [Under QEMU 9 or later, a guest that outruns the link is not slowed](promise-newer-qemu-does-not-slow-a-fast-guest.md)
- [Under libvirt before 9.2, a guest stays paused after its agent restarts](promise-old-libvirts-guest-stays-paused-after-agent-restart.md) (open)
- [One VM that could start nowhere kept its flock down](promise-one-vm-that-cannot-start-keeps-its-flock-down.md)
- [An old domain ran on if libvirt returned after its agent](promise-ousted-domain-runs-on-if-libvirt-restarts.md)
- [An overridden `stop` booted guests again under a forced one](promise-overridden-stop-reboots-guests-of-forced-stop.md)
- [Reads waited half a minute when UDP stopped](promise-reads-stall-when-udp-stops.md)
- [After a host's reboot, a moved VM that had gained a disk ignored `after`](promise-reboot-ignores-after-once-disk-was-added.md)
- [A refused launch of one VM stopped all snapshots](promise-refused-launch-stops-snapshots.md)
- [A removed host left its guests running](promise-removed-host-leaves-its-guests-running.md)
- [A removed host left its hooked guests of 0.6.0 running](promise-removed-host-spares-hooked-guest-of-last-release.md)
- [`disk resize` froze a guest whose writes were queued behind its I/O limit](promise-resize-freezes-guest-under-io-limit.md)
- [A restarted agent killed the guests of a node with the same run folder](promise-restarted-agent-kills-its-neighbours-guests.md)
- [A restore dropped boot profiles that were whole](promise-restore-drops-intact-boot-profiles.md)
- [A hypervisor with no connection at the stop wrote into the next launch](promise-returning-hypervisor-is-second-writer.md)
- [Root's node booted no guest if it lay in a user's closed home](promise-roots-node-in-a-users-home-boots-no-guest.md)
- [A slow status hook was killed before its limit](promise-slow-status-hook-is-killed-early.md)
- [A slow thaw hook failed every snapshot](promise-slow-thaw-hook-fails-every-snapshot.md)
- [A snapshot was saved with a guest that was no longer frozen](promise-snapshot-is-saved-with-guest-no-longer-frozen.md)
- [A start hook outlived a host that was removed](promise-start-hook-outlives-removed-host.md)
- [Stops, snapshots and drains failed on a runner that was cut off from a host](promise-stop-and-snapshot-fail-on-cut-off-runner.md)
- [`stop` boots a destroyed guest after a fence and a restart](promise-stop-boots-destroyed-guest-after-fence-and-restart.md)
- [`stop` booted a destroyed guest that was launched since its agent's restart](promise-stop-boots-destroyed-guest-that-was-launched-since-restart.md)
- [`stop` failed for a fenced QEMU that had been destroyed](promise-stop-fails-and-boots-destroyed-fenced-guest.md)
- [`stop` fails for a hypervisor that had ended unseen](promise-stop-fails-for-hypervisor-that-ended-unseen.md)
- [`stop` fails once for an idle guest behind a relay](promise-stop-fails-for-idle-guest-behind-relay.md)
- [`stop` fails once for a QEMU that ended during the upgrade from 0.6.0](promise-stop-fails-for-qemu-that-ended-during-upgrade.md)
- [`stop` failed for a guest behind a relay that flushed but did not write](promise-stop-fails-for-relayed-guest-that-only-flushes.md)
- [A stop gave up at the second restart of an agent](promise-stop-gives-up-at-second-restart-of-agent.md)
- [A stop hook outlived its agent, and went on pressing the power button](promise-stop-hook-outlives-agent.md)
- [`stop` lost the order of `after` across a stopped VM](promise-stop-order-lost-across-stopped-vm.md)
- [A `stop` that fails for a silent host still ends a waiting copy](promise-stop-refused-for-silent-host-ends-waiting-copy.md)
- [`stop` waited for a monitor that had connected during the start hook](promise-stop-waits-for-start-hooks-sidecar.md)
- [A stopped `--disks-only` flock was booted after a move](promise-stopped-disks-only-flock-boots-after-move.md)
- [A storm of launches fought over one record](promise-storm-of-launches-fights-over-one-record.md)
- [A `--disks-only` VM that runs through the upgrade gets a new URI](promise-upgrade-changes-every-disk-uri.md)
- [A guest that obeyed a failed `stop` stays off if its host was upgraded meanwhile](promise-upgrade-in-failed-stop-leaves-guest-off.md)
- [A guest of 0.8.0 with `freeze` and a card could not move live](promise-upgraded-guest-with-freeze-and-card-cannot-move-live.md)
- [`virsh save` fails just after an agent's restart](promise-virsh-save-fails-after-agent-restart.md) (open)
- [`vm add` grew a flock past the size that can move](promise-vm-add-passes-the-disk-limit.md)
- [`vm rm` dropped the start order of the other VMs](promise-vm-rm-drops-start-order-of-the-others.md)
- [A VM ran before a guest that it comes after](promise-vm-runs-before-the-put-off-guest-it-comes-after.md)
- [A VM with `freeze` and a network card never booted](promise-vm-with-freeze-and-a-card-never-boots.md)
- [A waiting launch booted a guest that had powered off](promise-waiting-launch-reboots-guest-that-powered-off.md)
- [A waiting VM with `freeze` failed every snapshot](promise-waiting-vm-with-freeze-fails-every-snapshot.md)
- [VMs that wait for a put-off guest must keep their order](promise-waiting-vms-lose-their-order.md)
- [`--within` waited for the boot set past its deadline](promise-within-waits-for-boot-set.md)
- [A test saw `virsh resume` succeed at a live move's destination](virsh-resumed-a-domain-whose-hand-over-had-arrived.md)
- [An agent forgot that a guest had powered off](wrong-agent-forgets-that-guest-powered-off.md)
- [An agent's restart booted a hooked guest that had powered off](wrong-agent-restart-boots-hooked-guest-that-powered-off.md)
- [A restarted agent forgot that a guest was ready](wrong-agent-restart-forgets-that-guest-was-ready.md)
- [An agent's restart during a launch left its VMs off](wrong-agent-restart-in-a-launch-leaves-vm-off.md)
- [An arrive hook that was killed counted as having worked](wrong-arrive-hook-is-killed-in-silence.md)
- [A clean boot after a live move reported lost memory](wrong-clean-boot-after-live-move-reports-lost-memory.md)
- [A console skips bytes when its log is shortened](wrong-console-skips-bytes-when-its-log-is-shortened.md)
- [`console --until` succeeds without typing its input](wrong-console-until-succeeds-without-typing-its-input.md)
- [A cut-off host answered reads with stale data](wrong-cut-off-host-reads-stale-data-after-restart.md)
- [A dead host's flocks showed as running](wrong-dead-hosts-flocks-show-as-running.md)
- [An added disk never reached a guest that was being resumed](wrong-disk-add-never-reaches-resumed-guest.md)
- [`disk add` succeeded for a guest that could not be given the disk](wrong-disk-add-succeeds-for-guest-without-monitor.md)
- [A drain blamed memory when its only other host was down](wrong-drain-blames-memory-for-host-that-is-down.md)
- [A drain booted another host's VM, and reported its memory lost](wrong-drain-boots-other-vm-and-reports-it-lost.md)
- [A drain during a live move failed with QEMU's own words](wrong-drain-during-live-move-gives-raw-error.md)
- [A drain's job failed if its flock had stopped meanwhile](wrong-drain-fails-for-flock-that-stopped-meanwhile.md)
- [`drain --wait` went by other hosts' drains](wrong-drain-reports-other-hosts-drain.md)
- [A drain reported success after losing its guest](wrong-drain-succeeds-with-guest-lost.md)
- [A dry run was ready for a guest whose move is always refused](wrong-evacuation-dry-run-is-ready-under-overlay.md)
- [A failed drain advised `--max-pause`](wrong-failed-drain-advises-max-pause.md)
- [A failed restart drops a VM that awaits its turn](wrong-failed-restart-drops-vm-that-awaits-its-turn.md)
- [A failed restart recorded the flock as stopped](wrong-failed-restart-records-flock-as-stopped.md)
- [A failed `stop` made a waiting VM forget whom it waits for](wrong-failed-stop-forgets-what-a-vm-waits-for.md)
- [A failed `stop` left a hooked guest off, and called it running](wrong-failed-stop-leaves-hooked-guest-off-as-running.md)
- [A failed stop left a socket refusing its clients](wrong-failed-stop-leaves-socket-refusing-clients.md)
- [A failover booted a guest that had powered itself off](wrong-failover-boots-guest-that-powered-off.md)
- [A failover left off a guest that had died before its agent restarted](wrong-failover-leaves-off-guest-that-died-before-agent-restarted.md)
- [A flock that was stopped on a full site stayed running](wrong-flock-stopped-on-full-site-stays-running.md)
- [The guests of a host that a forced move had fenced stayed `starting`](wrong-guest-of-fenced-host-stays-starting.md)
- [A guest that was booted again beside a reader could not stay off](wrong-guest-revived-beside-a-reader-cannot-power-off.md)
- [A guest that had lost its monitor booted again after its power-off](wrong-guest-without-monitor-boots-after-power-off.md)
- [A fenced host's hooked guest hung, and showed as `serving`](wrong-hooked-guest-of-fenced-host-hangs-as-serving.md)
- [An idle turn called a copy fresh while its guest wrote to an overlay](wrong-idle-turn-calls-copy-fresh-under-overlay.md)
- [A late report of a retired site stops a running flock](wrong-late-report-of-retired-site-stops-running-flock.md)
- [`launch` gives a hooked VM to a host without hooks](wrong-launch-goes-to-host-without-hooks.md)
- [`launch` started nothing for a hooked guest that had powered off under 0.6.0](wrong-launch-leaves-hooked-guest-of-last-release-off.md)
- [Under hooks, `launch` started nothing if the guest had gone after an agent's restart](wrong-launch-leaves-hooked-guest-off-after-agent-restart.md)
- [A libvirt guest did not get its UUID](wrong-libvirt-guest-does-not-get-its-uuid.md)
- [A live move called a sound host down](wrong-live-move-calls-sound-host-down.md)
- [A live move changed the generation id of a libvirt guest that 0.8.0 had started](wrong-live-move-changes-generation-id-of-upgraded-libvirt-guest.md)
- [A guest with two CPUs could not move to QEMU 10](wrong-live-move-to-newer-qemu-is-refused.md)
- [A long-dead host made a lone death a crowd](wrong-long-dead-host-makes-lone-death-a-crowd.md)
- [A move that overtook a stop's folds launched nothing](wrong-move-beside-folding-stop-launches-nothing.md)
- [A move booted a flock whose guests had all powered off](wrong-move-boots-flock-that-had-powered-off.md)
- [Under hooks, a move booted a VM that had powered itself off](wrong-move-boots-powered-off-vm-under-hooks.md)
- [A move booted a VM that had powered itself off](wrong-move-boots-powered-off-vm.md)
- [A move forgets a VM that is owed its start](wrong-move-forgets-vm-that-did-not-start.md)
- [A move booted a stopped VM that was owed a launch](wrong-move-keep-stopped-boots-vm-that-is-owed-a-launch.md)
- [A move stopped its guests for hosts that had no room](wrong-move-stops-guests-for-hosts-that-have-no-room.md)
- [Nodes behind one firewall all counted as up](wrong-node-that-only-dials-out-counts-as-up.md)
- [A host with a dead data disk counted as down](wrong-ok-to-stop-passes-host-with-dead-disk.md)
- [UEFI variables in a qcow2 file were stored undecoded](wrong-qcow2-firmware-vars-are-stored-undecoded.md)
- [A guest with many listeners never became ready](wrong-ready-test-misses-port-of-guest-with-many-listeners.md)
- [A rehearsal passed a flock whose copy lacked its running VM](wrong-rehearsal-passes-and-calls-running-flock-stopped.md)
- [A repeated `disk add` succeeded with its host dead](wrong-repeated-disk-add-succeeds-with-host-dead.md)
- [A restart forgot that a hooked guest was cut off](wrong-restart-forgets-cut-off-guest-and-launch-leaves-it-off.md)
- [A restart went to a host that could not start the guest](wrong-restart-goes-to-host-without-hooks.md)
- [One failed start left a VM down for good](wrong-restart-that-fails-leaves-vm-down-and-status-ok.md)
- [A restore leaves a hooked guest running if its agent was down](wrong-restore-leaves-hooked-guest-of-a-stopped-agent-running.md)
- [A restored catalog boots a VM by itself](wrong-restored-catalog-boots-vm-by-itself.md)
- [After a failed `stop`, a hooked guest was booted at every power-off](wrong-revived-guest-is-booted-at-every-power-off.md)
- [A saved and restored domain showed as off](wrong-saved-and-restored-domain-shows-as-off.md)
- [A second launch took a domain without disks for its guest](wrong-second-launch-takes-diskless-domain-for-its-guest.md)
- [`show` said to destroy a sound guest](wrong-show-says-to-destroy-a-sound-guest.md)
- [A start that failed after a host's reboot left `status` ok](wrong-start-that-fails-after-a-reboot-leaves-status-ok.md)
- [`status` forgot a VM that was given up once its flock moved](wrong-status-forgets-given-up-vm-when-its-flock-moves.md)
- [Status was ok with VMs left on a removed host](wrong-status-ok-with-vms-on-removed-host.md)
- [A VM that was stopped starts again by itself](wrong-stopped-vm-starts-again-by-itself.md)
- [An upgrade during a stop booted a guest that had shut down](wrong-upgrade-during-stop-boots-guest.md)
- [A VM that does not start after its host's reboot leaves `status` healthy](wrong-vm-that-does-not-start-after-reboot-leaves-status-ok.md)
- [A host that woke answered reads with stale data](wrong-woken-host-answers-read-with-stale-data.md)
- [A write to a second disk hid a fenced guest](wrong-write-to-second-disk-hides-fenced-guest.md)

## Disks

- [Following aborts the QEMU of a guest with an I/O thread](crash-follow-aborts-qemu-of-guest-with-iothread.md)
- [A handshake reads on after an error](crash-handshake-reads-on-after-an-error.md)
- [A boot outran the reading of its profile](flaky-boot-outruns-the-reading-of-its-profile.md)
- [A fold did not make up for those that gave way](flaky-fold-does-not-make-up-for-those-that-gave-way.md)
- [The simulation of hand-overs did not always replay](flaky-simulation-does-not-replay.md)
- [A bad sector in a folded part locked a journal](hang-bad-sector-in-folded-part-locks-a-journal.md)
- [A disk that 0.8.0 filled has no room for any fold](hang-disk-that-last-release-filled-has-no-room-for-any-fold.md) (open)
- [A drain never ended for a journal on its last resorts](hang-drain-never-ends-for-journal-on-last-resorts.md)
- [A lost chunk that an export missed was not fetched while a node was down](hang-export-does-not-fetch-lost-chunk-while-a-node-is-down.md)
- [An export waited for ever if its caller had locked the folder](hang-export-waits-for-lock-on-its-folder.md)
- [Folded journals filled a site for good](hang-folded-journals-fill-site-for-good.md)
- [Folds shared the last room, and none ended](hang-folds-share-the-last-room-and-none-ends.md)
- [Snapshots failed after bundles were taken apart](hang-idle-disk-fails-every-snapshot-after-unbundling.md)
- [An import that read only zeros was ended as idle](hang-import-of-long-zero-run-is-ended-as-idle.md)
- [Imports waited for a dead node after a disk was replaced](hang-import-waits-for-dead-node-after-a-disk-is-replaced.md)
- [An import hung with one node full and one dead](hang-import-with-one-full-and-one-dead-node.md)
- [Journals moved about without end in a full site](hang-journals-move-about-in-a-full-site.md)
- [Forty guests' short journals filled a nearly empty site](hang-many-guests-journals-fill-site.md)
- [Many small journals took the reserve](hang-many-small-journals-take-the-reserve.md)
- [Many written disks used up a node's descriptors](hang-many-written-disks-use-up-storage-descriptors.md)
- [A guest's own write could not be read beside a patch that had not come](hang-own-writes-beside-unarrived-patch-are-unreadable.md)
- [Reads stop when most voters of a small site are down](hang-reads-stop-when-most-voters-of-a-small-site-are-down.md) (open)
- [Importing again does not mend an arriving flock that was updated](hang-reimport-does-not-mend-an-arriving-update.md)
- [Short folded journals kept an empty site full](hang-short-folded-journals-keep-empty-site-full.md)
- [A site that 0.8.0 filled with journals stays full](hang-site-that-last-release-filled-with-journals-stays-full.md)
- [An old snapshot of a wide flock could not be used while its guests wrote](hang-snapshot-of-busy-wide-flock-cannot-be-used.md)
- [Writes stopped once one of two dead nodes was given up](hang-writes-stop-once-one-of-two-dead-nodes-is-given-up.md)
- [A hang-up left `qemu-nbd` locking an image](leak-hang-up-leaves-qemu-nbd-locking-the-image.md)
- [An import checks another file than QEMU reads](leak-import-checks-another-file-than-qemu-reads.md)
- [An import unpacked a private image for all to read](leak-import-unpacks-private-disk-for-all-to-read.md)
- [A customer's image could pull in a file of the operator's](leak-imported-image-pulls-in-a-file-from-outside-its-folder.md)
- [An image that was itself a link was followed out of its folder](leak-imported-link-pulls-in-a-file-from-outside-its-folder.md)
- [A killed export left hidden images for good](leak-killed-export-leaves-hidden-images.md)
- [An interrupted import left `qemu-nbd` locking an image](leak-one-ctrl-c-leaves-qemu-nbd-locking-the-image.md)
- [A clock that was set back took a real hour's place](loss-clock-behind-takes-a-real-hours-place.md)
- [A clock that was wrong from a node's start replaced a day's snapshot](loss-clock-that-is-wrong-from-the-start-replaces-a-days-snapshot.md)
- [A cutover drops all writes to a passed-through LUN](loss-cutover-drops-all-writes-to-passed-through-lun.md)
- [A cutover drops writes to a disk that two VMs share](loss-cutover-drops-writes-to-disk-that-two-vms-share.md)
- [Damage in an unused part of the flush log cost every journal](loss-damage-in-unused-flush-log-costs-every-journal.md)
- [A damaged journal entry cost the flushed writes after it, and a damaged header a whole copy](loss-damaged-journal-entry-costs-later-flushed-writes.md)
- [Damage to a journal's last entry passed for a tear](loss-damaged-journal-tail-drops-flushed-write.md)
- [A dead client's write landed on a later client's flushed one](loss-dead-clients-write-overwrites-flushed-write.md)
- [A deleted flush log shortened journals unnoticed](loss-deleted-flush-log-shortens-journals.md)
- [An export replaced files without `--force`](loss-export-replaces-files-without-force.md)
- [An export to a full share reported success](loss-export-to-full-share-reports-success.md)
- [A failed `restore --vm` deleted a snapshot that an update relied on](loss-failed-restore-vm-deletes-snapshot-that-an-update-relied-on.md)
- [Flushes went to a journal folder that had been replaced](loss-flushes-go-to-journal-folder-that-was-replaced.md)
- [Two forced removals in a row recorded no loss](loss-import-after-two-forced-removals-is-unreadable.md)
- [An import missed writes to a backing file](loss-import-misses-writes-to-backing-file.md)
- [An import trusted old seals after disks were replaced in a site with no flock](loss-import-trusts-seals-of-emptied-site.md)
- [An import trusted seals over stores that had gone back](loss-import-trusts-seals-of-rolled-back-stores.md)
- [A journal folder without its log files dropped flushed writes](loss-journal-folder-without-its-log-files-drops-flushed-writes.md)
- [A journal stayed in one rack after two more were added](loss-journal-stays-in-one-rack-after-racks-are-added.md)
- [A journal stayed in two racks after the third's restart](loss-journal-stays-in-two-racks-after-a-racks-restart.md)
- [A journal whose nodes had all gone back was served short](loss-journal-whose-nodes-all-go-back-is-served-short.md)
- [One Ctrl-C left a folder with neither export](loss-one-ctrl-c-leaves-folder-with-neither-export.md)
- [One damaged journal entry cost all the earlier flushed writes](loss-one-damaged-journal-entry-costs-all-earlier-flushed-writes.md)
- [One passing read error made a node delete its flush log](loss-passing-read-error-deletes-flush-log.md)
- [A passing read error deleted sound journal segments](loss-passing-read-error-deletes-journal-segments.md)
- [`prune` deleted the writes that `restore --vm` had saved](loss-prune-deletes-writes-saved-by-restore-vm.md)
- [Removing drained nodes dropped a dead host's journals](loss-remove-drops-dead-hosts-journal.md)
- [A journal that was repaired after a restore outgrew its disk](loss-repaired-journal-outgrows-restored-disk.md)
- [After a restore of the catalog, a disk that had grown could never be folded](loss-restore-after-resize-drops-new-writes.md)
- [A restore of the catalog dropped flushed writes after an overwritten large one](loss-restore-drops-journal-after-overwritten-large-write.md)
- [`restore` gave up a write over a block that gave read errors](loss-restore-gives-up-write-over-unreadable-block.md)
- [`restore` gave up writes over data on a node that was only down](loss-restore-gives-up-writes-over-data-on-down-node.md)
- [A restore of the catalog on a full site dropped flushed writes](loss-restore-on-full-site-drops-journal.md)
- [A running node confirmed flushes to a journal file that had been replaced](loss-running-node-confirms-flushes-to-replaced-journal.md)
- [A second, earlier wrong date displaced the day's real snapshot](loss-second-slow-date-replaces-real-snapshot.md)
- [A slow clock's snapshot replaced the one of the day before](loss-slow-clock-replaces-yesterdays-snapshot.md)
- [A fold skipped the lost chunks of a large write](loss-snapshot-skips-large-write-whose-chunks-are-gone.md)
- [A start without the journal folder deleted the flush log](loss-start-without-journal-folder-deletes-flush-log.md)
- [A site of two forgot flushed writes when one node was lost](loss-two-node-site-forgets-flushed-writes-when-one-node-is-lost.md)
- [A VHD lost the end of its disk](loss-vhd-import-drops-end-of-disk.md)
- [A corrected clock ended a paused export before its idle hour](promise-corrected-clock-ends-export-before-idle-hour.md)
- [A cutover leaves a guest off whose backing file has moved](promise-cutover-leaves-guest-off-whose-backing-file-has-moved.md)
- [A cutover reboots a guest without its hot-plugged disk](promise-cutover-reboots-guest-without-its-hot-plugged-disk.md)
- [A cutover refuses a guest with an empty CD drive](promise-cutover-refuses-guest-with-empty-cd-drive.md)
- [`disk add` advised a key that it could not take](promise-disk-add-advises-a-key-that-it-cannot-take.md)
- [An export to `out/VM/` deleted the files of one that was running to `out/`](promise-export-below-another-deletes-its-files.md)
- [Some exports did not import again](promise-export-does-not-import-again.md)
- [An export failed under a folder that cannot be listed](promise-export-fails-in-write-only-folder.md)
- [An export failed on a share with no hard links](promise-export-fails-on-share-without-hard-links.md)
- [The export of a VM with many added disks did not import again](promise-export-of-grown-vm-does-not-import-again.md)
- [A failed cutover leaves a guest off under `-no-reboot`](promise-failed-cutover-leaves-guest-off-under-no-reboot.md)
- [A failed export stayed failed under its request id](promise-failed-export-stays-failed-under-its-request-id.md)
- [A founding that could not write its client configuration could not be repeated](promise-failed-founding-cannot-be-repeated.md)
- [Following copies a backing file into the source's overlay](promise-follow-copies-backing-file-into-sources-overlay.md)
- [Following copies a backing file through libvirt's filter](promise-follow-copies-backing-file-through-libvirts-filter.md)
- [Following takes a VM without its vhost-user disk](promise-follow-takes-vm-without-its-vhost-user-disk.md)
- [A follower that is killed at its commit leaves autostart on](promise-follower-killed-at-commit-leaves-autostart-on.md)
- [A forced cutover leaves autostart on for a domain that is named by its UUID](promise-forced-cutover-leaves-autostart-of-domain-named-by-uuid.md)
- [An import that was in doubt gave no request id](promise-import-in-doubt-gives-no-request-id.md)
- [Imports took the room that a move had reserved](promise-import-takes-room-reserved-for-a-move.md)
- [A killed import stopped all collection](promise-killed-import-stops-all-collection.md)
- [One large import took the room that a move had reserved](promise-large-import-takes-room-reserved-for-a-move.md)
- [The command line of 0.5.0 cannot export a disk that a later release has written to](promise-last-releases-export-fails.md)
- [Writes sent before `NBD_CMD_DISC` were dropped](promise-nbd-disconnect-drops-outstanding-writes.md)
- [Open imports hold more than twice the disk quota](promise-open-imports-pass-twice-the-disk-quota.md) (open)
- [An import that was held up blames its NBD server](promise-paused-import-blames-its-nbd-server.md)
- [A refused commit of an import acts later](promise-refused-commit-of-import-acts-later.md)
- [Importing again did not mend an update](promise-reimport-does-not-mend-an-update.md)
- [Importing again did not mend an update, if a plain import of the image was damaged too](promise-reimport-does-not-mend-from-donor-that-was-damaged.md)
- [Importing again did not mend a chunk that an update had partly replaced](promise-reimport-does-not-mend-partly-replaced-chunk.md)
- [A repeated export took a new snapshot](promise-repeated-export-acts-once-flock-runs.md)
- [A repeated request id took a second snapshot](promise-request-id-acts-twice.md)
- [`restore --before` refused `--vm`](promise-restore-before-refuses-one-vm.md)
- [Several `restore --vm` at once left spare snapshots](promise-restore-vm-leaves-spare-snapshots-that-fill-quota.md)
- [`restore --vm` was refused after a VM that it started after was removed](promise-restore-vm-refused-after-vm-rm.md)
- [A repeated `import --update` sent everything again](promise-resumed-update-sends-everything-again.md)
- [An export that moved to another node took two snapshots](promise-retried-export-takes-two-snapshots.md)
- [A link node whose clock was ahead ended exports as idle](promise-skewed-link-node-ends-busy-export.md)
- [A slow fold kept a live move's guests paused](promise-slow-fold-overruns-live-pause.md)
- [VMware's OVAs were refused](promise-vmware-ova-is-refused.md)
- [Write-zeroes with `NO_HOLE` was refused](promise-write-zeroes-with-no-hole-is-refused.md)
- [The API ignores parameters, and hides that an import has ended](wrong-api-ignores-parameters-and-hides-ended-import.md)
- [A clone of a copy took an overruled snapshot](wrong-clone-of-copy-takes-unsound-snapshot.md)
- [A clone of a damaged snapshot was not listed](wrong-clone-of-damaged-snapshot-not-listed.md)
- [A cut-short image imported as whole](wrong-cut-short-image-imports-as-whole.md)
- [A cutover mixes in a disk that is reset at its start](wrong-cutover-mixes-in-disk-that-is-reset-at-its-start.md)
- [A cutover mixes two overlays of a transient disk](wrong-cutover-mixes-two-overlays-of-transient-disk.md)
- [A date without dashes counted as seconds](wrong-date-without-dashes-counts-as-seconds.md)
- [A follower could start its guests again beside their flock](wrong-follower-restarts-guests-after-a-week.md)
- [A site was healthy while maintenance kept its journals short](wrong-healthy-while-maintenance-keeps-journal-short.md)
- [A whole disk with a leftover GPT was called cut short](wrong-import-calls-whole-disk-with-stale-gpt-cut-short.md)
- [An import committed a map that could not be read](wrong-import-commits-unreadable-map.md)
- [An import from an NBD server mixed two instants](wrong-import-from-nbd-server-mixes-two-instants.md)
- [An import misses the rewrite of a packed image](wrong-import-misses-rewrite-of-packed-image.md)
- [An import mixes two contents if the writer puts the modification time back](wrong-import-mixes-two-contents-if-time-is-put-back.md)
- [An import of a device in use mixed two instants](wrong-import-of-block-device-in-use-mixes-two-instants.md)
- [An import of a mapped file mixes two instants](wrong-import-of-mapped-file-mixes-two-instants.md)
- [`import` skipped a zip member named with `../`](wrong-import-skips-zip-member-outside-folder.md)
- [A cut disk with large sectors was imported](wrong-import-takes-cut-disk-with-large-sectors.md)
- [A cut disk whose GPT had moved its entries was imported](wrong-import-takes-cut-disk-with-moved-gpt.md)
- [An import takes what is not the whole disk](wrong-import-takes-disk-that-its-partitions-do-not-fit.md)
- [An import takes an overlay whose raw base is cut short](wrong-import-takes-overlay-whose-raw-base-is-cut-short.md)
- [An import took a raw image that ends before its file system](wrong-import-takes-raw-image-that-its-file-system-does-not-fit.md)
- [An import that its twin had committed was told `not_found`](wrong-import-that-its-twin-committed-is-not-found.md)
- [An interrupted `export --force` mixed two snapshots](wrong-interrupted-export-force-mixes-cuts.md)
- [`launch FLOCK@SNAPSHOT` served writes made after the snapshot](wrong-launch-of-snapshot-serves-later-writes.md)
- [A launch of a waiting snapshot lacked its writes](wrong-launch-of-waiting-snapshot-lacks-its-writes.md)
- [Mending one snapshot took the others off `damaged`](wrong-mended-snapshot-unlists-other-proven-losses.md)
- [`nbdcopy` missed the end of a lengthened disk](wrong-nbdcopy-misses-flushed-end-of-lengthened-disk.md)
- [A storage node logged that a folded journal was damaged](wrong-node-calls-folded-journal-damaged.md)
- [One Ctrl-C failed an import that had committed](wrong-one-ctrl-c-fails-import-that-committed.md)
- [A partial export had data where it listed holes](wrong-partial-export-has-data-where-it-lists-holes.md)
- [`qemu-img convert` copied an unaligned write as zeros](wrong-qemu-img-copies-unaligned-write-as-zeros.md)
- [A repeated export says that its snapshot has changed](wrong-repeated-export-says-that-snapshot-has-changed.md)
- [`restore --before` gave a write from after its time](wrong-restore-before-holds-later-writes.md)
- [`restore --before` ignored the order while a clock stayed behind](wrong-restore-before-ignores-order-while-clock-stays-behind.md)
- [`restore --before` took a guess about a failover of 0.8.0 for a fact](wrong-restore-before-passes-over-sound-snapshot-after-upgrade.md)
- [`restore --before` chose a damaged snapshot](wrong-restore-before-picks-damaged-snapshot.md)
- [`restore --before` repeated its answer for another time](wrong-restore-before-repeats-answer-for-other-time.md)
- [`restore --before` believed a wrong date](wrong-restore-before-takes-snapshot-made-after-the-time.md)
- [`restore --before` took a snapshot that a failover of 0.8.0 had overruled](wrong-restore-before-takes-snapshot-that-last-release-overruled.md)
- [`restore --before` trusted a clock that was behind from its start](wrong-restore-before-trusts-clock-that-is-behind-from-the-start.md)
- [`restore --before` trusted a clock that was later put right](wrong-restore-before-trusts-clock-that-was-put-right.md)
- [A flock restored to a damaged snapshot could be moved](wrong-restore-to-damaged-snapshot-moves.md)
- [`restore --vm` said nothing of holes](wrong-restore-vm-says-nothing-of-holes.md)
- [A second snapshot of an arriving flock was cut late](wrong-second-snapshot-of-arriving-flock-is-cut-late.md)
- [A snapshot beside a stopped VM was cut late](wrong-snapshot-beside-stopped-vm-is-cut-late.md)
- [A snapshot that waited through the upgrade was cut late](wrong-snapshot-that-waits-through-upgrade-is-cut-late.md)
- [A sparse file in a POSIX tar imported scrambled](wrong-sparse-tar-imports-scrambled.md)
- [`stop` counted a client that had gone](wrong-stop-counts-a-dead-client.md)
- [A survey missed a loss under a disk that folded meanwhile](wrong-survey-misses-loss-under-disk-that-folds.md)
- [A restored flock was cloned and exported from an old snapshot](wrong-unconfirmed-flock-gives-old-snapshot.md)
- [`export` to `s3://…` wrote into a local folder](wrong-url-is-taken-for-a-folder.md)
- [A VMDK's extents were skipped or doubled](wrong-vmdk-extents-are-skipped.md)
- [A VMDK snapshot imported without its parent](wrong-vmdk-snapshot-imports-without-parent.md)

## Storage

- [A damaged label kept a node from starting](crash-damaged-label-keeps-node-down.md)
- [A node with several disks aborted when no thread could start](crash-node-with-several-disks-aborts-at-task-limit.md)
- [One unreadable sector kept a node from starting](crash-unreadable-sector-keeps-node-down.md)
- [A chunk that overtook its piece was not stored](flaky-chunk-that-overtook-its-piece-is-not-stored.md)
- [A confirmed chunk was denied beside a dead node](flaky-confirmed-chunk-is-denied-beside-a-dead-node.md)
- [A killed receiver loses what a stalled disk has not stored](flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md)
- [A new seal is denied while a node is slow](flaky-new-seal-is-denied-while-a-node-is-slow.md)
- [Adding nodes did not relieve a full site](hang-adding-nodes-does-not-relieve-full-site.md)
- [Bad sectors in different places kept a journal from being pieced together](hang-bad-sectors-in-different-places-lock-a-journal.md)
- [A drain that was called off left the site full](hang-called-off-drain-leaves-site-full.md)
- [A damaged inode in the index or a journal kept a node down](hang-damaged-index-or-journal-inode-keeps-node-down.md)
- [One pack's damaged inode kept a node down](hang-damaged-inode-keeps-node-down.md)
- [A disk made from a collected snapshot blocked `restore`](hang-disk-made-from-collected-snapshot-blocks-restore.md)
- [Two cases of drains had been given spare nodes](hang-drain-called-off-after-recovery-leaves-site-full.md)
- [A drain filled the other nodes and never ended](hang-drain-fills-the-other-nodes.md)
- [A drain waits for an empty node that is off](hang-drain-waits-for-empty-node-that-is-off.md)
- [Disks refused writes for ever after the site had been full](hang-enospc-outlasts-a-full-disk.md)
- [A lost chunk that a fence missed was not fetched while a node was down](hang-fence-does-not-fetch-lost-chunk-while-a-node-is-down.md)
- [A lost chunk that a fold missed was not fetched while a node was down](hang-fold-does-not-fetch-lost-chunk-while-a-node-is-down.md)
- [A full node kept a site from settling, and cycles failed](hang-full-node-keeps-site-unsettled-and-gc-fails.md)
- [A node that restarted while a peer was down never swept](hang-full-site-with-a-node-down-stays-full.md)
- [Collection failed during an upgrade while a flock was arriving](hang-gc-fails-during-upgrade-while-data-arrives.md)
- [In an upgrade, collection fails beside a drained node with a bad sector](hang-gc-fails-in-upgrade-beside-drained-node-with-bad-sector.md)
- [A node that could not dial out failed every cycle](hang-gc-fails-while-a-node-cannot-dial-out.md)
- [With a node down, collection stalled or failed while a copy's maps arrived](hang-gc-fails-while-pages-arrive-with-a-node-down.md)
- [A cut between two storage nodes failed every cycle](hang-gc-fails-while-two-nodes-are-cut-apart.md)
- [With a rack down, an open copy failed every cycle](hang-gc-fails-with-a-rack-down-and-a-copy-open.md)
- [Collection failed with a rack down in a small site](hang-gc-fails-with-a-rack-down-in-a-small-site.md)
- [Collection failed with two owners full and one down](hang-gc-fails-with-two-owners-full-and-one-down.md)
- [`gc` was blocked after a filling node restarted](hang-gc-is-blocked-after-filling-node-restarts.md)
- [On a node with no store, no restore brought collection back](hang-gc-refused-for-good-after-restore-on-node-without-store.md)
- [One stalled disk stopped all collection](hang-gc-waits-for-one-stalled-disk.md)
- [A forgotten copy never failed, if its source had given up a node](hang-given-up-node-keeps-forgotten-copy-stalled.md)
- [`rebalancing` never ended after a given-up node returned under a planner on 0.6.0](hang-given-up-node-that-returns-on-last-release-rebalances-for-ever.md)
- [A guest stalled on the last sector of a disk of an odd length](hang-guest-writes-last-sector-of-odd-disk.md)
- [Large writes kept a full site from freeing space](hang-large-write-keeps-full-site-from-freeing-space.md)
- [Beside a locked map with a lost page, no cycle ends while a storage node is down](hang-locked-damaged-map-stops-collection-while-node-is-down.md) (open)
- [A locked snapshot with a damaged map stopped the whole site's collection](hang-locked-snapshot-with-damaged-map-stops-collection.md)
- [A lost chunk was not fetched while one of its owners was down](hang-lost-chunk-is-not-fetched-while-a-node-is-down.md)
- [A mended pack was never read on a full node](hang-mended-pack-is-never-read-on-full-node.md)
- [A move waited for a lost chunk that the guest had overwritten](hang-move-waits-for-lost-chunk-that-was-overwritten.md)
- [An old bad sector stopped imports once another node was down](hang-old-bad-sector-stops-imports-with-a-node-down.md)
- [One failed sync stopped a store until its node restarted](hang-one-failed-sync-stops-store-until-restart.md)
- [A disk that was full for a moment took its node down for good](hang-passing-full-disk-takes-node-down-for-good.md)
- [Repair fills a site that is too small](hang-repair-fills-site-that-is-too-small.md)
- [The repair of a stray journal kept a restored flock from launching](hang-repair-of-stray-journal-wedges-restored-flock.md)
- [Repair overfills a lost node's rack mate](hang-repair-overfills-lost-nodes-rack-mate.md)
- [A restart beside two dead nodes ended repair and sweeping](hang-restart-beside-two-dead-nodes-ends-repair-and-sweeping.md)
- [A full node that had restarted failed collection beside a dead node](hang-restarted-full-node-fails-gc-beside-dead-node.md)
- [Restoring a backup from before the site grew fills every node](hang-restore-after-growth-fills-every-node.md)
- [A restored site freed nothing while its paired site ran 0.6.0](hang-restore-stops-collection-while-peer-is-older.md)
- [A restored open cut wedged a move and collection](hang-restored-open-cut-wedges-move-and-collection.md)
- [A restored site never collected, for holes that it could not fill](hang-restored-site-never-collects-for-holes-that-it-cannot-fill.md)
- [A site that is restored with a node down never sweeps](hang-restored-site-with-a-node-down-never-sweeps.md)
- [A returning node fills up, and rebalancing never ends](hang-returning-node-fills-up-and-rebalancing-never-ends.md)
- [A write to part of a lost block wedged its flock](hang-sector-write-to-lost-block-wedges-flock.md)
- [With a stand-in down, a write to a lost block wedged its flock](hang-stand-in-down-wedges-stop-over-lost-block.md)
- [One unreadable chunk stopped the repair of others](hang-unreadable-chunk-stops-repair-of-others.md)
- [`verify` crawled while a node listed unreadable copies](hang-verify-crawls-while-a-node-lists-unreadable-copies.md)
- [`verify` of a wide flock did not begin while its guests wrote](hang-verify-of-busy-wide-flock.md)
- [A cut-off rack and the restored site both confirmed flushes](loss-cut-off-rack-and-restored-site-both-confirm-flushes.md)
- [A cycle that was under way ended a restore's reprieve](loss-cycle-under-way-ends-restores-reprieve.md)
- [A damaged source freed what a full site had yet to fetch](loss-damaged-source-frees-what-full-site-has-yet-to-fetch.md)
- [A damaged source freed what a third site was fetching](loss-damaged-source-frees-what-third-site-is-fetching.md)
- [A drain ended while its node restarted](loss-drain-ends-while-node-with-unread-stretch-restarts.md)
- [A drain left an unread pack behind](loss-drain-leaves-unread-pack-behind.md)
- [A drain left behind a stretch of the log that gave a passing read error](loss-drain-leaves-unreplayed-stretch-behind.md)
- [A drain of the only storage node must not leave an unread pack behind](loss-drain-of-only-storage-node-leaves-unread-pack-behind.md)
- [A full disk forgot that a chunk was unreadable](loss-full-disk-forgets-unreadable-chunk.md)
- [The first `gc` deleted what a moved flock had yet to fetch](loss-gc-after-restore-collects-move-in-flight.md)
- [A restore under a slow clock let `gc` delete what a moved flock had yet to fetch](loss-gc-after-restore-with-slow-clock-collects-move.md)
- [Collection deleted an arriving flock's writes](loss-gc-collects-writes-of-arriving-flock.md)
- [Collection took the pages that said what belongs in holes](loss-gc-forgets-what-belongs-in-holes.md)
- [`gc` freed blocks under a clone's older holes](loss-gc-frees-blocks-under-older-holes-of-a-clone.md)
- [`gc` freed compacted blocks under 0.8.0's holes](loss-gc-frees-compacted-blocks-under-older-holes.md)
- [A running guest read from a root that `gc` had freed](loss-gc-frees-root-that-running-disk-reads-after-unbundling.md)
- [A `gc` that waited for the catalog ended the reprieve](loss-gc-given-before-restore-ends-its-reprieve.md)
- [A `gc` from before a restore passed if a clock was behind](loss-gc-given-before-restore-passes-if-clock-is-behind.md)
- [Refused cycles counted their way past the guard](loss-gc-guard-wears-off-under-new-catalog.md)
- [`gc` resealed a map over a chunk that no node could read](loss-gc-reseals-over-unreadable-chunk.md)
- [Collection swept writes below a page in an unread stretch](loss-gc-sweeps-writes-under-page-in-unread-stretch.md)
- [A `gc` from before a restore must not end its protection](loss-gc-under-way-ends-restores-reprieve.md)
- [A last copy was lost with its file under `gaps/`](loss-last-copy-goes-with-its-file-under-gaps.md)
- [A lock was forgotten after a passing full disk](loss-lock-is-forgotten-after-passing-full-disk.md)
- [A node deleted packs that were put back](loss-node-deletes-packs-that-are-put-back.md)
- [A node deleted a whole pack that replaced a short copy](loss-node-deletes-whole-pack-that-replaces-a-short-copy.md)
- [A node saved snapshots in a store that had been replaced](loss-node-saves-snapshots-in-store-that-was-replaced.md)
- [A power cut made a node vouch for a chunk that it could not read](loss-power-cut-forgets-unreadable-chunk.md)
- [A rack that never stopped confirmed after a restore](loss-rack-that-never-stopped-confirms-after-restore.md)
- [A read error during a replay lost chunks](loss-read-error-in-replay-drops-chunks.md)
- [A plain removal dropped part of an arriving flock](loss-removal-drops-unread-stretch-of-arriving-flock.md)
- [A restart after a failed sync trusted the page cache](loss-restart-after-failed-sync-trusts-page-cache.md)
- [A restart made nodes vouch for a chunk that they could not read](loss-restart-forgets-unreadable-chunk.md)
- [A restored site deleted a locked copy that had lost a chunk before a collection](loss-restore-deletes-locked-copy-that-lost-a-chunk-before-a-collection.md)
- [A restore from before its holes were filled lost a stopped flock's writes](loss-restore-from-before-filling-loses-stopped-flocks-writes.md)
- [A restored site dropped a write although a given-up node had its block](loss-restored-site-drops-write-though-given-up-node-has-block.md)
- [A restored site swept what filled holes that it had passed on](loss-restored-site-sweeps-what-fills-holes-that-it-passed-on.md)
- [A restored stand-in was never gathered again](loss-restored-stand-in-is-never-gathered-again.md)
- [The old deletions in returned packs took a new snapshot](loss-returned-packs-old-deletions-take-new-snapshot.md)
- [A rack that was given up for lost came back as a second site](loss-returning-rack-confirms-flushes.md)
- [A site never filled holes from its own stand-in](loss-site-never-fills-holes-from-its-own-stand-in.md)
- [After ten minutes the layout gave up the last copies](loss-ten-minutes-down-gives-up-the-last-copies.md)
- [An update shrank a disk that its guest had lengthened](loss-update-drops-lengthened-last-sector.md)
- [Scattered blocks crossed again for each flock](promise-bundled-blocks-cross-again-for-each-flock.md)
- [A source that has lost a chunk must still free what it sent](promise-damaged-source-collects-after-salvage.md)
- [A dead host's hold stopped collection](promise-dead-hosts-idle-hold-blocks-collection.md)
- [A drain left one copy of every chunk](promise-drain-leaves-too-few-copies.md)
- [An empty site with a small rack refused a copy](promise-empty-site-with-small-rack-refuses-copy.md)
- [A false match of a block's hash sent a chunk twice](promise-false-block-match-sends-chunk-twice.md)
- [Full nodes did not hasten collection](promise-full-nodes-do-not-hasten-collection.md)
- [A nearly full site kept deleted space](promise-full-site-keeps-deleted-space.md)
- [A cycle could miss a page that a repaired stand-in handed over](promise-gc-misses-page-that-a-repaired-stand-in-hands-over.md)
- [Collection swept an open copy's chunks after a rollback and a death](promise-gc-sweeps-copy-after-rollback-and-death.md)
- [Collection swept an open copy's chunks when two owners of its page were full](promise-gc-sweeps-copy-whose-owners-are-full.md)
- [Collection swept a copy whose page was in unread stretches](promise-gc-sweeps-copy-whose-page-is-in-unread-stretch.md)
- [Collection swept an open copy's chunks when a stand-in had confirmed its page](promise-gc-sweeps-copy-whose-page-is-on-a-stand-in.md)
- [A heavy rack took all three copies](promise-heavy-rack-takes-all-three-copies.md)
- [A lost chunk was not fetched from a pair's older snapshot](promise-lost-chunk-not-fetched-from-older-copy.md)
- [`maintenance on` undid a drain](promise-maintenance-on-undoes-a-drain.md)
- [A restored hold stopped collection](promise-restored-idle-hold-blocks-collection.md)
- [Sound downloads were called damaged](promise-sound-downloads-are-called-damaged.md)
- [A node behind a shut port was never replaced](promise-unreachable-node-is-never-replaced.md)
- [Each snapshot that waits for the link must keep its own sectors](promise-waiting-snapshots-keep-their-own-sectors.md)
- [The site stayed at risk after a passing read error](wrong-at-risk-for-good-after-passing-read-error.md)
- [A site stayed `at_risk` over chunks that it had collected](wrong-at-risk-over-collected-chunks.md)
- [During a move, a chunk was presumed absent though two silent nodes could have confirmed it](wrong-chunk-presumed-absent-during-a-move.md)
- [A copy called a chunk lost after a rollback and a death](wrong-copy-calls-chunk-lost-after-rollback-and-death.md)
- [A crowd of readers was told that every fetch had failed](wrong-crowd-is-told-that-every-fetch-failed.md)
- [A link node that was cut off from storage nodes called them down](wrong-cut-off-link-node-calls-storage-down.md)
- [A given-up node with a last copy was called drained](wrong-drain-ends-for-given-up-node-with-last-copy.md)
- [A drain that 0.7.0 had begun could end early](wrong-drain-of-earlier-release-ends-early.md)
- [A flock stayed damaged for a chunk that was overwritten](wrong-flock-stays-damaged-for-chunk-that-was-overwritten.md)
- [A full site gave the code `failed`](wrong-full-site-gives-code-failed.md)
- [The `gc` after a restore made `protection` name no copy](wrong-gc-after-restore-disowns-the-copy.md)
- [`gc` reported a loss when nodes could not answer](wrong-gc-reports-loss-on-full-disks.md)
- [`gc` reported a loss when nodes were only down](wrong-gc-reports-loss-while-nodes-are-down.md)
- [A grown disk stayed full](wrong-grown-disk-stays-full.md)
- [Large writes kept a dead node from being removed](wrong-large-writes-keep-given-up-node-from-removal.md)
- [The last copies were given up beside a node in maintenance](wrong-last-copies-given-up-beside-node-in-maintenance.md)
- [A long `verify` took a damaged snapshot off the list](wrong-long-verify-clears-damage-found-meanwhile.md)
- [A mended flock was listed as damaged again, for good](wrong-mended-flock-is-marked-damaged-for-good.md)
- [A node whose name alone no longer resolved counted as up](wrong-node-whose-name-is-gone-counts-as-up.md)
- [`ok-to-stop` ignored a full node](wrong-ok-to-stop-ignores-full-node.md)
- [`ok-to-stop` ignored a node without inodes](wrong-ok-to-stop-ignores-node-without-inodes.md)
- [`ok-to-stop` ignored a node without its journal folder](wrong-ok-to-stop-ignores-node-without-journal-folder.md)
- [A snapshot that was proven lost left `damaged` once a node was given up](wrong-proven-loss-is-unlisted-once-a-node-is-given-up.md)
- [`status` was healthy though a flock that was arriving at the backup had been collected](wrong-restore-calls-collected-arriving-flock-healthy.md)
- [`status` never named an arriving flock whose data both sites had collected](wrong-restore-never-names-arriving-flock-that-both-sites-collected.md)
- [A snapshot was called lost while nodes that were given up had it](wrong-snapshot-called-lost-while-given-up-nodes-have-it.md)
- [A copy's source called a page lost that was in one rack](wrong-source-calls-page-in-one-rack-lost.md)
- [A stand-in counted a chunk as lost after handing it over](wrong-stand-in-counts-handed-over-chunk-as-lost.md)
- [`status` counted copies that a full node lacked](wrong-status-counts-copies-that-full-node-lacks.md)
- [`status` was ok although no copy of a chunk could be read](wrong-status-forgets-chunk-whose-copies-give-read-errors.md)
- [A running node whose packs were deleted stayed healthy](wrong-status-healthy-while-running-nodes-packs-are-deleted.md)
- [`status` was healthy after every copy of a snapshot had gone back](wrong-status-is-healthy-after-every-copy-went-back.md)
- [`status` lags behind a damaged flock by minutes](wrong-status-lags-behind-a-damaged-flock.md)
- [`status` said that a journal's repair ran by itself, while it waited for a node](wrong-status-says-journal-is-repaired-while-it-waits.md)
- [A stored chunk was reported absent when failures overlapped](wrong-stored-chunk-reported-absent.md)
- [`verify` and `gc` called a chunk missing that a given-up node had](wrong-verify-and-gc-call-chunk-on-absent-node-missing.md)
- [`verify` counts too few copies beside a link node that is cut off](wrong-verify-counts-too-few-copies-beside-cut-off-link-node.md)
- [`verify` of a flock that was deleted meanwhile reported a loss](wrong-verify-of-deleted-flock-reports-loss.md)
- [`verify` passed a map that could not be read](wrong-verify-passes-map-with-wrong-lengths.md)
- [`verify` recorded nothing for a snapshot whose flock had run since](wrong-verify-records-nothing-once-flock-has-run.md)
- [`verify` reported a loss just after the catalog had restarted](wrong-verify-reports-loss-after-catalog-restart.md)
- [`verify` reports a loss because one link node is cut off](wrong-verify-reports-loss-from-cut-off-link-node.md)

## Tenants

- [One flipped bit in `authority.pem` kept a node down](crash-flipped-bit-in-authority-keeps-node-down.md)
- [A plan of empty steps takes a gigabyte of a link node's memory](crash-plan-of-empty-steps-takes-a-gigabyte-of-link-nodes-memory.md)
- [A refused body takes a gigabyte of a link node's memory](crash-refused-body-takes-a-gigabyte-of-link-nodes-memory.md)
- [A simulation panicked after its last check](flaky-simulation-panics-as-it-ends.md)
- [Two steps of the clock ended protection at the advised quota](hang-clock-steps-end-protection-at-advised-quota.md)
- [A join under a clock far behind locked the site out](hang-join-under-clock-behind-locks-site-out.md)
- [A link node presented the certificate of its old address](hang-link-node-presents-certificate-of-old-address.md)
- [One project's bad maps took every copy slot](hang-one-projects-bad-map-blocks-all-copies.md)
- [Another project's exports starved `rm`](hang-other-projects-exports-starve-rm.md)
- [A rebuild under a clock that was behind issued an expired certificate](hang-rebuild-under-clock-behind-issues-expired-certificate.md)
- [A renewal under a clock far ahead locked the site out](hang-renewal-under-clock-far-ahead-locks-site-out.md)
- [A second restore on the surviving node left no admin token](hang-second-restore-locks-admin-out.md)
- [Slowed writes wait on after the quota is raised](hang-slowed-writes-wait-on-after-quota-is-raised.md)
- [Connections without a token use up a node's descriptors](hang-strangers-use-up-a-link-nodes-descriptors.md)
- [A wrong `api_address` that can be bound needs a restart](hang-wrong-api-address-that-resolves-needs-restart.md) (open)
- [Audit entries were filed under the wrong project](leak-audit-files-entries-under-wrong-project.md)
- [The audit log missed refusals, and names sent in arrays](leak-audit-misses-requests.md)
- [A role sent as an object was missing from the audit log](leak-audit-misses-words-sent-as-objects.md)
- [The audit log shows a project other projects' flocks](leak-audit-shows-project-other-projects-flocks-of-a-plan.md)
- [A removed machine got back in with the authority's key](leak-authority-key-outlasts-removal.md)
- [A backup alone posed as a paired site at its address](leak-backup-alone-poses-as-paired-site-at-its-address.md)
- [A backup rebuilt a site that was down, though the site had locks](leak-backup-rebuilds-site-that-is-down-despite-its-locks.md)
- [A backup without a key was plain](leak-backup-without-a-key-is-plain.md)
- [A browser that trusted a site trusted it for every website](leak-browser-trusts-site-for-every-website.md)
- [Browsers trusted a site for the names below a link node's](leak-browser-trusts-site-for-names-below-a-link-nodes.md)
- [An error in the client configuration printed the token](leak-config-error-prints-token.md)
- [A dry run's time told a project what others store](leak-dry-run-time-tells-what-others-store.md)
- [An export tells whether another project has a chunk](leak-export-tells-whether-another-project-has-a-chunk.md)
- [A guest could claim another project's IP address](leak-guest-claims-another-projects-ip-address.md)
- [A guest that rebooted itself came up on a revoked network](leak-guest-reboots-on-revoked-network.md)
- [A guest could send from another project's MAC address](leak-guest-sends-from-another-projects-address.md)
- [A guest that was off booted on a revoked network](leak-launch-reconnects-revoked-network.md)
- [A killed export that a fast clock had dated kept its data until that date](leak-lease-dated-ahead-outlasts-idle-hour.md)
- [One node could speak under the name of another](leak-node-poses-as-another.md)
- [Projects shared a compression window](leak-projects-share-a-compression-window.md)
- [A read of an arriving disk tells whether the destination holds given bytes](leak-read-time-tells-what-others-store.md) (open)
- [A rebuilt site obeyed a revoked admin](leak-rebuilt-site-obeys-revoked-admin.md)
- [A refused recovery left a key that no removal revoked](leak-refused-recovery-leaves-key-that-no-removal-revokes.md)
- [Repeating a grant dropped its MAC prefix](leak-repeated-grant-drops-mac-prefix.md)
- [A restore revived a revoked token](leak-restore-revives-revoked-token.md)
- [A restore brought back withdrawn network grants and replaced pairings](leak-restore-revives-withdrawn-rights.md)
- [A revoked token could work out its successor](leak-revoked-token-derives-its-successor.md)
- [A revoked token finished a request that it had begun](leak-revoked-token-finishes-held-request.md)
- [A stolen backup made a node of a working site](leak-stolen-backup-joins-working-site.md)
- [A stolen backup collected the operator's token](leak-stolen-backup-poses-as-api.md)
- [A stolen backup posed as a paired site](leak-stolen-backup-poses-as-paired-site.md)
- [A template gives every project what was erased from it](leak-template-gives-every-project-what-was-erased-from-it.md)
- [A template of the last release gives out what was erased](leak-template-of-last-release-gives-out-what-was-erased.md)
- [A token defeated locks by making a node](leak-token-adds-node-to-site-with-locks.md)
- [The error for a full site revealed other projects' data](leak-too-full-error-reveals-other-projects-data.md)
- [A check's verdict writes to the admin's terminal](leak-verdict-of-a-check-writes-to-admins-terminal.md)
- [A VM that waited for its turn booted on a revoked network](leak-waiting-vm-boots-on-revoked-network.md)
- [A drain killed a guest whose network had been revoked](loss-drain-after-network-change.md)
- [The first launch of an old template loses it to earlier backups](loss-first-launch-of-old-template-loses-it-to-earlier-backups.md)
- [A full quota left moved writes to the destination alone](loss-full-quota-leaves-moved-writes-to-destination-alone.md)
- [An idle flock's fresh copy was not locked](loss-idle-flocks-fresh-copy-is-not-locked.md)
- [A newer backup ended a project's lock early](loss-newer-backup-ends-projects-lock-early.md)
- [A project's shorter interval displaced an arriving flock's history](loss-projects-shorter-interval-displaces-arriving-flocks-history.md)
- [A restored site deleted a copy that had come under a project's lock](loss-restore-deletes-copy-that-came-under-projects-lock.md)
- [A restored site deleted a locked copy that had come and lost a chunk](loss-restore-deletes-locked-copy-that-came-and-lost-a-chunk.md)
- [A project's lock must keep what a move brought after the backup](loss-restore-deletes-move-that-came-under-projects-lock.md)
- [Any machine of a member's name could vouch under a first roster](loss-stranger-vouches-for-first-roster.md)
- [At the advised quota, a promoted flock was never copied back](promise-advised-quota-ends-protection-after-fail-over.md)
- [The advised quota refused the promotion of an arriving flock](promise-advised-quota-refuses-promotion-of-arriving-flock.md)
- [After a restore, a schedule stopped at the advised quota](promise-advised-quota-stops-schedule-after-restore.md)
- [Cancelled moves passed the snapshot quota without bound](promise-cancelled-moves-pass-snapshot-quota-without-bound.md)
- [Copies that a caller had called done passed the quota of jobs](promise-copies-called-done-pass-the-jobs-quota.md)
- [A credential's token was lost with the reply](promise-credential-in-doubt-gives-no-request-id.md)
- [A failed move left all its rounds](promise-failed-bounded-move-passes-quota-at-both-sites.md)
- [A flood hides a new credential and a plan from the audit log](promise-flood-hides-new-credential-and-plan-from-audit.md)
- [Hanging up passes a project's limits](promise-hang-ups-pass-the-daily-limit-on-requests.md)
- [A token removed running storage nodes that a restore had called lost](promise-lock-lets-node-that-was-called-lost-be-removed.md)
- [User data of over 4,096 bytes was refused](promise-long-user-data-is-refused.md)
- [A flock of low priority took the quota of a slow urgent one](promise-low-priority-takes-quota-of-slow-urgent-flock.md)
- [A network revoked during a move left the guest at neither site](promise-move-loses-guest-to-network-revoked-meanwhile.md)
- [Moving away passed the disk quota](promise-move-takes-source-past-its-disk-quota.md)
- [Moves left their source over its snapshot quota](promise-moves-take-source-past-snapshot-quota.md)
- [A new link node granted a lock over the site's maximum](promise-new-link-node-grants-lock-over-the-maximum.md)
- [Padded chunks passed the disk quota](promise-padded-chunks-pass-disk-quota.md)
- [A project can fill the catalog with the bodies of its requests](promise-project-fills-catalog-with-request-bodies.md)
- [A project can fill the site by overwriting its disk](promise-project-fills-the-site-by-overwriting.md)
- [A project can fill the site with copies that it has deleted](promise-project-fills-the-site-with-deleted-copies.md)
- [A project can fill the site with data that it has deleted](promise-project-fills-the-site-with-deleted-data.md)
- [A project fills the site with served snapshots](promise-project-fills-the-site-with-served-snapshots.md)
- [A command that a quota refuses left a snapshot](promise-quota-refusal-leaves-snapshots.md)
- [A quota refused `rm`](promise-quota-refuses-rm-of-arriving-round.md)
- [A refused request for a credential acted later](promise-refused-credential-acts-later.md)
- [A refused hand-over leaves its source past the quota of CPUs](promise-refused-hand-over-leaves-source-past-cpu-quota.md)
- [A repeat after a hang-up grants a revoked network again](promise-repeat-after-hang-up-grants-revoked-network-again.md)
- [Two restores revived a revoked credential](promise-restores-revive-revoked-credential.md)
- [A schedule passed its quota after clocks stepped back](promise-schedule-passes-snapshot-quota.md)
- [A credential of the whole site can flood its own entries out of the audit log](promise-site-credential-floods-out-its-audit-entries.md)
- [A full quota of snapshots refused a promotion](promise-snapshot-quota-refuses-promotion.md)
- [Scheduled snapshots stopped at the advised quota](promise-snapshots-stop-at-advised-quota.md)
- [Nodes sent no TLS alerts after the handshake](promise-tls-records-send-no-alerts.md)
- [Two sites draw one MAC address for two flocks](promise-two-sites-draw-one-mac-address-for-two-flocks.md)
- [User data that cloud-init ignores is taken](promise-user-data-that-cloud-init-ignores-is-taken.md)
- [The VMs from a template share a host name](promise-vms-from-template-share-a-host-name.md)
- [Writes of zeros got a project slowed](promise-writes-of-zeros-slow-their-project.md)
- [The web page's faults, W2 to W9](web-page.md)
- [The audit log garbled names with combining signs](wrong-audit-misses-names-with-combining-signs.md)
- [The audit log misses what a plan moves](wrong-audit-misses-what-a-plan-moves.md)
- [The audit log must name each flock of an evacuation](wrong-audit-misses-what-an-evacuation-moves.md)
- [`audit --since` misses what a partner's schedule has deleted](wrong-audit-since-misses-partners-deletions.md)
- [`copy --dry-run` passed a copy that the snapshot quota refused](wrong-copy-dry-run-skips-snapshot-quota.md)
- [A credential made under a used request id ignores its expiry](wrong-credential-under-used-id-ignores-its-expiry.md)
- [A credential of project `default` was refused networks](wrong-default-projects-credential-refused-networks.md)
- [An old failure that expired hid a new one from the alert](wrong-expiring-failure-hides-new-one-from-alert.md)
- [A node's late report removed a grant that was made after the restore](wrong-late-report-removes-grant-made-after-restore.md)
- [`lock --until 10M` locked for ten months](wrong-lock-takes-capital-m-for-months.md)
- [The repeat of a finished import was refused once its network was revoked](wrong-repeat-of-done-import-is-refused-once-network-is-revoked.md)
- [A restore bills time in which VMs were stopped](wrong-restore-bills-time-in-which-vms-were-stopped.md)
- [Usage and quotas leave out a VM's files](wrong-usage-and-quota-leave-out-a-vms-files.md)
- [Usage leaves out a snapshot's scattered writes](wrong-usage-leaves-out-a-snapshots-scattered-writes.md)
- [`usage` left out the memory of a live move that ended early](wrong-usage-leaves-out-memory-of-live-move-that-ends-early.md)
- [`usage` left out what an interrupted wave had sent](wrong-usage-leaves-out-what-an-interrupted-wave-sent.md)
- [Two sites' usage differed when a wave's answer was lost](wrong-usage-of-two-sites-differs-when-a-waves-answer-is-lost.md)
- [Usage reports more snapshot bytes than were ever kept](wrong-usage-reports-more-snapshot-bytes-than-were-ever-kept.md)

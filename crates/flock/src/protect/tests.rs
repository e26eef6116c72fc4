//! Which snapshot and which plan each command goes by, at a site with no runners.

use std::time::Duration;

use catalog::Txn;
use jiff::SignedDuration;

use super::*;
use crate::handover::Standing;
use crate::records::{Agreement, Label, Rescue, SCHEDULED};
use crate::samples::{West, cargo, flock, name, time};
use crate::{CopyRequest, Keep, MoveRequest, PruneRequest};

fn term(promotions: u64, home: &str) -> Term {
    Term { promotions, moves: 0, home: name(home) }
}

/// The flock as its home has it under `term`.
fn home(term: Term) -> Flock {
    Flock { standing: Standing { term, live: true }, ..flock("shop") }
}

fn plan(changes: u64, last: u32) -> Plan {
    let (every, keep) = (Duration::from_secs(60), Keep { last, ..Keep::NONE });
    let rule = Rule { from: name("east"), to: name("west"), every, keep, since: time() };
    Plan {
        standby_since: None,
        version: (term(0, "east"), changes),
        rule: Some(rule),
        is_waived: false,
        is_inherited: false,
        is_homeless: false,
        restored: Default::default(),
        agreements: [(name("west"), Agreement::Counted)].into(),
    }
}

impl West {
    /// Stores the flock with these snapshots, all of the same bytes as its disks.
    async fn put(&self, flock: &Flock, labels: &[Label], change: impl Fn(&mut Flock) + Sync) {
        let change = &change;
        let put = |tx: Txn| async move {
            let (mut flock, description) = (flock.clone(), cargo(0, None).description);
            for label in labels {
                flock.put_snapshot(&tx, label, &description, None).shared.insert(name("east"));
            }
            if flock.standing.live {
                flock.set_disks(&tx, &description, None).await?;
            }
            change(&mut flock);
            flock.save(&tx);
            Ok(())
        };
        self.flocks.transact(put).await.unwrap();
    }

    async fn put_copy(&self, known: Term, labels: &[Label]) {
        self.put(&Flock { standing: Standing::heard_of(known), ..flock("shop") }, labels, |_| {})
            .await;
    }

    async fn copy(&self, snapshot: Option<&Name>) -> String {
        let snapshot = snapshot.map(Name::to_string);
        let request = CopyRequest { to: "east".into(), snapshot, ..Default::default() };
        self.flocks.copy(&name("acme"), &name("shop"), request).await.unwrap().snapshot.unwrap()
    }

    async fn hear_plan(&self, under: &Term, plan: &Plan) {
        let shop = flock("shop");
        self.flocks.adopt(&shop.key, &shop.lineage, under, plan).await.unwrap();
    }

    /// Protects the flock, and returns how to take its schedule's turn some hours from now.
    async fn protect_hourly(&self) -> impl AsyncFn(i64) {
        let (to, every_s) = (Some("east".into()), Some(3600.));
        let request = ProtectRequest { to, every_s, may_delete: Some(true), ..Default::default() };
        self.flocks.protect(&name("acme"), &name("shop"), request).await.unwrap();
        async move |hours| {
            let now = time() + SignedDuration::from_hours(hours);
            let act = |tx| async move {
                scheduler::act(&self.flocks, &tx, "acme/shop", now, scheduler::Leave::All).await
            };
            self.flocks.transact(act).await.unwrap();
        }
    }

    async fn protection(&self) -> Option<Protection> {
        self.flocks.show(&name("acme"), &name("shop"), None).await.unwrap().protection
    }
}

#[tokio::test]
async fn a_copy_of_the_present_state_reuses_only_a_snapshot_that_lasts_and_can_be_promoted() {
    for purpose in ["snap", "move", SCHEDULED, Rescue::BeforeRestore.purpose()] {
        let (west, shop) = (West::start().await, home(term(0, "west")));
        let interim_of = (purpose == "move").then(|| "west-1".to_owned());
        let mark = |flock: &mut Flock| flock.snapshots[0].interim_of = interim_of.clone();
        west.put(&shop, &[shop.label(None, purpose)], mark).await;
        let sent = west.copy(None).await;
        assert!(sent.starts_with(if purpose == "snap" { "snap" } else { "copy" }), "{sent}");

        west.copy(Some(&west.shop().await.snapshots[0].label.name)).await;
        assert_eq!(west.shop().await.snapshots[0].interim_of, None, "a copy has named it");
    }
}

#[tokio::test]
async fn prune_leaves_a_schedules_snapshots_to_it_and_gives_them_no_place() {
    let west = West::start().await;
    let purposes = ["a", "b", "c", SCHEDULED, SCHEDULED, SCHEDULED].into_iter().zip(0..);
    let at = |hours| time() + SignedDuration::from_hours(hours);
    let labels = Vec::from_iter(purposes.map(|(it, hour)| Label::after(None, at(hour), None, it)));
    west.put_copy(term(0, "east"), &labels).await;
    west.hear_plan(&term(0, "east"), &plan(1, 100)).await;
    let request = PruneRequest { keep_last: 2, ..Default::default() };
    let pruned = west.flocks.prune(&name("acme"), &name("shop"), request).await.unwrap();
    assert_eq!(pruned.removed, [labels[0].name.to_string()]);
}

#[tokio::test]
async fn no_snapshot_stands_in_for_the_present_state_of_a_restored_flock() {
    let (west, shop) = (West::start().await, home(term(0, "west")));
    west.put(&shop, &[shop.label(None, "snap")], |flock| flock.unconfirmed = true).await;
    let refusal = west.flocks.export_begin(&name("acme"), &name("shop"), None).await.unwrap_err();
    assert!(refusal.to_string().contains("restored from a backup"), "{refusal}");
}

#[tokio::test]
async fn a_fenced_homes_snapshot_comes_before_the_new_homes_however_late_it_was_made() {
    let west = West::start().await;
    let rightful = home(term(1, "east")).label_at(time(), None, "rightful");
    let fenced = home(term(0, "west")).label_at(time() + Duration::from_secs(9), None, "late");
    west.put_copy(term(1, "east"), &[rightful.clone(), fenced]).await;
    assert_eq!(west.promote().await, rightful.name.to_string());
}

#[tokio::test]
async fn a_snapshot_comes_after_a_deleted_one_whose_clock_was_ahead() {
    let (west, shop) = (West::start().await, home(term(0, "west")));
    let first = shop.label_at(Timestamp::now() + Duration::from_secs(3600), None, "first");
    west.put(&shop, std::slice::from_ref(&first), |_| {}).await;
    let request = crate::RemoveRequest { snapshot: Some(first.name.to_string()), request_id: None };
    west.flocks.remove(&name("acme"), &name("shop"), request).await.unwrap();
    assert!(first.precedes(&west.shop().await.label(None, "second")));
}

#[tokio::test]
async fn a_promoted_site_takes_neither_plan_nor_protection_from_the_fenced_one() {
    for known in [None, Some(plan(1, 100))] {
        let (west, old) = (West::start().await, term(0, "east"));
        west.put_copy(old.clone(), &[home(old.clone()).label(None, SCHEDULED)]).await;
        if let Some(known) = &known {
            west.hear_plan(&old, known).await;
            assert!(west.protection().await.unwrap().snapshot.is_some());
        }
        west.promote().await;
        // East's letters carry the new term once it has heard of it.
        for under in [old, term(1, "west")] {
            west.hear_plan(&under, &plan(9, 1)).await;
        }
        let shown = west.protection().await.map(|it| (it.keep.last, it.snapshot));
        assert_eq!(shown, known.map(|_| (100, None)));
    }
}

#[tokio::test]
async fn a_schedule_goes_on_while_a_move_is_queued() {
    let west = West::start().await;
    west.put(&home(term(0, "west")), &[], |_| {}).await;
    let take_turn = west.protect_hourly().await;
    let request = MoveRequest { to: "east".into(), ..Default::default() };
    west.flocks.move_to(&name("acme"), &name("shop"), request).await.unwrap();
    take_turn(0).await;
    take_turn(1).await;
    assert_eq!(west.shop().await.snapshots.len(), 2);
}

#[tokio::test]
async fn among_many_schedules_a_move_from_the_standby_counts_as_its_intervals_copy() {
    for (source, cuts_at_once) in [("east", 0), ("north", 1)] {
        let (west, shop) = (West::start().await, home(term(0, "west")));
        west.flocks.has_many_schedules.store(true, std::sync::atomic::Ordering::Relaxed);
        let from = |flock: &mut Flock| flock.snapshots[0].shared = [name(source)].into();
        west.put(&shop, &[shop.label_at(time(), None, "move")], from).await;
        let take_turn = west.protect_hourly().await;
        take_turn(0).await;
        assert_eq!(west.shop().await.snapshots.len(), 1 + cuts_at_once, "from {source}");
        take_turn(1).await;
        assert!(west.shop().await.snapshots.iter().any(|entry| entry.label.is_scheduled()));
    }
}

#[tokio::test]
async fn among_many_schedules_only_a_change_or_a_failed_copy_makes_a_snapshot() {
    let west = West::start().await;
    west.flocks.has_many_schedules.store(true, std::sync::atomic::Ordering::Relaxed);
    west.put(&home(term(0, "west")), &[], |_| {}).await;
    west.protect_hourly().await(0).await;
    let catalog = west.flocks.catalog();
    let schedule = async || catalog.get::<Schedule>("acme/shop").await.unwrap().unwrap();
    let is_skipped = async || {
        let last = west.shop().await.snapshots.pop().unwrap().label;
        catalog.put("acme/shop", &Schedule { cut: None, ..schedule().await }).await.unwrap();
        let (flocks, now) = (&west.flocks, last.created);
        let act = |tx| async move {
            scheduler::act(flocks, &tx, "acme/shop", now, scheduler::Leave::All).await
        };
        flocks.transact(act).await.unwrap();
        let newest = west.shop().await.snapshots.pop().unwrap();
        newest.stood.is_some_and(|it| it.until == now) && newest.label == last
    };
    assert!(is_skipped().await);

    let mut other = cargo(0, None).description;
    other.vms[0].disks[0].root.size += 4096;
    let (shop, other) = (&west.shop().await, &other);
    let write = |tx: Txn| async move {
        let mut shop = shop.clone();
        shop.set_disks(&tx, other, None).await.map(|()| shop.save(&tx))
    };
    west.flocks.transact(write).await.unwrap();
    assert_eq!([is_skipped().await, is_skipped().await], [false, true]);

    west.flocks.job_cancel(None, &schedule().await.copy.unwrap().1).await.unwrap();
    assert_eq!([is_skipped().await, is_skipped().await], [false, true]);

    catalog.put("acme/shop", &Flock { was_disks_only: true, ..west.shop().await }).await.unwrap();
    assert!(!is_skipped().await);
}

#[tokio::test]
async fn a_schedule_gives_up_a_damaged_snapshot_and_copies_the_next_whole_one() {
    let west = West::start().await;
    west.put(&home(term(0, "west")), &[], |_| {}).await;
    let take_turn = west.protect_hourly().await;
    let being_copied = async || {
        let jobs = west.flocks.jobs(None).await.unwrap().jobs.into_iter();
        Vec::from_iter(jobs.filter(|job| !job.has_ended()).filter_map(|job| job.snapshot))
    };
    take_turn(0).await;
    let snapshots = Vec::from_iter(being_copied().await.iter().map(|it| name(it)));
    let mut damage = site::Damage { snapshots, present_state: true, ..Default::default() };
    west.flocks.catalog().put("acme/shop", &damage).await.unwrap();
    take_turn(1).await;
    assert_eq!(being_copied().await, [""; 0]);
    assert!(west.protection().await.unwrap().error.unwrap().contains("damaged"));

    damage.present_state = false;
    west.flocks.catalog().put("acme/shop", &damage).await.unwrap();
    take_turn(2).await;
    assert_eq!(being_copied().await, [west.shop().await.snapshots[2].label.name.to_string()]);
}

#[tokio::test]
async fn a_later_snapshot_whose_term_an_earlier_release_dropped_is_still_the_later() {
    let (west, east) = (West::start().await, home(term(0, "east")));
    let older = east.label_at(time(), None, "older");
    let newer =
        Label { term: None, ..east.label_at(time() + Duration::from_secs(9), None, "newer") };
    west.put_copy(term(0, "east"), &[older, newer.clone()]).await;
    assert_eq!(west.promote().await, newer.name.to_string());
}

#[tokio::test]
async fn a_copy_of_the_present_state_reuses_no_snapshot_that_the_other_site_may_have_a_later_of() {
    let west = West::start().await;
    west.put_copy(term(0, "east"), &[home(term(0, "east")).label_at(time(), None, "good")]).await;
    west.promote().await;
    assert!(west.copy(None).await.starts_with("copy-"));

    let (west, shop) = (West::start().await, home(term(0, "west")));
    let deleted = |flock: &mut Flock| flock.deleted_order = Some(time() + Duration::from_secs(9));
    west.put(&shop, &[shop.label_at(time(), None, "good")], deleted).await;
    assert!(west.copy(None).await.starts_with("copy-"));
}

#[tokio::test]
async fn a_restored_home_keeps_what_its_backups_rule_or_a_later_one_keeps() {
    for (backed_up, later) in [(100, 2), (2, 100)] {
        let (west, own) = (West::start().await, term(0, "west"));
        west.put(&home(own.clone()), &[], |flock| flock.unconfirmed = true).await;
        west.hear_plan(&own, &plan(1, backed_up)).await;
        west.hear_plan(&own, &plan(2, later)).await;
        let now =
            west.flocks.plan(&flock("shop").key, &flock("shop").lineage).await.unwrap().unwrap();
        assert_eq!(now.rule.unwrap().keep.last, 100);
        assert!(now.version > plan(2, later).version || later == 100, "the standby must take it");
    }
}

#[tokio::test]
async fn a_scheduled_copy_to_a_site_that_never_answered_keeps_nothing_once_cancelled() {
    let west = West::start().await;
    west.put(&home(term(0, "west")), &[], |_| {}).await;
    west.protect_hourly().await(0).await;
    let job = &west.flocks.jobs(None).await.unwrap().jobs[0].job;
    let pins = async || west.flocks.catalog().list::<site::Pin>("job/").await.unwrap().len();
    assert_eq!(pins().await, 1);
    west.flocks.job_cancel(None, job).await.unwrap();
    assert_eq!(pins().await, 0);
}

#[tokio::test]
async fn a_schedule_that_is_set_only_after_a_restore_spares_the_earlier_snapshots_too() {
    let (west, earlier) = (West::start().await, home(term(0, "west")).label(None, SCHEDULED));
    west.put_copy(term(0, "west"), std::slice::from_ref(&earlier)).await;
    west.flocks.catalog().put(site::Reprieve::KEY, &site::Reprieve {}).await.unwrap();
    west.promote().await;
    let take_turn = west.protect_hourly().await;
    let schedule = west.flocks.catalog().get::<Schedule>("acme/shop").await.unwrap().unwrap();
    for hour in 0..=schedule.plan.rule.unwrap().keep.count() + 1 {
        take_turn(hour as i64).await;
        west.put(&west.shop().await, &[], |shop| {
            shop.snapshots.iter_mut().for_each(|entry| entry.shared = [name("east")].into())
        })
        .await;
    }
    assert!(west.shop().await.entry_by_id(&earlier.id).is_some());
}

#[tokio::test]
async fn no_site_believes_a_hand_over_that_it_has_no_record_of_taking() {
    let (west, shop) = (West::start().await, flock("shop"));
    west.put_copy(term(0, "east"), &[shop.label(None, "snap")]).await;
    let given = Term { moves: 1, ..term(0, "west") };
    let learn = async || west.flocks.learn(&shop.key, &shop.lineage, &given).await.unwrap();
    assert_eq!(learn().await.unwrap().standing.term, term(0, "east"));
    west.flocks.catalog().put(site::Reprieve::KEY, &site::Reprieve {}).await.unwrap();
    assert_eq!(learn().await.unwrap().standing, Standing::heard_of(term(0, "east")));
}

#[tokio::test]
async fn scheduled_snapshots_share_an_outline_for_as_long_as_one_has_it() {
    let West { flocks, .. } = &West::start().await;
    let described = |cpus, size| {
        let mut description = cargo(0, None).description;
        (description.vms[0].spec.cpus, description.vms[0].disks[0].root.size) = (cpus, size);
        description
    };
    let labels = &[0; 3].map(|_| flock("shop").label(None, SCHEDULED));
    let key = &flock("shop").key;
    // Puts or deletes a snapshot, and returns the number of outlines.
    let step = async |at: usize, description: Option<crate::Description>| {
        let (label, description) = (&labels[at], &description);
        let change = |tx: Txn| async move {
            let mut shop = Flock::find(&tx, key).await?.unwrap_or_else(|| flock("shop"));
            match description {
                Some(description) => _ = shop.put_snapshot(&tx, label, description, None),
                None => _ = shop.remove_snapshots(&tx, |it| it.label == *label),
            }
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(change).await.unwrap();
        flocks.catalog().list::<crate::records::Outline>("").await.unwrap().len()
    };
    let read = async |shop: &Flock, at: usize| {
        let entry = shop.entry_by_id(&labels[at].id).unwrap();
        flocks.transact(|tx| async move { shop.contents(&tx, entry).await }).await.unwrap()
    };
    assert_eq!(step(0, Some(described(1, 10))).await, 1);
    assert_eq!(step(1, Some(described(1, 20))).await, 1);
    assert_eq!(step(2, Some(described(2, 30))).await, 2);
    let earlier = &flocks.flock(key).await.unwrap();
    assert_eq!(read(earlier, 0).await, described(1, 10));
    assert_eq!(step(2, Some(described(3, 40))).await, 2);
    assert_eq!(read(earlier, 2).await, described(3, 40));
    assert_eq!(step(0, None).await, 2);
    assert_eq!(read(earlier, 1).await, described(1, 20));
    assert_eq!([step(1, None).await, step(2, None).await], [1, 0]);
}

#[tokio::test]
async fn a_schedule_without_a_place_in_the_backlog_neither_cuts_nor_copies_for_a_minute() {
    let west = West::start().await;
    west.flocks.has_many_schedules.store(true, std::sync::atomic::Ordering::Relaxed);
    west.put(&home(term(0, "west")), &[], |_| {}).await;
    west.protect_hourly().await(0).await;
    let (flocks, catalog) = (&west.flocks, west.flocks.catalog());
    let schedule = async || catalog.get::<Schedule>("acme/shop").await.unwrap().unwrap();
    let hour = SignedDuration::from_hours(1);
    let next = time() + scheduler::slot(&west.shop().await, hour.unsigned_abs(), time()).1;
    // Returns whether it has cut the flock, and whether it has begun a copy.
    let turn = async |late_s, leave| {
        let before = schedule().await;
        _ = flocks.job_cancel(None, &before.copy.as_ref().unwrap().1).await;
        let cut = Some((next - SignedDuration::from_secs(1), None));
        catalog.put("acme/shop", &Schedule { cut, is_owed: true, ..before.clone() }).await.unwrap();
        let (now, count) =
            (next + SignedDuration::from_secs(late_s), west.shop().await.snapshots.len());
        let act = |tx| async move { scheduler::act(flocks, &tx, "acme/shop", now, leave).await };
        flocks.transact(act).await.unwrap();
        (west.shop().await.snapshots.len() > count, schedule().await.copy != before.copy)
    };
    assert_eq!(turn(0, scheduler::Leave::Wait).await, (false, false));
    assert_eq!(turn(0, scheduler::Leave::All).await, (true, true));
    assert_eq!(turn(61, scheduler::Leave::Wait).await, (true, true));
}

#[tokio::test]
async fn an_agreement_covers_only_what_the_home_took_the_site_to_have() {
    let (minute, hour) = (Duration::from_secs(60), Duration::from_secs(3600));
    // What west has, what was agreed for a plan of ten seconds that keeps two, and whether west spares its snapshot.
    for ((last, every), agreement, is_spared) in [
        ((100, minute), Agreement::Counted, false),
        ((2, minute), Agreement::Hastened(minute), false),
        ((100, minute), Agreement::Hastened(minute), true),
        ((2, hour), Agreement::Hastened(minute), true),
        ((100, minute), Agreement::Since(None), false),
        ((100, minute), Agreement::Since(Some(time())), true),
    ] {
        let (west, east) = (West::start().await, term(0, "east"));
        west.put_copy(east.clone(), &[home(east.clone()).label_at(time(), None, SCHEDULED)]).await;
        let (mut known, mut next) = (plan(1, last), plan(2, 2));
        known.rule.as_mut().unwrap().every = every;
        next.rule.as_mut().unwrap().every = Duration::from_secs(10);
        next.agreements = [(name("west"), agreement)].into();
        west.hear_plan(&east, &known).await;
        west.hear_plan(&east, &next).await;
        assert_eq!(
            west.shop().await.snapshots[0].is_recalled,
            is_spared,
            "{last} {every:?} {agreement:?}"
        );
    }
}

#[tokio::test]
async fn the_time_that_an_earlier_release_noted_in_a_schedule_goes_to_its_snapshot() {
    let (west, east) = (West::start().await, term(0, "east"));
    let (label, until) = (home(east.clone()).label_at(time(), None, SCHEDULED), Timestamp::now());
    west.put_copy(east, std::slice::from_ref(&label)).await;
    let stored = Schedule { unchanged: Some((label.id, until)), ..Schedule::new(plan(1, 2)) };
    west.flocks.catalog().put("acme/shop", &stored).await.unwrap();
    let flocks = &west.flocks;
    flocks
        .transact(|tx| async move { scheduler::follow_up(flocks, &tx, "acme/shop").await })
        .await
        .unwrap();
    assert_eq!(west.shop().await.snapshots[0].last_stood().until, until);
}

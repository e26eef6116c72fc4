//! Each thing that can get between a wave's work and its commit, at a site with a real catalog and no runners.

use disk::{CutRoot, Unkept};
use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::Timestamp;
use link::{PairedSite, Transfer};
use site::{Damage, Hold, HoldRecord};

use super::receive::{Offer, Receiver};
use super::together::together;
use super::*;
use crate::commands::snapshot;
use crate::guests::vms;
use crate::handover::{Standing, Term};
use crate::pairing::partner::Partner;
use crate::project::Quota;
use crate::protect::scheduler::{self, Leave};
use crate::records::{Failures, Job, Label, Plan, SCHEDULED, Task};
use crate::samples::{West, cargo, flock, name, time};
use crate::{Description, Keep};

const WAVE: &str = "wave/east/link/1";

/// What happens meanwhile, to a flock and its schedule, which are then saved.
type Rival = for<'a> fn(&'a Txn, &'a mut Flock, &'a mut Schedule) -> BoxFuture<'a, ()>;

macro_rules! rivals {
    (|$tx:ident, $flock:ident, $schedule:ident| $($what:literal => $change:expr),* $(,)?) => {
        [$(($what, (|$tx, $flock, $schedule| async move {
            let _ = (&$tx, &$flock, &$schedule);
            $change;
        }.boxed()) as Rival)),*]
    };
}

fn contents() -> Description {
    cargo(0, None).description
}

/// A snapshot of this moment, as its home would label it.
fn next_label(flock: &Flock) -> Label {
    Label { term: Some(flock.standing.term.clone()), ..flock.label(None, SCHEDULED) }
}

impl West {
    /// Stores a protected flock with one snapshot, and opens the wave's hold.
    async fn put_protected(&self, flock_name: &str, home: &str) -> (Flock, Schedule, Hold) {
        let put = |tx: Txn| async move {
            let standing = Standing { live: home == "west", ..Standing::founded(&name(home)) };
            let mut flock = Flock { standing, ..flock(flock_name) };
            flock.put_snapshot(&tx, &next_label(&flock), &contents(), None);
            if flock.standing.live {
                flock.set_disks(&tx, &contents(), None).await?;
            }
            let (every, keep) = (Duration::from_secs(5), Keep { last: 9, ..Keep::NONE });
            let rule = Rule { from: name("east"), to: name("west"), every, keep, since: time() };
            let schedule = Schedule::new(Plan::after(None, &flock, Some(rule)));
            flock.save(&tx);
            tx.put(&flock.key.path(), &schedule);
            Ok((flock, schedule, holds::open(&tx, WAVE, Hold::TRANSFER).await?))
        };
        self.flocks.transact(put).await.unwrap()
    }

    async fn meet(&self, rival: Rival) {
        let meet = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, &flock("shop").key).await?;
            let mut schedule = Schedule::find(&tx, &flock).await?.unwrap();
            rival(&tx, &mut flock, &mut schedule).await;
            tx.put("acme/shop", &schedule);
            flock.save(&tx);
            Ok(())
        };
        self.flocks.transact(meet).await.unwrap();
    }

    /// Does what a wave does once all of its offers' data is here. Says which it has listed.
    async fn take(&self, offers: &[Offer], hold: &Hold) -> Vec<bool> {
        let (flocks, from) = (&self.flocks, &name("east"));
        let receiver = &Receiver { flocks, from, epochs: Default::default() };
        let walked =
            &Transfer { id: WAVE.into(), from: from.clone(), hold: hold.clone(), project: None };
        let list =
            together(flocks, offers, |tx, it| async move { receiver.list(&tx, it, walked).await });
        list.await.iter().map(Option::is_some).collect()
    }
}

fn offer(flock: &Flock, schedule: &Schedule) -> Offer {
    Offer {
        flock: flock.key.clone(),
        lineage: flock.lineage.clone(),
        term: flock.standing.term.clone(),
        plan: schedule.plan.version.clone(),
        news: Default::default(),
        cargo: cargo(1, Some(next_label(flock))),
    }
}

#[tokio::test]
async fn a_standby_lists_only_the_next_snapshot_of_a_copy_that_is_at_rest() {
    let rivals = rivals! { |tx, flock, schedule|
        "nothing" => {},
        "a promotion" => flock.standing.term = Term { promotions: 1, moves: 0, home: name("north") },
        "a move's offer" => flock.moving = Some("east-1".into()),
        "a later snapshot" => flock.put_snapshot(tx, &next_label(flock), &contents(), None),
        "the deletion of a later one" => flock.deleted_order = Some(next_label(flock).order()),
        "the flock's deletion" => flock.remove_snapshots(tx, |_| true),
        "another flock of its name" => flock.lineage = "other".into(),
        "a change of the schedule" => schedule.plan.version.1 += 1,
        "its deletion at the home" => schedule.plan.is_homeless = true,
        "damage" => tx.put("acme/shop", &Damage { present_state: true, ..Damage::default() }),
        "an unpairing" => tx.delete::<PairedSite>("east"),
        "a restore of the home" => tx.put("east", &Partner { epoch: catalog::Epoch(7), ..Partner::default() }),
        "the hold's closing" => tx.delete::<HoldRecord>(WAVE),
        "collection" => tx.put(WAVE, &HoldRecord { overtaken: true, ..tx.get(WAVE).await.unwrap().unwrap() }),
        "a quota" => tx.put("acme", &Quota { snapshots: Some(1), ..Quota::default() }),
    };
    for (what, rival) in rivals {
        let west = West::start().await;
        let (flock, schedule, hold) = west.put_protected("shop", "east").await;
        let offers = [offer(&flock, &schedule)];
        west.meet(rival).await;
        let stored = async || west.flocks.catalog().get::<Flock>("acme/shop").await.unwrap();
        let before = stored().await;
        assert_eq!(west.take(&offers, &hold).await, [what == "nothing"], "after {what}");
        assert_eq!(stored().await == before, what != "nothing", "after {what}");
        assert_eq!(west.take(&offers, &hold).await, [false], "its repeat, after {what}");
    }
}

#[tokio::test]
async fn a_wave_fills_a_quota_and_no_more() {
    let (west, mut offers, mut hold) = (West::start().await, Vec::new(), None);
    for number in 0..7 {
        let (flock, schedule, open) = west.put_protected(&format!("shop{number}"), "east").await;
        offers.push(offer(&flock, &schedule));
        hold = Some(open);
    }
    let quota = Quota { snapshots: Some(7 + 4), ..Quota::default() };
    west.flocks.catalog().put("acme", &quota).await.unwrap();
    let listed = west.take(&offers, &hold.unwrap()).await;
    assert_eq!(listed, [true, true, true, true, false, false, false]);
}

#[tokio::test]
async fn a_home_lists_only_a_cut_that_no_job_has_got_ahead_of() {
    fn disk_id(flock: &Flock) -> String {
        flock.disks.as_ref().unwrap().id_of(&name("db"), &name("root"))
    }
    let rivals = rivals! { |tx, flock, schedule|
        "nothing" => {},
        "a job that has the flock" => flock.busy = Some("west-1".into()),
        "a move" => flock.moving = Some("west-1".into()),
        "a snapshot" => flock.put_snapshot(tx, &next_label(flock), &contents(), None),
        "a restore" => flock.set_disks(tx, &contents(), None).await.unwrap(),
        "a promotion elsewhere" => flock.standing.live = false,
        "another writer" => disk::attach_for(tx, &disk_id(flock), &name("host"), 1).await.unwrap(),
        "another node's turn" => schedule.cut = Some((Timestamp::now(), None)),
        "the schedule's end" => schedule.plan.rule = None,
        "the hold's closing" => tx.delete::<HoldRecord>(WAVE),
        "a quota" => tx.put("acme", &Quota { snapshots: Some(1), ..Quota::default() }),
    };
    for (what, rival) in rivals {
        let west = West::start().await;
        let (flocks, (flock, schedule, hold)) =
            (&west.flocks, west.put_protected("shop", "west").await);
        let root = contents().vms[0].disks[0].root;
        let cut = CutRoot { root, profile: None, attachment: 0, left_out: None };
        let disks = &cut::Disks::from([(disk_id(&flock), Unkept { cut, is_idle: false })]);
        let rule = schedule.plan.rule.clone().unwrap();
        let riders = [Rider { flock, schedule, rule, assigned: Vec::new(), stopped: [].into() }];
        let moment =
            &cut::Moment { hold: &hold, began: Timestamp::now(), clock: flocks.site_clock().await };
        west.meet(rival).await;
        let count = west.shop().await.snapshots.len();
        let listed = together(flocks, &riders, |tx, rider| async move {
            let Some(description) = cut::describe(&tx, rider, disks, moment.hold).await? else {
                return Ok(None);
            };
            cut::list(flocks, &tx, rider, (disks, &description), moment).await
        });
        assert_eq!(listed.await[0].is_some(), what == "nothing", "after {what}");
        let added = west.shop().await.snapshots.len() - count;
        assert_eq!(added, usize::from(what == "nothing"), "after {what}");
    }
}

#[tokio::test]
async fn a_job_a_wave_and_a_turn_that_asks_no_host_leave_equal_records() {
    let [unchanged, changed] = rivals! { |tx, flock, schedule|
        "unchanged" => {},
        "changed" => flock.disks.as_mut().unwrap().vms[0].cpus += 1,
    };
    let [(_, failing)] = rivals! { |tx, flock, schedule| "a failure" => {
        schedule.plan.rule.as_mut().unwrap().from = name("west");
        (schedule.failures.cut, schedule.retries) = (Some("a host was down".into()), Some(1));
    }};
    // For each snapshot, whether it has stood for the turn, and whether its lock counts from the turn.
    let stood = [(true, true)];
    let followed = [(false, false), (false, true)];
    for ((what, change), expected) in [(unchanged, &stood[..]), (changed, &followed[..])] {
        for kind in ["job", "wave", "no host"] {
            let west = West::start().await;
            let (flocks, (.., hold)) = (&west.flocks, &west.put_protected("shop", "west").await);
            flocks.has_many_schedules.store(true, std::sync::atomic::Ordering::Relaxed);
            let lock = |tx: Txn| async move { flocks.lock_project(&tx, &name("acme"), 60).await };
            flocks.transact(lock).await.unwrap();
            west.meet(failing).await;
            west.meet(change).await;
            flocks
                .transact(|tx| async move { take_turn(flocks, &tx, kind, hold).await })
                .await
                .unwrap();

            let (shop, schedule) = (west.shop().await, flocks.catalog().get("acme/shop").await);
            let left = shop.snapshots.iter().map(|it| (it.stood.is_some(), it.came_ms > 0));
            assert_eq!(Vec::from_iter(left), expected, "{kind}, {what}");
            let Schedule { failures, retries, .. } = schedule.unwrap().unwrap();
            assert_eq!(
                (failures, retries, shop.busy),
                (Failures::default(), None, None),
                "{kind}, {what}"
            );
        }
    }
}

async fn take_turn(flocks: &Flocks, tx: &Txn, kind: &str, hold: &Hold) -> Result<()> {
    let (mut flock, began) = (Flock::load(tx, &flock("shop").key).await?, Timestamp::now());
    let description = flock.live()?.describe(tx).await?;
    match kind {
        "job" => {
            let task = Task::Snapshot { name: None, rescue: None };
            let mut job = Job::new(&flocks.name, &flock, task).scheduled();
            job.seize(&mut flock);
            flock.save(tx);
            let (left_out, unkept) = Default::default();
            let cut =
                vms::Cut { description, began, hold: None, left_out, is_unfrozen: false, unkept };
            snapshot::list(flocks, tx, job, &cut, next_label).await.map(drop)
        }
        "wave" => {
            let schedule = Schedule::find(tx, &flock).await?.unwrap();
            let rider =
                Rider::new(tx, &flock, &schedule, schedule.plan.rule.as_ref().unwrap()).await?;
            let moment = cut::Moment { hold, began, clock: flocks.site_clock().await };
            cut::list(flocks, tx, &rider, (&cut::Disks::new(), &description), &moment)
                .await
                .map(drop)
        }
        _ => scheduler::act(flocks, tx, "acme/shop", began, Leave::All).await.map(drop),
    }
}

//! A destination with a real catalog and no runners, fed letters out of order.

use format::Root;
use jiff::{SignedDuration, Timestamp};
use site::{HoldRecord, Pin};
use tree::Memory;

use super::fetch::Left;
use super::listing::Comparison;
use super::wire::{Body, JobLetter, Letter, Report, Want};
use super::{answer, incoming, sever};
use crate::handover::{Arrival, Ask, Standing, Term};
use crate::records::{Cargo, Flock, Incoming, Job, Outcome, Receipt, Run, Severed, random_id};
use crate::samples::{West, cargo, flock, label, name, time};
use crate::{Begun, Description, Error, ImportRequest, JobState, JobView, RemoveRequest, Result};

impl West {
    fn letter(&self, term: Term) -> Letter {
        let shop = flock("shop");
        Letter {
            route: Default::default(),
            trial: None,
            epochs: None,
            plan: None,
            holds: None,
            news: Default::default(),
            is_news: false,
            homes: Vec::new(),
            from: name("east"),
            flock: shop.key,
            lineage: shop.lineage,
            term,
            body: Body::Notice,
        }
    }

    async fn tell(&self, ask: Ask) -> Arrival {
        self.tell_of("east-1", true, ask).await.unwrap().arrival.unwrap()
    }

    async fn tell_of(&self, id: &str, is_move: bool, ask: Ask) -> Result<Report> {
        let (term, cargo) = match &ask {
            Ask::Take(term) => (term.clone(), cargo(2, Some(label("last")))),
            _ => (Standing::founded(&name("east")).term, cargo(1, (!is_move).then(|| label(id)))),
        };
        self.tell_with(id, is_move, ask, term, cargo).await
    }

    /// Offers the snapshot `s1`.
    async fn offer(&self, id: &str, is_move: bool) -> Report {
        let (term, cargo) = (flock("shop").standing.term, cargo(1, Some(label("s1"))));
        self.tell_with(id, is_move, Ask::Offer, term, cargo).await.unwrap()
    }

    /// Does what the job's runner does once all of the round has arrived.
    async fn commit(&self, id: &str) {
        assert!(self.commit_some(id, true).await);
    }

    async fn commit_some(&self, id: &str, is_first: bool) -> bool {
        self.commit_after(id, is_first, None).await == Left::Nothing
    }

    async fn commit_after(&self, id: &str, is_first: bool, compared: Option<&Comparison>) -> Left {
        let commit = |tx| async move {
            let job = Job::<Incoming>::load(&tx, id).await?;
            let cargo = job.cargo(&tx).await?;
            super::fetch::commit(&tx, job, &cargo, is_first, compared).await
        };
        self.flocks.transact(commit).await.unwrap()
    }

    /// Copies `description` as the snapshot `s1`. Returns this site's part, and what it then holds.
    async fn receive(&self, store: &Memory, description: &Description) -> (Outcome, Description) {
        let (id, term) = (&random_id(), flock("shop").standing.term);
        let cargo = Cargo { description: description.clone(), ..cargo(1, Some(label("s1"))) };
        self.tell_with(id, false, Ask::Offer, term, cargo).await.unwrap();
        if let Left::Comparing(held) = self.commit_after(id, true, None).await {
            let compared = Comparison::of(store, held, description).await.unwrap();
            assert_eq!(self.commit_after(id, true, Some(&compared)).await, Left::Nothing);
        }
        let shop = &self.shop().await;
        let read = |tx| async move { shop.contents(&tx, shop.whole(None)?).await };
        (self.offer(id, false).await.part.unwrap(), self.flocks.transact(read).await.unwrap())
    }

    async fn add_clone(&self, clone: &str) {
        let add = |tx| async move {
            let (mut clone, shop) = (flock(clone), Flock::load(&tx, &flock("shop").key).await?);
            let (arriving, description) = (&shop.snapshots[0].arriving, cargo(0, None).description);
            incoming::depend(&tx, arriving.as_ref(), &clone.key).await?;
            clone.set_disks(&tx, &description, arriving.clone()).await?;
            clone.put_snapshot(&tx, &label("own"), &description, arriving.clone());
            clone.save(&tx);
            Ok(())
        };
        self.flocks.transact(add).await.unwrap();
    }

    async fn tell_with(
        &self,
        id: &str,
        is_move: bool,
        ask: Ask,
        term: Term,
        cargo: Cargo,
    ) -> Result<Report> {
        let asked = JobLetter {
            landing: Default::default(),
            is_planned: false,
            memory_bytes: None,
            id: id.into(),
            created: time(),
            is_move,
            disks_only: true,
            ask,
            round: cargo.round,
            cargo: Some(cargo),
            down_for: None,
            stopped: None,
            priority: Default::default(),
            was_heard: false,
            small: None,
            outcome: None,
            until: Want::Nothing,
        };
        // East never answers, so most tests take it that it has said that the job is still offered.
        match id.starts_with("unchecked") {
            true => answer::job(&self.flocks, &self.letter(term), &asked).await,
            false => answer::answer(&self.flocks, &self.letter(term), &asked, true).await,
        }
    }

    /// A later letter from a source that has heard of the job before. Returns what `job show` then says.
    async fn tell_again(&self, id: &str, ask: Ask, outcome: Option<Outcome>) -> (Report, JobView) {
        let asked = JobLetter {
            landing: Default::default(),
            is_planned: false,
            memory_bytes: None,
            id: id.into(),
            created: time(),
            is_move: matches!(ask, Ask::Take(_)),
            disks_only: true,
            ask,
            round: 2,
            cargo: Some(cargo(2, Some(label("last")))),
            down_for: None,
            stopped: None,
            priority: Default::default(),
            was_heard: true,
            small: None,
            outcome,
            until: Want::Nothing,
        };
        let letter = self.letter(flock("shop").standing.term);
        let report = answer::job(&self.flocks, &letter, &asked).await.unwrap();
        (report, self.flocks.job(None, id).await.unwrap())
    }

    async fn count<R: catalog::Record>(&self) -> usize {
        self.flocks.catalog().list::<R>("").await.unwrap().len()
    }

    async fn tidy_after(&self, hours: i64) {
        let passed = SignedDuration::from_hours(hours).unsigned_abs();
        self.flocks.lease_sightings.lock().values_mut().for_each(|since| *since -= passed);
        self.flocks.tidy(Timestamp::now() + SignedDuration::from_hours(hours)).await.unwrap();
    }
}

fn take() -> Ask {
    Ask::Take(Term { promotions: 0, moves: 1, home: name("west") })
}

#[tokio::test]
async fn a_taken_flock_stays_taken() {
    let west = West::start().await;
    assert_eq!(west.tell(Ask::Offer).await, Arrival::Expected);
    assert_eq!(west.tell(take()).await, Arrival::Taken);
    let taken = west.flocks.flock(&flock("shop").key).await.unwrap();
    assert!(taken.standing.live && taken.arriving().is_some());
    for late in [Ask::Offer, Ask::Withdraw, take()] {
        assert_eq!(west.tell(late).await, Arrival::Taken);
    }
    assert_eq!(west.flocks.flock(&taken.key).await.unwrap(), taken);
}

#[tokio::test]
async fn a_repeat_corrects_the_downtime_of_a_hand_over_that_was_held_up() {
    let (west, hour) = (West::start().await, SignedDuration::from_hours(1));
    west.tell(Ask::Offer).await;
    west.tell(take()).await;
    let launch = |tx| async move {
        let mut job = Job::<Incoming>::load(&tx, "east-1").await?;
        (job.task.stopped, job.downtime_s) = (Some(Timestamp::now()), Some(1.0));
        job.save(&tx);
        Ok(())
    };
    west.flocks.transact(launch).await.unwrap();
    for (down_for, until) in
        [(hour, Want::Nothing), (hour / 2, Want::Nothing), (hour * 2, Want::Closed)]
    {
        let asked = JobLetter {
            landing: Default::default(),
            is_planned: false,
            memory_bytes: None,
            id: "east-1".into(),
            created: time(),
            is_move: true,
            disks_only: true,
            ask: Ask::Watch,
            round: 2,
            cargo: None,
            down_for: Some(down_for),
            stopped: None,
            priority: Default::default(),
            was_heard: false,
            small: None,
            outcome: None,
            until,
        };
        let letter = west.letter(flock("shop").standing.term);
        let report = answer::job(&west.flocks, &letter, &asked).await.unwrap();
        assert_eq!((report.downtime_s.unwrap() / 360.0).round(), 10.0);
    }
}

#[tokio::test]
async fn a_refusal_leaves_nothing_behind_and_outlives_its_record() {
    let west = West::start().await;
    assert_eq!(west.tell(Ask::Offer).await, Arrival::Expected);
    assert_eq!(west.tell(Ask::Withdraw).await, Arrival::Refused);
    assert_eq!(
        [west.count::<Flock>().await, west.count::<HoldRecord>().await, west.count::<Pin>().await],
        [0; 3]
    );

    west.tidy_after(1000).await;
    assert_eq!(west.count::<Job>().await, 1, "the source has not decided");
    west.tell_again("east-1", Ask::Watch, Some(Outcome::Cancelled)).await;
    west.tidy_after(100).await;
    assert_eq!(west.count::<Job>().await, 1, "it is not a week old");
    west.tidy_after(200).await;
    assert_eq!(west.count::<Job>().await, 0);
    assert_eq!([west.tell(Ask::Offer).await, west.tell(take()).await], [Arrival::Refused; 2]);
}

#[tokio::test]
async fn a_promotion_overrules_a_late_hand_over_even_with_no_flock_here() {
    let west = West::start().await;
    let (shop, promoted) = (flock("shop"), Term { promotions: 1, moves: 0, home: name("east") });
    west.flocks.learn(&shop.key, &shop.lineage, &promoted).await.unwrap();
    west.tell(Ask::Offer).await;
    assert_eq!(west.tell(take()).await, Arrival::Refused);
}

#[tokio::test]
async fn an_offer_alone_brings_no_flock_to_a_site_that_has_none() {
    let west = West::start().await;
    west.tell_of("unchecked-1", false, Ask::Offer).await.unwrap_err();
    assert_eq!([west.count::<Flock>().await, west.count::<Job>().await], [0; 2]);

    west.tell_of("east-2", false, Ask::Offer).await.unwrap();
    let report = west.tell_of("unchecked-1", false, Ask::Offer).await.unwrap();
    assert_eq!((report.round, report.part), (1, None), "with the flock here, nobody is asked");
}

#[tokio::test]
async fn an_offer_alone_brings_no_deleted_snapshot_back() {
    let west = West::start().await;
    for id in ["east-1", "unchecked-2"] {
        west.tell_of(id, false, Ask::Offer).await.unwrap();
        west.commit(id).await;
    }
    let request = RemoveRequest { snapshot: Some("east-1".into()), request_id: None };
    west.flocks.remove(&name("acme"), &name("shop"), request).await.unwrap();
    let (term, cargo) = (flock("shop").standing.term, cargo(1, Some(label("east-1"))));
    west.tell_with("unchecked-3", false, Ask::Offer, term, cargo).await.unwrap_err();
    assert_eq!(west.shop().await.snapshots.len(), 1);
}

#[tokio::test]
async fn a_snapshot_that_two_jobs_bring_outlives_the_first_under_the_seconds_hold() {
    for is_move in [false, true] {
        let west = West::start().await;
        west.offer("east-1", false).await;
        west.offer("east-2", is_move).await;
        west.flocks.job_cancel(None, "east-1").await.unwrap();
        let pins = west.flocks.catalog().list::<Pin>(Pin::HISTORY).await.unwrap();
        let holds = Vec::from_iter(pins.iter().map(|(_, pin)| pin.covered_by.as_deref()));
        assert_eq!(holds, [Some("east-2")]);

        west.commit("east-2").await;
        let report = west.offer("east-2", is_move).await;
        let part = (!is_move).then_some(Outcome::Done);
        assert_eq!((&report.part, report.closed, report.deleted), (&part, !is_move, false));
        let (_, shown) = west.tell_again("east-2", Ask::Watch, None).await;
        assert!(!shown.has_ended());
        let (report, shown) = west.tell_again("east-2", Ask::Watch, Some(Outcome::Done)).await;
        let state = if is_move { JobState::Unknown } else { JobState::Done };
        assert_eq!((shown.state, report.deleted), (state, false), "a move is done only if taken");
        assert_eq!(west.shop().await.whole(None).unwrap().label.id, "s1");
    }
}

/// A disk with a block of each byte, where a dot is a hole.
async fn disk(store: &Memory, blocks: &str) -> Description {
    let map = async |byte: fn(u8) -> u8| {
        let bytes = Vec::from_iter(blocks.bytes().flat_map(|block| [byte(block); 4096]));
        tree::write_blob(store, bytes.into()).await.unwrap()
    };
    let data: Root = map(|block| if block == b'.' { 0 } else { block }).await;
    let mut description = cargo(0, None).description;
    description.vms[0].spec.disks[0].size = data.size;
    description.vms[0].disks[0].root =
        data.with_holes(map(|block| (block == b'.').into()).await, data);
    description
}

#[tokio::test]
async fn a_partner_changes_no_byte_of_a_whole_snapshot_and_may_fill_its_holes() {
    let store = &Memory::default();
    for (held, sent, is_done, kept) in [
        ("abc", "abc", true, "abc"),
        ("abc", "abx", false, "abc"),
        ("abc", "ab", false, "abc"),
        ("abc", "ab.", true, "abc"),
        ("a..", "ab.", true, "ab."),
        ("a..", "abc", true, "abc"),
        ("a..", "xbc", false, "a.."),
        ("a..", ".bc", true, "a.."),
    ] {
        let west = West::start().await;
        west.receive(store, &disk(store, held).await).await;
        let (part, now) = west.receive(store, &disk(store, sent).await).await;
        assert_eq!(
            (part == Outcome::Done, now),
            (is_done, disk(store, kept).await),
            "{held} {sent}"
        );
        assert_eq!(west.count::<HoldRecord>().await, 0);
    }
}

#[tokio::test]
async fn a_partner_changes_no_machine_of_a_whole_snapshot_nor_one_that_cannot_be_read() {
    let (west, store) = (West::start().await, &Memory::default());
    let (_, held) = west.receive(store, &disk(store, "abc").await).await;
    let mut renamed = held.clone();
    renamed.vms[0].spec.name = name("other");
    for (store, sent) in [(store, renamed), (&Memory::default(), disk(store, "xyz").await)] {
        let (part, now) = west.receive(store, &sent).await;
        assert!(matches!(part, Outcome::Failed(_)) && now == held, "{part:?}");
    }
}

#[tokio::test]
async fn a_damaged_snapshot_is_mended_only_by_a_copy_that_takes_its_place() {
    let (west, store) = (West::start().await, &Memory::default());
    west.receive(store, &disk(store, "abc").await).await;
    let damage = site::Damage { snapshots: vec![name("s1")], ..Default::default() };
    west.flocks.catalog().put("acme/shop", &damage).await.unwrap();
    for (sent, damaged) in [("ab.", 1), ("abx", 1), ("abc", 0)] {
        west.receive(store, &disk(store, sent).await).await;
        assert_eq!(west.count::<site::Damage>().await, damaged, "{sent}");
    }
}

#[tokio::test]
async fn a_move_whose_snapshot_is_deleted_here_is_refused() {
    for is_whole_by_then in [false, true] {
        let west = West::start().await;
        west.offer("east-1", false).await;
        west.offer("east-2", true).await;
        if is_whole_by_then {
            west.commit("east-1").await;
        }
        let request = RemoveRequest { snapshot: Some("s1".into()), request_id: None };
        west.flocks.remove(&name("acme"), &name("shop"), request).await.unwrap();
        if is_whole_by_then {
            west.commit("east-2").await;
        }
        assert_eq!([west.count::<Flock>().await, west.count::<HoldRecord>().await], [0; 2]);
        let report = west.offer("east-2", true).await;
        assert_eq!((report.arrival, report.deleted), (Some(Arrival::Refused), true));
    }
}

#[tokio::test]
async fn a_round_that_a_copy_brings_too_is_not_the_moves_to_delete() {
    let west = West::start().await;
    west.offer("east-1", true).await;
    west.offer("east-2", false).await;
    assert_eq!(west.shop().await.snapshots[0].interim_of, None);
}

#[tokio::test]
async fn a_standby_whose_source_is_lost_gives_its_complete_snapshot() {
    let (west, acme, shop) = (West::start().await, &name("acme"), &name("shop"));
    west.offer("east-1", false).await;
    west.commit("east-1").await;
    west.tell_of("east-2", false, Ask::Offer).await.unwrap();
    assert_eq!(west.flocks.export_begin(acme, shop, None).await.unwrap().snapshot, "s1");
    let request = crate::LaunchRequest { clone_as: Some("twin".into()), ..Default::default() };
    let refusal = west.flocks.launch(acme, shop, request).await.unwrap_err().to_string();
    assert!(refusal.contains("clone shop@s1"), "{refusal}");
}

#[tokio::test]
async fn a_promotion_ends_the_move_and_the_fence_whose_disks_it_sets_aside() {
    for is_fenced in [false, true] {
        let (west, shop) = (West::start().await, flock("shop"));
        let (flocks, acme) = (&west.flocks, &shop.key.project);
        west.offer("east-0", false).await;
        west.commit("east-0").await;
        west.tell(Ask::Offer).await;
        west.tell(take()).await;
        let id = if is_fenced {
            let term = Term { promotions: 1, moves: 0, home: name("east") };
            flocks.learn(&shop.key, &shop.lineage, &term).await.unwrap().unwrap().busy.unwrap()
        } else {
            let request = crate::MoveRequest { to: "east".into(), ..Default::default() };
            flocks.move_to(acme, &shop.key.name, request).await.unwrap().job
        };
        west.promote().await;
        if is_fenced {
            tokio::spawn(crate::runner::supervise(flocks.clone()));
        }
        let patience = std::time::Duration::from_secs(60);
        let job = flocks.job_wait(None, &id, crate::Until::Ended, patience).await.unwrap();
        assert!(job.has_ended(), "{job:?}");
    }
}

#[tokio::test]
async fn clones_share_no_record_and_are_released_a_few_at_a_time_before_the_hold_closes() {
    let west = West::start().await;
    let catalog = west.flocks.catalog();
    west.offer("east-1", false).await;
    let before = catalog.get::<Job>("east-1").await.unwrap();
    for number in 0..40 {
        west.add_clone(&format!("clone{number}")).await;
    }
    assert_eq!(catalog.get::<Job>("east-1").await.unwrap(), before);
    west.flocks.job_cancel(None, "east-1").await.unwrap_err();

    let waiting = async || {
        let flocks = catalog.list::<Flock>("").await.unwrap();
        let waits = |flock: &Flock| flock.arriving().is_some() || flock.whole(None).is_err();
        flocks.iter().filter(|(_, flock)| waits(flock)).count()
    };
    assert!(!west.commit_some("east-1", true).await);
    west.shop().await.whole(None).unwrap();
    assert!((1..40).contains(&waiting().await));
    assert_eq!(west.count::<HoldRecord>().await, 1);
    while !west.commit_some("east-1", false).await {}
    assert_eq!([waiting().await, west.count::<HoldRecord>().await], [0; 2]);
}

#[tokio::test]
async fn an_idle_import_is_aborted_and_its_request_id_freed() {
    let west = West::start().await;
    let (project, shop) = (&name("acme"), &name("shop"));
    let begin = async || {
        let request = ImportRequest { request_id: Some("1".into()), ..Default::default() };
        match west.flocks.import_begin(project, shop, request).await.unwrap() {
            Begun::Open(import) => import.id,
            Begun::Done(done) => panic!("{done:?}"),
        }
    };
    let first = begin().await;
    west.tidy_after(0).await;
    assert_eq!(begin().await, first);
    assert!(west.flocks.import(&name("other"), &first).await.is_err());

    west.tidy_after(2).await;
    assert_eq!([west.count::<HoldRecord>().await, west.count::<Receipt>().await], [0; 2]);
    let late = west.flocks.import_commit(project, &first, cargo(0, None).description, None).await;
    assert!(matches!(late, Err(Error::NotFound(_))), "{late:?}");
    assert_ne!(begin().await, first);
}

#[tokio::test]
async fn a_move_that_was_taken_is_not_refused_once_its_record_is_pruned() {
    let west = West::start().await;
    west.tell(Ask::Offer).await;
    assert_eq!(west.tell(take()).await, Arrival::Taken);
    let taken = west.shop().await;
    west.flocks.catalog().delete::<Job>("east-1").await.unwrap();
    let (report, shown) = west.tell_again("east-1", take(), None).await;
    assert_eq!(report.part, Some(Outcome::Unknown(Severed::Forgotten)));
    assert_eq!(shown.state, JobState::Unknown);
    assert_eq!(west.shop().await, taken);

    let mut east = super::source_tests::Source::handed_over();
    east.hear(report);
    assert!(!east.flock.standing.live, "its source has taken it back");
}

#[tokio::test]
async fn a_cancel_here_frees_everything_and_leaves_the_outcome_to_the_source() {
    let west = West::start().await;
    west.offer("east-1", false).await;
    let shown = west.flocks.job_cancel(None, "east-1").await.unwrap();
    assert_eq!((shown.state, shown.ended), (JobState::Unknown, None));
    assert_eq!([west.count::<HoldRecord>().await, west.count::<Pin>().await], [0; 2]);
    let catalog = west.flocks.catalog();
    assert_eq!(catalog.get::<Run>("east-1").await.unwrap().unwrap().queue, None);
    assert_eq!(catalog.get::<Job>("east-1").await.unwrap().unwrap().usage(), crate::Usage::NONE);

    let word = Outcome::Failed(Error::Failed("why".into()));
    let (_, shown) = west.tell_again("east-1", Ask::Watch, Some(word)).await;
    assert_eq!((shown.state, shown.error.as_deref()), (JobState::Failed, Some("why")));
    assert_eq!(west.count::<Run>().await, 0);
}

#[tokio::test]
async fn a_severed_move_is_not_taken_even_before_its_runner_has_wound_it_up() {
    let west = West::start().await;
    west.tell(Ask::Offer).await;
    let east = &name("east");
    let sever =
        |tx| async move { sever::with_site(&tx, east, Severed::Restored(east.clone())).await };
    west.flocks.transact(sever).await.unwrap();
    let (report, _) = west.tell_again("east-1", take(), None).await;
    assert_eq!(report.part, Some(Outcome::Unknown(Severed::Restored(east.clone()))));
    assert_eq!([west.count::<Flock>().await, west.count::<HoldRecord>().await], [0; 2]);
}

#[tokio::test]
async fn what_an_earlier_release_stored_as_an_outcome_is_reported_and_gives_way_to_the_word() {
    let failed = Outcome::Failed(Error::Failed("why".into()));
    for (stored, reported) in [(None, Outcome::Done), (Some(failed.clone()), failed)] {
        let west = West::start().await;
        west.offer("east-1", false).await;
        west.commit("east-1").await;
        let stored = &stored;
        let age = |tx| async move {
            let mut job = Job::<Incoming>::load(&tx, "east-1").await?;
            (job.task.part, job.outcome) = (None, stored.clone());
            job.save(&tx);
            Ok(())
        };
        west.flocks.transact(age).await.unwrap();
        assert_eq!(west.tell_again("east-1", Ask::Watch, None).await.0.part, Some(reported));
        let (_, shown) = west.tell_again("east-1", Ask::Watch, Some(Outcome::Cancelled)).await;
        assert_eq!(shown.state, JobState::Cancelled);
    }
}

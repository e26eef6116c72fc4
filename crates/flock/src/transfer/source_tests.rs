//! The source's machine alone, with a made-up clock, link and guest.

use std::time::Duration;

use host::Mode;
use jiff::Timestamp;

use super::forecast::{self, Brake, Meter, Next, Pass};
use super::source::{Effect, Event};
use super::wire::{Report, Want};
use crate::handover::Arrival;
use crate::records::{Flock, Job, Move, Outcome, Outgoing, Progress, Reached, Round, Slowed, Step};
use crate::samples::{West, cargo, flock, name, time};
use crate::{MoveRequest, When};

const LINK_RATE: f64 = 1e6;
const FIXED_S: f64 = 0.3;

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub struct Source {
    job: Job<Outgoing>,
    pub flock: Flock,
    now: Timestamp,
    meter: Meter,
    progress: Progress,
    /// The share of the link that the guest's writes need, and the seconds of it that are unsent.
    load: f64,
    backlog_s: f64,
    /// What a round costs beside its bytes.
    fixed_s: f64,
}

impl Source {
    fn new(request: Option<MoveRequest>, backlog_s: f64, load: f64) -> Self {
        let disks = serde_json::json!({ "id": "d", "vms": [], "mode": Mode::DisksOnly });
        let flock = Flock { disks: serde_json::from_value(disks).unwrap(), ..flock("shop") };
        let plan = request.map(|request| super::plan(&request).unwrap());
        let task = Outgoing::new(&flock, &name("west"), true, plan);
        let job = Job { created: time(), ..Job::new(&name("east"), &flock, task) };
        let (meter, progress) = Default::default();
        Self { job, flock, now: time(), meter, progress, load, backlog_s, fixed_s: FIXED_S }
    }

    fn complete(max_pause_s: Option<f64>, backlog_s: f64, load: f64) -> Self {
        let request = MoveRequest { when: When::Complete, max_pause_s, ..Default::default() };
        Self::new(Some(request), backlog_s, load)
    }

    pub fn handed_over() -> Self {
        let mut source = Self::complete(None, 0., 0.);
        assert_eq!(source.rounds(), Step::Stopping);
        source.halt(true);
        assert!(!source.flock.standing.live);
        source
    }

    fn apply(&mut self, event: Event) -> Vec<Effect> {
        self.job.apply(Some(&mut self.flock), self.now, event).unwrap()
    }

    fn halt(&mut self, is_sent: bool) {
        self.apply(Event::Halted { is_sent, memory_bytes: 0, stopped_there: None });
    }

    fn plan(&self) -> &Move {
        self.job.task.moving.as_ref().unwrap()
    }

    fn arrived(&self) -> Report {
        Report {
            arrival: self.job.task.moving.as_ref().map(|_| Arrival::Expected),
            round: self.job.task.round,
            reached: Reached::Committed,
            launched: None,
            downtime_s: None,
            part: None,
            closed: false,
            deleted: false,
            is_salvaged: false,
            is_admitted: true,
            progress: self.progress.clone(),
            received: None,
        }
    }

    pub fn hear(&mut self, report: Report) -> Vec<Effect> {
        self.apply(Event::Reported { report: &report, meter: self.meter, me: &name("east") })
    }

    fn wait(&mut self, seconds: f64) {
        let slowed_s = self.plan().slowing_left(self.now).as_secs_f64().min(seconds);
        let factor = f64::from(self.plan().slowed.map_or(1, |it| it.factor));
        self.backlog_s += self.load * (seconds - slowed_s + slowed_s / factor);
        self.now += secs(seconds);
    }

    /// One round, half way through which the link is cut.
    fn round(&mut self, cut_s: f64) {
        let half_s = std::mem::take(&mut self.backlog_s) / 2.;
        self.apply(Event::Loaded(self.now));
        self.wait(self.fixed_s + 2. * half_s + cut_s);
        self.meter = Meter::after_cut(secs(self.fixed_s));
        for is_after_cut in [false, cut_s > 0.] {
            if is_after_cut {
                self.meter = Meter::default();
            }
            self.meter.sample(Duration::ZERO, &self.progress);
            self.progress.stats.link_bytes += (half_s * LINK_RATE) as u64;
            self.meter.sample(secs(half_s), &self.progress);
        }
        self.hear(self.arrived());
    }

    fn rounds(&mut self) -> Step {
        while self.job.task.step == Step::Begin {
            assert!(self.job.task.round < 150, "the move does not end");
            self.round(0.);
        }
        self.job.task.step
    }
}

#[test]
fn guests_are_stopped_only_if_the_rest_fits_and_every_move_ends() {
    for first_s in [0.1, 0.9, 5.0, 3600.0] {
        for load in [0.0, 0.1, 0.5, 0.8, 0.95, 1.0, 1.5, 3.0] {
            let mut source = Source::complete(Some(1.), first_s, load);
            match source.rounds() {
                Step::Stopping => assert!(FIXED_S + source.backlog_s <= 1., "{first_s} {load}"),
                _ => assert!(load > 0.5 && source.job.outcome.is_some(), "{first_s} {load}"),
            }
            assert!(load > 0.5 || source.plan().slowed.is_none());
        }
    }
}

#[test]
fn guests_that_outrun_the_link_are_slowed_at_once_and_for_a_minute_only() {
    for (first_s, load, factor, gets_through) in
        [(3., 1.1, 2, true), (3., 1.5, 3, true), (5., 1.9, 4, true), (10., 5., 4, false)]
    {
        let mut source = Source::complete(Some(3.), first_s, load);
        (0..2).for_each(|_| source.round(0.));
        assert_eq!(source.plan().slowed.unwrap().factor, factor);
        assert_eq!(source.plan().slowing_left(source.now), secs(58.));
        assert_eq!(source.rounds() == Step::Stopping, gets_through);
    }
}

#[test]
fn guests_are_slowed_further_before_their_move_is_given_up() {
    let mut source = Source::complete(Some(4.5), 3., 1.2);
    (0..2).for_each(|_| source.round(0.));
    assert_eq!(source.plan().slowed.unwrap().factor, 2);
    let since = source.plan().slowed.unwrap().since;
    (source.fixed_s, source.load) = (2., 1.5);
    source.round(5.);
    assert_eq!(source.rounds(), Step::Stopping);
    assert!(source.fixed_s + source.backlog_s <= 4.5);
    assert_eq!(source.plan().slowed.map(|it| (it.since, it.factor)), Some((since, 4)));
}

#[test]
fn slowed_rounds_without_headway_fail_a_move_only_far_from_its_bound() {
    let slowed = Slowed { since: time(), after_rounds: 0, factor: 4, raised: None };
    for (crossing_s, goes_on) in [(6.9, true), (9.1, false)] {
        let crossing = secs(crossing_s);
        let rounds = [Round { crossing, writing: crossing / 4, ..Round::default() }; 3];
        let next = forecast::next(&rounds, Some(crossing), secs(4.5), Brake::On(slowed, secs(30.)));
        assert_eq!(next, if goes_on { Next::Round } else { Next::GiveUp(crossing) });
    }
}

#[test]
fn a_live_move_does_not_slow_its_guests_to_fit_an_old_forecast_of_memory() {
    let (when, max_pause_s) = (When::Complete, Some(3.));
    let request = MoveRequest { live: true, when, max_pause_s, ..Default::default() };
    let (mut source, mut pause_s) = (Source::new(Some(request), 40., 0.25), 2.6);
    while source.rounds() == Step::Copying {
        source.wait(1.);
        let pause = secs(std::mem::replace(&mut pause_s, 0.8));
        let pass = Pass { bytes: 1, bytes_per_s: 0, pause };
        source.apply(Event::MemorySent { pass, trip: Duration::ZERO });
        source.hear(source.arrived());
    }
    assert_eq!((source.job.task.step, source.plan().slowed), (Step::Stopping, None));
}

#[test]
fn a_live_move_that_only_just_fits_does_not_pause_at_a_worse_moment() {
    let (when, max_pause_s) = (When::Complete, Some(3.));
    let request = MoveRequest { live: true, when, max_pause_s, ..Default::default() };
    let (mut source, mut passes) = (Source::new(Some(request), 4., 0.3), 0);
    let passes_s = [1., 2.6, 3.4, 3.5, 0.5];
    while source.rounds() == Step::Copying {
        source.wait(passes_s[passes.min(passes_s.len() - 1)]);
        passes += 1;
        let pass = Pass { bytes: 1, bytes_per_s: 0, pause: secs(0.5) };
        source.apply(Event::MemorySent { pass, trip: Duration::ZERO });
        source.hear(source.arrived());
    }
    assert_eq!(source.job.task.step, Step::Stopping);
    assert!(2. * (FIXED_S + source.backlog_s) <= 2.2, "{} s are unsent", source.backlog_s);
}

#[test]
fn a_cut_link_neither_slows_the_guests_nor_fails_their_move() {
    let mut source = Source::complete(Some(3.), 60., 0.6);
    [0., 12., 600., 5.].into_iter().for_each(|cut_s| source.round(cut_s));
    assert_eq!((source.rounds(), source.plan().slowed), (Step::Stopping, None));
    assert!(FIXED_S + source.backlog_s <= 3.);
}

#[test]
fn guests_that_rewrite_the_same_blocks_are_not_stopped_on_their_average_rate() {
    let mut source = Source::complete(Some(3.), 1000., 0.);
    while source.job.task.step == Step::Begin {
        source.round(0.);
        source.backlog_s = 10.;
    }
    assert!(matches!(source.job.outcome, Some(Outcome::Failed(_))));
}

#[test]
fn a_live_move_pauses_only_when_disks_and_memory_fit_together() {
    for (passes_s, fits) in [(&[30., 15., 6., 1.][..], true), (&[40.], false)] {
        let (when, max_pause_s) = (When::Complete, Some(3.));
        let request = MoveRequest { live: true, when, max_pause_s, ..Default::default() };
        let (mut source, mut passes) = (Source::new(Some(request), 40., 0.25), 0);
        while source.rounds() == Step::Copying {
            source.wait(passes_s[passes.min(passes_s.len() - 1)]);
            passes += 1;
            let pass = Pass { bytes: 1, bytes_per_s: 0, pause: secs(0.8) };
            source.apply(Event::MemorySent { pass, trip: Duration::ZERO });
            source.hear(source.arrived());
        }
        assert_eq!(source.job.task.step == Step::Stopping, fits);
        assert!(!fits || 0.8 + FIXED_S + source.backlog_s <= 3.);
    }
}

#[test]
fn with_no_bound_rounds_go_on_while_they_help() {
    for (first_s, load, count, have_caught_up) in
        [(1., 0.5, 1, true), (100., 0.1, 3, true), (100., 1.5, 2, false)]
    {
        let mut source = Source::complete(None, first_s, load);
        assert_eq!((source.rounds(), source.job.task.round), (Step::Stopping, count));
        assert_eq!(forecast::have_caught_up(&source.plan().rounds), have_caught_up);
    }
}

#[test]
fn rounds_that_an_earlier_release_stored_open_and_forecast_nothing() {
    let rounds: Vec<Round> =
        serde_json::from_value(serde_json::json!([secs(2.5), secs(1.)])).unwrap();
    assert_eq!(rounds[0], Round { crossing: secs(2.5), ..Round::default() });
    assert!(forecast::Forecast::new(&rounds, secs(1.), 0).is_none());
    let round = Round { bytes: 5, writing: secs(3.), has_gaps: true, ..rounds[0] };
    assert_eq!(serde_json::from_value::<Round>(serde_json::json!(round)).unwrap(), round);
}

#[test]
fn a_deadline_leaves_time_for_the_shutdown_and_the_launch() {
    for (within_s, shutdown_s, stop_s) in
        [(600., 120., 450.), (60., 4., 53.), (10., 0., 8.), (1., 0., 0.)]
    {
        let plan = super::plan(&MoveRequest { within_s: Some(within_s), ..Default::default() });
        let plan = Move { shutdown: secs(shutdown_s), ..plan.unwrap() };
        assert_eq!(plan.deadlines().unwrap().0, secs(stop_s));
    }
}

#[test]
fn a_move_whose_deadline_has_come_does_not_wait_for_its_boot_set() {
    for (within_s, enough) in [(None, Reached::Staged), (Some(0.), Reached::Checked)] {
        let mut source = Source::new(Some(MoveRequest { within_s, ..Default::default() }), 0., 0.);
        source.apply(Event::Loaded(time()));
        assert_eq!(source.job.want(Some(Mode::DisksOnly), time()), Want::Reached(enough));
    }
}

#[test]
fn after_the_hand_over_only_a_refusal_brings_the_flock_back() {
    let mut source = Source::handed_over();
    let before = (source.job.clone(), source.flock.clone());
    for late in [Event::Silence, Event::Overran, Event::Restarted(Ok(()))] {
        assert_eq!(source.apply(late), []);
    }
    assert_eq!(source.apply(Event::GiveUp(Outcome::Cancelled)), [Effect::TooLate]);
    assert_eq!((source.job.clone(), source.flock.clone()), before);

    let (arrival, part) = (Some(Arrival::Refused), Some(Outcome::Cancelled));
    let effects = source.hear(Report { arrival, part, ..source.arrived() });
    assert!(source.flock.standing.live && effects.contains(&Effect::RestoreDisks(before.1.mode())));
    assert_eq!((source.job.task.step, &source.job.outcome), (Step::Restarting, &None));
    source.apply(Event::Restarted(Ok(())));
    assert_eq!((source.job.outcome, source.flock.busy), (Some(Outcome::Cancelled), None));
}

#[test]
fn a_cancelled_copy_stays_cancelled_though_it_got_through() {
    let mut source = Source::new(None, 0., 0.);
    source.apply(Event::Loaded(time()));
    source.apply(Event::GiveUp(Outcome::Cancelled));
    source.hear(Report { part: Some(Outcome::Done), closed: true, ..source.arrived() });
    assert_eq!(
        (source.job.outcome, source.job.task.step),
        (Some(Outcome::Cancelled), Step::Parting)
    );
}

#[tokio::test]
async fn a_stopped_flock_moves_as_it_was_last_launched() {
    let (served, booted) = (Some(Mode::DisksOnly), Some(Mode::Qemu { network: true }));
    for (first, last) in [(booted, served), (served, booted)] {
        let flocks = &West::start().await.flocks;
        let launch = |tx| async move {
            let standing = crate::handover::Standing::founded(&name("west"));
            let mut shop = Flock { standing, ..flock("shop") };
            shop.set_disks(&tx, &cargo(0, None).description, None).await?;
            [first, None, last, None].into_iter().for_each(|mode| shop.set_mode(mode));
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(launch).await.unwrap();
        let request = MoveRequest { to: "east".into(), ..Default::default() };
        let id = &flocks.move_to(&name("acme"), &name("shop"), request).await.unwrap().job;
        let job = flocks.transact(|tx| async move { Job::<Outgoing>::load(&tx, id).await });
        assert_eq!(job.await.unwrap().task.moving.unwrap().disks_only, last == served);
    }
}

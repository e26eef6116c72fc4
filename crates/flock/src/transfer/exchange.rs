//! The source's letters about a job, and the reports that come back.

use std::time::{Duration, Instant};

use catalog::Txn;
use format::Name;
use futures::FutureExt;
use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::forecast::Meter;
use super::outgoing;
use super::small::Unmeasured;
use super::source::Event;
use super::timing::between;
use super::wire::{Body, JobLetter, Letter, Report, Want};
use crate::handover::{Arrival, Ask, Departure};
use crate::homes::{comeback, inquiry};
use crate::pairing::detour::Route;
use crate::pairing::partner;
use crate::pairing::partner::Epochs;
use crate::protect::deletion::LastPlan;
use crate::records::{Flock, Job, Landing, Move, Outcome, Outgoing, Reading, Schedule, Step};
use crate::runner::{Runner, interrupt};
use crate::{Error, Flocks, Result};

/// A flock is handed over only to a destination that answered this recently.
pub const HEARD_AGE_MAX: Duration = Duration::from_secs(1);
/// How long a job that someone is waiting for tries to reach its destination for the first time.
const OFFER_PATIENCE: Duration = Duration::from_secs(25);
/// A letter that stopped guests wait for is sent again after this time, and then passes over a silent link node.
const REPEAT_AFTER: Duration = Duration::from_secs(1);
/// More than an answer takes to come back.
const UNEXPLAINED_S: f64 = 1.0;
/// A better figure is not worth a longer wait for the news that the guests run.
const REPEAT_TIME_MAX: Duration = Duration::from_secs(5);

type Sent = Job<Outgoing>;

/// With no `ask`, the one that follows from the job's record.
pub async fn letter(
    flocks: &Flocks,
    tx: &Txn,
    job: &Sent,
    ask: Option<Ask>,
    until: Want,
) -> Result<Letter> {
    let (path, task) = (job.flock.path(), &job.task);
    let (flock, schedule, epochs) =
        tokio::join!(job.find_flock(tx), tx.get::<Schedule>(&path), partner::address(tx, &task.to));
    let mut flock = flock?;
    // The link may be cut between the arrival and the report of it.
    if let Some(flock) = flock.as_mut().filter(|_| task.round > 0 && !task.is_unoffered) {
        Box::pin(inquiry::note_first_offer(tx, &flocks.name, flock)).await?;
        if flock.note_offer(&task.to) {
            flock.save(tx);
        }
    }
    let plan = match flock {
        Some(_) => schedule?.map(|schedule| schedule.plan),
        None => tx.get(&job.id).await?.map(|LastPlan(plan)| plan),
    };
    let standing = flock.as_ref().map(|flock| &flock.standing);
    let ask = ask.filter(|_| job.severed.is_none()).unwrap_or_else(|| job.ask(standing));
    // No hand-over is made without a fresh answer to an offer.
    if let (Ask::Offer, Some(_), Some(flock)) = (&ask, &task.moving, &flock)
        && flock.standing.live
    {
        comeback::require_sure(flocks, tx, flock, Some(&task.to)).await?;
    }
    let may_be_news = match ask {
        Ask::Offer => task.round_heard < task.round,
        // A restored destination that lacks the round could not even report that.
        Ask::Take(_) => true,
        Ask::Withdraw | Ask::Watch => false,
    };
    let live = task.moving.as_ref().and_then(|moving| moving.live.as_ref());
    let body = JobLetter {
        id: job.id.clone(),
        created: job.created,
        is_move: task.moving.is_some(),
        priority: job.priority,
        disks_only: task.moving.as_ref().is_some_and(|moving| moving.disks_only),
        landing: task.moving.as_ref().map(|it| landing(it, flock.as_ref())).unwrap_or_default(),
        is_planned: task.is_planned,
        ask,
        round: task.round,
        cargo: if may_be_news { Some(job.cargo(tx).await?) } else { None },
        down_for: task.moving.as_ref().and_then(down_for),
        stopped: task.moving.as_ref().and_then(|moving| moving.stopped_there.clone()),
        memory_bytes: live.map(|live| live.memory_bytes),
        until,
        was_heard: task.was_heard(),
        outcome: job.outcome.clone(),
        small: None,
    };
    // Until the destination hears that a move is off, no census can settle where the flock lives.
    let is_off =
        body.ask == Ask::Withdraw || body.outcome.as_ref().is_some_and(|it| *it != Outcome::Done);
    let route = if body.is_move && is_off { Route::Any } else { Route::Direct };
    let body = Body::Job(Box::new(body));
    let (key, lineage, epochs) = (&job.flock, &job.lineage, epochs?);
    // What such a job knows of the flock may be out of date.
    if job.severed.is_some() || task.step == Step::Parting {
        return Ok(Letter { epochs, route, ..Letter::with_no_term(flocks, key, lineage, body) });
    }
    let term = standing.map_or(&task.term, |standing| &standing.term);
    let news = flock.as_ref().map(|flock| flock.news(&flocks.name, &task.to)).unwrap_or_default();
    Ok(Letter { plan, news, epochs, route, ..Letter::new(flocks, key, lineage, term, body) })
}

fn landing(Move { landing, was, departure, .. }: &Move, flock: Option<&Flock>) -> Landing {
    let mode = if *departure == Departure::Holding { flock.and_then(Flock::mode) } else { *was };
    Landing { stays_stopped: landing.stays_stopped && mode.is_none(), ..landing.clone() }
}

fn down_for(moving: &Move) -> Option<SignedDuration> {
    let trip = moving.live.as_ref().map_or(Duration::ZERO, |live| live.trip);
    (between(moving.stopped?, Timestamp::now()) + trip).try_into().ok()
}

pub async fn send(flocks: &Flocks, letter: &Letter, to: &Name) -> Result<Report> {
    let report = letter.send(flocks, to).await?.report;
    report.ok_or_else(|| Error::Unavailable(format!("site {to} answered with no report")))
}

/// One runner's letters, until a step fails.
pub struct Exchange<'a> {
    pub runner: &'a Runner,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// When the last letter that was answered left, and when it arrived by its destination's clock.
    delivery: Option<(Instant, Reading)>,
    meter: Meter,
    sampled: Option<Instant>,
}

impl<'a> Exchange<'a> {
    pub fn new(runner: &'a Runner) -> Self {
        Self { runner, heard: Mutex::default() }
    }

    pub fn begin_round(&self, cut_took: Duration) {
        let heard = &mut *self.heard.lock();
        (heard.meter, heard.sampled) = (Meter::after_cut(cut_took), Some(Instant::now()));
    }

    /// Reckons [`Move::stopped_there`] from the last letter that was answered.
    pub fn stopped_there(&self, moving: &Move) -> Option<Reading> {
        let (sent, (received, node)) = self.heard.lock().delivery.clone()?;
        let now = received.checked_add(sent.elapsed()).ok()?;
        Some((now.checked_sub(down_for(moving)?).ok()?, node))
    }

    /// Whether the destination has just said that it expects the flock, or says so in time.
    pub async fn is_expected(&self) -> bool {
        let has_said = self.runner.expected.lock().is_some_and(|at| at.elapsed() <= HEARD_AGE_MAX);
        let says = async || {
            let (letter, task) = self.write(None).await.ok()?;
            let left = task.moving.and_then(|it| it.pause_left(jiff::Timestamp::now()));
            let sent = self.send(&letter, &task.to);
            tokio::time::timeout(left.unwrap_or(Duration::MAX), sent).await.ok()?.ok()?.arrival
        };
        let hedged = async {
            tokio::select! {
                biased;
                said = Box::pin(says()) => said,
                Some(said) = sleep(REPEAT_AFTER).then(|()| Box::pin(says())) => Some(said),
            }
        };
        has_said || hedged.await == Some(Arrival::Expected)
    }

    /// Repeats the letter that is under way, and records nothing. Never returns.
    pub async fn keep_repeating<T>(&self) -> T {
        loop {
            sleep(REPEAT_AFTER).await;
            _ = self.ask().await;
        }
    }

    async fn write(&self, ask: Option<Ask>) -> Result<(Letter, Outgoing)> {
        let (flocks, ask) = (&self.runner.flocks, &ask);
        let write = |tx: Txn, job: Sent| async move {
            Ok((letter(flocks, &tx, &job, ask.clone(), Want::Nothing).await?, job.task))
        };
        self.runner.update(write).await
    }

    async fn send(&self, letter: &Letter, to: &Name) -> Result<Report> {
        let sent = Instant::now();
        let report = send(&self.runner.flocks, letter, to).await?;
        let (heard, now) = (&mut *self.heard.lock(), Instant::now());
        heard.delivery = report.received.clone().map(|received| (sent, received));
        *self.runner.expected.lock() = (report.arrival == Some(Arrival::Expected)).then_some(now);
        heard.meter.sample(now - heard.sampled.replace(now).unwrap_or(now), &report.progress);
        Ok(report)
    }

    /// One letter and its report, with nothing recorded.
    pub async fn ask(&self) -> Result<Report> {
        let (letter, task) = self.write(None).await?;
        self.send(&letter, &task.to).await
    }

    /// One letter, and whatever follows from its report. Returns the job's step.
    pub async fn talk(&self) -> Result<Step> {
        let (runner, flocks) = (self.runner, &self.runner.flocks);
        let write = |tx: Txn, mut job: Sent| async move {
            if job.task.ending.is_none() && job.is_orphaned(&tx).await? {
                outgoing::apply(&tx, &mut job, Event::GiveUp(Outcome::Cancelled)).await?;
            }
            let mode = job.find_flock(&tx).await?.and_then(|flock| flock.mode());
            let want = job.want(mode, Timestamp::now());
            let letter = letter(flocks, &tx, &job, None, want).await?;
            Ok((Box::pin(Unmeasured::of(&tx, &job, &letter)).await?, letter, job.task))
        };
        let (unmeasured, mut letter, task) = runner.update(write).await?;
        if task.is_unoffered && task.ending.is_none() {
            // An offer that gets no answer may still have arrived, and would pin its data until that site returns.
            return Box::pin(self.knock()).await.map(|()| task.step);
        }
        if let Some(copy) = unmeasured {
            Box::pin(copy.mark(flocks, &mut letter)).await;
        }
        let report = self.send(&letter, &task.to).await?;
        let report = &Box::pin(self.check_downtime(task.moving.as_ref(), report)).await;
        let meter = self.heard.lock().meter;
        let record = |tx: Txn, mut job: Sent| async move {
            let is_stored = record(&tx, &flocks.name, &mut job, report, letter.epochs, meter);
            Ok((is_stored.await?, job.task.step))
        };
        let (is_stored, step) = runner.update(record).await?;
        match is_stored {
            true => runner.noted(report.progress.clone()).await,
            false => runner.note(|progress| *progress = report.progress.clone()).await,
        }
        Ok(step)
    }

    /// The first offer of a job that someone is waiting for. A destination may be there and yet put it
    /// off, as while it has no host, so a letter that offers nothing then finds out.
    pub async fn offer(&self) -> Result<()> {
        let Err(error) = Box::pin(self.talk()).await else { return Ok(()) };
        let is_put_off =
            matches!(error, Error::Unavailable(_)) && Box::pin(self.knock()).await.is_ok();
        let may_wait = is_put_off || self.runner.stalled_for() <= OFFER_PATIENCE;
        Err(if may_wait { error } else { error.given_up() })
    }

    async fn knock(&self) -> Result<()> {
        let (letter, task) = self.write(Some(Ask::Watch)).await?;
        (Letter { body: Body::Notice, ..letter }).send(&self.runner.flocks, &task.to).await?;
        outgoing::tell(self.runner, Event::Reachable).await
    }

    /// Tells the outcome to a destination that may know of the job.
    pub async fn part(&self) -> Result<()> {
        let (letter, task) = self.write(Some(Ask::Watch)).await?;
        if task.round > 0
            && let Err(error) = letter.send(&self.runner.flocks, &task.to).await
            && error.is_transient()
        {
            return Err(error);
        }
        Ok(())
    }

    /// If the guests have been stopped for much longer than the destination says, either the hand-over or
    /// its answer was held up. Only the first is downtime, and the destination can tell from a repeat.
    /// It needs one only if the letter before the hand-over was held up too.
    async fn check_downtime(&self, moving: Option<&Move>, mut report: Report) -> Report {
        let Some(Move { stopped: Some(stopped), launched: false, .. }) = moving else {
            return report;
        };
        let is_short =
            |seconds| between(*stopped, Timestamp::now()).as_secs_f64() - seconds > UNEXPLAINED_S;
        if report.launched.is_some() && report.downtime_s.is_some_and(is_short) {
            let repeat = tokio::time::timeout(REPEAT_TIME_MAX, self.ask());
            if let Ok(Ok(again)) = repeat.await {
                report.downtime_s = again.downtime_s.or(report.downtime_s);
            }
        }
        report
    }
}

/// Records a report that has come some other way than to the job's runner, if it ends a copy. A move's
/// report says who has the flock, and so counts only beside the destination's term.
pub async fn end_copy(
    tx: &Txn,
    me: &Name,
    job: &mut Sent,
    report: &Report,
    epochs: Option<Epochs>,
) -> Result<()> {
    if report.closed && job.task.moving.is_none() && job.task.step == Step::Following {
        record(tx, me, job, report, epochs, Meter::default()).await?;
        interrupt(tx, &job.id).await?;
    }
    Ok(())
}

/// Saves whatever follows from a report that was made in `epochs`, this site's first. Returns whether
/// the job has changed.
async fn record(
    tx: &Txn,
    me: &Name,
    job: &mut Sent,
    report: &Report,
    epochs: Option<Epochs>,
    meter: Meter,
) -> Result<bool> {
    let (mut flock, now) =
        tokio::try_join!(job.find_flock(tx), partner::address(tx, &job.task.to))?;
    if now != epochs {
        return Err(partner::other_epoch(&job.task.to));
    }
    let before = job.clone();
    outgoing::record(tx, job, flock.as_mut(), Event::Reported { report, meter, me }).await?;
    if *job != before {
        // So that whoever sees the job's new state sees the figures that go with it.
        tx.put(&job.id, &report.progress);
    }
    Ok(*job != before)
}

//! The source's letters about a job, and what it makes of the reports that come back.

use std::time::{Duration, Instant};

use catalog::Txn;
use format::Name;
use jiff::{SignedDuration, Timestamp};
use site::Pin;

use super::outgoing::{give, is_hand_over_due, since, time_left, want, wind_up};
use super::rounds::{self, Next};
use super::wire::{Body, JobLetter, Letter, Report, Want};
use crate::handover::{Arrival, Ask, Departure};
use crate::partner::Epochs;
use crate::protect::deletion::LastPlan;
use crate::records::{
    Cargo, Flock, Job, Live, Move, Outcome, Outgoing, Placed, Reached, Reading, Run, Schedule,
    Slowed, Step,
};
use crate::runner::{Runner, interrupt};
use crate::{Error, Flocks, Result, When, partner};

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
    let flock = flock?;
    let plan = match flock {
        Some(_) => schedule?.map(|schedule| schedule.plan),
        None => tx.get(&job.id).await?.map(|LastPlan(plan)| plan),
    };
    let standing = flock.as_ref().map(|flock| &flock.standing);
    let ask = ask.filter(|_| job.severed.is_none()).unwrap_or_else(|| job.ask(standing));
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
        disks_only: task.moving.as_ref().is_some_and(|moving| moving.disks_only),
        ask,
        round: task.round,
        cargo: if may_be_news { Some(job.cargo(tx).await?) } else { None },
        down_for: task.moving.as_ref().and_then(down_for),
        stopped: task.moving.as_ref().and_then(|moving| moving.stopped_there.clone()),
        memory_bytes: live.map(|live| live.memory_bytes),
        until,
        was_heard: task.was_heard(),
        outcome: job.outcome.clone(),
    };
    let body = Body::Job(Box::new(body));
    let (key, lineage, epochs) = (&job.flock, &job.lineage, epochs?);
    // What such a job knows of the flock may be out of date.
    if job.severed.is_some() || task.step == Step::Parting {
        return Ok(Letter { epochs, ..Letter::with_no_term(flocks, key, lineage, body) });
    }
    let term = standing.map_or(&task.term, |standing| &standing.term);
    Ok(Letter { plan, epochs, ..Letter::new(flocks, key, lineage, term, body) })
}

fn down_for(moving: &Move) -> Option<SignedDuration> {
    let trip = moving.live.as_ref().map_or(Duration::ZERO, |live| live.trip);
    (since(moving.stopped?) + trip).try_into().ok()
}

/// Reckons [`Move::stopped_there`] from the last letter that was answered.
pub fn stopped_there(runner: &Runner, moving: &Move) -> Option<Reading> {
    let (sent, (received, node)) = runner.delivery.lock().clone()?;
    Some((received.checked_add(sent.elapsed()).ok()?.checked_sub(down_for(moving)?).ok()?, node))
}

pub async fn send(flocks: &Flocks, letter: &Letter, to: &Name) -> Result<Report> {
    let report = letter.send(flocks, to).await?.report;
    report.ok_or_else(|| Error::Unavailable(format!("site {to} answered with no report")))
}

/// As [`send`], noting when the destination last expected the flock.
async fn send_for(runner: &Runner, letter: &Letter, to: &Name) -> Result<Report> {
    let sent = Instant::now();
    let report = send(&runner.flocks, letter, to).await?;
    *runner.delivery.lock() = report.received.clone().map(|received| (sent, received));
    *runner.heard.lock() = (report.arrival == Some(Arrival::Expected)).then(Instant::now);
    Ok(report)
}

/// One letter and its report, with nothing recorded.
pub async fn ask(runner: &Runner, until: Want) -> Result<Report> {
    let write = |tx: Txn, job: Sent| async move {
        Ok((letter(&runner.flocks, &tx, &job, None, until).await?, job.task.to))
    };
    let (letter, to) = runner.update(write).await?;
    send_for(runner, &letter, &to).await
}

/// One letter, and whatever follows from its report.
pub async fn talk(runner: &Runner) -> Result<()> {
    let flocks = &runner.flocks;
    let write = |tx: Txn, mut job: Sent| async move {
        if job.task.ending.is_none() && job.is_orphaned(&tx).await? {
            wind_up(&tx, &mut job, None, Outcome::Cancelled).await?;
            job.save(&tx);
        }
        let mode = job.find_flock(&tx).await?.and_then(|flock| flock.mode());
        Ok((letter(flocks, &tx, &job, None, want(&job, mode)).await?, job.task))
    };
    let (letter, Outgoing { to, is_unoffered, ending, moving, .. }) = runner.update(write).await?;
    if is_unoffered && ending.is_none() {
        // An offer that gets no answer may still have arrived, and would pin its data until that site returns.
        return knock(runner, |job| job.is_unoffered = false).await;
    }
    let report = send_for(runner, &letter, &to).await?;
    let report = &check_downtime(runner, moving.as_ref(), report).await;
    let record = |tx: Txn, mut job: Sent| async move {
        record(&tx, &flocks.name, &mut job, report, letter.epochs).await
    };
    match runner.update(record).await? {
        true => runner.noted(report.progress.clone()).await,
        false => runner.note(|progress| *progress = report.progress.clone()).await,
    }
    Ok(())
}

/// If the guests have been stopped for much longer than the destination says, either the hand-over or
/// its answer was held up. Only the first is downtime, and the destination can tell from a repeat.
/// It needs one only if the letter before the hand-over was held up too.
async fn check_downtime(runner: &Runner, moving: Option<&Move>, mut report: Report) -> Report {
    let Some(Move { stopped: Some(stopped), launched: false, .. }) = moving else { return report };
    let is_short = |seconds| since(*stopped).as_secs_f64() - seconds > UNEXPLAINED_S;
    if report.launched.is_some() && report.downtime_s.is_some_and(is_short) {
        let repeat = tokio::time::timeout(REPEAT_TIME_MAX, ask(runner, Want::Nothing));
        if let Ok(Ok(again)) = repeat.await {
            report.downtime_s = again.downtime_s.or(report.downtime_s);
        }
    }
    report
}

/// Makes a `change` to the job once the destination has answered a letter that offers nothing.
pub async fn knock(runner: &Runner, change: fn(&mut Outgoing)) -> Result<()> {
    let write = |tx: Txn, job: Sent| async move {
        Ok((letter(&runner.flocks, &tx, &job, Some(Ask::Watch), Want::Nothing).await?, job.task.to))
    };
    let (letter, to) = runner.update(write).await?;
    (Letter { body: Body::Notice, ..letter }).send(&runner.flocks, &to).await?;
    let allow = |tx: Txn, mut job: Sent| async move {
        change(&mut job.task);
        job.save(&tx);
        Ok(())
    };
    runner.update(allow).await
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
        record(tx, me, job, report, epochs).await?;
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
) -> Result<bool> {
    let (flock_before, now) =
        tokio::try_join!(job.find_flock(tx), partner::address(tx, &job.task.to))?;
    if now != epochs {
        return Err(partner::other_epoch(&job.task.to));
    }
    let before = job.clone();
    let mut flock = flock_before.clone();
    hear(tx, me, job, &mut flock, report).await?;
    if *job != before {
        job.save(tx);
        // So that whoever sees the job's new state sees the figures that go with it.
        tx.put(&job.id, &report.progress);
    }
    flock.iter().filter(|_| flock != flock_before).for_each(|flock| flock.save(tx));
    Ok(*job != before)
}

async fn hear(
    tx: &Txn,
    me: &Name,
    job: &mut Sent,
    flock: &mut Option<Flock>,
    report: &Report,
) -> Result<()> {
    job.task.round_heard = job.task.round_heard.max(report.round);
    let standing = flock.as_mut().map(|flock| &mut flock.standing);
    let is_back = job.hear(report.arrival, report.part.as_ref(), standing, me);
    if job.severed.is_some() && job.outcome.is_none() {
        // Its next step winds it up.
        return Ok(());
    }
    if let (true, Some(flock)) = (report.is_admitted, flock.as_mut()) {
        flock.publish(&job.id);
    }
    let reached = Some(report.reached).filter(|_| report.round == job.task.round);
    if let (Some(Reached::Committed), Some(flock)) = (reached, flock.as_mut()) {
        let sent = job.cargo(tx).await?.snapshot;
        if let Some(entry) = sent.and_then(|label| flock.entry_mut(&label.id)) {
            match report.deleted {
                true => entry.shared.remove(&job.task.to),
                false => entry.shared.insert(job.task.to.clone()),
            };
        }
    }
    if job.severed.is_none() {
        hear_arrival(tx, job, flock.as_mut(), is_back, report).await?;
    }
    let is_late = is_hand_over_due(job);
    match (job.task.step, flock.as_mut()) {
        (Step::Sending, Some(flock)) if !flock.standing.live => drop(flock.live()?),
        (Step::Sending, Some(flock)) => advance(tx, job, flock, reached).await?,
        (Step::Finishing, Some(flock)) if reached == Some(Reached::Committed) || is_late => {
            give(tx, job, flock).await?
        }
        (Step::Following, flock) if report.closed => {
            job.decide();
            if let Some(flock) = flock {
                if report.is_salvaged {
                    keep_sent(tx, job, flock).await?;
                }
                let is_done = job.outcome == Some(Outcome::Done);
                flock.remove_snapshots(tx, |entry| {
                    entry.interim_of.as_ref() == Some(&job.id) && (is_done || entry.is_private())
                });
            }
            release(tx, job).await?;
        }
        _ => {}
    }
    Ok(())
}

/// Acts on who has the flock.
async fn hear_arrival(
    tx: &Txn,
    job: &mut Sent,
    mut flock: Option<&mut Flock>,
    is_back: bool,
    report: &Report,
) -> Result<()> {
    let Some(moving) = &mut job.task.moving else { return Ok(()) };
    let was = moving.was;
    if moving.departure == Departure::Taken {
        if let (Some(vms), false) = (&report.launched, moving.launched) {
            (moving.launched, moving.whole) = (true, report.reached == Reached::Committed);
            job.downtime_s = report.downtime_s;
            tx.put(&job.id, &Placed(vms.clone()));
            host::give_up_berths(tx, &job.id).await?;
            job.set_lane(tx, None).await?;
        }
        // The VMs did not start there. The data still has to cross.
        if let (Some(Outcome::Failed(_)), None) = (&job.task.ending, &job.outcome) {
            job.decide();
            job.set_lane(tx, None).await?;
        }
        flock.map(|flock| flock.moving.take_if(|mover| *mover == job.id));
    } else if let (Some(Arrival::Refused), Some(part), None) =
        (report.arrival, &report.part, &job.outcome)
    {
        if let (true, Some(flock)) = (is_back, flock.as_deref_mut()) {
            let cargo = job.cargo(tx).await?;
            flock.set_disks(tx, &cargo.description, None).await?;
            flock.set_off(cargo.off);
            flock.set_mode(was);
            job.seize(flock);
        }
        wind_up(tx, job, flock, part.clone()).await?;
    }
    Ok(())
}

/// Goes on from [`Step::Sending`] if enough has crossed.
async fn advance(
    tx: &Txn,
    job: &mut Sent,
    flock: &mut Flock,
    reached: Option<Reached>,
) -> Result<()> {
    let left = time_left(job);
    if left.is_some() && reached >= Some(Reached::Staged) {
        // The rest is bulk, which no other move's launch should queue behind.
        job.set_lane(tx, None).await?;
    }
    let Want::Reached(enough) = want(job, flock.mode()) else { return Ok(()) };
    // Memory goes first, so that whatever rounds the disks get come close to the pause.
    if let Some(Move { live: Some(live @ Live { memory_bytes: 0, .. }), when, within, .. }) =
        &mut job.task.moving
    {
        live.is_due = *when == When::Ready && within.is_none();
        if reached >= Some(enough) {
            job.task.step = Step::Copying;
        }
        return Ok(());
    }
    let Some(moving) = job.task.moving.as_mut().filter(|_| reached >= Some(enough)) else {
        return Ok(());
    };
    let took = moving.round_began.take_if(|_| enough == Reached::Committed).map(since);
    moving.rounds.extend(took);
    let next = match took {
        _ if enough < Reached::Committed || flock.mode().is_none() => Next::Stop,
        // The guests were stopped and started again since the last round.
        None => Next::Round,
        Some(_) => judge_rounds(moving),
    };
    match next {
        Next::Round => {
            moving.round_began = Some(Timestamp::now());
            job.task.step = Step::Begin;
        }
        Next::Stop if let Some(live) = &mut moving.live => {
            live.is_due = true;
            job.task.step = Step::Copying;
        }
        Next::Stop => {
            moving.stopped = Some(Timestamp::now());
            job.task.step = Step::Stopping;
            job.try_lock(flock);
        }
        Next::GiveUp(pause) => {
            let failure = Outcome::Failed(too_busy(pause, moving.rounds.len()));
            wind_up(tx, job, Some(flock), failure).await?;
        }
    }
    Ok(())
}

/// Guests that outrun the link are slowed, and then judged afresh.
fn judge_rounds(moving: &mut Move) -> Next {
    let Some(bound) = moving.max_pause else { return rounds::next(&moving.rounds, None) };
    if let Some(Slowed { since: began, after_rounds }) = moving.slowed {
        return rounds::next_slowed(&moving.rounds[after_rounds..], bound, since(began));
    }
    if rounds::outrun(&moving.rounds, bound) {
        moving.slowed = Some(Slowed { since: Timestamp::now(), after_rounds: moving.rounds.len() });
        return Next::Round;
    }
    rounds::next(&moving.rounds, Some(bound))
}

fn too_busy(pause: Duration, rounds: usize) -> Error {
    Error::Conflict(format!(
        "after {rounds} rounds, even with the guests' writes slowed, the last changes would take {:.1} s, \
         which is over --max-pause, or half of it with --live. The guests run on; allow a longer pause, or \
         move when they write less",
        pause.as_secs_f64()
    ))
}

/// Lets go of the job's data, which the destination no longer needs.
/// Keeps the round's snapshot until an operator deletes it, so that it can fill the destination's holes.
async fn keep_sent(tx: &Txn, job: &Sent, flock: &mut Flock) -> Result<()> {
    let Some(Cargo { snapshot: Some(label), description, .. }) = tx.get(&job.id).await? else {
        return Ok(());
    };
    // If its schedule has pruned it, the job's pin still has the data.
    if label.is_scheduled() && flock.require_free(&label.name).is_ok() {
        flock.put_snapshot(tx, &label, &description, None);
    }
    if let Some(entry) = flock.entry_mut(&label.id) {
        (entry.interim_of, entry.is_recalled) = (None, label.is_scheduled());
    }
    Ok(())
}

async fn release(tx: &Txn, job: &mut Sent) -> Result<()> {
    host::give_up_berths(tx, &job.id).await?;
    tx.delete::<Pin>(&job.pin_key());
    tx.delete::<Cargo>(&job.id);
    job.task.step = Step::Parting;
    job.set_lane(tx, None).await
}

/// Ends the run of a job that has its outcome, and nobody to keep data for.
pub async fn leave(tx: Txn, mut job: Sent) -> Result<()> {
    // Nobody is left to say whether it was salvaged.
    if job.task.step == Step::Following
        && job.task.was_heard()
        && let Some(mut flock) = job.find_flock(&tx).await?
    {
        keep_sent(&tx, &job, &mut flock).await?;
        flock.save(&tx);
    }
    if job.task.step != Step::Parting {
        release(&tx, &mut job).await?;
        job.save(&tx);
    }
    tx.delete::<Run>(&job.id);
    Ok(())
}

/// Tells the destination the outcome, and ends the job's run.
pub async fn part(runner: &Runner) -> Result<()> {
    let write = |tx: Txn, job: Sent| async move {
        Ok((letter(&runner.flocks, &tx, &job, Some(Ask::Watch), Want::Nothing).await?, job.task))
    };
    let (letter, task) = runner.update(write).await?;
    if task.round > 0 {
        match letter.send(&runner.flocks, &task.to).await {
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
    }
    runner.update(leave).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, flock, name};

    #[tokio::test]
    async fn a_cancelled_copy_stays_cancelled_though_it_got_through() {
        let flocks = &West::start().await.flocks;
        let report = &Report {
            arrival: None,
            round: 0,
            reached: Reached::Committed,
            launched: None,
            downtime_s: None,
            part: Some(Outcome::Done),
            closed: true,
            deleted: false,
            is_salvaged: false,
            is_admitted: true,
            progress: Default::default(),
            received: None,
        };
        let heard = flocks.transact(|tx| async move {
            let mut job = flocks.outgoing(&flock("shop"), &name("east"), true, None);
            job.task.round = 1;
            wind_up(&tx, &mut job, None, Outcome::Cancelled).await?;
            hear(&tx, &flocks.name, &mut job, &mut None, report).await.map(|()| job.outcome)
        });
        assert_eq!(heard.await, Ok(Some(Outcome::Cancelled)));
    }
}

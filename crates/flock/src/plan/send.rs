//! A plan's moves and copies.

use std::time::Duration;

use catalog::Txn;
use jiff::Timestamp;

use super::record::{End, Item, Purpose};
use super::turn::{ATTEMPTS_MAX, Turn, may_pass};
use super::{ready, resume};
use crate::records::{Flock, Job, Move, Outcome, Outgoing, Progress, Run, Task};
use crate::transfer::{self, live};
use crate::{CopyRequest, Error, Flocks, MoveRequest, Result, When};

/// Before the second attempt. The third waits twice as long.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// For the destination to hear that a job is done, since this site may be switched off next.
const WORD_PATIENCE: Duration = Duration::from_secs(5);

fn move_of(job: &Job) -> Option<&Move> {
    if let Task::Send(task) = &job.task { task.moving.as_ref() } else { None }
}

pub async fn move_flock(turn: &Turn, request: &MoveRequest) -> Result<End> {
    let (flocks, task) = (turn.flocks(), &turn.plan.task);
    // Only known while the flock is here.
    let mut ready_patience = None;
    loop {
        let last = settle(turn, ready_patience).await?;
        let flock = turn.flock().await?;
        if let Some((job, outcome)) = last {
            if task.ending.is_some() || !is_worth_repeating(turn, &job, &outcome, flock.as_ref()) {
                return Ok(End::Over(outcome));
            }
            tokio::time::sleep(RETRY_PAUSE * turn.item().attempts).await;
        }
        let Some(flock) = flock else { return Ok(nothing_to_move(turn, "it was deleted".into())) };
        if let Some(cause) = hindrance(&flock) {
            turn.stall(cause).await;
            let is_free = |now: Option<&Flock>| now.and_then(hindrance).is_none();
            flocks.catalog().wait(&flock.key.path(), is_free).await?;
        } else if flock.standing.live {
            ready_patience = ready::patience(&flock);
            begin_move(turn, request, &flock).await?;
        } else if flock.standing.term.home.as_str() != request.to {
            let home = &flock.standing.term.home;
            return Ok(nothing_to_move(turn, format!("it lives at site {home}")));
        } else if !adopt(turn, &flock).await? {
            return resume::finish(turn, &flock, &flock.standing.term.home).await;
        }
    }
}

/// What must end before anyone can say where the flock lives.
fn hindrance(flock: &Flock) -> Option<String> {
    let doubt = (flock.unconfirmed && flock.standing.live).then(|| flock.own_disks().err());
    let mover = flock.moving.as_ref().map(|job| format!("job {job} is already moving it"));
    mover.or(doubt.flatten().map(|error| error.to_string()))
}

fn nothing_to_move(turn: &Turn, why: String) -> End {
    match turn.plan.task.purpose {
        Purpose::List => End::Over(Outcome::Failed(Error::Conflict(why))),
        _ => End::Skipped(why),
    }
}

fn is_worth_repeating(turn: &Turn, job: &Job, outcome: &Outcome, flock: Option<&Flock>) -> bool {
    let (item, Some(flock), Some(moving)) = (turn.item(), flock, move_of(job)) else {
        return false;
    };
    let is_running = flock.mode().is_some();
    let has_cold_way = moving.live.is_some() && turn.plan.task.purpose != Purpose::List;
    // A guest that would not shut down has cost the others of its flock one outage already.
    let has_hurt = moving.live.is_none() && moving.stopped.is_some() && is_running;
    flock.standing.live
        && item.attempts < ATTEMPTS_MAX
        && match outcome {
            Outcome::Failed(_) if has_cold_way || is_running != item.was_running => true,
            Outcome::Failed(_) if has_hurt => false,
            outcome => may_pass(outcome),
        }
}

/// The move that a site's plan makes of this flock, of the one that was asked for all.
pub async fn fitted(
    flocks: &Flocks,
    asked: &MoveRequest,
    flock: &Flock,
    may_be_live: bool,
) -> Result<MoveRequest> {
    let live = asked.live
        && may_be_live
        && flock.mode().is_some()
        && match live::require_hooks(flocks, &flock.key).await {
            Err(error) if error.is_transient() => return Err(error),
            hooked => hooked.is_ok(),
        };
    let has_bound = live || asked.when == When::Complete && !asked.live;
    let max_pause_s = asked.max_pause_s.filter(|_| has_bound);
    Ok(MoveRequest { live, max_pause_s, force: asked.force && !live, ..asked.clone() })
}

async fn begin_move(turn: &Turn, asked: &MoveRequest, seen: &Flock) -> Result<()> {
    let (flocks, task) = (turn.flocks(), &turn.plan.task);
    let mut request = asked.clone();
    if task.purpose != Purpose::List {
        request = fitted(flocks, asked, seen, turn.item().attempts + 1 < ATTEMPTS_MAX).await?;
        // The other half of the time is for whatever then has yet to cross.
        let half_left = |by: Timestamp| by.duration_since(Timestamp::now()).as_secs_f64() / 2.;
        let within_s = task.by.map(half_left).filter(|seconds| *seconds > 0.);
        request.within_s = within_s.filter(|_| request.when == When::Ready);
    }
    request.keep_stopped &= seen.unstarted().is_empty();
    let request = &request;
    turn.begin(|tx, mut item| async move {
        let is_as_seen = |flock: &Flock| {
            flock.standing.live && hindrance(flock).is_none() && flock.mode() == seen.mode()
        };
        let flock = Flock::find_of(&tx, &item.flock, &item.lineage).await?.filter(is_as_seen);
        let flock = flock.ok_or_else(|| Error::Unavailable("it has just changed".into()))?;
        item.was_running = flock.mode().is_some();
        item.figures.earlier_downtime_s =
            item.figures.with_earlier_downtime(item.figures.downtime_s);
        item.figures.downtime_s = None;
        item.note = (asked.live && !request.live && item.was_running)
            .then(|| "its guests could not be moved live, so they boot".into());
        flocks.put_off_if_busy(&tx, &item.flock.project).await?;
        let to = task.to.as_ref().filter(|_| task.purpose != Purpose::List);
        let from = to.map(|to| match task.purpose {
            Purpose::Failback => flock.displacement().returned_to(to),
            _ => flock.displacement().taken_from(&flocks.name),
        });
        let job = flocks.begin_move(&tx, &flock.key, request, from).await?;
        claim(turn, &tx, &job).await.map(|()| (item, Some(job)))
    })
    .await
}

/// Marks a move or a copy that has just been recorded as a plan's, with its item's priority, and holds it to
/// the quota.
async fn claim(turn: &Turn, tx: &Txn, id: &str) -> Result<()> {
    let (mut job, priority) = (Job::<Outgoing>::load(tx, id).await?, turn.item().priority);
    (job.task.is_planned, job.priority) = (true, priority);
    job.save(tx);
    if let Some(run) = tx.get::<Run>(id).await? {
        tx.put(id, &Run { priority, ..run });
    }
    turn.flocks().enforce_quota(tx).await
}

/// Makes another's move the item's job, if that has handed the flock over and is still sending it.
async fn adopt(turn: &Turn, flock: &Flock) -> Result<bool> {
    let jobs = turn.flocks().board.jobs().await?;
    let is_it = |job: &Job| job.lineage == flock.lineage && job.outcome.is_none();
    let Some(job) = jobs.running().find(|job| is_it(job) && move_of(job).is_some()) else {
        return Ok(false);
    };
    turn.begin(|_, item| async move { Ok((item, Some(job.id.clone()))) }).await.map(|()| true)
}

/// A step that names no snapshot means the present state, which a site that the flock has left does not have.
pub fn require_copyable(request: &CopyRequest, flock: &Flock) -> Result<()> {
    if request.snapshot.is_some() || flock.standing.live {
        return Ok(());
    }
    Err(Error::Conflict(format!(
        "it lives at site {}, and this site has only earlier snapshots; copy it from there, or give \
         this step a `snapshot`",
        flock.standing.term.home
    )))
}

pub async fn copy_flock(turn: &Turn, request: &CopyRequest) -> Result<End> {
    let flocks = turn.flocks();
    loop {
        if let Some((_, outcome)) = settle(turn, None).await? {
            let attempts = turn.item().attempts;
            if turn.plan.task.ending.is_some() || attempts >= ATTEMPTS_MAX || !may_pass(&outcome) {
                return Ok(End::Over(outcome));
            }
            tokio::time::sleep(RETRY_PAUSE * attempts).await;
        }
        turn.begin(|tx, item| async move {
            let flock = Flock::find_of(&tx, &item.flock, &item.lineage).await?;
            let flock = flock.ok_or_else(|| Error::NotFound("it was deleted".into()))?;
            require_copyable(request, &flock)?;
            flocks.put_off_if_busy(&tx, &item.flock.project).await?;
            let job = flocks.begin_copy(&tx, &item.flock, request, None).await?;
            claim(turn, &tx, &job).await.map(|()| (item, Some(job)))
        })
        .await?;
    }
}

/// Follows the item's job to its end, which comes early if the plan has an ending and the job still can.
async fn settle(turn: &Turn, ready_patience: Option<Duration>) -> Result<Option<(Job, Outcome)>> {
    let (flocks, ending) = (turn.flocks(), &turn.plan.task.ending);
    let Some(id) = &turn.item().job else { return Ok(None) };
    if ending.is_some()
        && let Some(job) = turn.follow(id, |_| true).await?.narrow()
        && let Job { outcome: None, severed: None, .. } = job
        && let Err(error) = transfer::cancel(flocks, &job).await
        && error.is_transient()
    {
        return Err(error);
    }
    let has_launched = |job: &Job| move_of(job).is_some_and(|it| it.launched);
    let mut job = turn.follow(id, has_launched).await?;
    let mut unready = Duration::ZERO;
    if has_launched(&job) {
        let readying = async {
            let (Some(patience), None, Task::Send(task)) = (ready_patience, ending, &job.task)
            else {
                return Duration::ZERO;
            };
            ready::wait(flocks, &job.flock, Some(&task.to), patience).await
        };
        if matches!(job.outcome, None | Some(Outcome::Done)) {
            turn.up();
        }
        let (ended, waited) = tokio::join!(turn.follow(id, |_| false), Box::pin(readying));
        (job, unready) = (ended?, waited);
    }
    if job.outcome == Some(Outcome::Done) {
        let told = flocks.catalog().wait::<Run>(id, |run| run.is_none());
        _ = tokio::time::timeout(WORD_PATIENCE, told).await;
    }
    let progress = flocks.catalog().get::<Progress>(id).await?.unwrap_or_default();
    turn.note(|Item { figures, .. }| {
        figures.snapshot = job.snapshot.clone();
        let undone = move_of(&job).map(|it| it.down_before).filter(|time| !time.is_zero());
        let seconds = job.downtime_s.or(undone.map(|time| time.as_secs_f64()));
        figures.downtime_s = seconds.map(|seconds| seconds + unready.as_secs_f64());
        (figures.logical_bytes, figures.link_bytes) =
            (job.logical_bytes, progress.stats.link_bytes);
    });
    let outcome = match (job.outcome.clone().expect("it was followed to its end"), ending) {
        (Outcome::Cancelled, Some(ending)) => ending.clone(),
        (outcome, _) => outcome,
    };
    Ok(Some((job, outcome)))
}

//! The source's side of a copy or a move, one [`Step`] at a time.
//!
//! ```text
//! copy   Begin ─────────────────────────────────────▶ Following ─▶ Parting
//! move   Begin ─▶ Sending ─▶ Stopping ─▶ [Finishing] ─▶ Following ─▶ Parting
//!                    ▲           │            │            │ refused
//!                    └─────── Restarting ◀────┴────────────┘
//! ```

use std::time::Duration;

use catalog::Txn;
use futures::future::OptionFuture;
use host::Mode;
use jiff::Timestamp;
use site::Pin;
use tokio::time::timeout;

use super::rounds::{self, Deadlines, SLOWED_TIME_MAX};
use super::wire::{Report, Want};
use super::{exchange, live};
use crate::commands::snapshot;
use crate::handover::{Arrival, Departure};
use crate::records::{
    Cargo, Flock, Halt, Job, Key, Label, Lane, Live, Move, Outcome, Outgoing, Reached, Severed,
    Step,
};
use crate::runner::Runner;
use crate::{Description, Error, Result, When, memory, relief, take_back, vms};

/// How long a cut is tried again for a snapshot that the job cannot do without.
const CUT_PATIENCE: Duration = Duration::from_secs(20);
/// How long stopped guests wait for stalled last changes before they are started again, and for any
/// that their move can hand over without.
const FINISH_PATIENCE: Duration = Duration::from_secs(10);
/// How far last changes may overrun `--max-pause`. Going back costs the guests a second stop.
const OVERRUN_MAX: Duration = Duration::from_secs(2);
const OVERRUN: &str = "what the guests wrote as they stopped twice failed to cross within --max-pause, so they \
    were started again at the source; allow a longer pause";
/// How long a job that someone is waiting for tries to reach its destination for the first time.
const OFFER_PATIENCE: Duration = Duration::from_secs(25);
/// A flock is handed over only to a destination that answered this recently.
const HEARD_AGE_MAX: Duration = Duration::from_secs(1);

type Sent = Job<Outgoing>;

pub async fn step(runner: &Runner, whole: &Job, job: &Outgoing) -> Result<()> {
    let is_winding_up =
        job.ending.is_some() && matches!(job.step, Step::Stopping | Step::Restarting);
    if let Some(why) = whole.severed.as_ref().filter(|_| !is_winding_up) {
        if whole.outcome.is_none() {
            let end = |tx: Txn, job: Sent| async move {
                if *why != Severed::Unpaired {
                    take_back::begin(&runner.flocks, &tx, &job).await?;
                }
                abandon(&tx, &job.id, Outcome::Unknown(why.clone())).await.map(drop)
            };
            return runner.update(end).await;
        } else if *why == Severed::Unpaired {
            return runner.update(exchange::leave).await;
        }
    }
    let slowed = job.moving.as_ref().and_then(|moving| moving.slowed);
    let is_running = matches!(job.step, Step::Begin | Step::Sending | Step::Copying);
    let Some(slowed) = slowed.filter(|_| is_running && job.ending.is_none()) else {
        return take_step(runner, job).await;
    };
    let slowing = async {
        let read = |tx: Txn, job: Sent| async move {
            Ok(host::assignments(&tx, &job.flock.path()).await?)
        };
        let vms = runner.update(read).await?;
        let left = SLOWED_TIME_MAX.saturating_sub(since(slowed.since));
        if !left.is_zero() {
            _ = timeout(left, runner.flocks.hosts.slow_writes(&vms)).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        taken = take_step(runner, job) => taken,
        failed = slowing => failed,
    }
}

async fn take_step(runner: &Runner, job: &Outgoing) -> Result<()> {
    tracing::debug!(job = runner.id, step = ?job.step, "sending");
    match (job.step, &job.moving) {
        (Step::Begin, moving) => begin(runner, moving.as_ref()).await,
        (Step::Copying, Some(Move { live: Some(live), max_pause, .. })) => {
            live::copy(runner, live, max_pause.unwrap_or(live.max_pause)).await
        }
        (Step::Stopping, Some(moving)) => stop(runner, moving).await,
        (Step::Finishing, Some(Move { live: Some(live), stopped: Some(stopped), .. })) => {
            live::finish(runner, live, since(*stopped)).await
        }
        (Step::Finishing, Some(Move { max_pause: Some(bound), round_began: Some(began), .. })) => {
            finish_within(runner, *bound, *began).await
        }
        (Step::Finishing, _) if runner.stalled_for() > FINISH_PATIENCE => {
            go_to(runner, Step::Restarting).await
        }
        (Step::Restarting, _) => restart(runner).await,
        (Step::Parting, _) => exchange::part(runner).await,
        _ if !job.detached && job.round_heard == 0 && job.ending.is_none() => offer(runner).await,
        _ => exchange::talk(runner).await,
    }
}

/// The first offer of a job that someone is waiting for. A destination may be there and yet put it
/// off, as while it has no host, so a letter that offers nothing then finds out.
async fn offer(runner: &Runner) -> Result<()> {
    let Err(error) = Box::pin(exchange::talk(runner)).await else { return Ok(()) };
    let is_put_off = matches!(error, Error::Unavailable(_))
        && Box::pin(exchange::knock(runner, |job| job.detached = true)).await.is_ok();
    Err(if is_put_off || runner.stalled_for() <= OFFER_PATIENCE { error } else { error.given_up() })
}

/// [`Step::Finishing`]: waits for the last changes, unless they have overrun their forecast so far that
/// the guests are better started here again.
async fn finish_within(runner: &Runner, bound: Duration, began: Timestamp) -> Result<()> {
    if runner.stalled_for() > FINISH_PATIENCE {
        return go_to(runner, Step::Restarting).await;
    }
    let left = bound.saturating_add(OVERRUN_MAX).saturating_sub(since(began));
    if !left.is_zero()
        && let Ok(talked) = timeout(left, exchange::talk(runner)).await
    {
        return talked;
    }
    let report = timeout(HEARD_AGE_MAX, exchange::ask(runner, Want::Nothing)).await;
    let report = &report.ok().and_then(Result::ok);
    let go_back = |tx: Txn, mut job: Sent| async move {
        let has_arrived =
            |it: &Report| (it.round, it.reached) == (job.task.round, Reached::Committed);
        // The flock may have been handed over just as the time ran out.
        if job.task.step != Step::Finishing || report.as_ref().is_some_and(has_arrived) {
            return Ok(false);
        }
        // No guest is waiting if all had been stopped before.
        if job.locked_flock(&tx).await?.live()?.launched().next().is_none() {
            return Ok(false);
        }
        // The job tries again after a cut link, and after one overrun, which a passing fault may explain.
        let moving = job.task.moving.as_mut().filter(|_| report.is_some());
        if moving.is_some_and(|moving| std::mem::replace(&mut moving.has_overrun, true)) {
            job.task.ending.get_or_insert(Outcome::Failed(Error::Conflict(OVERRUN.into())));
        }
        job.task.step = Step::Restarting;
        job.save(&tx);
        Ok(true)
    };
    match runner.update(go_back).await? {
        true => Ok(()),
        false => timeout(HEARD_AGE_MAX, exchange::talk(runner)).await.unwrap_or(Ok(())),
    }
}

/// A move that copies first is limited at its destination, with the copies. One with a deadline
/// queues only for its first round.
pub fn lane(moving: &Move) -> Option<Lane> {
    (moving.when == When::Ready && moving.rounds.is_empty()).then_some(Lane::Moves)
}

/// Takes the present state, while the guests run, as the job's next round.
async fn begin(runner: &Runner, moving: Option<&Move>) -> Result<()> {
    let is_late = |tx: Txn, job: Sent| async move {
        Ok(job.snapshot.is_some() || job.load_flock(&tx).await?.arriving().is_some())
    };
    if moving.is_none() && runner.update(is_late).await? {
        return copy_arriving(runner).await;
    }
    runner.arrived().await?;
    let is_preview = moving.is_some_and(|moving| moving.when == When::Ready);
    let lane = moving.and_then(lane);
    if lane.is_some() {
        runner.update(|tx, job: Sent| async move { job.set_lane(&tx, lane).await }).await?;
        runner.take_turn().await;
    }
    let flock = runner.lock().await?;
    if let Some(moving) = moving.filter(|it| it.live.is_some() && it.rounds.is_empty()) {
        // Every later runner inherits the berths, and only the hosts know which guests need one.
        relief::seek(runner).await;
        stop_powered_off(runner, moving).await?;
    }
    // No cut can be made without every host, so a forced move sends what has been folded. Such rounds
    // forecast nothing of the last changes, so if the pause has a bound it fences what is in the way.
    let forced = moving.filter(|moving| !matches!(moving.halt, Halt::Ask(_)));
    let must_cut = forced.is_some_and(|moving| moving.max_pause.is_some());
    let may_preview = forced.is_some() && !must_cut;
    let is_preview = is_preview || (may_preview && has_host_down(runner, &flock.key).await?);
    // A cut also gets the latest boot profiles, and folds now what would be folded in the downtime.
    let cutting = async {
        match must_cut {
            true => vms::cut_by_force(runner, CUT_PATIENCE).await,
            false => vms::cut(runner, if is_preview { Duration::ZERO } else { CUT_PATIENCE }).await,
        }
    };
    let is_memory_next = is_preview && moving.is_some_and(|moving| moving.live.is_some());
    let departing = OptionFuture::from(is_memory_next.then(|| live::depart(runner)));
    let (cut, _reported_when_memory_is_sent) = tokio::join!(cutting, departing);
    let cut = &match cut {
        Ok(cut) => Some(cut),
        Err(_) if is_preview => None,
        Err(error) if may_preview && has_host_down(runner, &flock.key).await? => {
            // The host has died during the cut, and the next try does without it.
            return Err(Error::Unavailable(error.to_string()));
        }
        Err(error) => return Err(error),
    };
    let record = |tx: Txn, mut job: Sent| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.require_whole()?;
        let (description, as_of) = match cut {
            Some(vms::Cut { description, began, hold: Some(hold) }) => {
                hold.require(&tx).await.map(|()| (description.clone(), *began))?
            }
            _ => (flock.live()?.describe(&tx).await?, Timestamp::now()),
        };
        match is_preview {
            true => load(&tx, &mut job, &flock, None, description).await?,
            false => load_present(&tx, &mut job, &mut flock, description, as_of).await?,
        }
        job.unlock(&tx, Some(&mut flock));
        job.save(&tx);
        flock.save(&tx);
        // A move was checked when it was queued.
        if moving.is_none() {
            runner.flocks.enforce_quota(&tx).await?;
        }
        Ok(())
    };
    runner.update(record).await
}

async fn has_host_down(runner: &Runner, flock: &Key) -> Result<bool> {
    let read = |tx| async move { Ok(host::assignments(&tx, &flock.path()).await?) };
    let (assigned, members) = (runner.flocks.transact(read).await?, runner.flocks.members());
    Ok(assigned.iter().any(|vm| !members.is_running(&vm.host)))
}

/// Cuts a flock that is still arriving now, and sends that once it is whole.
async fn copy_arriving(runner: &Runner) -> Result<()> {
    let name = &snapshot::take(runner, None, "copy").await?;
    let record = |tx: Txn, mut job: Sent| async move {
        let flock = job.load_flock(&tx).await?;
        let entry = flock.whole(Some(name))?;
        let description = flock.contents(&tx, entry).await?;
        load(&tx, &mut job, &flock, Some(entry.label.clone()), description).await?;
        job.save(&tx);
        Ok(())
    };
    runner.update(record).await
}

/// Makes `description` the job's next round, and pins it. The caller saves the job.
pub async fn load(
    tx: &Txn,
    job: &mut Sent,
    flock: &Flock,
    label: Option<Label>,
    description: Description,
) -> Result<()> {
    job.task.round += 1;
    let has_rounds = |moving: &Move| moving.within.is_some() || moving.when == When::Complete;
    let head_start = label.is_none() && job.task.moving.as_ref().is_some_and(has_rounds);
    job.snapshot = label.as_ref().map(|label| label.name.clone());
    job.logical_bytes = description.logical_bytes();
    let (cargo, roots) =
        Cargo::pack(tx, flock, &job.task.to, job.task.round, label, description).await?;
    tx.put(&job.id, &Cargo { urgent: job.task.step == Step::Stopping, head_start, ..cargo });
    tx.put(&job.pin_key(), &Pin { roots, covered_by: None });
    job.task.step = if job.task.moving.is_some() { Step::Sending } else { Step::Following };
    if let Some(moving) = &mut job.task.moving {
        moving.round_began.get_or_insert_with(Timestamp::now);
    }
    Ok(())
}

/// As [`load`], of a snapshot made for the purpose. The caller saves the flock too.
pub async fn load_present(
    tx: &Txn,
    job: &mut Sent,
    flock: &mut Flock,
    description: Description,
    as_of: Timestamp,
) -> Result<()> {
    let is_move = job.task.moving.is_some();
    // A move's snapshot always has a name of its own, which the destination cannot have in use.
    let held = if is_move { None } else { flock.holding(tx, &description).await? };
    let label = if let Some(label) = held.filter(|label| flock.is_last_anywhere(label)) {
        label.clone()
    } else {
        let label = flock.label_at(as_of, None, if is_move { "move" } else { "copy" });
        flock.put_snapshot(tx, &label, &description, None).interim_of = Some(job.id.clone());
        label
    };
    load(tx, job, flock, Some(label), description).await
}

/// Halts the guests and takes their last state. Unless that has yet to be copied, the same
/// transaction hands the flock over.
async fn stop(runner: &Runner, moving: &Move) -> Result<()> {
    runner.lock().await?;
    let is_expected = || async {
        let report = exchange::ask(runner, Want::Nothing).await;
        report.is_ok_and(|report| report.arrival == Some(Arrival::Expected))
    };
    // Guests may take minutes. Asking meanwhile costs no downtime, and a link that was lost
    // meanwhile is found out while the flock can still be started here again.
    let keep_in_touch = async {
        loop {
            tokio::time::sleep(HEARD_AGE_MAX / 2).await;
            is_expected().await;
        }
    };
    let halt = async {
        let Some(live) = &moving.live else {
            stop_powered_off(runner, moving).await?;
            return vms::halt(runner, moving.halt).await.map(|()| None);
        };
        Ok(Some(Live { memory_bytes: live::pause(runner, live).await?, ..live.clone() }))
    };
    let live = &tokio::select! {
        halted = halt => halted?,
        never = keep_in_touch => never,
    };
    let heard = *runner.heard.lock();
    if heard.is_none_or(|at| at.elapsed() > HEARD_AGE_MAX) && !is_expected().await {
        return go_to(runner, Step::Restarting).await;
    }
    let stopped_there = &exchange::stopped_there(runner, moving);
    let record = |tx: Txn, mut job: Sent| async move {
        let (mut flock, sent) = tokio::try_join!(job.locked_flock(&tx), job.cargo(&tx))?;
        let description = flock.live()?.describe(&tx).await?;
        let is_kept = sent.snapshot.is_some_and(|label| flock.entry_by_id(&label.id).is_some());
        if let Some(moving) = &mut job.task.moving {
            (moving.live, moving.stopped_there) = (live.clone(), stopped_there.clone());
        }
        let is_sent =
            is_kept && sent.off == flock.off() && sent.description.same_content(&description);
        if job.task.ending.is_some() {
            job.task.step = Step::Restarting;
        } else if is_sent {
            give(&tx, &mut job, &mut flock).await?;
        } else {
            load_present(&tx, &mut job, &mut flock, description, Timestamp::now()).await?;
            // Only a move whose rounds had caught up waits for the last changes.
            let has_caught_up =
                rounds::have_caught_up(&moving.rounds) && moving.round_began.is_none();
            if moving.when == When::Complete || (has_caught_up && live.is_none()) {
                job.task.step = Step::Finishing;
            } else {
                give(&tx, &mut job, &mut flock).await?;
            }
        }
        job.save(&tx);
        flock.save(&tx);
        Ok(())
    };
    runner.update(record).await
}

/// Records the VMs whose guests have powered off as stopped, so that the move leaves them so. The flock
/// counts as launched even if all have, since a stopped one would be launched at its destination.
async fn stop_powered_off(runner: &Runner, moving: &Move) -> Result<()> {
    let read =
        |tx: Txn, job: Sent| async move { Ok(host::assignments(&tx, &job.flock.path()).await?) };
    let (assigned, members) = (runner.update(read).await?, runner.flocks.members());
    let reachable =
        Vec::from_iter(assigned.iter().filter(|vm| members.is_running(&vm.host)).cloned());
    let off = &runner.flocks.hosts.powered_off(&reachable).await;
    // A live move of no guest is refused when it looks for their memory.
    if off.is_empty() || (moving.live.is_some() && off.len() == assigned.len()) {
        return Ok(());
    }
    // A stop hook may have tidying to do, and a socket stays only after a shut-down.
    vms::ask(runner, moving.halt, off).await?;
    let record = |tx: Txn, job: Sent| async move {
        let mut flock = job.locked_flock(&tx).await?;
        off.iter().for_each(|vm| host::unassign(&tx, vm));
        let names = off.iter().map(|vm| vm.spec.name.clone());
        flock.set_off(flock.off().into_iter().chain(names).collect());
        flock.save(&tx);
        Ok(())
    };
    runner.update(record).await?;
    vms::take_away(runner, off).await
}

/// The hand-over. The job holds the lock, and its cargo is the halted flock's state. The caller
/// saves both records.
pub async fn give(tx: &Txn, job: &mut Sent, flock: &mut Flock) -> Result<()> {
    let sent = job.cargo(tx).await?.snapshot.map(|label| label.id);
    let Outgoing { moving: Some(moving), to, step, .. } = &mut job.task else { return Ok(()) };
    if flock.busy.as_ref() != Some(&job.id) || !moving.departure.give(&mut flock.standing, to) {
        return Err(Error::Conflict(format!(
            "{} was stopped by force or promoted during its move",
            flock.key
        )));
    }
    moving.was = flock.mode();
    moving.disks_only |= flock.is_disks_only();
    flock.was_disks_only = moving.disks_only;
    *step = Step::Following;
    sent.iter().for_each(|id| flock.retain(id));
    flock.remove_disks(tx).await?;
    job.unlock(tx, Some(flock));
    Ok(())
}

/// What a move with `--within` must allow for its guests to shut down.
pub async fn shutdown_time(tx: &Txn, flock: &Key, plan: &Move) -> Result<Duration> {
    Ok(match plan.halt {
        Halt::Ask(timeout) | Halt::AskThenForce(timeout)
            if plan.within.is_some()
                && plan.live.is_none()
                && host::may_linger(tx, &flock.path()).await? =>
        {
            timeout
        }
        _ => Duration::ZERO,
    })
}

/// What is left of the time to each of a move's deadlines, if it has any.
pub fn time_left(job: &Sent) -> Option<Deadlines> {
    let moving = job.task.moving.as_ref()?;
    let Deadlines { stop, hand_over } = Deadlines::new(moving.within?, moving.shutdown);
    let age = since(job.created);
    Some(Deadlines { stop: stop.saturating_sub(age), hand_over: hand_over.saturating_sub(age) })
}

/// Whether a move with a deadline should wait no longer for its last changes.
pub fn is_hand_over_due(job: &Sent) -> bool {
    let waited = job.task.moving.as_ref().and_then(|moving| moving.round_began).map(since);
    time_left(job).is_some_and(|left| left.hand_over.is_zero() || waited > Some(FINISH_PATIENCE))
}

pub fn since(time: Timestamp) -> Duration {
    Timestamp::now().duration_since(time).try_into().unwrap_or_default()
}

/// What the source is waiting to hear, given how the flock is launched.
pub fn want(job: &Sent, mode: Option<Mode>) -> Want {
    let has_time = time_left(job).is_some_and(|left| !left.stop.is_zero());
    let job = &job.task;
    match (job.step, &job.moving) {
        // Guests that keep their memory need no boot set.
        (Step::Sending, Some(Move { when: When::Ready, live: Some(live), .. }))
            if live.memory_bytes == 0 =>
        {
            Want::Reached(Reached::Checked)
        }
        (Step::Sending, Some(moving)) if moving.when == When::Ready && !has_time => {
            Want::Reached(match mode {
                // An earlier round has brought the boot set.
                _ if !moving.rounds.is_empty() => Reached::Recorded,
                // A stopped flock has no downtime to save, so its launch overlaps its boot set.
                None => Reached::Checked,
                // The deadline has come, and the boot set can follow.
                Some(_) if moving.within.is_some() => Reached::Checked,
                Some(_) => Reached::Staged,
            })
        }
        (Step::Sending | Step::Finishing, _) if job.round_heard > 0 => {
            Want::Reached(Reached::Committed)
        }
        (
            _,
            Some(Move {
                departure: Departure::Given(_) | Departure::Taken, launched: false, ..
            }),
        ) if job.ending.is_none() => Want::Launched,
        _ if job.round_heard == 0 => Want::Nothing,
        _ => Want::Closed,
    }
}

async fn go_to(runner: &Runner, step: Step) -> Result<()> {
    let record = |tx: Txn, mut job: Sent| async move {
        job.task.step = step;
        job.save(&tx);
        Ok(())
    };
    runner.update(record).await
}

/// Starts the guests here again. The job then ends if it was to, and otherwise tries again.
async fn restart(runner: &Runner) -> Result<()> {
    let failure = &match vms::resume(runner).await {
        Err(error) if error.is_transient() => return Err(error),
        resumed => resumed.err(),
    };
    let record = |tx: Txn, mut job: Sent| async move {
        let mut flock = job.find_flock(&tx).await?;
        job.unlock(&tx, flock.as_mut());
        job.task.step = Step::Sending;
        if let Some(error) = failure {
            let text = format!(
                "the move ended early, and the flock did not start again at its source: {error}"
            );
            job.task.ending = Some(Outcome::Failed(Error::Failed(text)));
        }
        if job.task.moving.as_ref().is_some_and(|moving| moving.live.is_some()) {
            job.task.ending.get_or_insert_with(|| Outcome::Failed(memory::interrupted()));
        }
        if let Some(outcome) = job.task.ending.clone() {
            wind_up(&tx, &mut job, flock.as_mut(), outcome).await?;
        }
        job.save(&tx);
        flock.iter().for_each(|flock| flock.save(&tx));
        Ok(())
    };
    runner.update(record).await
}

/// Gives the job up without asking the destination. Returns false if the flock has been handed over.
pub async fn abandon(tx: &Txn, id: &str, outcome: Outcome) -> Result<bool> {
    let mut job = Sent::load(tx, id).await?;
    let mut flock = job.find_flock(tx).await?;
    // A cancel waits for a halt that is under way. A failure has come out of one.
    let is_halting =
        !matches!(outcome, Outcome::Failed(_)) && job.locked && job.task.step == Step::Stopping;
    if job.outcome.is_some() || !wind_up(tx, &mut job, flock.as_mut(), outcome).await? {
        return Ok(false);
    }
    if is_halting && job.task.step == Step::Restarting {
        job.task.step = Step::Stopping;
    }
    job.save(tx);
    flock.iter().for_each(|flock| flock.save(tx));
    Ok(true)
}

/// Heads the job for `outcome` with the flock kept here, by way of a restart if it was halted.
/// Returns false, having changed nothing, if it is too late. The caller saves both records.
pub async fn wind_up(
    tx: &Txn,
    job: &mut Sent,
    mut flock: Option<&mut Flock>,
    outcome: Outcome,
) -> Result<bool> {
    if !job.give_up(outcome) {
        return Ok(false);
    }
    let has_lock = flock.as_ref().is_some_and(|flock| flock.busy.as_ref() == Some(&job.id));
    if has_lock && job.task.step != Step::Begin {
        job.task.step = Step::Restarting;
        return Ok(true);
    }
    job.unlock(tx, flock.as_deref_mut());
    if let Some(flock) = flock {
        flock.moving.take_if(|mover| *mover == job.id);
        flock.publish(&job.id);
    }
    host::give_up_berths(tx, &job.id).await?;
    if job.task.is_unoffered {
        tx.delete::<Pin>(&job.pin_key());
    }
    job.decide();
    job.set_lane(tx, None).await?;
    job.task.step = if job.task.round == 0 { Step::Parting } else { Step::Following };
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MoveRequest;
    use crate::handover::Standing;
    use crate::samples::{West, cargo, flock, name};

    /// Queues a move of a flock that has been in these modes.
    async fn queued(modes: &[Option<Mode>], within_s: Option<f64>) -> Sent {
        let flocks = &West::start().await.flocks;
        let launch = |tx: Txn| async move {
            let mut shop = Flock { standing: Standing::founded(&name("west")), ..flock("shop") };
            shop.set_disks(&tx, &cargo(0, None).description, None).await?;
            modes.iter().for_each(|mode| shop.set_mode(*mode));
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(launch).await.unwrap();
        let request = MoveRequest { to: "east".into(), within_s, ..Default::default() };
        let id = &flocks.move_to(&name("acme"), &name("shop"), request).await.unwrap().job;
        flocks.transact(|tx| async move { Sent::load(&tx, id).await }).await.unwrap()
    }

    #[tokio::test]
    async fn a_stopped_flock_moves_as_it_was_last_launched() {
        let (served, booted) = (Some(Mode::DisksOnly), Some(Mode::Qemu { network: true }));
        assert!(queued(&[booted, None, served, None], None).await.task.moving.unwrap().disks_only);
        assert!(!queued(&[served, None, booted, None], None).await.task.moving.unwrap().disks_only);
    }

    #[tokio::test]
    async fn a_move_whose_deadline_has_come_does_not_wait_for_its_boot_set() {
        for (within_s, enough) in [(None, Reached::Staged), (Some(0.), Reached::Checked)] {
            let mut job = queued(&[Some(Mode::DisksOnly)], within_s).await;
            job.task.step = Step::Sending;
            assert_eq!(want(&job, Some(Mode::DisksOnly)), Want::Reached(enough));
        }
    }
}

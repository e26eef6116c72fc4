//! Drives the [source's machine](super::source): does each step's work, and stores what follows from it.

use std::time::Duration;

use catalog::Txn;
use jiff::Timestamp;
use site::{HoldRecord, Pin};
use tokio::time::timeout;

pub use super::begin::load;
use super::exchange::{Exchange, HEARD_AGE_MAX};
use super::source::{Effect, Event};
use super::timing::{FINISH_PATIENCE, between};
use super::wire::Report;
use super::{begin, live, second_copy};
use crate::guests::stop::end_if_folded;
use crate::guests::{memory, vms};
use crate::handover::Departure;
use crate::homes::take_back;
use crate::project::giving_way;
use crate::records::{
    Cargo, Flock, Job, Move, Outcome, Outgoing, Placed, Reached, Run, Severed, Step,
};
use crate::repair::needs;
use crate::runner::Runner;
use crate::{Error, Result};

/// How far last changes may overrun `--max-pause`. Going back costs the guests a second stop.
const OVERRUN_MAX: Duration = Duration::from_secs(2);
/// Guests that take longer to shut down keep no other move in the queue.
const SHUTDOWN_PLACE_TIME: Duration = Duration::from_secs(10);

type Sent = Job<Outgoing>;

/// Takes steps until one fails, or has ended a stall.
pub async fn step(runner: &Runner, whole: &Job, _: &Outgoing) -> Result<()> {
    let (exchange, was_stalled) = (&Exchange::new(runner), !runner.stalled_for().is_zero());
    let mut job = whole.narrow().expect("the runner has matched on its kind");
    loop {
        tokio::select! {
            biased;
            taken = Box::pin(take_step(exchange, &job)) => taken?,
            failed = slow_writes(runner, &job) => failed?,
        }
        if was_stalled {
            return Ok(());
        }
        job = runner.update(|_, job| async { Ok(job) }).await?;
    }
}

async fn take_step(exchange: &Exchange<'_>, job: &Sent) -> Result<()> {
    let (runner, task, now) = (exchange.runner, &job.task, Timestamp::now());
    tracing::debug!(job = runner.id, step = ?task.step, "sending");
    let is_winding_up =
        task.ending.is_some() && matches!(task.step, Step::Stopping | Step::Restarting);
    match (&job.severed, &job.outcome) {
        (Some(why), None) if !is_winding_up => return sever(runner, why).await,
        (Some(Severed::Unpaired), Some(_)) => return leave(runner).await,
        _ => {}
    }
    let may_stop_guests =
        matches!(task.step, Step::Begin | Step::Stopping) && task.moving.is_some();
    if may_stop_guests
        && task.ending.is_none()
        && let Some(refusal) = Box::pin(second_copy::lack(&runner.flocks)).await
    {
        return Err(refusal);
    }
    match (task.step, &task.moving) {
        (Step::Begin, moving) => begin::round(runner, &task.to, moving.as_ref())
            .await
            .map(|took| exchange.begin_round(took)),
        (Step::Copying, Some(Move { live: Some(live), max_pause, .. })) => {
            live::copy(exchange, max_pause.unwrap_or(live.max_pause)).await
        }
        (Step::Stopping, Some(moving)) => stop(exchange, moving).await,
        (Step::Finishing, Some(Move { live: Some(live), stopped: Some(stopped), .. })) => {
            let left = memory::patience(live.max_pause).saturating_sub(between(*stopped, now));
            match timeout(left, exchange.talk()).await {
                Ok(talked) => talked.map(drop),
                Err(_) => tell(runner, Event::Silence).await,
            }
        }
        (Step::Finishing, _) if runner.stalled_for() > FINISH_PATIENCE => {
            tell(runner, Event::Silence).await
        }
        (Step::Finishing, Some(Move { max_pause: Some(bound), round_began: Some(began), .. })) => {
            let left = bound.saturating_add(OVERRUN_MAX).saturating_sub(between(*began, now));
            finish_within(exchange, left).await
        }
        (Step::Restarting, _) => match vms::resume(runner).await {
            Err(error) if error.is_transient() => Err(error),
            resumed => tell(runner, Event::Restarted(resumed)).await,
        },
        (Step::Following, Some(Move { live: None, departure: Departure::Given(_), .. }))
            if task.ending.is_none() =>
        {
            tokio::select! {
                biased;
                talked = exchange.talk() => talked.map(drop),
                never = Box::pin(exchange.keep_repeating()) => never,
            }
        }
        (Step::Parting, _) => {
            exchange.part().await?;
            leave(runner).await
        }
        _ if task.round_heard == 0 && task.ending.is_none() => {
            Box::pin(offer(exchange, task)).await
        }
        _ => exchange.talk().await.map(drop),
    }
}

async fn offer(exchange: &Exchange<'_>, task: &Outgoing) -> Result<()> {
    if task.has_given_way {
        giving_way::come_back(exchange.runner).await?;
    }
    let offered = match task.detached {
        true => exchange.talk().await.map(drop),
        false => exchange.offer().await,
    };
    if task.is_planned && matches!(offered, Err(Error::Unavailable(_))) {
        giving_way::give_way(exchange.runner).await?;
    }
    offered
}

/// Returns only if it fails.
async fn slow_writes(runner: &Runner, Job { task, flock, .. }: &Sent) -> Result<()> {
    let is_running = matches!(task.step, Step::Begin | Step::Sending | Step::Copying);
    let left = task.moving.as_ref().map_or(Duration::ZERO, |it| it.slowing_left(Timestamp::now()));
    let slowed = task.moving.as_ref().and_then(|moving| moving.slowed);
    if let Some(slowed) = slowed.filter(|_| is_running && task.ending.is_none() && !left.is_zero())
    {
        let read = |tx: Txn| async move { Ok(host::assignments(&tx, &flock.path()).await?) };
        let vms = runner.flocks.transact(read).await?;
        _ = timeout(left, runner.flocks.hosts.slow_writes(&vms, slowed.factor)).await;
    }
    std::future::pending().await
}

async fn sever(runner: &Runner, why: &Severed) -> Result<()> {
    let end = |tx: Txn, job: Sent| async move {
        if *why != Severed::Unpaired {
            take_back::begin(&runner.flocks, &tx, &job).await?;
        }
        abandon(&tx, &job.id, Outcome::Unknown(why.clone())).await.map(drop)
    };
    runner.update(end).await
}

/// The supervisor drops a runner whose run has ended.
async fn leave(runner: &Runner) -> Result<()> {
    tell(runner, Event::Parted).await?;
    std::future::pending().await
}

/// Halts the guests and takes their last state.
async fn stop(exchange: &Exchange<'_>, moving: &Move) -> Result<()> {
    let runner = exchange.runner;
    runner.lock().await?;
    // Guests may take minutes. Asking meanwhile costs no downtime, and a link that was lost
    // meanwhile is found out while the flock can still be started here again.
    let keep_in_touch = async {
        loop {
            tokio::time::sleep(HEARD_AGE_MAX / 2).await;
            _ = exchange.ask().await;
        }
    };
    let give_up_place = async {
        tokio::time::sleep(SHUTDOWN_PLACE_TIME).await;
        _ = runner.update(|tx, job: Sent| async move { job.set_lane(&tx, None).await }).await;
        std::future::pending().await
    };
    let halt = async {
        if let Some(live) = &moving.live {
            return live::pause(runner, live).await;
        }
        begin::stop_powered_off(runner, moving).await?;
        vms::halt(runner, moving.halt).await.map(|()| 0)
    };
    let memory_bytes = tokio::select! {
        halted = halt => halted?,
        never = keep_in_touch => never,
        never = give_up_place => never,
    };
    if !exchange.is_expected().await {
        return tell(runner, Event::Silence).await;
    }
    let stopped_there = &exchange.stopped_there(moving);
    let halted = |tx: Txn, mut job: Sent| async move {
        let (mut flock, sent) = tokio::try_join!(job.locked_flock(&tx), job.cargo(&tx))?;
        end_if_folded(&tx, &mut flock).await?;
        let description = flock.live()?.describe(&tx).await?;
        let is_kept = sent.snapshot.is_some_and(|label| flock.entry_by_id(&label.id).is_some());
        let is_sent =
            is_kept && sent.off == flock.off() && sent.description.same_content(&description);
        if !is_sent && job.task.ending.is_none() {
            begin::load_present(&tx, &mut job, &mut flock, description, Timestamp::now()).await?;
        }
        let event = Event::Halted { is_sent, memory_bytes, stopped_there: stopped_there.clone() };
        record(&tx, &mut job, Some(&mut flock), event).await.map(drop)
    };
    runner.update(halted).await
}

/// Waits for the last changes, unless they have overrun their forecast so far that the guests are
/// better started here again.
async fn finish_within(exchange: &Exchange<'_>, left: Duration) -> Result<()> {
    if !left.is_zero()
        && let Ok(talked) = timeout(left, exchange.talk()).await
    {
        return talked.map(drop);
    }
    let report = &timeout(HEARD_AGE_MAX, exchange.ask()).await.ok().and_then(Result::ok);
    let go_back = |tx: Txn, mut job: Sent| async move {
        let has_arrived =
            |it: &Report| (it.round, it.reached) == (job.task.round, Reached::Committed);
        // The flock may have been handed over just as the time ran out.
        if job.task.step != Step::Finishing || report.as_ref().is_some_and(has_arrived) {
            return Ok(false);
        }
        let mut flock = job.locked_flock(&tx).await?;
        let event = if report.is_some() { Event::Overran } else { Event::Silence };
        // No guest is waiting if all had been stopped before.
        let has_guests = flock.live()?.launched().next().is_some();
        Ok(has_guests && record(&tx, &mut job, Some(&mut flock), event).await?)
    };
    match exchange.runner.update(go_back).await? {
        true => Ok(()),
        false => timeout(HEARD_AGE_MAX, exchange.talk()).await.map_or(Ok(()), |it| it.map(drop)),
    }
}

/// Records an event in a transaction of its own.
pub async fn tell(runner: &Runner, event: Event<'_>) -> Result<()> {
    let event = &event;
    let tell = |tx: Txn, mut job: Sent| async move { apply(&tx, &mut job, event.clone()).await };
    runner.update(tell).await.map(drop)
}

/// Gives the job up without asking the destination. Returns false if it is too late. Anyone but the
/// job's runner must then interrupt it.
pub async fn abandon(tx: &Txn, id: &str, outcome: Outcome) -> Result<bool> {
    apply(tx, &mut Sent::load(tx, id).await?, Event::GiveUp(outcome)).await
}

/// As [`record`], with the flock as it is stored.
pub async fn apply(tx: &Txn, job: &mut Sent, event: Event<'_>) -> Result<bool> {
    let mut flock = job.find_flock(tx).await?;
    record(tx, job, flock.as_mut(), event).await
}

/// Stores all that follows from `event`. Returns false if that is [`Effect::TooLate`].
pub async fn record(
    tx: &Txn,
    job: &mut Sent,
    mut flock: Option<&mut Flock>,
    event: Event<'_>,
) -> Result<bool> {
    let before = (job.clone(), flock.as_deref().cloned());
    let effects = job.apply(flock.as_deref_mut(), Timestamp::now(), event)?;
    let is_in_time = !effects.contains(&Effect::TooLate);
    for effect in effects {
        Box::pin(store(tx, job, flock.as_deref_mut(), effect)).await?;
    }
    // The destination acts on a hand-over, so this site must not forget it.
    if before.1.as_ref().zip(flock.as_ref()).is_some_and(|(was, is)| was.standing != is.standing) {
        tx.require_second_copy();
    }
    if *job != before.0 {
        job.save(tx);
    }
    flock.iter().filter(|now| Some(&***now) != before.1.as_ref()).for_each(|now| now.save(tx));
    Ok(is_in_time)
}

async fn store(tx: &Txn, job: &Sent, flock: Option<&mut Flock>, effect: Effect) -> Result<()> {
    let id = &job.id;
    match (effect, flock) {
        (Effect::LeaveQueue, _) => job.set_lane(tx, None).await?,
        (Effect::EndCut, _) => tx.delete::<HoldRecord>(&job.cut_hold()),
        (Effect::FreeHosts, _) => host::give_up_transits(tx, id).await?,
        (Effect::OpenNeed, _) => needs::keep_sent(tx, job).await?,
        (Effect::Unpin, _) => tx.delete::<Pin>(&job.pin_key()),
        (Effect::Placed(vms), _) => tx.put(id, &Placed(vms)),
        (Effect::DropCargo, _) => tx.delete::<Cargo>(id),
        (Effect::EndRun, _) => tx.delete::<Run>(id),
        (Effect::TooLate, _) | (_, None) => {}
        (Effect::NoteShared(is_shared), Some(flock)) => {
            let sent = job.cargo(tx).await?.snapshot;
            if let Some(entry) = sent.and_then(|label| flock.entry_mut(&label.id)) {
                match is_shared {
                    true => entry.shared.insert(job.task.to.clone()),
                    false => entry.shared.remove(&job.task.to),
                };
            }
        }
        (Effect::RemoveDisks, Some(flock)) => {
            let cargo = job.cargo(tx).await?;
            let sent = cargo.snapshot.as_ref().and_then(|label| flock.entry_mut(&label.id));
            flock.left_behind =
                sent.and_then(|entry| entry.interim_of.take().map(|_| entry.label.id.clone()));
            flock.remove_disks(tx).await?;
            flock.keep_room(id, cargo.description.usage());
        }
        (Effect::RestoreDisks(mode), Some(flock)) => {
            let cargo = job.cargo(tx).await?;
            flock.set_disks(tx, &cargo.description, None).await?;
            flock.set_off(cargo.off);
            flock.set_mode(mode);
        }
        (Effect::KeepSent, Some(flock)) => {
            if let Some(Cargo { snapshot: Some(label), description, .. }) = tx.get(id).await? {
                // If its schedule has pruned it, the job's pin still has the data.
                if label.is_scheduled() && flock.require_free(&label.name).is_ok() {
                    flock.put_snapshot(tx, &label, &description, None);
                }
                if let Some(entry) = flock.entry_mut(&label.id) {
                    (entry.interim_of, entry.is_recalled) = (None, true);
                }
            }
        }
        (Effect::DropRounds, Some(flock)) => {
            let is_done = job.outcome == Some(Outcome::Done);
            flock.drop_rounds(tx, id, is_done);
        }
    }
    Ok(())
}

//! The destination's side of a copy or a move: fetching, launching and committing.
//!
//! Pins may lead to data that has not arrived while the job's hold is open. It closes only in a
//! transaction that leaves no such pin: after the commit, or when nothing depends on the transfer.

use std::time::Duration;

use catalog::Txn;

use jiff::Timestamp;
use link::{LinkError, Transfer};
use site::Pin;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use super::dependents::depend;
use super::prepare::{prepare, prewarm};
use super::shortage::{self, Shortage};
use super::{blur, dependents, hold, room, sever, word};
use crate::handover::Arrival;
use crate::records::{
    Cargo, Entry, Flock, Incoming, Job, Outcome, Placed, Progress, Reached, Run, Schedule,
};
use crate::runner::{Runner, interrupt};
use crate::{Error, Result, mend, vms};

pub const IN_USE: &str = "VMs at the destination depend on it, so wait for it. To give them up, `stop` \
    and `rm` their flock there, which loses all that they have written there. A moved flock then runs \
    at its source again only after `promote --force` of its last snapshot";
pub const REPORT_PERIOD: Duration = Duration::from_millis(400);
/// Figures are not worth holding a commit up for.
const STATS_TIMEOUT: Duration = Duration::from_secs(1);

/// The walk begins this long before the boot set ends. Any sooner it would only compete for CPUs.
const WALK_LEAD: Duration = Duration::from_millis(300);

type Received = Job<Incoming>;

pub async fn step(runner: &Runner, task: &Incoming, is_severed: bool) -> Result<()> {
    if is_severed {
        runner.update(sever::wind_up).await?;
    } else {
        vms::reserve_hosts(runner, task).await?;
    }
    if task.transfer.is_none() {
        return Box::pin(word::wait(runner)).await;
    }
    tokio::select! {
        biased;
        received = Box::pin(receive(runner)) => received,
        never = Box::pin(super::recheck::watch(runner)) => never,
        never = Box::pin(mend::stuck::watch(runner)) => never,
    }
}

async fn receive(runner: &Runner) -> Result<()> {
    let (cargo, job) =
        &runner.update(|tx, job: Received| async move { Ok((job.cargo(&tx).await?, job)) }).await?;
    let transfer =
        job.task.transfer.as_ref().expect("a job's cargo is deleted when its transfer closes");
    tracing::debug!(job = job.id, reached = ?job.task.reached, ?job.task.arrival, "receiving");
    let launching = async {
        match is_launching(&job.task) {
            true => runner.persist(|| launch(runner, &job.task)).await,
            false => Ok(()),
        }
    };
    let fetching = runner.persist(|| async {
        let is_depended_on = job.task.arrival == Some(Arrival::Taken)
            || runner.update(|tx, job| async move { dependents::exist(&tx, &job).await }).await?;
        if cargo.snapshot.is_none() && job.task.reached < Reached::Staged {
            prepare(runner, job, transfer, cargo).await?;
        }
        if (cargo.snapshot.is_some() || cargo.head_start) && job.task.reached < Reached::Committed {
            runner.take_turn().await;
            // Guests that depend on it are better off with whatever does fit.
            if !is_depended_on {
                Box::pin(room::admit(runner, transfer, cargo)).await?;
            }
            pull_while_room(runner, job, transfer, cargo).await?;
        }
        Ok(())
    });
    let giving_way = runner.persist(|| async {
        let give_way = |tx, job: Received| async move { hold::give_way(&tx, &job, cargo).await };
        runner.update(give_way).await
    });
    let (launched, fetched, gave_way) = tokio::join!(launching, fetching, giving_way);
    launched.and(fetched).and(gave_way)?;
    // Whatever comes next interrupts this runner or ends its run.
    std::future::pending().await
}

fn is_launching(task: &Incoming) -> bool {
    task.arrival == Some(Arrival::Taken) && task.launched.is_none()
}

/// Whether the job has nothing left to do or to wait for.
pub fn is_settled(task: &Incoming) -> bool {
    task.reached == Reached::Committed
        && task.arrival != Some(Arrival::Expected)
        && !is_launching(task)
}

async fn launch(runner: &Runner, task: &Incoming) -> Result<()> {
    let lead = async { runner.flocks.clock_lead(task.timed_by.as_ref()?).await };
    let launching = async { (vms::launch(runner, &[]).await, Timestamp::now()) };
    let ((launched, began), lead) = tokio::join!(Box::pin(launching), Box::pin(lead));
    let launched = &match launched {
        Err(error) if error.is_transient() => return Err(error),
        launched => launched.and_then(|started| started),
    };
    tracing::debug!(job = runner.id, "launched");
    let record = |tx: Txn, mut job: Received| async move {
        let mut flock = job.find_flock(&tx).await?;
        job.unlock(&tx, flock.as_mut());
        if let Some(flock) = &mut flock {
            // All of its guests may have powered off before the move.
            let is_off = flock.disks.as_ref().is_some_and(|disks| disks.launched().count() == 0);
            if is_off && launched.is_ok() && flock.busy.is_none() {
                flock.set_mode(None);
            }
            runner.flocks.evacuate_arrivals(&tx, flock, &job.id).await?;
            flock.save(&tx);
        }
        job.task.launched = Some(launched.clone().map(|vms| tx.put(&job.id, &Placed(vms))));
        let stopped = job.task.stopped.filter(|_| launched.is_ok());
        job.downtime_s = stopped.map(|stopped| {
            (began.duration_since(stopped) + lead.unwrap_or_default()).as_secs_f64().max(0.)
        });
        if let Err(error) = launched {
            let (key, site) = (&job.flock, &runner.flocks.name);
            let text = format!(
                "{key} now lives at site {site} but did not start there; `launch` it again: {error}"
            );
            job.end_part(Outcome::Failed(Error::Failed(text)));
        }
        save_or_close(&tx, &mut job).await
    };
    runner.update(record).await
}

/// If the site fills, the job waits for room where guests depend on it, or a move is copying first.
/// Any other fails: a move would otherwise stop its guests for a site that cannot take them.
async fn pull_while_room(
    runner: &Runner,
    job: &Received,
    transfer: &Transfer,
    cargo: &Cargo,
) -> Result<()> {
    let copies_first = job.task.arrival.is_some() && cargo.snapshot.is_some() && !cargo.urgent;
    let mut shortage = Shortage::default();
    loop {
        let pull = async |transfer| pull(runner, job, &transfer, cargo).await;
        let full = match hold::until_intact(runner, transfer, pull).await {
            Err(full @ Error::Full(_)) => full,
            pulled => return pulled,
        };
        shortage.note_failure();
        loop {
            let read = |tx, job| async move {
                tokio::try_join!(dependents::exist(&tx, &job), dependents::have_disks(&tx, &job))
            };
            let (is_needed, has_guests) = runner.update(read).await?;
            if !is_needed && !copies_first {
                return Err(full);
            }
            let stalled = Some(full.to_string());
            report(runner, job, |it| (it.stalled, it.is_depended_on) = (stalled, has_guests)).await;
            tokio::time::sleep(shortage::LOOK_PERIOD).await;
            if shortage.is_worth_a_try(runner.flocks.site.room().await) {
                break;
            }
        }
    }
}

/// Brings a whole round, and commits its snapshot if it has one. False if it must be walked again.
async fn pull(runner: &Runner, job: &Received, transfer: &Transfer, cargo: &Cargo) -> Result<bool> {
    let (link, began) = (&runner.flocks.link, tokio::time::Instant::now());
    let (sender, pulled) = watch::channel(link::Progress::default());
    let [nearly_staged, staged, mapped] = [(); 3].map(|()| CancellationToken::new());
    let is_in_use = job.task.arrival == Some(Arrival::Taken);
    // If any of this fails, the walk brings the same data.
    let hurrying = async {
        if is_in_use {
            let wanted = &cargo.wanted;
            let staging = async {
                _ = Box::pin(link.stage_with_notice(
                    transfer,
                    wanted,
                    |_| WALK_LEAD,
                    &nearly_staged,
                ))
                .await;
                nearly_staged.cancel();
                staged.cancel();
            };
            let mapping = async {
                _ = Box::pin(link.bring_maps(transfer, wanted, &mapped)).await;
                mapped.cancel();
            };
            tokio::join!(staging, mapping);
        }
        std::future::pending().await
    };
    let fetching = async {
        if is_in_use {
            let lull = link.await_lull(transfer, &cargo.wanted);
            tokio::join!(nearly_staged.cancelled(), mapped.cancelled(), lull);
            tracing::debug!(job = job.id, "the walk begins");
        }
        Box::pin(link.pull(transfer, &cargo.wanted, sender)).await
    };
    let reporting = async {
        loop {
            tokio::time::sleep(REPORT_PERIOD).await;
            let now = pulled.borrow().clone();
            let left =
                (now.logical_bytes > 0).then_some(now.bytes_remaining.min(job.logical_bytes));
            let read = |tx, job| async move { dependents::have_disks(&tx, &job).await };
            let is_depended_on = runner.update(read).await;
            report(runner, job, |progress| {
                progress.is_depended_on = is_depended_on.unwrap_or(progress.is_depended_on);
                progress.source_lacks = matches!(now.stalled, Some(LinkError::SourceLacks(_)));
                progress.stalled = now.stalled.map(|cause| cause.to_string());
                progress.boot_set_here = staged.is_cancelled();
                // Both are upper bounds. A zero is the round before's.
                let known = progress.bytes_remaining.filter(|known| *known > 0);
                progress.bytes_remaining =
                    left.into_iter().chain(known).min().or(progress.bytes_remaining);
            })
            .await;
        }
    };
    tokio::select! {
        pulled = fetching => pulled?,
        never = hurrying => never,
        never = reporting => never,
    }
    if job.task.arrival == Some(Arrival::Expected) {
        prewarm(runner, job, transfer, cargo).await;
    }
    blur::wait(job, cargo, began).await;
    if job.task.arrival.is_none() {
        // Once a link heals, the last data can outrun the news that the copy was cancelled.
        _ = Box::pin(word::ask(runner)).await;
    }
    report(runner, job, |progress| {
        (progress.stalled, progress.bytes_remaining) = (None, Some(0));
        (progress.is_depended_on, progress.source_lacks) = (false, false);
    })
    .await;
    let mut is_first = true;
    loop {
        let record = |tx: Txn, job| async move {
            match hold::is_intact(&tx, transfer).await? {
                true => Ok(commit(&tx, job, cargo, is_first).await?.then_some(true)),
                false => Ok(Some(false)),
            }
        };
        if let Some(is_committed) = runner.update(record).await? {
            return Ok(is_committed);
        }
        is_first = false;
    }
}

/// Notes what the job has cost so far, along with `change`.
pub async fn report(runner: &Runner, job: &Received, change: impl FnOnce(&mut Progress)) {
    let stats = runner.flocks.link.stats(&runner.id);
    let stats = tokio::time::timeout(STATS_TIMEOUT, stats).await.unwrap_or_default();
    let note = |progress: &mut Progress| {
        // A link node that restarts forgets its last few.
        if stats.link_bytes >= progress.stats.link_bytes {
            // The walk learns late of what boot sets and guests bring, so that is counted off here.
            let landed = stats.landed_bytes.saturating_sub(progress.stats.landed_bytes);
            let left = progress.bytes_remaining.unwrap_or(job.logical_bytes);
            if landed > 0 && left > 0 {
                progress.bytes_remaining = Some(left.saturating_sub(landed).max(1));
            }
            progress.stats = stats;
        }
        change(progress);
    };
    runner.note(note).await;
}

/// Commits the round's snapshot. Returns false if that has been deleted, and the job has ended for it.
async fn list_whole(tx: &Txn, job: &mut Received, cargo: &Cargo) -> Result<bool> {
    let label = cargo.snapshot.as_ref().filter(|_| job.task.target.is_some());
    if let Some(label) = label {
        let flock = Flock::find(tx, &job.flock).await?;
        let is_ours =
            |flock: &Flock| flock.lineage == job.lineage && flock.entry_by_id(&label.id).is_some();
        match flock.filter(is_ours) {
            Some(mut flock) => {
                flock.put_snapshot(tx, label, &cargo.description, None);
                Schedule::note_arrival(tx, &flock, label).await?;
                mend::note(tx, &flock.key, Some(&label.name), &cargo.description, true).await?;
                flock.save(tx);
            }
            // It was whole already, so its deletion did not end this job.
            None => {
                let text = format!(
                    "snapshot {} was deleted at the destination; send it again",
                    label.name
                );
                job.task.target = None;
                job.save(tx);
                abandon(tx, &job.id, Outcome::Failed(Error::Conflict(text))).await?;
                *job = Received::load(tx, &job.id).await?;
                return Ok(job.task.transfer.is_some());
            }
        }
    }
    Ok(true)
}

/// One step in recording that the round's snapshot, and then everything that was made from it early,
/// is whole. Returns true if it was the last.
pub(super) async fn commit(
    tx: &Txn,
    mut job: Received,
    cargo: &Cargo,
    is_first: bool,
) -> Result<bool> {
    if is_first && !list_whole(tx, &mut job, cargo).await? {
        return Ok(true);
    }
    if !dependents::release_some(tx, &mut job).await? {
        // Every launch of a clone reads the job.
        if job.task.dependents.is_some() {
            job.save(tx);
        }
        return Ok(false);
    }
    job.task.reached = Reached::Committed;
    // A move keeps its place for its next round, whose time would otherwise include the wait.
    if job.task.arrival != Some(Arrival::Expected) {
        job.set_lane(tx, None).await?;
    }
    hold::give_way(tx, &job, cargo).await?;
    save_or_close(tx, &mut job).await.map(|()| true)
}

async fn save_or_close(tx: &Txn, job: &mut Received) -> Result<()> {
    job.save(tx);
    if is_settled(&job.task) { close(tx, job, Outcome::Done).await } else { Ok(()) }
}

/// Leaves the job's snapshot, if it is still arriving, to another job that brings it. Its pin moves
/// under that job's hold in the transaction that closes this one's.
async fn pass_on(tx: &Txn, job: &Received, flock: &mut Flock) -> Result<()> {
    let Some(entry) = job.task.target.as_ref().and_then(|id| flock.entry_mut(id)) else {
        return Ok(());
    };
    entry.also_in.remove(&job.id);
    while entry.waits_for(&job.id)
        && let Some(id) = entry.also_in.pop_first()
    {
        if let Some(heir) = Received::find(tx, &id).await?
            && heir.task.transfer.is_some()
            && heir.task.target == job.task.target
        {
            let (label, cargo) = (entry.label.clone(), heir.cargo(tx).await?);
            flock.put_snapshot(tx, &label, &cargo.description, heir.task.transfer);
            break;
        }
    }
    Ok(())
}

/// Ends this site's part, closes the hold and drops an unfinished snapshot that no other job brings.
/// The job is saved, and has nothing left to do but hear its source's [`word`].
async fn close(tx: &Txn, job: &mut Received, part: Outcome) -> Result<()> {
    job.end_part(part);
    let mut flock = job.find_flock(tx).await?;
    if let Some(flock) = &mut flock {
        pass_on(tx, job, flock).await?;
        let is_spent = |entry: &Entry| {
            job.part() == Some(Outcome::Done) && entry.interim_of.as_ref() == Some(&job.id)
        };
        flock.remove_snapshots(tx, |entry| entry.waits_for(&job.id) || is_spent(entry));
    }
    if let Some(transfer) = job.task.transfer.take() {
        dependents::forget(tx, job).await?;
        hold::close(tx, &transfer);
    }
    host::give_up_berths(tx, &job.id).await?;
    tx.delete::<Pin>(&job.pin_key());
    tx.delete::<Cargo>(&job.id);
    job.unlock(tx, flock.as_mut());
    job.save(tx);
    flock.iter().for_each(|flock| flock.save(tx));
    if job.outcome.is_some() {
        tx.delete::<Run>(&job.id);
    }
    job.set_lane(tx, None).await?;
    interrupt(tx, &job.id).await
}

/// Refuses a move that has not been taken, and closes the transfer unless something depends on it.
/// Returns whether it has done either, which ends this site's `part` if nothing had before.
pub async fn abandon(tx: &Txn, id: &str, part: Outcome) -> Result<bool> {
    let Some(mut job) = Received::find(tx, id).await?.filter(|job| job.task.transfer.is_some())
    else {
        return Ok(false);
    };
    let is_expected = job.task.arrival == Some(Arrival::Expected);
    if is_expected {
        job.end_part(part.clone());
        job.save(tx);
    }
    if job.task.arrival == Some(Arrival::Refused)
        && let Some(mut flock) = job.find_flock(tx).await?
        && flock.moving.take_if(|mover| mover == id).is_some()
    {
        host::give_up_berths(tx, id).await?;
        flock.save(tx);
    }
    if is_launching(&job.task) || dependents::exist(tx, &job).await? {
        return Ok(is_expected);
    }
    close(tx, &mut job, part).await?;
    Ok(true)
}

/// Cancels a job if, now that the snapshots `removed` are gone, nobody wants what it brings.
pub async fn end_if_unwanted(tx: &Txn, id: &str, removed: &[Entry]) -> Result<()> {
    let Some(mut job) = Received::find(tx, id).await? else { return Ok(()) };
    let is_removed = |target: &mut String| removed.iter().any(|entry| entry.label.id == *target);
    if job.task.target.take_if(is_removed).is_some() {
        job.save(tx);
    }
    if job.task.target.is_none() {
        abandon(tx, id, Outcome::Cancelled).await?;
    }
    Ok(())
}

//! Damage in states that are still arriving, which a survey passes over.
//!
//! Such a state is damaged if it needs a chunk that is certainly neither here nor at the transfer's
//! source. Only `status` acts on that. The transfer keeps trying, so it ends if the chunk is supplied.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, Instant};

use catalog::{Record, Txn};
use format::{Fingerprint, Name, Root};
use futures::future::try_join_all;
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::Reprieve;

use super::{Need, Rest, supply};
use crate::records::{Entry, Flock, Incoming, Job, Progress};
use crate::repair::holes::covered::shed_arrival;
use crate::runner::Runner;
use crate::transfer::dependents;
use crate::{Flocks, Result};

const CHUNKS_PER_CALL: usize = 4096;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Keeps the record of a transfer with thousands of clones small.
const RECORDED_STATES_MAX: usize = 4096;

type Received = Job<Incoming>;

/// Asks a site which of these chunks it is certain to lack.
#[derive(Serialize, Deserialize)]
struct Lacks(Vec<Fingerprint>);

rpc::method!(Lacks, "flock.lacks.v1" -> Result<Vec<Fingerprint>>);

/// The damaged states that wait for a transfer. Keyed by its job.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Stuck {
    states: BTreeSet<State>,
}

impl Record for Stuck {
    const TABLE: &str = "job_stuck";
}

/// A snapshot or a present state.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct State {
    flock: String,
    snapshot: Option<Name>,
    /// Tells it from a later state of that name.
    id: String,
}

impl State {
    fn waiting_in<'a>(flock: &'a Flock, job: &str) -> Vec<(Self, Option<&'a Entry>)> {
        let state = |id: &String, entry: Option<&'a Entry>| {
            let snapshot = entry.map(|entry| entry.label.name.clone());
            (Self { flock: flock.key.path(), snapshot, id: id.clone() }, entry)
        };
        let disks = flock.disks.iter().filter(|_| flock.arriving().is_some_and(|it| it.id == job));
        let entries = flock.snapshots.iter().filter(|entry| entry.waits_for(job));
        let snapshots = entries.map(|entry| state(&entry.label.id, Some(entry)));
        snapshots.chain(disks.map(|disks| state(&disks.id, None))).collect()
    }

    fn name(&self) -> String {
        let Self { flock, snapshot, .. } = self;
        snapshot.as_ref().map_or(flock.clone(), |name| format!("{flock}@{name}"))
    }
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _, Lacks(ids)| async move {
        // The chunks may be on a node that has yet to join the restored site again.
        match flocks.transact(|tx| async move { Ok(Reprieve::holds(&tx).await?) }).await? {
            true => Ok(Vec::new()),
            false => certainly_absent(&flocks, &ids[..ids.len().min(CHUNKS_PER_CALL)]).await,
        }
    });
}

async fn certainly_absent(flocks: &Flocks, ids: &[Fingerprint]) -> Result<Vec<Fingerprint>> {
    let held = flocks.site.bulk().holds(ids).await?;
    let absent = ids.iter().zip(held).filter(|(_, is_held)| !is_held).map(|(id, _)| *id);
    let lookups = flocks.site.look_up(&Vec::from_iter(absent)).await?;
    Ok(lookups.iter().filter_map(|lookup| Some(lookup.proof()?.chunk())).collect())
}

/// For each transfer that has any, the names of its damaged states and what to tell the operator.
pub async fn list(flocks: &Flocks) -> Result<Vec<(Vec<String>, site::Trouble)>> {
    let mut listed = Vec::new();
    for (id, stuck) in flocks.catalog().list::<Stuck>("").await? {
        // Some may have been deleted, or have arrived, since the last look.
        let paths = BTreeSet::from_iter(stuck.states.iter().map(|state| &state.flock));
        let reads =
            Vec::from_iter(paths.into_iter().map(|path| flocks.catalog().get::<Flock>(path)));
        let found = try_join_all(reads).await?;
        let waiting = found.iter().flatten().flat_map(|flock| State::waiting_in(flock, &id));
        let damaged = waiting.filter(|(state, _)| stuck.states.contains(state));
        let names = Vec::from_iter(damaged.map(|(state, _)| state.name()));
        if names.is_empty() {
            continue;
        }
        let problem = format!(
            "{}: damaged, because some chunks are neither here nor at the source of job {id}; they \
             are fetched from a paired site that has them, or else import the same images again, or \
             `salvage` what has arrived, or `stop` and `rm` what is damaged",
            names.join(", ")
        );
        listed.push((names, site::Trouble::of("stuck arrival", id, problem)));
    }
    Ok(listed)
}

/// Keeps the record of the runner's job, from when that stalls for what its source lacks. Never returns.
pub async fn watch(runner: &Runner) -> Result<()> {
    let (mut began, mut rest) = (Instant::now(), Rest::default());
    loop {
        tokio::time::sleep(rest.after(began.elapsed())).await;
        began = Instant::now();
        match Box::pin(look(runner)).await {
            // The time went into the link, and more may be found lost as the transfer goes on.
            Ok(true) => began = Instant::now(),
            Ok(false) => {}
            Err(error) => {
                tracing::debug!(job = runner.id, %error, "cannot tell whether the rest can arrive");
            }
        }
    }
}

/// Says whether another site has supplied anything.
async fn look(runner: &Runner) -> Result<bool> {
    let (flocks, id) = (&runner.flocks, &runner.id);
    let catalog = flocks.catalog();
    let (known, progress) =
        tokio::try_join!(catalog.get::<Stuck>(id), catalog.get::<Progress>(id))?;
    let known = known.unwrap_or_default();
    if known.states.is_empty() && !progress.is_some_and(|progress| progress.source_lacks) {
        return Ok(false);
    }
    let job = &runner.update(|_, job: Received| async { Ok(job) }).await?;
    match Box::pin(shed_arrival(runner, job)).await {
        Ok(true) => return Ok(true),
        Ok(false) => {}
        Err(error) => tracing::debug!(job = id, %error, "could not do without what is lost"),
    }
    let judged = judge(runner, job, &known).await;
    let roots =
        || async move { Ok(waiting(flocks, job).await?.into_iter().flat_map(|it| it.1).collect()) };
    let need = Need { roots, source: Some(&job.task.from), tried: &mut HashSet::new() };
    Ok(supply(flocks, need).await? || judged.map(|()| false)?)
}

/// Brings the record up to date.
async fn judge(runner: &Runner, job: &Received, known: &Stuck) -> Result<()> {
    let (flocks, id) = (&runner.flocks, &runner.id);
    let (before, mut broken) = (waiting(flocks, job).await?, HashSet::new());
    for root in HashSet::<_>::from_iter(before.iter().flat_map(|(_, roots)| roots).copied()) {
        broken.extend(is_any_lost_below(flocks, &job.task.from, root).await?.then_some(root));
    }
    let damaged = |states: Vec<(State, Vec<Root>)>| {
        let lacking = states.into_iter().filter(|it| it.1.iter().any(|root| broken.contains(root)));
        BTreeSet::from_iter(lacking.map(|(state, _)| state))
    };
    // A map that a fold has replaced during the look may only have been collected.
    let after = damaged(waiting(flocks, job).await?);
    let is_proven = |state: &State| after.contains(state) || known.states.contains(state);
    let states = damaged(before).into_iter().filter(is_proven).take(RECORDED_STATES_MAX).collect();
    let stuck = &Stuck { states };
    if stuck != known {
        let record = |tx: Txn, job: Received| async move {
            match stuck.states.is_empty() || job.task.transfer.is_none() {
                true => tx.delete::<Stuck>(id),
                false => tx.put(id, stuck),
            }
            Ok(())
        };
        runner.update(record).await?;
    }
    Ok(())
}

/// The states that wait for the job, with their roots. Each flock is read apart, since any fold would
/// start a transaction over.
async fn waiting(flocks: &Flocks, job: &Received) -> Result<Vec<(State, Vec<Root>)>> {
    let mut all = Vec::new();
    for name in flocks.transact(|tx| async move { dependents::with_own(&tx, job).await }).await? {
        let key = &job.flock.sibling(&name);
        let read = |tx: Txn| async move {
            let mut states = Vec::new();
            let Some(flock) = Flock::find(&tx, key).await? else { return Ok(states) };
            for (state, entry) in State::waiting_in(&flock, &job.id) {
                let mut contents = match (entry, &flock.disks) {
                    (Some(entry), _) => flock.contents(&tx, entry).await?,
                    (None, Some(disks)) => disks.describe(&tx).await?,
                    (None, None) => continue,
                };
                // Boot profiles are only hints.
                contents
                    .vms
                    .iter_mut()
                    .flat_map(|vm| &mut vm.disks)
                    .for_each(|it| it.profile = None);
                states.push((state, contents.roots()));
            }
            Ok(states)
        };
        all.extend(flocks.transact(read).await?);
    }
    Ok(all)
}

/// Whether a page or chunk below `root` is neither here nor at site `source`.
pub async fn is_any_lost_below(flocks: &Flocks, source: &Name, root: Root) -> Result<bool> {
    for pages in flocks.incomplete_pages(&[root]).await? {
        let lacked = lacked_at(flocks, source, &flocks.absent_at(&pages).await?).await?;
        // Last, since a chunk may have crossed before the source let go of it.
        if !certainly_absent(flocks, &lacked).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether site `source` can say what it lacks, which takes its catalog too.
pub async fn answers(flocks: &Flocks, source: &Name) -> bool {
    flocks.ask(source, &Lacks(Vec::new()), CALL_TIMEOUT).await.is_ok()
}

/// Those of the chunks that site `source` is certain to lack.
pub async fn lacked_at(
    flocks: &Flocks,
    source: &Name,
    ids: &[Fingerprint],
) -> Result<Vec<Fingerprint>> {
    let mut lacked = Vec::new();
    for ids in ids.chunks(CHUNKS_PER_CALL) {
        lacked.extend(flocks.ask(source, &Lacks(ids.to_vec()), CALL_TIMEOUT).await?);
    }
    Ok(lacked)
}

//! The destination's answers to letters about a job. Each is recorded before it is reported.

use std::time::Duration;

use catalog::{NodeState, Role, Txn};
use futures::future::OptionFuture;
use jiff::Timestamp;
use link::Transfer;
use site::Hold;

use super::destination::{Event, Stage};
use super::wire::{Body, JobLetter, Letter, Report, Want};
use super::{dependents, incoming, live, prepare, recheck, room, second_copy};
use crate::handover::{Arrival, Ask, Standing};
use crate::homes::promote::latest_term;
use crate::pairing::partner;
use crate::project::giving_way;
use crate::protect::scheduler;
use crate::records::{
    Cargo, Flock, Horizon, Incoming, Job, Key, Label, Outcome, Placed, Progress, Reached,
    is_scheduled,
};
use crate::tidy::{horizon_key, is_wrongly_behind};
use crate::{Error, Flocks, Result, Usage, network};

/// How long a move waits for a site none of whose hosts is up, as after a restart.
const HOSTLESS_PATIENCE: Duration = Duration::from_secs(15);

type Received = Job<Incoming>;

enum Applied {
    Recorded(Box<Received>),
    /// The source must first say that it still offers the job. If that is behind this horizon, its word
    /// shows that the job is not among those pruned so far.
    InDoubt(Option<Horizon>),
}

/// An offer may have been held up while its job was cancelled and the flock or the snapshot deleted
/// here. It would bring that back, unless the source is asked after that is seen gone.
#[rpc::boxed]
pub async fn job(flocks: &Flocks, letter: &Letter, asked: &JobLetter) -> Result<Report> {
    answer(flocks, letter, asked, asked.ask != Ask::Offer).await
}

pub(super) async fn answer(
    flocks: &Flocks,
    letter: &Letter,
    asked: &JobLetter,
    mut may_found: bool,
) -> Result<Report> {
    let (id, received) = (&asked.id, Timestamp::now());
    if matches!(asked.ask, Ask::Take(_)) && asked.memory_bytes.is_some() {
        Box::pin(live::refuse_if_lost(flocks, letter, id)).await?;
    }
    let small = asked.small.as_ref().map(|small| room::ample_for(flocks, small.added_bytes));
    let (room, mut horizon) = (OptionFuture::from(small).await.flatten(), None);
    let job = loop {
        let cleared = horizon.as_ref();
        let apply = |tx| async move {
            let applied = apply(flocks, &tx, letter, asked, may_found, cleared).await?;
            if let (Applied::Recorded(job), Some(small), Some(room)) =
                (&applied, &asked.small, room)
            {
                Box::pin(room::admit_small(&tx, job, small, room)).await?;
            }
            Ok(applied)
        };
        match flocks.transact(apply).await? {
            Applied::Recorded(job) => break job,
            Applied::InDoubt(behind) => {
                Box::pin(recheck::ask(flocks, letter, id)).await?;
                (horizon, may_found) = (behind, true);
            }
        }
    };
    if !is_worth_reporting(&job, asked) {
        let is_over = |job: Option<&Job>| {
            job.and_then(Job::narrow).is_none_or(|job| is_worth_reporting(&job, asked))
        };
        let catalog = flocks.catalog();
        let progressed = async {
            let before = catalog.get::<Progress>(id).await?;
            catalog.wait(id, |now| now != before.as_ref()).await
        };
        let is_held_up = |now: Option<&Progress>| {
            now.is_some_and(|it| it.stalled.is_some() || it.waiting.is_some())
        };
        tokio::select! {
            _ = catalog.wait(id, is_over) => {}
            _ = catalog.wait(id, is_held_up), if asked.until == Want::ClosedSoon => {}
            _ = Box::pin(progressed), if asked.until == Want::Closed => {}
            () = tokio::time::sleep(asked.until.patience()) => {}
        }
    }
    let (key, lineage) = (&letter.flock, &letter.lineage);
    // The wait may have outlasted a restore, which knows nothing of the job.
    let read = |tx| async move {
        let admits = partner::admits(&tx, &letter.from, letter.epochs.unwrap_or_default());
        match tokio::join!(admits, report(&tx, key, lineage, id, asked.until)) {
            (Ok(false), _) => Err(partner::other_epoch(&letter.from)),
            (is_admitted, report) => is_admitted.and(report),
        }
    };
    let report = flocks.transact(read).await?;
    Ok(Report { received: Some((received, flocks.me.clone())), ..report })
}

pub async fn report(tx: &Txn, key: &Key, lineage: &str, id: &str, until: Want) -> Result<Report> {
    let flock = Flock::find_of(tx, key, lineage);
    let (job, progress, room, flock) = tokio::join!(
        Received::load(tx, id),
        tx.get::<Progress>(id),
        room::is_admitted(tx, id),
        flock
    );
    let job = job?;
    let (part, Job { task, downtime_s, .. }) = (job.reported_part(), job);
    let listed = flock?.zip(task.target.as_ref());
    let deleted = listed.is_none_or(|(flock, id)| flock.entry_by_id(id).is_none());
    let launched = match until == Want::Launched && task.counts_as_launched() {
        true => tx.get::<Placed>(id).await?.map(|placed| placed.0),
        false => None,
    };
    let Incoming { arrival, round, reached, transfer, is_salvaged, .. } = task;
    let (closed, progress) = (transfer.is_none(), progress?.unwrap_or_default());
    Ok(Report {
        arrival,
        round,
        reached,
        launched,
        downtime_s,
        part,
        closed,
        deleted,
        is_salvaged,
        is_admitted: room? || reached == Reached::Committed || progress.is_depended_on,
        progress,
        received: None,
    })
}

fn is_worth_reporting(job: &Received, asked: &JobLetter) -> bool {
    let task = &job.task;
    task.transfer.is_none()
        || (job.severed.is_some() && asked.outcome.is_none())
        || match asked.until {
            Want::Nothing => true,
            Want::Reached(reached) => {
                job.part().is_some() || (task.round, task.reached) >= (asked.round, reached)
            }
            Want::Launched => task.counts_as_launched() || matches!(task.launched, Some(Err(_))),
            Want::Closed | Want::ClosedSoon => false,
        }
}

/// A job that is new to this site is in doubt if it may bring back what was deleted here, unless
/// `may_found`, or if it is wrongly behind a horizon other than `cleared`.
async fn apply(
    flocks: &Flocks,
    tx: &Txn,
    letter: &Letter,
    asked: &JobLetter,
    may_found: bool,
    cleared: Option<&Horizon>,
) -> Result<Applied> {
    let (id, recorded) = (&asked.id, |job| Applied::Recorded(Box::new(job)));
    let admits = partner::admits(tx, &letter.from, letter.epochs.unwrap_or_default());
    let (job, existing, is_admitted) =
        tokio::join!(tx.get::<Job>(id), Flock::find(tx, &letter.flock), admits);
    if !is_admitted? {
        return Err(partner::other_epoch(&letter.from));
    }
    let (job, existing) = (job?, existing?);
    let may_revive = |flock: &Flock| {
        let mut offered = asked.cargo.iter().flat_map(|cargo| &cargo.snapshot);
        offered.any(|label| {
            flock.entry_by_id(&label.id).is_none() && Some(label.order()) <= flock.deleted_order
        })
    };
    if job.is_none() && existing.as_ref().is_none_or(may_revive) && !may_found {
        return Ok(Applied::InDoubt(None));
    }
    let is_foreign = existing.as_ref().is_some_and(|flock| flock.lineage != letter.lineage);
    let is_here = existing.is_some() && !is_foreign;
    let mut flock = match existing.filter(|_| is_here) {
        Some(flock) => flock,
        None => {
            let term = latest_term(tx, &letter.lineage, &letter.term).await?;
            Flock::new(letter.flock.clone(), letter.lineage.clone(), Standing::heard_of(term))
        }
    };
    // Before any hand-over, after which this site would not listen.
    if flock.hear(&letter.news) && is_here {
        flock.save(tx);
    }
    let Some(job) = job else {
        let horizon = tx.get::<Horizon>(&horizon_key(&letter.from, id)).await?;
        let horizon = horizon.filter(|it| asked.created <= it.created && Some(it) != cleared);
        let may_pass = |horizon| is_wrongly_behind(horizon, asked.created, Timestamp::now());
        if asked.ask == Ask::Offer && horizon.as_ref().is_some_and(may_pass) {
            return Ok(Applied::InDoubt(horizon));
        }
        let is_pruned = horizon.is_some();
        return open(flocks, tx, letter, asked, flock, is_foreign, is_pruned).await.map(recorded);
    };
    let taken = || {
        Error::Conflict(format!(
            "site {} has another job with the id {id}; start again",
            flocks.name
        ))
    };
    let mut job =
        job.narrow::<Incoming>().filter(|job| job.task.from == letter.from).ok_or_else(taken)?;
    let mut refusal = None;
    if let (Ask::Take(_), Stage::Expecting, None) = (&asked.ask, job.stage(), job.reported_part()) {
        let (stored, mut taking) = (job.cargo(tx).await?, job.clone());
        (taking.task.disks_only, taking.task.memory_bytes) = (asked.disks_only, asked.memory_bytes);
        taking.task.stays_stopped = asked.landing.stays_stopped;
        let cargo = asked.cargo.as_ref().unwrap_or(&stored);
        let networks = network::lack_of_networks(flocks, tx, &taking, &flock, cargo);
        refusal = lack_of_hosts(flocks)?.or(networks.await?);
        refusal = refusal.or(prepare::lack_of_seats(flocks, &taking, &flock, cargo).await);
        refusal = refusal.or(Box::pin(second_copy::lack(flocks)).await);
        let replaces_round = cargo.round > job.task.round && job.task.is_round_unfinished();
        if refusal.is_none() && replaces_round && dependents::exist(tx, &job).await? {
            refusal = Some(Error::Conflict(format!(
                "a clone at site {} still needs an earlier round of this move, so the flock stays at its \
                 source; move it again",
                flocks.name
            )));
        }
    }
    let event = Event::Letter { asked, me: &flocks.me, refusal };
    Box::pin(incoming::record(tx, &mut job, is_here.then_some(&mut flock), event)).await?;
    Ok(recorded(job))
}

/// Records a job that this site has not heard of: as begun if it can be, and else as refused.
/// `is_pruned` says that it may have had a record here after all.
async fn open(
    flocks: &Flocks,
    tx: &Txn,
    letter: &Letter,
    asked: &JobLetter,
    mut flock: Flock,
    is_foreign: bool,
    is_pruned: bool,
) -> Result<Received> {
    let cargo = asked
        .cargo
        .as_ref()
        .filter(|_| asked.ask == Ask::Offer && !asked.was_heard && asked.outcome.is_none());
    let refusal = match cargo {
        None => Some(Received::unrecorded_part(asked.was_heard)),
        Some(_) if is_foreign => Some(Outcome::Failed(other_lineage(flocks, &letter.flock))),
        Some(_) if is_pruned => Some(Outcome::Failed(Error::Conflict(format!(
            "site {} has pruned later jobs than this one; check the clocks, and start it again",
            flocks.name
        )))),
        Some(cargo) => {
            let refusal = obstacle(flocks, tx, letter, asked.is_move, cargo, &flock).await?;
            if asked.is_planned {
                let (project, from) = (&letter.flock.project, &letter.from);
                Box::pin(giving_way::meet_offer(flocks, tx, project, from, refusal.is_some()))
                    .await?;
            }
            refusal.map(Outcome::Failed)
        }
    };
    let arrival = asked
        .is_move
        .then(|| Arrival::answer(None, &asked.ask, &mut flock.standing, refusal.is_none()));
    let task = Incoming {
        from: letter.from.clone(),
        arrival,
        disks_only: asked.disks_only,
        stays_stopped: asked.landing.stays_stopped,
        transfer: None,
        round: 0,
        reached: Reached::Recorded,
        target: None,
        dependents: Some(Default::default()),
        stopped: None,
        timed_by: None,
        launched: None,
        part: refusal,
        memory_bytes: asked.memory_bytes,
        is_salvaged: false,
        awaits_changes: false,
    };
    let mut job = Job {
        id: asked.id.clone(),
        created: asked.created,
        priority: asked.priority,
        ..Job::new(&flocks.name, &flock, task)
    };
    flocks.enqueue(tx, &job, None);
    if let (Some(cargo), None) = (cargo, &job.task.part) {
        let hold = Hold::open(tx, &job.id, Hold::TRANSFER).await?;
        job.task.dependents = None;
        let (id, project) = (job.id.clone(), Some(job.flock.project.clone()));
        job.task.transfer = Some(Transfer { id, from: letter.from.clone(), hold, project });
        if asked.is_move {
            flock.moving = Some(job.id.clone());
            // Room is kept from now on, so that no quota has a say in the hand-over.
            flock.keep_room(&job.id, cargo.description.usage().plus(Usage::SNAPSHOT));
            flock.save(tx);
        }
    }
    let event = Event::Letter { asked, me: &flocks.me, refusal: None };
    Box::pin(incoming::record(tx, &mut job, Some(&mut flock), event)).await.map(|()| job)
}

/// Why a new job must be refused. One that only has to wait is an error, and is offered again.
pub async fn obstacle(
    flocks: &Flocks,
    tx: &Txn,
    letter: &Letter,
    is_move: bool,
    cargo: &Cargo,
    flock: &Flock,
) -> Result<Option<Error>> {
    let (site, key) = (&flocks.name, &letter.flock);
    if let Err(error) = cargo.description.check() {
        return Ok(Some(error));
    }
    let is_new = |label: &&Label| flock.entry_by_id(&label.id).is_none();
    if let Some(Err(error)) =
        cargo.snapshot.as_ref().filter(is_new).map(|label| flock.require_free(&label.name))
    {
        return Ok(Some(Error::Conflict(format!("at site {site}, {error}"))));
    }
    let mut gain = flock.gain_from(cargo, is_move);
    if let (false, Some(label)) = (is_move, &cargo.snapshot)
        && (scheduler::replaces_one(tx, flock, site, label).await?
            || (label.is_scheduled() && flocks.is_crowded_by_wrong_dates(tx, &key.project).await?))
    {
        gain.snapshots = 0;
    }
    let lack_of_room = || flocks.lack_of_room(tx, &key.project, gain);
    if !is_move {
        return match matches!(&letter.body, Body::Job(job) if is_scheduled(&job.id)) {
            true => flocks.lack_of_room_for_schedule(tx, &key.project, gain).await,
            false => lack_of_room().await,
        };
    }
    if let Err(error) = cargo.description.check_size(&letter.from) {
        return Ok(Some(error));
    }
    if flock.standing.live && flock.standing.term >= letter.term {
        return Ok(Some(Error::Conflict(format!("{key} already lives at site {site}"))));
    }
    if let Some(refusal) = crate::plan::site::closure(tx, site, key).await? {
        return Ok(Some(refusal));
    }
    if flock.disks.is_some() || flock.moving.is_some() {
        return Err(Error::Unavailable(format!(
            "site {site} is still ending an earlier job on {key}"
        )));
    }
    match lack_of_hosts(flocks)?.or(Box::pin(second_copy::lack(flocks)).await) {
        None => lack_of_room().await,
        refusal => Ok(refusal),
    }
}

fn lack_of_hosts(flocks: &Flocks) -> Result<Option<Error>> {
    let text = || {
        format!(
            "site {} has no host that is up; start a node with the host role there",
            flocks.name
        )
    };
    let members = flocks.members();
    let mut up = members.up_with_role(Role::Host).peekable();
    if up.peek().is_some() && up.all(|host| host.state != NodeState::Active) {
        return Ok(Some(Error::Conflict(format!(
            "every host that is up at site {} is in maintenance or draining; make one active there",
            flocks.name
        ))));
    }
    match *flocks.hostless.lock() {
        None => Ok(None),
        Some(since) if since.elapsed() < HOSTLESS_PATIENCE => Err(Error::Unavailable(text())),
        Some(_) => Ok(Some(Error::Conflict(text()))),
    }
}

pub fn other_lineage(flocks: &Flocks, key: &Key) -> Error {
    Error::Conflict(format!(
        "site {} has a different flock that is also named {key}; `rm` it there, or send a clone with another name",
        flocks.name
    ))
}

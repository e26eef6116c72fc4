//! What a move with `--live` adds: the guests' memory crosses before and during their stop.
//!
//! The hand-over is the same as ever. Each site keeps the paused guests in [transits](host::Transit), and
//! the site that ends up with the flock launches them in place of booting. A guest that has been paused
//! once is not paused again by the same job, which fails instead.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use host::{Hardware, Landing, Mode, Route, Transit, VmState, VmStatus};

use super::exchange::Exchange;
use super::source::Event;
use super::wire::{Body, Letter};
use super::{destination, incoming, outgoing};
use crate::guests::{memory, relief, vms};
use crate::handover::Arrival;
use crate::records::{Flock, Incoming, Job, Key, Live, Outgoing, Step};
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

/// A host that takes longer to say that it has its guests is taken to have lost them.
const CONFIRM_TIME_MAX: Duration = Duration::from_secs(2);
/// Keeps any `--max-pause` within what a clock can count.
const AGES: Duration = Duration::from_secs(1 << 30);

type Sent = Job<Outgoing>;
type Received = Job<Incoming>;

pub fn require_running(flock: &Flock) -> Result<()> {
    let stopped = || Error::Conflict(format!("{} is stopped; move it without --live", flock.key));
    flock.mode().map(drop).ok_or_else(stopped)
}

/// What a move would learn from the hosts only once it had begun.
pub async fn require_hooks(flocks: &Flocks, key: &Key) -> Result<()> {
    let assigned = |tx: Txn| async move { Ok(host::assignments(&tx, &key.path()).await?) };
    let vms = flocks.hosts.status(&flocks.transact(assigned).await?).await;
    match vms.iter().find(|vm| vm.state == VmState::Serving) {
        Some(VmStatus { name, host, .. }) => Err(Error::Conflict(format!(
            "VM {name} runs under another hypervisor, and no QEMU hook started it; give host \
             {host} one and restart the VM, or move without --live"
        ))),
        None => Ok(()),
    }
}

/// [`Step::Copying`]: sends memory while the guests run, until the rest would fit in its
/// `share` of the pause.
pub async fn copy(exchange: &Exchange<'_>, share: Duration) -> Result<()> {
    let keep_in_touch = async {
        while exchange.talk().await? == Step::Copying {}
        Ok(())
    };
    tokio::select! {
        copied = copy_rounds(exchange.runner, share) => copied,
        ended = keep_in_touch => ended,
    }
}

/// Gives the guests transits, and has their QEMUs get ready to send. Safe to repeat.
pub async fn depart(runner: &Runner) -> Result<Departing> {
    let open = |tx: Txn, job: Sent| async move {
        let flock = job.load_flock(&tx).await?;
        require_running(&flock)?;
        let assigned = host::assignments(&tx, &flock.key.path()).await?;
        // A job that has been given up must get no transits, since nothing would remove them.
        if job.task.ending.is_none() && host::transits(&tx, &job.id).await?.is_empty() {
            assigned.iter().for_each(|vm| Transit::departing(&job.id, vm).save(&tx));
        }
        Ok((host::transits(&tx, &job.id).await?, flock, job.task.to))
    };
    let (transits, flock, to) = runner.update(open).await?;
    let hardware = runner.flocks.hosts.depart(&transits).await.map_err(memory::lost)?;
    Ok(Departing { transits, hardware, flock, to })
}

pub struct Departing {
    transits: Vec<Transit>,
    hardware: BTreeMap<Name, Hardware>,
    flock: Flock,
    to: Name,
}

async fn copy_rounds(runner: &Runner, share: Duration) -> Result<()> {
    let flocks = &runner.flocks;
    let Departing { transits, hardware, flock, to } =
        relief::or_seek(runner, depart(runner).await).await?;
    let tell = async |late| {
        let body = Body::Transits { id: runner.id.clone(), hardware: hardware.clone(), late };
        let letter = Letter::new(flocks, &flock.key, &flock.lineage, &flock.standing.term, body);
        letter.send(flocks, &to).await
    };
    let route = Route { hosts: tell(BTreeMap::new()).await?.hosts, site: Some(to.clone()) };
    let (sent, usage) =
        tokio::join!(memory::send(flocks, &transits, &route, share), flocks.link.usage());
    let pass = relief::or_seek(runner, sent).await?;
    // Only now, since a `stop` may fail while memory crosses.
    let late = flocks.hosts.lateness(&transits).await;
    if !late.is_empty() {
        tell(late).await?;
    }
    let trip = Duration::from_secs_f64(usage.round_trip_ms.unwrap_or(0.0) / 2e3);
    outgoing::tell(runner, Event::MemorySent { pass, trip }).await
}

/// Pauses the guests and fences their disks. Returns once the destination has loaded their memory.
pub async fn pause(runner: &Runner, live: &Live) -> Result<u64> {
    let check = |tx: Txn, job: Sent| async move {
        let (flock, transits) = (job.locked_flock(&tx).await?, host::transits(&tx, &job.id).await?);
        require_running(&flock)?;
        let assigned = host::assignments(&tx, &flock.key.path()).await?;
        let is_in_transit = |vm| transits.contains(&Transit::departing(&job.id, vm));
        if transits.len() != flock.live()?.launched().count() || !assigned.iter().all(is_in_transit)
        {
            return Err(changed(&flock.key));
        }
        Ok((transits, assigned))
    };
    let (transits, assigned) = runner.update(check).await?;
    let deadline = tokio::time::Instant::now() + memory::patience(live.max_pause).min(AGES);
    memory::pause(
        &runner.flocks.hosts,
        &transits,
        vms::take_away_by(runner, &assigned, deadline),
        // The destination confirms as it takes the flock.
        async { Ok(()) },
        live.max_pause,
        memory::Purpose::Move,
    )
    .await
}

/// At the destination: reserves hosts and starts the QEMUs that will take the guests over.
pub async fn prepare(
    flocks: &Flocks,
    letter: &Letter,
    id: &str,
    hardware: &BTreeMap<Name, Hardware>,
    late: &BTreeMap<Name, Duration>,
) -> Result<BTreeMap<Name, Name>> {
    let here = |cause: &str| Error::Conflict(format!("at site {}, {cause}", flocks.name));
    let reserve = |tx: Txn| async move {
        let job = Received::load(&tx, id).await?;
        if job.task.from != letter.from || job.task.arrival != Some(Arrival::Expected) {
            return Err(here("the move is no longer expected"));
        }
        let mut transits = host::transits(&tx, id).await?;
        for transit in &mut transits {
            if let (Some(landing), Some(left)) =
                (&mut transit.landing, late.get(&transit.spec.name))
            {
                landing.late_for = Some(*left);
                transit.save(&tx);
            }
        }
        if !transits.is_empty() {
            return Ok(transits);
        }
        let (flock, mut cargo) = tokio::try_join!(job.load_flock(&tx), job.cargo(&tx))?;
        cargo.description.vms.retain(|vm| !cargo.off.contains(&vm.spec.name));
        if hardware.len() != cargo.description.vms.len()
            || !cargo.description.specs().all(|vm| hardware.contains_key(&vm.name))
        {
            return Err(changed(&flock.key));
        }
        let network = !cargo.isolated && !job.task.disks_only;
        let specs = vms::as_run(&tx, &flock, Mode::Qemu { network }, cargo.description.specs());
        let specs = specs.await?;
        let path = flock.key.path();
        let hosts = flocks
            .hosts
            .placing(&path)
            .choose_with_room(&specs, &flock.hosts, None, hardware)
            .await?;
        let hosts = hosts.map_err(|cause| here(&cause.to_string()))?;
        for (spec, vm) in specs.into_iter().zip(&cargo.description.vms) {
            let hardware = hardware.get(&spec.name).cloned();
            let disks = vm.disks.iter().map(|image| image.root);
            let landing = Landing {
                hardware: hardware.ok_or_else(|| here("a VM is expected that is not launched"))?,
                network,
                boot_disk: None,
                roots: disks.chain(spec.boot_blobs()).collect(),
                arriving: job.task.transfer.clone(),
                late_for: None,
            };
            Transit::landing(id, flock.key.path(), hosts[&spec.name].clone(), spec, landing)
                .save(&tx);
        }
        Ok(host::transits(&tx, id).await?)
    };
    let transits = flocks.transact(reserve).await?;
    let (hosts, chosen) = (flocks.hosts.clone(), memory::hosts(&transits));
    // The QEMUs start while the first pages cross, whose receipts report any failure.
    tokio::spawn(async move { hosts.prepare(&transits).await });
    Ok(chosen)
}

/// At the destination, before it takes the flock: refuses it if a host has lost its guests, since the
/// source still has them.
pub async fn refuse_if_lost(flocks: &Flocks, letter: &Letter, id: &str) -> Result<()> {
    let transits = flocks.transact(|tx| async move { Ok(host::transits(&tx, id).await?) }).await?;
    let confirmed = tokio::time::timeout(CONFIRM_TIME_MAX, flocks.hosts.confirm_loaded(&transits));
    let cause = &match confirmed.await {
        Ok(Ok(())) if !transits.is_empty() => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        _ => "a host that had the guests' memory did not answer; try again".into(),
    };
    let refuse = |tx: Txn| async move {
        if let Some(mut job) = Received::find(&tx, id).await?
            && job.task.from == letter.from
        {
            let error = Error::Failed(format!("at site {}, {cause}", flocks.name));
            incoming::apply(&tx, &mut job, destination::Event::GuestsLost(error)).await?;
        }
        Ok(())
    };
    flocks.transact(refuse).await
}

fn changed(flock: &Key) -> Error {
    Error::Conflict(format!("{flock} changed during its move; move it again"))
}

//! Moving a draining host's guests to the site's other hosts, with their memory.
//!
//! The disks stay where they are, so there is no hand-over. One transaction gives up the transits at one
//! end, and the guests are then launched from those that are left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Node, NodeState, Txn};
use format::Name;
use host::{
    Assignment, Hardware, Landing, Mode, Power, Route, Transit, VmState, VmStatus, Want, Wants,
};

use crate::guests::{memory, relief, vms};
use crate::records::{Evacuation, Flock, Job, Outcome};
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

const PAUSE_AIM: Duration = Duration::from_secs(1);

type Evacuating = Job<Evacuation>;

impl Flocks {
    /// Starts a job for each flock with guests that `host` runs, unless it has one.
    #[rpc::boxed]
    pub async fn evacuate(&self, host: &Name) -> Result<()> {
        for path in &host::flocks_on(self.catalog(), host).await? {
            let begin = |tx: Txn| async move {
                let Some(flock) = tx.get::<Flock>(path).await? else { return Ok(()) };
                let busy = match &flock.busy {
                    Some(job) => Evacuating::find(&tx, job).await?,
                    None => None,
                };
                if busy.is_none_or(|job| job.task.host != *host) {
                    self.enqueue_evacuation(&tx, &flock, host.clone());
                }
                Ok(())
            };
            self.transact(begin).await?;
        }
        Ok(())
    }

    /// Moves the guests on that `job` has brought to a host whose drain began while they were on their way.
    pub(crate) async fn evacuate_arrivals(&self, tx: &Txn, flock: &Flock, job: &str) -> Result<()> {
        let assigned = host::assignments(tx, &flock.key.path()).await?.into_iter();
        let arrived = assigned.filter(|vm| vm.guest.as_deref() == Some(job));
        let hosts = BTreeSet::from_iter(arrived.map(|vm| vm.host.to_string()));
        for node in tx.get_many::<Node>(&Vec::from_iter(hosts)).await?.into_iter().flatten() {
            if node.state == NodeState::Draining {
                self.enqueue_evacuation(tx, flock, node.name);
            }
        }
        Ok(())
    }

    fn enqueue_evacuation(&self, tx: &Txn, flock: &Flock, host: Name) {
        let task = Evacuation { host, verdict: None, moved: BTreeSet::new() };
        self.enqueue(tx, &Job::new(&self.name, flock, task), None);
    }
}

pub async fn run(runner: &Runner, task: &Evacuation) -> Result<()> {
    let flock = match runner.lock().await {
        Err(refusal) if !refusal.is_transient() => return finish_if_gone(runner, &refusal).await,
        locked => locked?,
    };
    let Some(verdict) = &task.verdict else {
        // A runner that takes over from one that had paused the guests fails here, and so resumes them.
        let verdict = &match carry(runner, &task.host, true).await {
            Err(error) if error.is_transient() => return Err(error),
            verdict => verdict,
        };
        let decide = |tx: Txn, mut job: Evacuating| async move {
            let transits = host::transits(&tx, &job.id).await?;
            let losers =
                transits.iter().filter(|transit| transit.landing.is_some() != verdict.is_ok());
            losers.for_each(|transit| transit.give_up(&tx));
            let landed =
                transits.iter().filter(|transit| transit.landing.is_some() && verdict.is_ok());
            job.task.moved = landed.map(|transit| transit.spec.name.clone()).collect();
            job.task.verdict = Some(verdict.clone());
            job.save(&tx);
            Ok(())
        };
        return runner.update(decide).await;
    };
    // The flock may have stopped while the job waited for it.
    if flock.mode().is_some() {
        vms::resume_paused(runner).await?;
    }
    let started = start_reassigned(runner, &task.host).await?;
    let verdict = &match verdict {
        Ok(()) => boot_lost(runner, &task.moved).await?.and(started),
        failed => failed.clone(),
    };
    let finish = |tx: Txn, mut job: Evacuating| async move {
        host::give_up_transits(&tx, &job.id).await?;
        let flock = job.locked_flock(&tx).await?;
        runner.flocks.evacuate_arrivals(&tx, &flock, &job.id).await?;
        job.finish(
            &tx,
            Some(flock),
            verdict.clone().map_or_else(Outcome::Failed, |()| Outcome::Done),
        );
        Ok(())
    };
    runner.update(finish).await
}

/// A flock that has left the site while the job waited for it cannot be locked, and needs no drain.
async fn finish_if_gone(runner: &Runner, refusal: &Error) -> Result<()> {
    let finish = |tx: Txn, mut job: Evacuating| async move {
        // The guests of a live move lie paused here until it ends, and may yet go on.
        let transits = match job.find_flock(&tx).await?.and_then(|flock| flock.moving) {
            Some(id) => host::transits(&tx, &id).await?,
            None => Vec::new(),
        };
        let assigned = host::assignments(&tx, &job.flock.path()).await?;
        if job.locked || !assigned.is_empty() || !transits.is_empty() {
            return Err(refusal.clone());
        }
        job.finish(&tx, None, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Boots the guests that were lost with their new host, and names one of them in the inner error.
async fn boot_lost(runner: &Runner, moved: &BTreeSet<Name>) -> Result<Result<()>> {
    let has_arrived = |vm: &Assignment| vm.guest.as_ref() == Some(&runner.id);
    let mut assigned = assigned(runner).await?;
    assigned.retain(|vm| has_arrived(vm) || moved.contains(&vm.spec.name));
    let statuses = runner.flocks.hosts.status(&assigned).await;
    let is_in_doubt = |(vm, status): &(&Assignment, VmStatus)| match status.state {
        // An earlier attempt has got as far as giving it another host.
        _ if !has_arrived(vm) => true,
        VmState::Starting | VmState::Unknown => true,
        _ => status.has_lost_memory,
    };
    let in_doubt = Vec::from_iter(assigned.iter().zip(statuses).filter(is_in_doubt));
    if in_doubt.is_empty() {
        return Ok(Ok(()));
    }
    let names = Vec::from_iter(in_doubt.iter().map(|(vm, _)| vm.spec.name.clone()));
    let launched = vms::boot(runner, &names).await??;
    let rebooted = launched.iter().filter(|vm| vm.has_lost_memory);
    let booted = in_doubt.iter().filter(|(vm, _)| !has_arrived(vm));
    let mut lost = rebooted.map(|vm| &*vm.name).chain(booted.map(|(vm, _)| &*vm.spec.name));
    Ok(lost
        .next()
        .map_or(Ok(()), |vm| Err(Error::MemoryLost(format!("VM {vm}: {}", host::MEMORY_LOST)))))
}

/// Gives other hosts those of these VMs whose guests have yet to begin, and so have no memory to carry.
/// Their new launches are named for the job.
async fn reassign_unbegun(runner: &Runner, host: &Name, names: &[&Name]) -> Result<()> {
    let is_meant = |vm: &Assignment| vm.host == *host && names.contains(&&vm.spec.name);
    let hold = |vms: &mut [Assignment]| {
        vms.iter_mut().filter(|vm| is_meant(vm)).for_each(|vm| vm.want.power = Power::Wait);
    };
    let held = runner.change(&hold).await?.into_iter().filter(is_meant).collect();
    let unbegun = &runner.flocks.hosts.unbegun(held).await;
    let place = |tx: Txn, job: Evacuating| async move {
        let mut vms = host::assignments(&tx, &job.flock.path()).await?;
        vms.retain(|vm| {
            unbegun.iter().any(|it| it.spec.name == vm.spec.name && it.want == vm.want)
        });
        let chosen = choose_hosts(runner, host, &vms, &BTreeMap::new()).await?;
        reassign(&tx, &job, vms, chosen).await
    };
    runner.update(place).await
}

/// Leaves no VM without a host at any time. A launch's name fences it, so none is used twice.
async fn reassign(
    tx: &Txn,
    job: &Evacuating,
    vms: Vec<Assignment>,
    chosen: BTreeMap<Name, Name>,
) -> Result<()> {
    let mut flock = job.locked_flock(tx).await?;
    host::unassign(tx, &vms).await?;
    for vm in vms {
        let mut vm = Assignment {
            launch: match is_reassigned(&vm, &job.id) {
                true => format!("{}+", vm.launch),
                false => job.id.clone(),
            },
            host: chosen[&vm.spec.name].clone(),
            arriving: flock.arriving().cloned(),
            guest: None,
            revision: 0,
            want: Want::default(),
            late_for: None,
            power_off: None,
            foreign_disk: None,
            is_arrival: !flock.isolated,
            ..vm
        };
        vm.want_boot(host::Author::of(&job.id));
        host::assign(tx, vm).await?;
    }
    flock.hosts.extend(chosen);
    flock.save(tx);
    Ok(())
}

fn is_reassigned(vm: &Assignment, job: &str) -> bool {
    vm.launch.starts_with(job)
}

/// Gives the VMs whose new host is down a third, or else back to the one that they were `leaving`.
async fn reassign_stranded(runner: &Runner, leaving: &Name) -> Result<()> {
    let place = |tx: Txn, job: Evacuating| async move {
        let mut vms = host::assignments(&tx, &job.flock.path()).await?;
        let members = runner.flocks.members();
        vms.retain(|vm| is_reassigned(vm, &job.id) && !members.is_running(&vm.host));
        if vms.is_empty() {
            return Ok(());
        }
        let chosen = match choose_hosts(runner, leaving, &vms, &BTreeMap::new()).await {
            Err(Error::Conflict(_)) => {
                vms.iter().map(|vm| (vm.spec.name.clone(), leaving.clone())).collect()
            }
            chosen => chosen?,
        };
        reassign(&tx, &job, vms, chosen).await
    };
    runner.update(place).await
}

/// Starts what [`reassign_unbegun`] has placed. A VM that will not start, or that is back where it
/// was, is the inner error.
async fn start_reassigned(runner: &Runner, leaving: &Name) -> Result<Result<()>> {
    let reassigned = async || {
        let mut vms = assigned(runner).await?;
        vms.retain(|vm| is_reassigned(vm, &runner.id));
        Ok::<_, Error>(vms)
    };
    // No host shows as up just after the catalog has restarted.
    if !runner.flocks.members().is_running(leaving) {
        vms::await_hosts(runner, &reassigned().await?).await;
    }
    reassign_stranded(runner, leaving).await?;
    let mut vms = reassigned().await?;
    let verdict = vms.iter().find(|vm| vm.host == *leaving).map_or(Ok(()), |vm| {
        let cause = "its new host went down, and no other has room; drain again when one has";
        Err(Error::Failed(format!("VM {} stays on {leaving}: {cause}", vm.spec.name)))
    });
    // If that host is down too, it starts its VMs when it returns.
    vms.retain(|vm| vm.host != *leaving || runner.flocks.members().is_running(leaving));
    match vms::start(runner, &vms).await?.map_err(Error::from) {
        Err(error) if error.is_transient() => Err(error),
        started => Ok(started.and(verdict)),
    }
}

async fn assigned(runner: &Runner) -> Result<Vec<Assignment>> {
    let read = |tx: Txn, job: Evacuating| async move {
        Ok(host::assignments(&tx, &job.flock.path()).await?)
    };
    runner.update(read).await
}

async fn choose_hosts(
    runner: &Runner,
    leaving: &Name,
    vms: &[Assignment],
    hardware: &BTreeMap<Name, Hardware>,
) -> Result<BTreeMap<Name, Name>> {
    let Some(Assignment { flock, mode, .. }) = vms.first() else { return Ok(BTreeMap::new()) };
    let last_hosts = vms.iter().map(|vm| (vm.spec.name.clone(), vm.host.clone())).collect();
    let hosts = runner.flocks.hosts.placing(flock).after(&last_hosts, false);
    let specs = Vec::from_iter(vms.iter().map(|vm| vm.spec.clone()));
    let able = hosts.prefer_able(&specs, &Default::default(), *mode).await.unwrap_or_default();
    let chosen = hosts.choose_with_room(&specs, &able, Some(leaving), hardware).await?;
    chosen.map_err(|cause| Error::Conflict(cause.to_string()))
}

/// Returns once the other hosts have the guests, paused.
async fn carry(runner: &Runner, host: &Name, may_reassign: bool) -> Result<()> {
    let hosts = &runner.flocks.hosts;
    let read = |tx: Txn, job: Evacuating| async move {
        let assigned = host::assignments(&tx, &job.flock.path()).await?;
        let has_begun = !host::transits(&tx, &job.id).await?.is_empty();
        Ok((Vec::from_iter(assigned.into_iter().filter(|vm| vm.host == *host)), has_begun))
    };
    let (here, has_begun) = runner.update(read).await?;
    // Every later runner inherits the transits, and only the host knows which guests need one.
    if !has_begun {
        relief::seek(runner).await;
    }
    let statuses = hosts.status(&here).await;
    let is_unbegun = |vm: &&VmStatus| {
        vm.state == VmState::Starting && (vm.awaits.is_some() || vm.error.is_none())
    };
    let unbegun = Vec::from_iter(statuses.iter().filter(is_unbegun).map(|vm| &vm.name));
    if may_reassign && !has_begun && !unbegun.is_empty() {
        reassign_unbegun(runner, host, &unbegun).await?;
        return Box::pin(carry(runner, host, false)).await;
    }
    let states = here.iter().zip(statuses);
    let running = states.filter(|(_, status)| match status.state {
        VmState::Off | VmState::Serving => false,
        // One that has failed to boot keeps no other from leaving.
        VmState::Starting => status.error.is_none() || status.awaits.is_some(),
        VmState::Running | VmState::Stalled | VmState::Unknown => true,
    });
    let running = &Vec::from_iter(running.map(|(vm, _)| vm.clone()));
    let open = |tx: Txn, job: Evacuating| async move {
        if host::transits(&tx, &job.id).await?.is_empty() {
            running.iter().for_each(|vm| Transit::departing(&job.id, vm).save(&tx));
        }
        let transits = host::transits(&tx, &job.id).await?;
        Ok(Vec::from_iter(transits.into_iter().filter(|transit| transit.landing.is_none())))
    };
    let leaving = runner.update(open).await?;
    if leaving.is_empty() {
        return Ok(());
    }
    let departed = hosts.depart(&leaving).await.map_err(memory::lost);
    let are_paused = running.len() < leaving.len();
    let hardware = &if are_paused { departed? } else { relief::or_seek(runner, departed).await? };
    let (late, boot_disks) = &tokio::join!(hosts.lateness(&leaving), hosts.boot_disks(&leaving));
    let reserve = |tx: Txn, job: Evacuating| async move {
        let flock = job.locked_flock(&tx).await?;
        if host::transits(&tx, &job.id).await?.iter().all(|transit| transit.landing.is_none()) {
            let chosen = choose_hosts(runner, host, running, hardware).await?;
            let disks = flock.live()?.states(&tx).await?;
            for Assignment { spec, disks: ids, mode, .. } in running.iter().cloned() {
                let Some(hardware) = hardware.get(&spec.name).cloned() else { continue };
                let roots = ids.iter().map(|id| disks[id].root).collect();
                let network = mode == Mode::Qemu { network: true };
                let late_for = late.get(&spec.name).copied();
                let boot_disk = boot_disks.get(&spec.name).copied().flatten();
                let landing =
                    Landing { hardware, network, roots, arriving: None, late_for, boot_disk };
                let to = chosen[&spec.name].clone();
                Transit::landing(&job.id, flock.key.path(), to, spec, landing).save(&tx);
            }
        }
        let transits = host::transits(&tx, &job.id).await?;
        Ok(Vec::from_iter(transits.into_iter().filter(|transit| transit.landing.is_some())))
    };
    let landing = runner.update(reserve).await?;
    relief::or_seek(runner, hosts.prepare(&landing).await.map_err(memory::lost)).await?;
    let route = Route { site: None, hosts: memory::hosts(&landing) };
    let sent = memory::send(&runner.flocks, &leaving, &route, PAUSE_AIM).await;
    relief::or_seek(runner, sent).await?;
    let is_leaving = |vm: &&Assignment| hardware.contains_key(&vm.spec.name);
    let paused = Vec::from_iter(running.iter().filter(is_leaving).cloned());
    let confirm = async { hosts.confirm_loaded(&landing).await.map_err(memory::lost) };
    let (ending, purpose) = (vms::pass_on(runner, &paused), memory::Purpose::Drain);
    memory::pause(hosts, &leaving, ending, confirm, memory::DRAIN_PAUSE_MAX, purpose)
        .await
        .map(drop)
}

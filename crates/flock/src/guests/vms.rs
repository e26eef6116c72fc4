//! Starting, cutting and halting a flock's VMs, for a job that holds the flock's lock.
//!
//! Each function can be repeated from the top after a takeover. Assignments change only in the
//! job's own fenced transactions, and calls to hosts name a launch, so a runner that wakes late
//! cannot disturb VMs that were launched after it.

mod failure;
mod power;
mod silence;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use catalog::Txn;
use disk::DiskId;
use format::Name;
use futures::future::{join_all, try_join_all};
use host::{Assignment, HostError, Mode, Placing, Power, VmSpec, VmState, VmStatus, Want};
use jiff::Timestamp;
use site::Hold;

pub use self::power::{ask, start};
pub use self::turns::give_turns;
use crate::guests::absence::Absences;
use crate::guests::owed::{self, Overdue};
use crate::guests::{memory, relief};
use crate::handover::Arrival;
use crate::homes::comeback;
use crate::records::{Cargo, Disks, Flock, Halt, Incoming, Job, Task, is_scheduled, random_id};
use crate::runner::Runner;
use crate::transfer::open_cuts::LeftOut;
use crate::{Description, DiskView, Error, Flocks, Image, Result, VmView, network};

/// How long a graceful halt, or a guest that has just arrived, waits for a host that does not answer, as during its restart.
const HOST_PATIENCE: Duration = Duration::from_secs(20);
/// How long a launch waits for a host before it boots that host's running guests elsewhere.
pub const RESTART_PATIENCE: Duration = Duration::from_secs(10);
const HOST_RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long paused guests wait for folds that they can do without.
const PASSING_PATIENCE: Duration = Duration::from_secs(2);
/// The locked flock, its disks and its assignments, in the order of its VMs.
async fn read(tx: &Txn, job: &Job) -> Result<(Flock, Disks, Vec<Assignment>)> {
    let path = job.flock.path();
    let (flock, assigned) = tokio::join!(job.locked_flock(tx), host::assignments(tx, &path));
    let (flock, mut assigned) = (flock?, assigned?);
    let disks = flock
        .disks
        .clone()
        .ok_or_else(|| Error::Conflict(format!("{} has no disks here", flock.key)))?;
    put_in_order(&mut assigned, &disks);
    Ok((flock, disks, assigned))
}

fn put_in_order(assigned: &mut [Assignment], disks: &Disks) {
    assigned.sort_by_cached_key(|vm| disks.vms.iter().position(|spec| spec.name == vm.spec.name));
    // The flock may have gained or lost VMs since these were assigned.
    let waves = waves(disks);
    assigned.iter_mut().for_each(|vm| vm.wave = *waves.get(&vm.spec.name).unwrap_or(&0));
}

fn waves(disks: &Disks) -> BTreeMap<&Name, usize> {
    let specs = Vec::from_iter(&disks.vms);
    specs.iter().map(|vm| &vm.name).zip(host::waves(&specs)).collect()
}

async fn current(runner: &Runner) -> Result<(Flock, Disks, Vec<Assignment>)> {
    runner.update(|tx, job| async move { read(&tx, &job).await }).await
}

/// Launches the VMs that are not [off](Disks::off), or `only` some, in the flock's mode, moving any
/// whose host is down to another.
///
/// A VM that will not start is the inner error, and stays [owed]. The others are left running, and if there are
/// none the flock is left stopped.
pub async fn launch(runner: &Runner, only: &[Name]) -> Result<Result<Vec<VmView>>> {
    Ok(boot(runner, only).await?.map(|statuses| statuses.into_iter().map(view).collect()))
}

/// As [`launch`], with the hosts' own reports.
pub async fn boot(runner: &Runner, only: &[Name]) -> Result<Result<Vec<VmStatus>>> {
    let booted = try_boot(runner, only).await;
    match &booted {
        Ok(Err(error)) => Box::pin(failure::record(runner, only, error, true)).await?,
        Err(error) if !error.is_transient() => {
            Box::pin(failure::record(runner, only, error, false)).await?;
        }
        _ => {}
    }
    booted
}

async fn try_boot(runner: &Runner, only: &[Name]) -> Result<Result<Vec<VmStatus>>> {
    let hosts = &runner.flocks.hosts;
    let (mut rebooted, mut absences, mut has_met_holes) = (Vec::new(), Absences::default(), false);
    let is_meant = |vm: &Assignment| only.is_empty() || only.contains(&vm.spec.name);
    let want_boots = |vms: &mut [Assignment]| {
        vms.iter_mut().filter(|vm| is_meant(vm)).for_each(|vm| vm.want_boot(runner.author()));
    };
    let earlier = reconnect(runner, only).await?;
    let mut refusers = Vec::new();
    loop {
        let flock = assign(runner, &want_boots).await?;
        let mut assigned = Vec::from_iter(flock.iter().filter(|vm| is_meant(vm)).cloned());
        let (_, mut stranded) = by_liveness(runner, &assigned);
        let is_any_down = !stranded.is_empty();
        absences.look(&runner.flocks.members(), stranded.iter().map(|vm| &vm.host));
        // A guest's memory is on its host, whose agent may only be restarting.
        let patience = |vm: &Assignment| match vm.guest {
            Some(_) => HOST_PATIENCE,
            None if earlier.contains(&vm.launch) => RESTART_PATIENCE,
            None => Duration::ZERO,
        };
        stranded.retain(|vm| absences.has_lasted(&vm.host, patience(vm)));
        if is_any_down && stranded.is_empty() {
            tokio::time::sleep(HOST_RETRY_PAUSE).await;
            continue;
        }
        if !stranded.is_empty() {
            // With nowhere else to go, they keep their place and wait for their host.
            require_other_hosts(runner, &stranded).await?;
            withdraw_to_relaunch(runner, &stranded).await?;
            rebooted.extend(
                stranded.into_iter().filter(|vm| vm.guest.is_some()).map(|vm| vm.spec.name),
            );
            continue;
        }
        let bootable = withdraw_unbootable(runner, &mut assigned).await?;
        let flock = if bootable.is_ok() { flock } else { current(runner).await?.2 };
        let is_new = |vm: &&Assignment| vm.guest.is_none() && !earlier.contains(&vm.launch);
        let new = Vec::from_iter(assigned.iter().filter(is_new).cloned());
        let started = tokio::select! {
            biased;
            started = hosts.start_in_order(runner, flock, &assigned) => started?,
            withdrawn = Box::pin(silence::withdraw_unused(runner, &new)) => {
                withdrawn?;
                continue;
            }
        };
        let error = match started.and_then(|statuses| bootable.map(|()| statuses)) {
            Ok(mut statuses) => {
                for status in statuses.iter_mut().filter(|vm| rebooted.contains(&vm.name)) {
                    status.error.get_or_insert(host::MEMORY_LOST.into());
                    status.has_lost_memory = true;
                }
                return Ok(Ok(statuses));
            }
            Err(error @ HostError::DidNotStart { .. }) => error,
            // The flock was salvaged while the host waited for that file.
            Err(HostError::BootFileHasHoles) if !std::mem::replace(&mut has_met_holes, true) => {
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        if let HostError::DidNotStart { host, .. } = &error
            && !refusers.contains(host)
            && Box::pin(withdraw_refused(runner, host, &assigned)).await?
        {
            refusers.push(host.clone());
            continue;
        }
        return Ok(Err(error.into()));
    }
}

/// Chooses hosts as the flock's guests need them.
pub fn placing<'a>(flocks: &'a Flocks, path: &'a str, flock: &'a Flock) -> Placing<'a> {
    flocks.hosts.placing(path).after(&flock.hosts, flock.was_hooked)
}

/// Fails unless hosts that are up have room for these VMs, and any hook that started them.
async fn require_other_hosts(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    let specs = Vec::from_iter(vms.iter().map(|vm| vm.spec.clone()));
    let last_hosts = vms.iter().map(|vm| (vm.spec.name.clone(), vm.host.clone())).collect();
    let hosts = runner.flocks.hosts.placing(&vms[0].flock).after(&last_hosts, false);
    match vms[0].mode {
        mode @ Mode::DisksOnly => {
            hosts.choose_able(&specs, &BTreeMap::new(), mode).await?.map_err(Error::Conflict)
        }
        Mode::Qemu { .. } => Ok(hosts.choose(&specs, &BTreeMap::new()).await?),
    }
    .map(drop)
}

/// Takes from a host the VMs that it has no room for, if others have. Returns whether there were any.
async fn withdraw_refused(runner: &Runner, host: &Name, vms: &[Assignment]) -> Result<bool> {
    let hosts = &runner.flocks.hosts;
    let refused = hosts.refused(host, vms).await;
    if refused.is_empty() || require_other_hosts(runner, &refused).await.is_err() {
        return Ok(false);
    }
    withdraw_to_relaunch(runner, &refused).await.map(|()| true)
}

/// Takes from their hosts the VMs that would have to boot from a kernel or initrd with holes. The
/// first is the inner error.
async fn withdraw_unbootable(
    runner: &Runner,
    assigned: &mut Vec<Assignment>,
) -> Result<Result<(), HostError>> {
    let has_holes = |vm: &&Assignment| {
        vm.mode != Mode::DisksOnly && vm.spec.boot_blobs().any(|blob| blob.holes.is_some())
    };
    let mut holed = Vec::from_iter(assigned.iter().filter(has_holes).cloned());
    if holed.is_empty() {
        return Ok(Ok(()));
    }
    let mut statuses = runner.flocks.hosts.status(&holed).await.into_iter();
    let must_boot = |vm: VmStatus| matches!(vm.state, VmState::Starting | VmState::Off);
    holed.retain(|_| statuses.next().is_some_and(must_boot));
    let Some(Assignment { spec, host, .. }) = holed.first().cloned() else { return Ok(Ok(())) };
    Box::pin(withdraw_to_relaunch(runner, &holed)).await?;
    assigned.retain(|vm| holed.iter().all(|other| other.spec.name != vm.spec.name));
    let cause = HostError::BootFileHasHoles.to_string();
    Ok(Err(HostError::DidNotStart { vm: spec.name, host, cause }))
}

/// Takes the VMs that are off from their hosts if their networks have changed since they were
/// assigned, so that they boot on the present bridges. Fails if one has lost a network.
///
/// Returns the launches that it found.
async fn reconnect(runner: &Runner, only: &[Name]) -> Result<BTreeSet<String>> {
    let find = |tx: Txn, job: Job| async move {
        let (flock, disks, assigned) = read(&tx, &job).await?;
        let launches = assigned.iter().map(|vm| vm.launch.clone()).collect();
        let mut changed = Vec::new();
        for vm in assigned.into_iter().filter(|vm| only.is_empty() || only.contains(&vm.spec.name))
        {
            match as_run(&tx, &flock, vm.mode, [disks.vm(&vm.spec.name)?].into_iter()).await {
                Ok(now) if now[0].nics == vm.spec.nics => {}
                Err(error) if error.is_transient() => return Err(error),
                now => changed.push((vm, now)),
            }
        }
        Ok((changed, launches))
    };
    let (changed, launches) = runner.update(find).await?;
    let (changed, verdicts): (Vec<_>, Vec<_>) = changed.into_iter().unzip();
    if changed.is_empty() {
        return Ok(launches);
    }
    let statuses = runner.flocks.hosts.status(&changed).await;
    let all = changed.into_iter().zip(verdicts).zip(statuses);
    let off = all.filter(|(_, status)| status.state == VmState::Off);
    let off = off.map(|((vm, verdict), _)| verdict.map(|_| vm)).collect::<Result<Vec<_>>>()?;
    if !off.is_empty() {
        withdraw_to_relaunch(runner, &off).await?;
    }
    Ok(launches)
}

/// Chooses hosts that can start a flock which is about to move here, or fails the move while its
/// guests still run at the source. It waits there too while the hosts have no room.
pub async fn reserve_hosts(runner: &Runner, task: &Incoming) -> Result<()> {
    if task.arrival != Some(Arrival::Expected) || task.stays_stopped {
        return Ok(());
    }
    let reserve = |tx: Txn, job: Job| async move {
        let (mut flock, cargo) = tokio::try_join!(job.load_flock(&tx), job.cargo(&tx))?;
        if task.disks_only {
            let (path, specs) =
                (flock.key.path(), Vec::from_iter(cargo.description.specs().cloned()));
            return Ok(runner
                .flocks
                .hosts
                .placing(&path)
                .require_room(&specs, &flock.hosts)
                .await?);
        }
        let hosts = able_hosts(&runner.flocks, &tx, &flock, &cargo).await?;
        if hosts != flock.hosts {
            flock.hosts = hosts;
            flock.save(&tx);
        }
        Ok(())
    };
    runner.update(reserve).await
}

/// A host for each VM of `cargo` that can start it.
pub async fn able_hosts(
    flocks: &Flocks,
    tx: &Txn,
    flock: &Flock,
    cargo: &Cargo,
) -> Result<BTreeMap<Name, Name>> {
    let here = |cause| Error::Conflict(format!("at site {}, {cause}", flocks.name));
    let mode = Mode::Qemu { network: !cargo.isolated };
    let specs = match as_run(tx, flock, mode, cargo.description.specs()).await {
        Err(Error::Conflict(cause)) => return Err(here(cause)),
        specs => specs?,
    };
    match flocks.hosts.placing(&flock.key.path()).choose_able(&specs, &flock.hosts, mode).await {
        // The hand-over has its own patience with a site that has no host.
        Err(HostError::NoHosts) => Ok(flock.hosts.clone()),
        chosen => chosen?.map_err(here),
    }
}

/// The VMs as this site's hosts are told of them. Fails if they may not use their networks.
pub async fn as_run(
    tx: &Txn,
    flock: &Flock,
    mode: Mode,
    vms: impl Iterator<Item = &VmSpec>,
) -> Result<Vec<VmSpec>> {
    let vms = vms.cloned().collect();
    match mode {
        Mode::Qemu { network: true } => network::connect(tx, &flock.key, vms).await,
        _ => Ok(vms),
    }
}

/// Undoes a [`halt`] that got any distance. A VM that was never halted stays where it is, even if
/// its host is down: only the host's agent may be, with the guest waiting for it. A paused
/// guest whose host is away is resumed by that host, once it sees the new assignment.
pub async fn resume(runner: &Runner) -> Result<()> {
    let (_, disks, assigned) = current(runner).await?;
    if disks.mode.is_none() {
        return Ok(());
    }
    let transits =
        runner.update(|tx, job: Job| async move { Ok(host::transits(&tx, &job.id).await?) });
    if assigned.len() < disks.launched().count() && transits.await?.is_empty() {
        return launch(runner, &[]).await?.map(drop);
    }
    let flock = assign(runner, &|vms| vms.iter_mut().for_each(Assignment::want_as_before)).await?;
    let (reachable, _) = by_liveness(runner, &flock);
    let started = runner.flocks.hosts.start_in_order(runner, flock, &reachable).await?;
    let Err(error) = started.map_err(Error::from) else { return Ok(()) };
    if !error.is_transient() {
        Box::pin(failure::record(runner, &[], &error, false)).await?;
    }
    Err(error)
}

/// Has the guests in the job's transits go on, and starts no other VM that is off.
pub async fn resume_paused(runner: &Runner) -> Result<()> {
    let flock = assign(runner, &|_| {}).await?;
    let (mut paused, _) = by_liveness(runner, &flock);
    paused.retain(|vm| vm.guest.is_some() && vm.want.boot == runner.author());
    Ok(runner.flocks.hosts.start_in_order(runner, flock, &paused).await?.map(drop)?)
}

/// The VMs whose hosts are up, and the rest.
fn by_liveness(runner: &Runner, assigned: &[Assignment]) -> (Vec<Assignment>, Vec<Assignment>) {
    let members = runner.flocks.members();
    assigned.iter().cloned().partition(|vm| members.is_running(&vm.host))
}

/// Gives a host to each VM that has none, and makes `change` to the wants of the others. One that the
/// job has in transit goes on from there. Returns them all.
async fn assign(runner: &Runner, change: host::Change<'_>) -> Result<Vec<Assignment>> {
    let body = |tx: Txn, job: Job| async move {
        let (mut flock, disks, assigned) = read(&tx, &job).await?;
        let mode = disks
            .mode
            .ok_or_else(|| Error::Failed(format!("no VM of {} would start", flock.key)))?;
        let assigned = host::change_wants(&tx, assigned, change);
        let is_assigned = |name| assigned.iter().any(|vm| vm.spec.name == name);
        let homeless = Vec::from_iter(disks.launched().filter(|vm| !is_assigned(vm.name.clone())));
        if homeless.is_empty() {
            return Ok(assigned);
        }
        let transits = host::transits(&tx, &job.id).await?;
        // Only its host can tell whether a guest that was paused here is still there, and may go on.
        if transits.is_empty() || matches!(job.task, Task::Receive(_)) {
            comeback::require_sure(&runner.flocks, &tx, &flock, None).await?;
        }
        // A paused guest has its cards already, and a refusal now would cost it its memory.
        let as_paused = |vm: &VmSpec| {
            let transit = transits.iter().find(|transit| transit.spec.name == vm.name)?;
            Some(VmSpec { nics: transit.spec.nics.clone(), ..vm.clone() })
        };
        let homeless = match transits.is_empty() {
            true => as_run(&tx, &flock, mode, homeless.into_iter()).await?,
            false => homeless.into_iter().filter_map(as_paused).collect(),
        };
        let (path, last_hosts, owed) = (job.flock.path(), flock.hosts.clone(), flock.unstarted());
        let is_receiving = matches!(job.task, Task::Receive(_));
        let overdue = match owed.is_empty() || is_receiving {
            true => Overdue::default(),
            false => Overdue::of(&tx, &flock).await?,
        };
        let hosts = runner.flocks.hosts.placing(&path).after(&last_hosts, flock.was_hooked);
        let hosts = hosts.shunning(&overdue.failed_on);
        let choose = async |earlier: &BTreeMap<Name, Name>| match mode {
            // Its hosts were asked before its guests stopped.
            Mode::Qemu { .. } if is_receiving => hosts.choose(&homeless, earlier).await,
            _ => hosts.prefer_able(&homeless, earlier, mode).await,
        };
        flock.hosts.extend(match transits.is_empty() {
            true => match choose(&flock.hosts).await {
                Err(HostError::NoHosts | HostError::NoHookedHosts)
                    if may_return(runner, &job, &flock, &homeless) =>
                {
                    BTreeMap::new()
                }
                chosen => chosen?,
            },
            false => memory::hosts(&transits),
        });
        let chosen = Vec::from_iter(disks.launched().filter_map(|vm| flock.hosts.get(&vm.name)));
        flock.was_hooked =
            mode == Mode::DisksOnly && runner.flocks.hosts.start_guests(&chosen).await;
        let (launch, waves) = (random_id(), waves(&disks));
        let mut assigning = Vec::new();
        for spec in homeless {
            let mut vm = Assignment {
                flock: flock.key.path(),
                launch: launch.clone(),
                host: flock.hosts[&spec.name].clone(),
                // Routes have yet to follow it to a host that has failed to start it.
                is_arrival: is_arrival(&flock, last_hosts.get(&spec.name), &spec.name)
                    || (!flock.isolated && overdue.failed_on.contains_key(&spec.name)),
                disks: disks.ids(&spec),
                wave: waves[&spec.name],
                leaders: host::leaders(&Vec::from_iter(&disks.vms), &spec),
                spec,
                mode,
                arriving: disks.arriving.clone(),
                sockets: Default::default(),
                guest: None,
                revision: 0,
                want: Want::default(),
                late_for: None,
                power_off: None,
                foreign_disk: None,
            };
            let transit = transits.iter().find(|transit| transit.spec.name == vm.spec.name);
            vm.want_boot(runner.author());
            // Guests that were paused together go on together.
            if transit.is_some() {
                vm.want.power = Power::Run;
            }
            assigning
                .push(host::assign(&tx, transit.into_iter().fold(vm, |vm, b| b.launch(&tx, vm))));
        }
        let new = try_join_all(assigning).await?;
        if transits.is_empty() {
            host::attach_disks(&tx, &new).await?;
        }
        flock.save(&tx);
        Ok(read(&tx, &job).await?.2)
    };
    runner.update(body).await
}

/// Whether routes may still lead to where the VM ran before. None lead to a clone that is isolated.
fn is_arrival(flock: &Flock, last_host: Option<&Name>, vm: &Name) -> bool {
    let has_changed_site = flock.standing.term.moves + flock.standing.term.promotions > 0;
    !flock.isolated && (has_changed_site || last_host.is_some_and(|it| *it != flock.hosts[vm]))
}

/// Whether a move that has come to nothing can put these VMs back on the hosts that they have just
/// left. Those take no new VM in maintenance or while draining, but would still be running these.
fn may_return(runner: &Runner, job: &Job, flock: &Flock, vms: &[VmSpec]) -> bool {
    let members = runner.flocks.members();
    let has_host =
        |vm: &VmSpec| flock.hosts.get(&vm.name).is_some_and(|host| members.is_running(host));
    matches!(job.task, Task::Send(_)) && vms.iter().all(has_host)
}

/// Gives the VMs' hosts a little time to show as up.
pub async fn await_hosts(runner: &Runner, vms: &[Assignment]) {
    let began = Instant::now();
    while !by_liveness(runner, vms).1.is_empty() && began.elapsed() < HOST_PATIENCE {
        tokio::time::sleep(HOST_RETRY_PAUSE).await;
    }
}

/// Takes VMs from their hosts. A disk that cannot be folded keeps its journal, which the next launch reads.
async fn withdraw_to_relaunch(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    let withdraw = |tx: Txn, job: Job| async move {
        let (mut flock, standing) = standing(&tx, &job, vms).await?;
        standing.iter().try_for_each(Assignment::require_own_disks)?;
        // A guest may have run there, so the VM is owed one even if this launch fails.
        let had_run = standing.iter().filter(|vm| !runner.flocks.members().is_running(&vm.host));
        let had_run = Vec::from_iter(had_run.map(|vm| vm.spec.name.clone()));
        if !had_run.is_empty() {
            owed::owe(&tx, &mut flock, &had_run).await?;
            flock.save(&tx);
        }
        Ok(host::unassign(&tx, &standing).await?)
    };
    runner.update(withdraw).await?;
    match runner.flocks.hosts.release(vms).await {
        Err(HostError::Disk { .. }) => Ok(()),
        released => Ok(released?),
    }
}

/// Ends launches whose disks are about to be attached again at this site. Whoever attaches them takes
/// over their journals, so a fold that is slow or fails holds nothing up.
pub async fn pass_on(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    unassign(runner, vms).await?;
    _ = tokio::time::timeout(PASSING_PATIENCE, runner.flocks.hosts.release(vms)).await;
    Ok(())
}

async fn unassign(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    if vms.is_empty() {
        return Ok(());
    }
    let unassign = |tx: Txn, job: Job| async move {
        Ok(host::unassign(&tx, &standing(&tx, &job, vms).await?.1).await?)
    };
    runner.update(unassign).await
}

/// The locked flock, and those of these launches that still stand, as they now are.
async fn standing(tx: &Txn, job: &Job, vms: &[Assignment]) -> Result<(Flock, Vec<Assignment>)> {
    let (flock, _, mut assigned) = read(tx, job).await?;
    assigned.retain(|now| {
        vms.iter().any(|vm| vm.spec.name == now.spec.name && vm.launch == now.launch)
    });
    Ok((flock, assigned))
}

/// Stops the VMs. On success every disk is fenced and folded, so its root holds all its writes.
pub async fn halt(runner: &Runner, how: Halt) -> Result<()> {
    let (_, disks, assigned) = current(runner).await?;
    if disks.mode.is_none() {
        return Ok(());
    }
    ask(runner, how, &assigned).await?;
    take_away(runner, &assigned).await
}

/// The part of a [`halt`], of `only` some VMs or all, that needs the flock's lock. Returns what to [`release`].
pub async fn end_launches(
    runner: &Runner,
    how: Halt,
    only: Option<&[Name]>,
) -> Result<(Flock, Vec<Assignment>)> {
    let (flock, _, mut assigned) = current(runner).await?;
    assigned.retain(|vm| only.is_none_or(|only| only.contains(&vm.spec.name)));
    ask(runner, how, &assigned).await?;
    unassign(runner, &assigned).await.map(|()| (flock, assigned))
}

/// Withdraws these assignments, and settles the disks of every VM that then has none.
pub async fn take_away(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    unassign(runner, vms).await?;
    if !vms.is_empty() {
        runner.flocks.hosts.release_together(vms).await?;
    }
    release(runner, &[]).await
}

/// As [`take_away`], for guests that are paused and must go on here if the disks are not settled by
/// the `deadline`. Their next launch takes over the journals.
pub async fn take_away_by(
    runner: &Runner,
    vms: &[Assignment],
    deadline: tokio::time::Instant,
) -> Result<()> {
    unassign(runner, vms).await?;
    tokio::time::timeout_at(deadline, release(runner, vms)).await.map_err(|_| memory::unstored())?
}

/// As [`take_away`], once the assignments have been withdrawn. It needs no lock.
pub async fn release(runner: &Runner, vms: &[Assignment]) -> Result<()> {
    if !vms.is_empty() {
        runner.flocks.hosts.release(vms).await?;
    }
    // An earlier runner may have died between withdrawing the assignments and fencing the disks.
    settle(runner, &unsettled(runner, None).await?).await
}

/// The disks of VMs that are not `served`, which by default all are that have a host, and whose roots
/// may lack writes. Each has its attachment.
async fn unsettled(runner: &Runner, served: Option<&[Assignment]>) -> Result<Vec<(DiskId, u64)>> {
    let unassigned = |tx: Txn, job: Job| async move {
        let path = job.flock.path();
        let (flock, assigned) = tokio::join!(job.load_flock(&tx), host::assignments(&tx, &path));
        let (Some(disks), assigned) = (flock?.disks, assigned?) else { return Ok(BTreeMap::new()) };
        let served = served.unwrap_or(&assigned);
        disks.only(|name| served.iter().all(|vm| vm.spec.name != *name)).states(&tx).await
    };
    runner.flocks.catalog().catch_up();
    let open = runner.update(unassigned).await?.into_iter().filter(|(_, state)| state.journal_open);
    Ok(open.map(|(id, state)| (id, state.attachment)).collect())
}

/// A disk that cannot be settled keeps no other from it, and fails this only once they are.
async fn settle(runner: &Runner, disks: &[(DiskId, u64)]) -> Result<()> {
    let (site, link) = (&runner.flocks.site, &runner.flocks.link);
    let fences =
        disks.iter().map(|(id, attachment)| disk::fence(site, link, id, Some(*attachment)));
    let errors = join_all(Vec::from_iter(fences)).await.into_iter().filter_map(Result::err);
    errors.map(Error::from).max_by_key(Error::is_transient).map_or(Ok(()), Err)
}

/// A flock's disks at one instant.
pub struct Cut {
    pub description: Description,
    /// It has every write that was answered before this. Storing it may have taken much longer.
    pub began: Timestamp,
    /// Keeps a running flock's cut until it is pinned.
    pub hold: Option<Hold>,
    /// What the description lacks, if the flock is arriving.
    pub left_out: LeftOut,
    /// A guest that was to be frozen for it was not.
    pub is_unfrozen: bool,
    /// Of a schedule's cut, the disks that whoever pins it must [require](disk::require_cut).
    pub unkept: BTreeMap<DiskId, disk::Unkept>,
}

impl Cut {
    /// The disks' roots in the catalog, which only their own pins keep.
    pub fn of_folded(description: Description, began: Timestamp) -> Self {
        let (left_out, unkept) = Default::default();
        Self { description, began, hold: None, left_out, is_unfrozen: false, unkept }
    }
}

/// Works whether the flock runs or not, and takes each VM that has no host for stopped. A cut that a
/// host spoils is tried again for as long as `patience`.
pub async fn cut(runner: &Runner, patience: Duration) -> Result<Cut> {
    cut_as(runner, patience, Manner::Plain).await
}

/// As [`cut`], but goes on if a hypervisor does not say where its guest writes.
pub async fn cut_despite_silence(runner: &Runner, patience: Duration) -> Result<Cut> {
    cut_as(runner, patience, Manner::DespiteSilence).await
}

/// As [`cut_despite_silence`], but then goes on without the hosts that are down, by fencing their VMs' disks. Those
/// VMs keep their place, and go on or boot if their host returns.
pub async fn cut_by_force(runner: &Runner, patience: Duration) -> Result<Cut> {
    cut_as(runner, patience, Manner::Forced).await
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Plain,
    Frozen { insists: bool },
    DespiteSilence,
    Forced,
}

/// As [`cut`], with the guests that ask for it frozen. Unless the caller `insists`, it goes on if one is not.
pub async fn cut_frozen(runner: &Runner, insists: bool) -> Result<Cut> {
    cut_as(runner, Duration::ZERO, Manner::Frozen { insists }).await
}

async fn cut_as(runner: &Runner, patience: Duration, manner: Manner) -> Result<Cut> {
    let prepare = |tx: Txn, job: Job| async move {
        let (_, disks, assigned) = read(&tx, &job).await?;
        if disks.mode.is_none() {
            return Ok(Err(disks.describe(&tx).await?));
        }
        Ok(Ok((disks, assigned, Hold::open(&tx, &job.cut_hold(), "snapshot").await?)))
    };
    let (disks, assigned, hold) = match runner.update(prepare).await? {
        Ok(running) => running,
        Err(description) => return Ok(Cut::of_folded(description, Timestamp::now())),
    };
    let deadline = Instant::now() + patience;
    loop {
        let (began, is_last) = (Timestamp::now(), Instant::now() >= deadline);
        let (reachable, stranded) = by_liveness(runner, &assigned);
        if manner == Manner::Forced {
            stranded.iter().try_for_each(Assignment::require_own_disks)?;
        }
        let leaves_out = manner == Manner::Forced
            && (is_last || unsettled(runner, Some(&reachable)).await?.is_empty());
        let vms = if leaves_out { &reachable } else { &assigned };
        let goes_on = || Instant::now() < deadline || (manner == Manner::Forced && !is_last);
        match cut_once(runner, &disks, vms, &hold, manner).await {
            Ok(cut) => return Ok(Cut { began, ..cut }),
            Err(error) if error.is_transient() && goes_on() => {
                tokio::time::sleep(HOST_RETRY_PAUSE).await;
            }
            // Its schedule goes by the kind of error.
            Err(error) if is_scheduled(&runner.id) => {
                return relief::or_seek(runner, Err(error)).await;
            }
            Err(error) => return relief::or_seek(runner, Err(error.given_up())).await,
        }
    }
}

async fn cut_once(
    runner: &Runner,
    disks: &Disks,
    assigned: &[Assignment],
    hold: &Hold,
    manner: Manner,
) -> Result<Cut> {
    let Flocks { hosts, site, link, .. } = &runner.flocks;
    let stopped = disks.only(|name| assigned.iter().all(|vm| vm.spec.name != *name));
    let open = &if stopped.vms.is_empty() {
        Vec::new()
    } else {
        unsettled(runner, Some(assigned)).await?
    };
    let cut_late = async |id: &DiskId| {
        let disk::CutRoot { root, profile, attachment, left_out } =
            disk::cut_when_late((site, link), id, hold).await?;
        Ok::<_, Error>((id.clone(), host::CutDisk { root, profile, attachment, left_out }))
    };
    let cut_unfolded = || try_join_all(Vec::from_iter(open.iter().map(|(id, _)| cut_late(id))));
    // Returns their cuts instead, if their folds keep it waiting.
    let settle_open = async || match disks.arriving {
        Some(_) => tokio::select! {
            settled = runner.persist(|| settle(runner, open)) => settled.map(|()| Vec::new()),
            cuts = runner.persist(cut_unfolded) => cuts,
        },
        None => settle(runner, open).await.map(|()| Vec::new()),
    };
    // Their folds may wait for the link, so they come after the cut if nothing can write any more.
    for (id, _) in open {
        if !disk::is_silenced(site, link, id).await? {
            settle_open().await?;
            break;
        }
    }
    let (began, mut unkept, mut is_unfrozen) = (Timestamp::now(), BTreeMap::new(), false);
    let mut cut = match manner {
        Manner::Frozen { insists } => {
            let (cut, were_frozen) =
                hosts.cut_frozen(assigned, hold, insists).await.map_err(Error::Failed)?;
            is_unfrozen = !were_frozen;
            if is_scheduled(&runner.id) {
                unkept = cut?;
                unkept.iter().map(|(id, disk)| (id.clone(), disk.cut)).collect()
            } else {
                hosts.keep(hold, cut?).await?
            }
        }
        Manner::Plain => hosts.cut(assigned, hold).await?,
        Manner::DespiteSilence | Manner::Forced => {
            hosts.cut_despite_silence(assigned, hold).await?
        }
    };
    let unfolded = settle_open().await?;
    // Not part of the commit, where every fold would conflict: what matters is that no disk had
    // another writer at the instant of the cut, and attachment numbers never go back.
    runner.flocks.catalog().catch_up();
    let states = runner.flocks.transact(|tx| async move { disks.states(&tx).await }).await?;
    // The job's lock keeps a stopped VM's disks as they are, and so pinned.
    for id in stopped.vms.iter().flat_map(|vm| disks.ids(vm)) {
        let disk::DiskState { root, profile, attachment, journal_open, .. } = states[&id];
        cut.extend(
            (!journal_open)
                .then_some((id, host::CutDisk { root, profile, attachment, left_out: None })),
        );
    }
    cut.extend(unfolded);
    if !states
        .iter()
        .all(|(id, state)| cut.get(id).is_some_and(|disk| disk.attachment == state.attachment))
    {
        return Err(Error::Unavailable(
            "a host restarted during the cut, so nothing was saved; try again".into(),
        ));
    }
    let ids = disks.vms.iter().flat_map(|vm| disks.ids(vm)).enumerate();
    let left_out = ids.filter_map(|(place, id)| Some((place, cut[&id].left_out?))).collect();
    let description =
        disks.describe_with(|id| Image { root: cut[id].root, profile: cut[id].profile });
    Ok(Cut { description, began, hold: Some(hold.clone()), left_out, is_unfrozen, unkept })
}

pub fn view(status: VmStatus) -> VmView {
    let disk = |disk: host::DiskStatus| DiskView {
        name: disk.name.to_string(),
        size: disk.size,
        nbd_uri: disk.nbd_uri,
        boot: None,
        sector_size: None,
    };
    VmView {
        name: status.name.to_string(),
        host: Some(status.host.to_string()),
        state: Some(status.state.as_str().into()),
        ready: status.is_ready,
        console: status.console,
        error: status.error,
        settings: None,
        disks: status.disks.into_iter().map(disk).collect(),
    }
}

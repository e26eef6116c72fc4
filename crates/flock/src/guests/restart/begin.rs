//! Taking VMs from lost hosts, in the transaction that records their launch.
//!
//! The job has the flock's lock from the start, so it never undoes a `stop` that came first. The VMs' next
//! hosts fence their disks as they attach them, which is before any guest boots or any socket listens.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, stream};
use host::Assignment;
use jiff::Timestamp;
use model::restart::{Deed, Restart, keeps_crashing_hosts};
use tokio::time::timeout;

use super::Vanished;
use crate::commands::unfolded;
use crate::guests::{owed, vms};
use crate::homes::comeback;
use crate::records::{Flock, Halt, Job, Task};
use crate::{Error, Flocks, Priority, Result};

const FLOCKS_AT_ONCE: usize = 32;
/// How long flocks of one priority have the hosts and the storage to themselves, if they are that slow.
const HEAD_START: Duration = Duration::from_secs(2);

/// Why a host's VMs are to leave it.
#[derive(Clone, Copy)]
pub enum Cause {
    Silence { length: Duration, is_alone: bool },
    Operator,
}

/// For each flock, the hosts that it has lost.
pub type Losses = BTreeMap<String, BTreeMap<Name, Cause>>;

pub enum Begun {
    /// No VM of the flock is left on those hosts.
    Nothing,
    /// This job has the flock.
    Busy(String),
    Job(Restart),
}

/// Begins one job for each flock, highest priority first. A flock may need a second, for VMs that stay off.
pub async fn by_priority(flocks: &Flocks, losses: &Losses) -> Result<Vec<(String, Result<Begun>)>> {
    let (paths, mut ranks) = (&Vec::from_iter(losses.keys().cloned()), BTreeMap::new());
    let read = |tx: Txn| async move { Ok(tx.get_many::<Flock>(paths).await?) };
    for (path, flock) in paths.iter().zip(flocks.transact(read).await?) {
        let priority: Priority = flock.map(|it| it.priority).unwrap_or_default();
        ranks.entry(priority).or_insert_with(Vec::new).push(path);
    }
    let mut all = Vec::new();
    while let Some((_, paths)) = ranks.pop_first() {
        let one = async |path: &String| {
            let begun = flocks.transact(|tx| begin(flocks, tx, path, &losses[path])).await;
            (path.clone(), begun)
        };
        let each = Vec::from_iter(paths.into_iter().map(one));
        let rank: Vec<_> = stream::iter(each).buffer_unordered(FLOCKS_AT_ONCE).collect().await;
        if !ranks.is_empty() {
            let launches = rank.iter().filter_map(|(_, begun)| match begun {
                Ok(Begun::Job(restart)) => Some(flocks.completed(&restart.job)),
                _ => None,
            });
            _ = timeout(HEAD_START, join_all(Vec::from_iter(launches))).await;
        }
        all.extend(rank);
    }
    Ok(all)
}

async fn begin(
    flocks: &Flocks,
    tx: Txn,
    path: &str,
    hosts: &BTreeMap<Name, Cause>,
) -> Result<Begun> {
    let (tx, now) = (&tx, Timestamp::now());
    let (flock, lost) = tokio::join!(tx.get::<Flock>(path), lost_vms(flocks, tx, path, hosts));
    let (flock, lost) = (flock?.filter(|flock| flock.live().is_ok()), lost?);
    let Some(mut flock) = flock.filter(|_| !lost.is_empty()) else { return Ok(Begun::Nothing) };
    let why = format!("the snapshot gave way to a restart, since host {} was lost", lost[0].host);
    if !unfolded::fail_cut(tx, &mut flock, &why).await?
        && let Some(job) = flock.busy
    {
        return Ok(Begun::Busy(job));
    }

    let earlier = tx.list::<Restart>(&format!("{path}/")).await?.into_iter().map(|(_, it)| it);
    let earlier = Vec::from_iter(earlier.filter(|it| it.lineage == flock.lineage));
    let is_suspect =
        |vm: &Assignment| matches!(hosts[&vm.host], Cause::Silence { is_alone: true, .. });
    let deed_for = |vm: &Assignment| match &vm.spec.name {
        _ if vm.stays_off() => Deed::LeftOff,
        name if is_suspect(vm) && keeps_crashing_hosts(&earlier, name, now) => Deed::GivenUp,
        _ => Deed::Restarted,
    };
    let (due, refusal) = Box::pin(able_to_leave(flocks, tx, &flock, &lost, deed_for)).await?;
    let Some(deed) = due.iter().map(|vm| deed_for(vm)).min() else {
        return Err(refusal.expect("it has lost a VM"));
    };
    let lost = Vec::from_iter(due.into_iter().filter(|vm| deed_for(vm) == deed));
    let names = Vec::from_iter(lost.iter().map(|vm| vm.spec.name.clone()));
    let (key, lineage) = (flock.key.clone(), flock.lineage.clone());
    let job = match deed {
        Deed::Restarted => launch(flocks, tx, flock, &lost, &names).await?,
        Deed::LeftOff => stop(flocks, tx, flock, &names),
        Deed::GivenUp => {
            flock.given_up.extend(names.iter().cloned());
            stop(flocks, tx, flock, &names)
        }
    };
    let silence_of = |vm: &&Assignment| match hosts[&vm.host] {
        Cause::Silence { length, .. } => Some(length.as_secs()),
        Cause::Operator => None,
    };
    let restart = Restart {
        at: now,
        flock: key,
        lineage,
        job,
        deed,
        vms: lost.iter().map(|vm| (vm.spec.name.clone(), vm.host.clone())).collect(),
        suspects: lost.iter().filter(|vm| is_suspect(vm)).map(|vm| vm.spec.name.clone()).collect(),
        silence_s: lost.iter().filter_map(silence_of).min(),
    };
    tx.put(&format!("{path}/{}", restart.job), &restart);
    Ok(Begun::Job(restart))
}

/// The flock's VMs on those of the hosts that are still down, and do not wait for an operator.
async fn lost_vms(
    flocks: &Flocks,
    tx: &Txn,
    path: &str,
    hosts: &BTreeMap<Name, Cause>,
) -> Result<Vec<Assignment>> {
    let keys = Vec::from_iter(hosts.keys().map(Name::to_string));
    let (mut vms, vanished) =
        tokio::try_join!(host::assignments(tx, path), tx.get_many::<Vanished>(&keys))?;
    let is_lost = |((host, cause), vanished): &((&Name, &Cause), Option<Vanished>)| {
        !flocks.members().is_running(host)
            && (vanished.is_none() || matches!(cause, Cause::Operator))
    };
    let lost = BTreeSet::from_iter(hosts.iter().zip(vanished).filter(is_lost).map(|it| it.0.0));
    vms.retain(|vm| lost.contains(&vm.host));
    Ok(vms)
}

/// The lost VMs that can be taken from their hosts, and why one of the rest cannot. Those keep their place, since
/// their guests may still run.
async fn able_to_leave<'a>(
    flocks: &Flocks,
    tx: &Txn,
    flock: &Flock,
    lost: &'a [Assignment],
    deed_for: impl Fn(&Assignment) -> Deed,
) -> Result<(Vec<&'a Assignment>, Option<Error>)> {
    let mut refusal = lost.iter().find_map(|vm| vm.require_own_disks().err()).map(Error::from);
    let whole = lost.iter().filter(|vm| vm.foreign_disk.is_none());
    let (mut starting, mut due): (Vec<_>, Vec<_>) =
        whole.partition(|vm| deed_for(vm) == Deed::Restarted);
    let (disks, path) = (flock.live()?, flock.key.path());
    let place = async |lost: &[&Assignment]| {
        let specs = lost.iter().map(|vm| disks.vm(&vm.spec.name)).collect::<Result<Vec<_>>>()?;
        let specs = vms::as_run(tx, flock, lost[0].mode, specs.into_iter()).await?;
        let placing = vms::placing(flocks, &path, flock);
        placing.choose_able(&specs, &BTreeMap::new(), lost[0].mode).await?.map_err(Error::Conflict)
    };
    if !starting.is_empty() && place(&starting).await.is_err() {
        starting.sort_by_key(|vm| vm.wave);
        for vm in std::mem::take(&mut starting) {
            starting.push(vm);
            if let Err(error) = place(&starting).await {
                starting.pop();
                refusal.get_or_insert(error);
            }
        }
    }
    due.extend(starting);
    Ok((due, refusal))
}

async fn launch(
    flocks: &Flocks,
    tx: &Txn,
    mut flock: Flock,
    lost: &[&Assignment],
    names: &[Name],
) -> Result<String> {
    comeback::require_sure(flocks, tx, &flock, None).await?;
    owed::owe(tx, &mut flock, names).await?;
    host::unassign(tx, &Vec::from_iter(lost.iter().copied().cloned())).await?;
    flocks.begin_launch(tx, flock, false, false, names).await
}

/// On a dead host they would keep the flock from being snapshotted, and boot when that is switched on again.
fn stop(flocks: &Flocks, tx: &Txn, mut flock: Flock, names: &[Name]) -> String {
    let mut job = Job::new(&flocks.name, &flock, Task::StopVms(Halt::Force, names.to_vec()));
    job.seize(&mut flock);
    flock.settle_launch(names);
    flock.save(tx);
    flocks.enqueue(tx, &job, None)
}

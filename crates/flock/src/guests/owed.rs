//! VMs that should run, and whose start has failed.
//!
//! The wish is the flock's [`owed_vms`](Flock::unstarted), which travels with it and which only a start or a
//! `stop` ends. The record here says that the wish is overdue, so that `status` names it and a
//! [restart](super::restart) tries again. See journal/what-should-run.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CatalogError, Dump, Record, Txn};
use format::Name;
use futures::future::try_join_all;
use host::{Assignment, FailedStart};
use serde::{Deserialize, Serialize};
use site::Trouble;

use crate::flocks::heir;
use crate::records::{Flock, is_scheduled};
use crate::{Flocks, Result};

const REPORT_PAUSE: Duration = Duration::from_secs(1);

/// Keyed by the flock. It counts only while some VM is owed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overdue {
    lineage: String,
    /// Of the last failure.
    cause: Option<String>,
    /// For each VM, the hosts that have failed to start it since it was last tried on them all.
    pub failed_on: BTreeMap<Name, BTreeSet<Name>>,
    /// The job by which the site is trying again by itself, until a start fails. Its hosts may outlast it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trying: Option<String>,
}

impl Record for Overdue {
    const TABLE: &str = "vms_overdue";
}

impl Overdue {
    pub async fn of(tx: &Txn, flock: &Flock) -> Result<Self> {
        let stored = tx.get::<Self>(&flock.key.path()).await?;
        let fresh = || Self { lineage: flock.lineage.clone(), ..Self::default() };
        Ok(stored.filter(|it| it.is_of(flock)).unwrap_or_else(fresh))
    }

    /// Whether it still says something of this flock.
    pub fn is_of(&self, flock: &Flock) -> bool {
        self.lineage == flock.lineage && flock.live().is_ok() && !flock.unstarted().is_empty()
    }
}

/// The VMs may have been stopped since the backup, so the site tries none by itself.
pub fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    dump.list::<Overdue>()?.iter().for_each(|(path, _)| dump.delete::<Overdue>(path));
    Ok(())
}

/// For VMs that are taken from their hosts in order to start again. The caller saves the flock.
pub async fn owe(tx: &Txn, flock: &mut Flock, vms: &[Name]) -> Result<()> {
    tx.put(&flock.key.path(), &Overdue::of(tx, flock).await?);
    flock.owe_launch(vms);
    Ok(())
}

/// As [`owe`], after a start has failed. `tried` are the launches whose hosts could not start them.
pub async fn note_failure(
    tx: &Txn,
    flock: &mut Flock,
    vms: &[Name],
    tried: &[Assignment],
    cause: &str,
) -> Result<()> {
    let mut overdue =
        Overdue { cause: Some(cause.into()), trying: None, ..Overdue::of(tx, flock).await? };
    for Assignment { spec, host, .. } in tried {
        let hosts = overdue.failed_on.entry(spec.name.clone()).or_default();
        if !hosts.insert(host.clone()) {
            hosts.retain(|it| it == host);
        }
    }
    tx.put(&flock.key.path(), &overdue);
    flock.owe_launch(vms);
    Ok(())
}

/// Makes a VM owed whose start has failed where no job was waiting for it.
pub async fn hear_of_failures(flocks: Flocks) {
    let mut reports = flocks.catalog().mirror::<FailedStart>("").await;
    while reports.wait_for(|all| !all.is_empty()).await.is_ok() {
        tokio::time::sleep(REPORT_PAUSE).await;
        let (reports, members) = (reports.borrow().clone(), flocks.members());
        for (key, report) in reports.iter() {
            if heir(&members, &report.flock).is_some_and(|node| node.name == flocks.me) {
                let _or_the_next_round = Box::pin(hear_of(&flocks, key, report)).await;
            }
        }
    }
}

async fn hear_of(flocks: &Flocks, key: &str, report: &FailedStart) -> Result<()> {
    let FailedStart { flock: path, vm, launch, cause } = report;
    let read = |tx: Txn| async move {
        let (flock, mut assigned) =
            tokio::try_join!(tx.get::<Flock>(path), host::assignments(&tx, path))?;
        assigned.retain(|it| it.spec.name == *vm && it.launch == *launch);
        Ok((flock.filter(|it| it.live().is_ok() && !assigned.is_empty()), assigned))
    };
    let (seen, tried) = &flocks.transact(read).await?;
    if seen.as_ref().is_some_and(is_seen_to) {
        return Ok(());
    }
    let has_begun = !flocks.hosts.begun(tried).await.is_empty();
    let note = |tx: Txn| async move {
        let (flock, now) = read(tx.clone()).await?;
        if flock.as_ref().is_some_and(is_seen_to)
            || now.iter().zip(tried).any(|(now, it)| now.want != it.want)
        {
            return Ok(());
        }
        let is_awaited = tx.get::<Overdue>(path).await?.is_some_and(|it| it.trying.is_some());
        let is_news = |flock: &Flock| !has_begun && (is_awaited || !flock.unstarted().contains(vm));
        if let Some(mut flock) = flock.filter(is_news) {
            note_failure(&tx, &mut flock, std::slice::from_ref(vm), tried, cause).await?;
            flock.save(&tx);
        }
        if tx.get::<FailedStart>(key).await?.is_some_and(|it| it.launch == *launch) {
            tx.delete::<FailedStart>(key);
        }
        Ok(())
    };
    flocks.transact(note).await
}

/// Whether a job has the flock that may start or stop its VMs.
fn is_seen_to(flock: &Flock) -> bool {
    flock.busy.as_deref().is_some_and(|job| !is_scheduled(job))
}

/// A flock's owed VMs, as their hosts see them.
pub struct Debt {
    pub flock: Flock,
    pub overdue: Overdue,
    /// These have begun after all, as when their hypervisor has come back.
    pub begun: Vec<Name>,
    /// The rest, but for those on hosts that are down, which are lost VMs like any other.
    pub due: Vec<Name>,
    pub assigned: Vec<Assignment>,
}

impl Debt {
    /// `None` if nothing is owed, or a job is seeing to the flock.
    pub async fn find(flocks: &Flocks, path: &str) -> Result<Option<Self>> {
        let read = |tx: Txn| async move {
            let (flock, overdue) = (tx.get::<Flock>(path), tx.get::<Overdue>(path));
            Ok(tokio::try_join!(flock, overdue, host::assignments(&tx, path))?)
        };
        let (Some(flock), Some(overdue), mut assigned) = flocks.transact(read).await? else {
            return Ok(None);
        };
        if !overdue.is_of(&flock) || (is_seen_to(&flock) && overdue.cause.is_none()) {
            return Ok(None);
        }
        let (mut due, members) = (flock.unstarted(), flocks.members());
        assigned.retain(|vm| due.contains(&vm.spec.name));
        let lost = Vec::from_iter(assigned.extract_if(.., |vm| !members.is_running(&vm.host)));
        let begun = flocks.hosts.begun(&assigned).await;
        assigned.retain(|vm| !begun.contains(&vm.spec.name));
        due.retain(|name| !begun.contains(name) && lost.iter().all(|vm| vm.spec.name != *name));
        Ok(Some(Self { flock, overdue, begun, due, assigned }))
    }
}

/// For `status`.
pub async fn problems(flocks: &Flocks) -> Result<Vec<Trouble>> {
    let all = flocks.catalog().list::<Overdue>("").await?;
    let debts = try_join_all(Vec::from_iter(all.iter().map(|(path, _)| Debt::find(flocks, path))));
    let trouble = |Debt { flock, overdue, due, .. }: Debt| {
        let (path, vms) = (flock.key.path(), Vec::from_iter(due.iter().map(Name::as_str)));
        let cause = overdue.cause.unwrap_or("its launch has ended early".into());
        let text = format!(
            "{path}: VM {} should run, and has not started ({cause}); `launch` it once that is mended, \
             or `stop` it",
            vms.join(", ")
        );
        (!due.is_empty()).then(|| Trouble::of("not started", path, text))
    };
    Ok(debts.await?.into_iter().flatten().filter_map(trouble).collect())
}

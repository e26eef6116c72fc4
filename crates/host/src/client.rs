//! Driving hosts from any node. Each step makes one call per host, all at once, and every method
//! is safe to repeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::Txn;
use disk::{DiskError, DiskId};
use format::{Name, Root};
use futures::future::{join_all, try_join_all};
use link::{Link, Transfer};
use rpc::{Method, Peer};
use serde::{Deserialize, Serialize};
use site::{Hold, Site};
use tokio_util::sync::CancellationToken;

use crate::placement::Placer;
use crate::record::{HostFacts, VmId};
use crate::wire::{self, PATIENCE, Report};
use crate::{
    Assignment, CutDisk, DiskStatus, HostError, Mode, Unsaved, VmState, VmStatus, paths, unassign,
};

/// For calls that have a safe way to go on without the host.
pub(crate) const SHORT_PATIENCE: Duration = Duration::from_millis(1500);

/// For an answer that takes a hook.
const HOOK_PATIENCE: Duration = Duration::from_secs(12);

/// What a host should load ahead of one VM's launch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warm {
    pub host: Name,
    /// The kernel and initrd, if the agent will run the guest.
    pub blobs: Vec<Root>,
    /// Each disk's root and boot profile.
    pub disks: Vec<(Root, Option<Root>)>,
}

type Attachments = BTreeMap<DiskId, Option<u64>>;

/// A site's hosts.
#[derive(Clone)]
pub struct Hosts {
    pub(crate) site: Site,
    link: Link,
    pub(crate) placer: Arc<Placer>,
}

impl Hosts {
    pub fn new(site: Site, link: Link) -> Self {
        Self { site, link, placer: Arc::default() }
    }

    /// Fills hosts' caches ahead of a launch. Failures only cost time, so none is reported.
    #[rpc::boxed]
    pub async fn prewarm(&self, vms: Vec<Warm>, arriving: Option<&Transfer>) {
        let calls = by_host(vms, |vm| vm.host.clone()).into_iter().map(|(host, vms)| async move {
            let request = wire::Prewarm { vms, arriving: arriving.cloned() };
            self.call(&host, &request, SHORT_PATIENCE).await
        });
        join_all(calls).await;
    }

    /// Returns once the VMs have the disks that [`revise`](crate::revise) has given them.
    #[rpc::boxed]
    pub async fn refit(&self, vms: &[Assignment]) -> Result<(), HostError> {
        self.ask(&vms.iter().collect::<Vec<_>>(), wire::Refit).await.map(drop)
    }

    /// Fails if a shut-down would be refused at once. Returns whether any guest can be asked.
    #[rpc::boxed]
    pub async fn check_shut_down(&self, vms: &[Assignment]) -> Result<bool, HostError> {
        let can_ask = self.ask(&Vec::from_iter(vms), wire::CheckShutDown).await?;
        Ok(can_ask.into_values().any(|can| can))
    }

    /// Fails if a guest is known to have writes that are not in the flock. A silent host's last word holds.
    pub async fn check_disks(&self, vms: &[Assignment]) -> Result<(), HostError> {
        let members = self.site.catalog().members().borrow().clone();
        let mut others = vms.iter().filter(|vm| vm.mode == Mode::DisksOnly);
        let asked = Vec::from_iter(others.clone().filter(|vm| members.is_running(&vm.host)));
        let is_in_doubt = asked.iter().any(|vm| vm.foreign_disk.is_some());
        let patience = if is_in_doubt { HOOK_PATIENCE } else { SHORT_PATIENCE };
        let mut answers = self.each(&asked, wire::CheckDisks, patience).await;
        let verdict = |vm: &Assignment| match answers.remove(&vm.id()) {
            Some(Ok(answer)) => answer,
            _ => vm.require_own_disks(),
        };
        others.try_for_each(verdict)
    }

    /// Those whose hosts have proof that they have no guest and no client.
    #[rpc::boxed]
    pub async fn vacant(&self, vms: &[Assignment]) -> Vec<Assignment> {
        let answers = self.each(&Vec::from_iter(vms), wire::IsVacant, HOOK_PATIENCE).await;
        vms.iter().filter(|vm| answers[&vm.id()] == Ok(true)).cloned().collect()
    }

    /// Those whose hosts say that their guests have been started.
    #[rpc::boxed]
    pub async fn begun(&self, vms: &[Assignment]) -> Vec<Name> {
        let reports = self.reports(vms).await;
        vms.iter().filter(|vm| reports[&vm.id()].has_begun).map(|vm| vm.spec.name.clone()).collect()
    }

    /// Those whose guests are known to be off though nobody asked them to be.
    #[rpc::boxed]
    pub async fn powered_off(&self, vms: &[Assignment]) -> Vec<Assignment> {
        let are_off = self.each(&Vec::from_iter(vms), wire::HasPoweredOff, SHORT_PATIENCE).await;
        vms.iter().filter(|vm| are_off[&vm.id()] == Ok(true)).cloned().collect()
    }

    /// Withdraws the assignments if they still stand, kills any guest still running, and leaves
    /// every disk fenced, with all acknowledged writes folded into the root that `disk::state`
    /// reports. Works with hosts dead. With no `shut_down` before it, this is `--force`.
    #[rpc::boxed]
    pub async fn release(&self, vms: &[Assignment]) -> Result<(), HostError> {
        let attachments = &self.withdraw(vms).await?;
        let hosts = by_host(vms, |vm| vm.host.clone()).into_iter().map(|(host, vms)| async move {
            let end = wire::End(vms.iter().map(|vm| vm.id()).collect());
            let detached = self.call(&host, &end, SHORT_PATIENCE).await.unwrap_or_default();
            let left = vms.iter().enumerate().filter(|(i, _)| detached.get(*i) != Some(&true));
            self.fence_all(left.map(|(_, vm)| *vm).collect(), attachments).await
        });
        try_join_all(hosts).await.map(drop)
    }

    pub(crate) async fn withdraw(&self, vms: &[Assignment]) -> Result<Attachments, HostError> {
        self.site.catalog().transact(|tx| withdraw(tx, vms)).await
    }

    pub(crate) async fn fence_all(
        &self,
        vms: Vec<&Assignment>,
        attachments: &Attachments,
    ) -> Result<(), HostError> {
        let disks = vms.into_iter().flat_map(|vm| vm.disks.iter().map(move |id| (vm, id)));
        let fences = Vec::from_iter(disks.map(|(vm, id)| self.fence(vm, id, attachments[id])));
        try_join_all(fences).await.map(drop)
    }

    async fn fence(&self, vm: &Assignment, id: &str, up_to: Option<u64>) -> Result<(), HostError> {
        let Some(up_to) = up_to else { return Ok(()) };
        match disk::fence(&self.site, &self.link, id, Some(up_to)).await {
            Ok(_) => Ok(()),
            Err(error) => Err(HostError::of_disk(&vm.spec.name, &error)),
        }
    }

    /// In the order given. A host that does not answer shows its VMs as `Unknown`.
    #[rpc::boxed]
    pub async fn status(&self, vms: &[Assignment]) -> Vec<VmStatus> {
        let (reports, facts) = tokio::join!(self.reports(vms), self.facts(vms));
        let facts = facts.unwrap_or_default();
        vms.iter().map(|vm| describe(vm, reports[&vm.id()].clone(), &facts)).collect()
    }

    /// As [`status`](Self::status), with no need of the catalog.
    pub(crate) async fn reports(&self, vms: &[Assignment]) -> BTreeMap<VmId, Report> {
        let reports = self.each(&Vec::from_iter(vms), wire::Status, SHORT_PATIENCE).await;
        reports
            .into_iter()
            .map(|(id, report)| (id, report.unwrap_or_else(Report::unknown)))
            .collect()
    }

    /// Cuts all the VMs' disks at one instant. The roots are durable under `hold`.
    #[rpc::boxed]
    pub async fn cut(
        &self,
        vms: &[Assignment],
        hold: &Hold,
    ) -> Result<BTreeMap<DiskId, CutDisk>, HostError> {
        self.keep(hold, self.cut_noting(vms, hold, false, CancellationToken::new()).await?).await
    }

    /// As [`cut`](Self::cut), but goes on if a hypervisor does not say where its guest writes.
    pub async fn cut_despite_silence(
        &self,
        vms: &[Assignment],
        hold: &Hold,
    ) -> Result<BTreeMap<DiskId, CutDisk>, HostError> {
        self.keep(hold, self.cut_noting(vms, hold, true, CancellationToken::new()).await?).await
    }

    pub(crate) async fn cut_noting(
        &self,
        vms: &[Assignment],
        hold: &Hold,
        is_forced: bool,
        noted: CancellationToken,
    ) -> Result<BTreeMap<DiskId, disk::Unkept>, HostError> {
        let mut shares = Vec::new();
        for (host, vms) in by_host(vms, |vm| vm.host.clone()) {
            shares.push((self.peer(&host).await?, vms.iter().map(|vm| vm.id()).collect()));
        }
        crate::cut::coordinate(self.site.endpoint(), shares, hold, is_forced, noted).await
    }

    /// See [`disk::keep_cut`].
    pub async fn keep(
        &self,
        hold: &Hold,
        cut: BTreeMap<DiskId, disk::Unkept>,
    ) -> Result<BTreeMap<DiskId, CutDisk>, HostError> {
        let kept = disk::keep_cut(self.site.catalog(), hold, cut).await;
        kept.map_err(|error| HostError::Unavailable(error.to_string()))
    }

    /// Waits for every host before it reports a failure, so that nothing is still under way when
    /// the caller starts to undo.
    async fn ask<M, T>(
        &self,
        vms: &[&Assignment],
        request: impl Fn(Vec<VmId>) -> M,
    ) -> Result<BTreeMap<VmId, T>, HostError>
    where
        M: Method<Reply = Result<Vec<T>, HostError>>,
    {
        let answers = self.each(vms, request, PATIENCE).await;
        answers.into_iter().map(|(id, answer)| Ok((id, answer?))).collect()
    }

    /// Has an entry for every VM.
    pub(crate) async fn each<M, T>(
        &self,
        vms: &[&Assignment],
        request: impl Fn(Vec<VmId>) -> M,
        patience: Duration,
    ) -> BTreeMap<VmId, Result<T, HostError>>
    where
        M: Method<Reply = Result<Vec<T>, HostError>>,
    {
        let mut calls = Vec::new();
        for (host, vms) in by_host(vms, |vm| vm.host.clone()) {
            let ids: Vec<_> = vms.iter().map(|vm| vm.id()).collect();
            let request = request(ids.clone());
            calls.push(async move {
                let short =
                    HostError::Unreachable { host: host.clone(), cause: "a short reply".into() };
                let (mut answers, error) =
                    match self.call(&host, &request, patience).await.flatten() {
                        Ok(answers) => (answers.into_iter(), short),
                        Err(error) => (Vec::new().into_iter(), error),
                    };
                let pair = |id| (id, answers.next().ok_or_else(|| error.clone()));
                ids.into_iter().map(pair).collect::<Vec<_>>()
            });
        }
        join_all(calls).await.into_iter().flatten().collect()
    }

    pub(crate) async fn call<M: Method>(
        &self,
        host: &Name,
        request: &M,
        patience: Duration,
    ) -> Result<M::Reply, HostError> {
        wire::call(self.site.endpoint(), &self.peer(host).await?, request, patience).await
    }

    pub(crate) async fn peer(&self, host: &Name) -> Result<Peer, HostError> {
        let members = self.site.catalog().members_loaded().await;
        let peer = members.borrow().get(host).map(|node| node.peer());
        peer.ok_or_else(|| HostError::Unreachable {
            host: host.clone(),
            cause: "it is no longer in the site, so `launch` the flock to start its VMs elsewhere"
                .into(),
        })
    }

    pub(crate) async fn facts(
        &self,
        vms: &[Assignment],
    ) -> Result<BTreeMap<Name, HostFacts>, HostError> {
        let hosts: Vec<_> = by_host(vms, |vm| vm.host.clone()).into_keys().collect();
        let keys: &Vec<_> = &hosts.iter().map(Name::to_string).collect();
        let read = |tx: Txn| async move { tx.get_many::<HostFacts>(keys).await };
        let facts = self.site.catalog().transact(read).await?;
        Ok(hosts.into_iter().zip(facts).filter_map(|(host, facts)| Some((host, facts?))).collect())
    }
}

/// Removes the assignments, and notes each disk's last attachment at that same instant. Any later
/// attachment belongs to a later launch, which a slow caller must not fence.
async fn withdraw(tx: Txn, vms: &[Assignment]) -> Result<Attachments, HostError> {
    let keys: Vec<_> = vms.iter().map(|vm| vm.id().key()).collect();
    let disks: Vec<_> = vms.iter().flat_map(|vm| vm.disks.iter().cloned()).collect();
    let states: Vec<_> = disks.iter().map(|id| disk::state(&tx, id)).collect();
    let (standing, states) =
        tokio::try_join!(tx.get_many::<Assignment>(&keys), try_join_all(states))?;
    let is_later = |(vm, now): &(&Assignment, &Option<Assignment>)| {
        now.as_ref().is_some_and(|now| now.launch != vm.launch)
    };
    if let Some((vm, _)) = vms.iter().zip(&standing).find(is_later) {
        return Err(HostError::NotAssigned { vm: vm.spec.name.clone() });
    }
    unassign(&tx, &Vec::from_iter(standing.into_iter().flatten())).await?;
    Ok(disks.into_iter().zip(states.into_iter().map(|state| Some(state?.attachment))).collect())
}

impl HostError {
    pub(crate) fn of_disk(vm: &Name, error: &DiskError) -> Self {
        match error {
            DiskError::Refused { .. } | DiskError::Superseded { .. } => {
                Self::NotAssigned { vm: vm.clone() }
            }
            DiskError::Unavailable(_) | DiskError::Unfound(_) => {
                Self::Unavailable(format!("VM {vm}: {error}"))
            }
            _ => Self::Disk { vm: vm.clone(), cause: error.clone() },
        }
    }
}

pub(crate) fn by_host<T>(
    items: impl IntoIterator<Item = T>,
    host: impl Fn(&T) -> Name,
) -> BTreeMap<Name, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|item| groups.entry(host(&item)).or_default().push(item));
    groups
}

pub(crate) fn describe(
    vm: &Assignment,
    report: Report,
    facts: &BTreeMap<Name, HostFacts>,
) -> VmStatus {
    // A client of a silent host keeps dialling the socket that it had.
    let serves =
        facts.get(&vm.host).filter(|_| report.is_served || report.state == VmState::Unknown);
    let disks = vm.spec.disks.iter().map(|disk| DiskStatus {
        name: disk.name.clone(),
        size: disk.size,
        nbd_uri: serves.map(|facts| {
            facts.strays.home(&vm.guest_id()).unwrap_or(&facts.run_dir).uri(vm, &disk.name)
        }),
    });
    let runs_here = facts.get(&vm.host).filter(|_| vm.mode != Mode::DisksOnly);
    let console =
        runs_here.map(|facts| paths::console(&facts.consoles, &vm.id()).display().to_string());
    let Report { state, awaits, has_lost_memory, is_unbegun, is_ready, error, .. } = report;
    let (name, host) = (vm.spec.name.clone(), vm.host.clone());
    let last_word = vm.foreign_disk.as_ref().filter(|_| state == VmState::Unknown);
    let error = last_word.map(|disk| Unsaved::Foreign(disk.clone()).to_string()).or(error);
    VmStatus {
        name,
        host,
        state,
        disks: disks.collect(),
        console,
        error,
        awaits,
        has_lost_memory,
        is_unbegun,
        is_ready,
    }
}

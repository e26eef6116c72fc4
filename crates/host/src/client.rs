//! Driving hosts from any node. Each step makes one call per host, all at once, and every method
//! is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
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
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::placement::Placer;
use crate::record::{HostFacts, VmId};
use crate::spec::waves_from;
use crate::wire::{self, PATIENCE, Power, Report};
use crate::{Assignment, CutDisk, DiskStatus, HostError, Mode, VmState, VmStatus, paths, unassign};

/// For calls that have a safe way to go on without the host.
pub(crate) const SHORT_PATIENCE: Duration = Duration::from_millis(1500);
/// For a host to say how the last step of a shut-down went.
const ASKING_SLACK: Duration = Duration::from_secs(3);
const ASKING_PAUSE: Duration = Duration::from_millis(250);

/// What a host should load ahead of one VM's launch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warm {
    pub host: Name,
    /// The kernel and initrd, if the agent will run the guest.
    pub blobs: Vec<Root>,
    /// Each disk's root and boot profile.
    pub disks: Vec<(Root, Option<Root>)>,
}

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
    pub async fn prewarm(&self, vms: Vec<Warm>, arriving: Option<&Transfer>) {
        let calls = by_host(vms, |vm| vm.host.clone()).into_iter().map(|(host, vms)| async move {
            let request = wire::Prewarm { vms, arriving: arriving.cloned() };
            self.call(&host, &request, SHORT_PATIENCE).await
        });
        join_all(calls).await;
    }

    /// Serves the disks of VMs recorded with [`assign`](crate::assign), and starts their guests in
    /// `after` order. Also undoes [`shut_down`](Self::shut_down). The reply is in the order given.
    ///
    /// The first round attaches every disk and readies every QEMU, so each later step of the order
    /// costs only a round trip.
    pub async fn start(&self, vms: &[Assignment]) -> Result<Vec<VmStatus>, HostError> {
        self.start_in(start_order(vms), vms).await
    }

    /// As [`start`](Self::start), for guests that were paused together and so go on together.
    pub async fn start_at_once(&self, vms: &[Assignment]) -> Result<Vec<VmStatus>, HostError> {
        self.start_in(vec![vms.iter().collect()], vms).await
    }

    async fn start_in(
        &self,
        order: Vec<Vec<&Assignment>>,
        vms: &[Assignment],
    ) -> Result<Vec<VmStatus>, HostError> {
        let all: Vec<_> = vms.iter().collect();
        let first: BTreeSet<_> = order.iter().take(1).flatten().map(|vm| vm.id()).collect();
        let ready = start_request(vms, |id| first.contains(id));
        let (reports, facts) = tokio::join!(self.ask(&all, ready), self.facts(vms));
        let mut reports = reports?;
        for wave in order.iter().skip(1) {
            let run = start_request(vms, |_| true);
            reports.extend(self.ask(wave, run).await?);
        }
        let facts = facts?;
        Ok(vms.iter().map(|vm| describe(vm, reports[&vm.id()].clone(), &facts)).collect())
    }

    /// Returns once the VMs have the disks that [`revise`](crate::revise) has given them.
    pub async fn refit(&self, vms: &[Assignment]) -> Result<(), HostError> {
        self.ask(&vms.iter().collect::<Vec<_>>(), wire::Refit).await.map(drop)
    }

    /// Fails if [`shut_down`](Self::shut_down) would be refused at once. Changes nothing.
    pub async fn check_shut_down(&self, vms: &[Assignment]) -> Result<(), HostError> {
        self.ask(&vms.iter().collect::<Vec<_>>(), wire::CheckShutDown).await.map(drop)
    }

    /// Shuts the guests down in reverse `after` order, within one `timeout` for all. On success
    /// nothing is writing, and the disks stay attached but take no new connections. On failure the
    /// guests that had already gone are started again.
    pub async fn shut_down(&self, vms: &[Assignment], timeout: Duration) -> Result<(), HostError> {
        let before = self.ask(&vms.iter().collect::<Vec<_>>(), wire::CheckShutDown).await?;
        let began = Instant::now();
        for wave in start_order(vms).iter().rev() {
            let left = timeout.saturating_sub(began.elapsed());
            let Err(error) = self.ask(wave, shut_down_request(wave, left, false)).await else {
                continue;
            };
            self.restart_asked(vms, |vm| before[&vm.id()].state != VmState::Off).await;
            return Err(match error {
                HostError::StillRunning { vm, .. } => HostError::StillRunning { vm, timeout },
                other => other,
            });
        }
        Ok(())
    }

    /// As [`shut_down`](Self::shut_down), but goes on past guests that stay, and starts none again.
    /// Each step of the order gets an equal share of the time left, so that a deaf guest does not
    /// use up the time of those that must wait for it. Returns whether every host has heard.
    pub async fn ask_to_shut_down(&self, vms: &[Assignment], timeout: Duration) -> bool {
        let (end, mut have_heard) = (Instant::now() + timeout, true);
        for (later_steps, wave) in start_order(vms).iter().enumerate().rev() {
            let now = Instant::now();
            let share = end.saturating_duration_since(now) / (later_steps as u32 + 1);
            // The request may queue behind the shut-down of a job that was overridden.
            let slack = if later_steps == 0 { ASKING_SLACK } else { Duration::ZERO };
            let hosts = by_host(wave.iter().copied(), |vm| vm.host.clone());
            let asking = Vec::from_iter(
                hosts.iter().map(|(host, vms)| self.urge(host, vms, now + share + slack, end)),
            );
            have_heard &= !join_all(asking).await.contains(&false);
        }
        have_heard
    }

    /// Asks a host until it answers or the step ends, and returns whether it has heard. That it
    /// shows as down meanwhile is no reason to give up, since a short cut does that too.
    /// The host goes on asking until `end`, which gives a slow guest the later steps' time too.
    async fn urge(
        &self,
        host: &Name,
        vms: &[&Assignment],
        step_end: Instant,
        end: Instant,
    ) -> bool {
        let mut has_heard = false;
        let asking = async {
            loop {
                let timeout = end.saturating_duration_since(Instant::now());
                let request = self.ask(vms, shut_down_request(vms, timeout, true));
                // It takes the same connection, and is answered at once.
                let ping = async { has_heard |= self.answers(host).await };
                match tokio::join!(request, ping).0 {
                    Err(HostError::Unreachable { .. }) => tokio::time::sleep(ASKING_PAUSE).await,
                    answer => return answer.is_ok(),
                }
                if Instant::now() >= end {
                    return false;
                }
            }
        };
        if tokio::time::timeout_at(step_end, asking).await != Ok(true) {
            tracing::info!("a guest will be stopped by force");
        }
        has_heard
    }

    /// Starts the guests again that any attempt at a shut-down has asked to go.
    pub async fn undo_shut_down(&self, vms: &[Assignment]) {
        self.restart_asked(vms, |_| false).await;
    }

    /// `guess` says whether a VM was asked, if its host does not.
    async fn restart_asked(&self, vms: &[Assignment], guess: impl Fn(&Assignment) -> bool) {
        let powers = self.each(&Vec::from_iter(vms), wire::GetPower, PATIENCE).await;
        let was_asked = |vm: &&Assignment| {
            powers[&vm.id()].as_ref().map_or_else(|_| guess(vm), |power| *power == Power::Asked)
        };
        self.restart(&Vec::from_iter(vms.iter().filter(was_asked).cloned())).await;
    }

    /// Those whose guests are known to be off though nobody asked them to be.
    pub async fn powered_off(&self, vms: &[Assignment]) -> Vec<Assignment> {
        let powers = self.each(&Vec::from_iter(vms), wire::GetPower, SHORT_PATIENCE).await;
        vms.iter().filter(|vm| powers[&vm.id()] == Ok(Power::Off)).cloned().collect()
    }

    /// As `start`, but one host's failure holds up no other VM.
    async fn restart(&self, vms: &[Assignment]) {
        for wave in start_order(vms) {
            let run = start_request(vms, |_| true);
            if let Err(error) = self.ask(&wave, run).await {
                tracing::warn!(%error, "cannot restart a VM after a failed shut-down");
            }
        }
    }

    /// Withdraws the assignments if they still stand, kills any guest still running, and leaves
    /// every disk fenced, with all acknowledged writes folded into the root that `disk::state`
    /// reports. Works with hosts dead. With no `shut_down` before it, this is `--force`.
    pub async fn release(&self, vms: &[Assignment]) -> Result<(), HostError> {
        let attachments = self.site.catalog().transact(|tx| withdraw(tx, vms)).await?;
        let attachments = &attachments;
        let hosts = by_host(vms, |vm| vm.host.clone()).into_iter().map(|(host, vms)| async move {
            let end = wire::End(vms.iter().map(|vm| vm.id()).collect());
            let detached = self.call(&host, &end, SHORT_PATIENCE).await.unwrap_or_default();
            let left = vms.iter().enumerate().filter(|(i, _)| detached.get(*i) != Some(&true));
            let fences = left.flat_map(|(_, vm)| vm.disks.iter().map(move |id| (vm, id)));
            let fences: Vec<_> =
                fences.map(|(vm, id)| self.fence(vm, id, attachments[id])).collect();
            try_join_all(fences).await
        });
        try_join_all(hosts).await.map(drop)
    }

    async fn fence(&self, vm: &Assignment, id: &str, up_to: Option<u64>) -> Result<(), HostError> {
        let Some(up_to) = up_to else { return Ok(()) };
        match disk::fence(&self.site, &self.link, id, Some(up_to)).await {
            Ok(_) => Ok(()),
            Err(error) => Err(HostError::of_disk(&vm.spec.name, &error)),
        }
    }

    /// In the order given. A host that does not answer shows its VMs as `Unknown`.
    pub async fn status(&self, vms: &[Assignment]) -> Vec<VmStatus> {
        let (reports, facts) = tokio::join!(self.reports(vms), self.facts(vms));
        let facts = facts.unwrap_or_default();
        vms.iter().map(|vm| describe(vm, reports[&vm.id()].clone(), &facts)).collect()
    }

    /// As [`status`](Self::status), with no need of the catalog.
    pub(crate) async fn reports(&self, vms: &[Assignment]) -> BTreeMap<VmId, Report> {
        let unknown = |error: HostError| Report {
            state: VmState::Unknown,
            is_put_off: false,
            error: Some(error.to_string()),
        };
        let reports = self.each(&Vec::from_iter(vms), wire::Status, SHORT_PATIENCE).await;
        reports.into_iter().map(|(id, report)| (id, report.unwrap_or_else(unknown))).collect()
    }

    /// Cuts all the VMs' disks at one instant. The roots are durable under `hold`.
    pub async fn cut(
        &self,
        vms: &[Assignment],
        hold: &Hold,
    ) -> Result<BTreeMap<DiskId, CutDisk>, HostError> {
        self.cut_noting(vms, hold, CancellationToken::new()).await
    }

    pub(crate) async fn cut_noting(
        &self,
        vms: &[Assignment],
        hold: &Hold,
        noted: CancellationToken,
    ) -> Result<BTreeMap<DiskId, CutDisk>, HostError> {
        let mut shares = Vec::new();
        for (host, vms) in by_host(vms, |vm| vm.host.clone()) {
            shares.push((self.peer(&host).await?, vms.iter().map(|vm| vm.id()).collect()));
        }
        crate::cut::coordinate(self.site.endpoint(), shares, hold, noted).await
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

    async fn peer(&self, host: &Name) -> Result<Peer, HostError> {
        let members = self.site.catalog().members_loaded().await;
        let peer = members.borrow().get(host).map(|node| node.peer());
        peer.ok_or_else(|| HostError::Unreachable {
            host: host.clone(),
            cause: "it is no longer in the site, so `launch` the flock to start its VMs elsewhere"
                .into(),
        })
    }

    async fn facts(&self, vms: &[Assignment]) -> Result<BTreeMap<Name, HostFacts>, HostError> {
        let hosts: Vec<_> = by_host(vms, |vm| vm.host.clone()).into_keys().collect();
        let keys: &Vec<_> = &hosts.iter().map(Name::to_string).collect();
        let read = |tx: Txn| async move { tx.get_many::<HostFacts>(keys).await };
        let facts = self.site.catalog().transact(read).await?;
        Ok(hosts.into_iter().zip(facts).filter_map(|(host, facts)| Some((host, facts?))).collect())
    }
}

/// Makes the request for one host's share of `vms`.
fn start_request(
    vms: &[Assignment],
    runs: impl Fn(&VmId) -> bool,
) -> impl Fn(Vec<VmId>) -> wire::Start {
    let how = |vm: &Assignment| wire::Starting { runs: runs(&vm.id()), shut_downs: vm.shut_downs };
    let all = BTreeMap::from_iter(vms.iter().map(|vm| (vm.id(), how(vm))));
    move |ids| wire::Start(share(&all, ids))
}

fn shut_down_request(
    vms: &[&Assignment],
    timeout: Duration,
    is_forced: bool,
) -> impl Fn(Vec<VmId>) -> wire::ShutDown + use<> {
    let all = BTreeMap::from_iter(vms.iter().map(|vm| (vm.id(), vm.shut_downs)));
    move |ids| wire::ShutDown { vms: share(&all, ids), timeout, is_forced }
}

fn share<T: Copy>(all: &BTreeMap<VmId, T>, ids: Vec<VmId>) -> Vec<(VmId, T)> {
    ids.into_iter().map(|id| (id.clone(), all[&id])).collect()
}

/// Removes the assignments, and notes each disk's last attachment at that same instant. Any later
/// attachment belongs to a later launch, which a slow caller must not fence.
async fn withdraw(tx: Txn, vms: &[Assignment]) -> Result<BTreeMap<DiskId, Option<u64>>, HostError> {
    let keys: Vec<_> = vms.iter().map(|vm| vm.id().key()).collect();
    let disks: Vec<_> = vms.iter().flat_map(|vm| vm.disks.iter().cloned()).collect();
    let states: Vec<_> = disks.iter().map(|id| disk::state(&tx, id)).collect();
    let (standing, states) =
        tokio::try_join!(tx.get_many::<Assignment>(&keys), try_join_all(states))?;
    for (vm, standing) in vms.iter().zip(standing) {
        match standing {
            Some(standing) if standing.launch == vm.launch => unassign(&tx, &standing),
            Some(_) => return Err(HostError::NotAssigned { vm: vm.spec.name.clone() }),
            None => {}
        }
    }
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

/// The VMs of one flock, grouped into steps that may each start at once.
pub(crate) fn start_order(vms: &[Assignment]) -> Vec<Vec<&Assignment>> {
    let mut order = BTreeMap::<_, Vec<_>>::new();
    let (specs, earliest): (Vec<_>, _) = vms.iter().map(|vm| (&vm.spec, vm.wave)).unzip();
    for (vm, wave) in vms.iter().zip(waves_from(&specs, earliest)) {
        order.entry(wave).or_default().push(vm);
    }
    order.into_values().collect()
}

fn describe(vm: &Assignment, report: Report, facts: &BTreeMap<Name, HostFacts>) -> VmStatus {
    let disks = vm.spec.disks.iter().map(|disk| DiskStatus {
        name: disk.name.clone(),
        size: disk.size,
        nbd_uri: facts.get(&vm.host).map(|facts| facts.run_dir.uri(vm, &disk.name)),
    });
    let runs_here = facts.get(&vm.host).filter(|_| vm.mode != Mode::DisksOnly);
    let console =
        runs_here.map(|facts| paths::console(&facts.consoles, &vm.id()).display().to_string());
    let Report { state, is_put_off, error } = report;
    let (name, host) = (vm.spec.name.clone(), vm.host.clone());
    VmStatus { name, host, state, disks: disks.collect(), console, error, is_put_off }
}

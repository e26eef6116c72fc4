//! Which launches this agent has. One loop follows the catalog for all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{CatalogError, Mirror, Txn};
use futures::future::{BoxFuture, try_join_all};

use super::vm::Vm;
use super::{Agent, RETRIES, console, ended, persist};
use crate::paths::LaunchDir;
use crate::record::{HostFacts, Load, VmId};
use crate::{Assignment, HostError, Mode, Power, Want, paths, qemu};

/// Changes come at once by calls, so a busy host need not compare all its VMs after each.
const FOLLOW_PAUSE: Duration = Duration::from_millis(100);
const VMS_PER_COMMIT: usize = 256;

/// Every launch of this one's VM.
pub fn launches_of(vms: &BTreeMap<VmId, Arc<Vm>>, id: &VmId) -> Vec<Arc<Vm>> {
    let from_first = vms.range(VmId { launch: String::new(), ..id.clone() }..);
    let own = from_first.take_while(|(other, _)| other.flock == id.flock && other.vm == id.vm);
    own.map(|(_, vm)| vm.clone()).collect()
}

impl Agent {
    /// Never returns.
    pub(super) async fn follow_catalog(self: &Arc<Self>) {
        let mut pauses = RETRIES;
        let mut loads = loop {
            match self.recover().await {
                Ok(loads) => break loads,
                Err(error) => tracing::warn!(%error, "cannot learn what this host should serve"),
            }
            pauses.wait().await;
        };
        let _set_only_here = self.is_recovered.set(());
        let mut known = BTreeSet::new();
        loop {
            if self.catch_up(&mut loads, &mut known).await.is_err() {
                pauses.wait().await;
                continue;
            }
            pauses = RETRIES;
            tokio::time::sleep(FOLLOW_PAUSE * (1 + known.len() as u32 / 2000)).await;
            tokio::select! {
                Ok(()) = loads.changed() => {}
                () = self.admitted.notified() => {}
            }
        }
    }

    async fn recover(self: &Arc<Self>) -> Result<Mirror<Load>, HostError> {
        let host = &self.host;
        let catalog = host.site.catalog();
        let last = catalog.get::<HostFacts>(&host.me).await?;
        let strays = host.find_strays(last.as_ref());
        *self.obstacle.lock() = strays.clone().err();
        let strays = strays.map_err(HostError::Unavailable)?;
        host.stamp_run_dir(last.as_ref()).await?;
        host.introduce().await?;
        // Before the assignments, and again after, since a QEMU may pass either way meanwhile.
        self.recover_transits().await?;
        let loads = catalog.mirror::<Load>(&format!("{}/", host.me)).await;
        let ids: Vec<_> = loads.borrow().values().map(|load| load.id.clone()).collect();
        let assigned: Vec<_> = self.read(&ids).await?.into_iter().flatten().collect();

        self.recover_transits().await?;
        let guests = assigned.iter().map(Assignment::guest_id).chain(host.transits.guests());
        let kept = BTreeSet::from_iter(guests.map(|id| paths::launch_name(&id)));
        let found =
            host.run_dir.launches().map_err(|error| HostError::Unavailable(error.to_string()))?;
        let mut found = Vec::from_iter(found.into_iter().chain(strays.launches()));
        let is_over =
            |dir: &LaunchDir| !kept.contains(&dir.name()) && !host.owner.has_neighbour_in(dir);
        // A QEMU may have outlived its folder.
        if let Some(last) = last.as_ref().filter(|_| host.config.measures_speed) {
            let is_home = |dir| last.strays.homes().chain([&last.run_dir]).any(|it| *it == dir);
            for (dir, qemu) in host.earlier_qemus().await.values() {
                if is_home(dir.run_dir())
                    && is_over(dir)
                    && qemu::lost::has_console_in(*qemu, &host.consoles)
                    && qemu::lost::is_unclaimed_elsewhere(*qemu)
                {
                    let _or_it_is_left_running = qemu::lost::note(dir, *qemu);
                    found.extend((!found.contains(dir)).then(|| dir.clone()));
                }
            }
        }
        for dir in found.iter().filter(|dir| is_over(dir)) {
            Box::pin(host.note_abandoned(dir)).await?;
            qemu::clear_away(dir, false, &host.stop);
        }
        for run_dir in strays.homes().chain([&host.run_dir]) {
            let sockets = BTreeSet::from_iter(assigned.iter().map(|vm| run_dir.socket(vm)));
            ended::retire_all_but(run_dir, &sockets).await;
        }
        self.restore_order(assigned.into_iter().map(|vm| self.admit(vm, true)).collect()).await;
        Ok(loads)
    }

    /// Has those of these launches whose guests must boot again wait for their turns.
    async fn restore_order(&self, inherited: Vec<Arc<Vm>>) {
        let mut lost = Vec::new();
        for vm in inherited {
            if vm.machine().await.is_some_and(|it| it.want != vm.assignment.want) {
                lost.push(vm);
            }
        }
        for vms in lost.chunks(VMS_PER_COMMIT) {
            persist(|| self.give_turns_back(vms)).await;
        }
    }

    /// Has guests that went down with this host wait for those that they come after, wherever those are.
    /// This is the only want that a host writes.
    async fn give_turns_back(&self, vms: &[Arc<Vm>]) -> Result<(), HostError> {
        let keys = &Vec::from_iter(vms.iter().map(|vm| vm.assignment.id().key()));
        let write = |tx: Txn| async move {
            for (now, vm) in tx.get_many::<Assignment>(keys).await?.into_iter().zip(vms) {
                let Assignment { launch, want, .. } = &vm.assignment;
                if let Some(now) = now.filter(|now| now.launch == *launch && now.want == *want) {
                    let want = Want { power: Power::Wait, serial: want.serial + 1, ..*want };
                    Assignment { want, ..now }.save(&tx);
                }
            }
            Ok::<_, HostError>(tx.get_many::<Assignment>(keys).await?)
        };
        for (now, vm) in self.host.site.catalog().transact(write).await?.into_iter().zip(vms) {
            now.filter(|now| now.launch == vm.assignment.launch).inspect(|now| vm.want(now.want));
        }
        Ok(())
    }

    /// The mirror may be behind the calls, so only a fresh read begins, revises or ends a launch.
    /// One that is `known` and has ended, as by a fence, is not begun again.
    async fn catch_up(
        self: &Arc<Self>,
        loads: &mut Mirror<Load>,
        known: &mut BTreeSet<VmId>,
    ) -> Result<(), CatalogError> {
        let mut in_doubt = Vec::new();
        {
            let (loads, vms) = (loads.borrow_and_update().clone(), self.vms.lock().clone());
            let loads = BTreeMap::from_iter(loads.values().map(|load| (&load.id, load)));
            known.retain(|id| loads.contains_key(id));
            for (id, vm) in vms {
                let load = loads.get(&id).inspect(|load| vm.want(load.want));
                let is_ending = vm.ended.is_cancelled();
                if !is_ending && load.is_none_or(|load| load.revision > vm.revised().revision) {
                    in_doubt.push(id.clone());
                }
                known.insert(id);
            }
            in_doubt.extend(loads.into_keys().filter(|id| !known.contains(id)).cloned());
        }
        for (assigned, id) in self.read(&in_doubt).await?.into_iter().zip(in_doubt) {
            match (assigned, self.find(&id)) {
                (Some(assignment), Some(vm)) => vm.revise(assignment),
                (Some(assignment), None) if known.insert(id) => drop(self.admit(assignment, false)),
                (None, Some(vm)) => vm.ended.cancel(),
                _ => {}
            }
        }
        Ok(())
    }

    /// The assignments that still stand for these launches on this host.
    async fn read(&self, ids: &[VmId]) -> Result<Vec<Option<Assignment>>, CatalogError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let keys = &ids.iter().map(VmId::key).collect::<Vec<_>>();
        let read = |tx: Txn| async move { tx.get_many::<Assignment>(keys).await };
        let found = self.host.site.catalog().grouped().transact(read).await?.into_iter().zip(ids);
        Ok(found
            .map(|(vm, id)| vm.filter(|vm| vm.launch == id.launch && vm.host == self.host.me))
            .collect())
    }

    pub(super) async fn recovered(&self) -> Result<(), HostError> {
        let recovered = self.host.stop.run_until_cancelled(self.is_recovered.wait()).await;
        recovered.copied().ok_or_else(|| self.host.stopping())
    }

    pub(super) fn find(&self, id: &VmId) -> Option<Arc<Vm>> {
        self.vms.lock().get(id).cloned()
    }

    /// These launches, taken on from the catalog if they are new here.
    pub(super) async fn open(self: &Arc<Self>, ids: &[VmId]) -> Result<Vec<Arc<Vm>>, HostError> {
        self.recovered().await?;
        match ids.iter().map(|id| self.find(id)).collect() {
            Some(known) => Ok(known),
            None => self.open_revised(ids).await,
        }
    }

    /// As [`Self::open`], with each launch told of its assignment's latest revision.
    pub(super) async fn open_revised(
        self: &Arc<Self>,
        ids: &[VmId],
    ) -> Result<Vec<Arc<Vm>>, HostError> {
        self.recovered().await?;
        let open = |(assignment, id): (Option<Assignment>, &VmId)| {
            let assignment =
                assignment.ok_or_else(|| HostError::NotAssigned { vm: id.vm.clone() })?;
            let vm = self.admit(assignment.clone(), false);
            vm.revise(assignment);
            Ok(vm)
        };
        Box::pin(self.read(ids)).await?.into_iter().zip(ids).map(open).collect()
    }

    pub(super) async fn refit(self: &Arc<Self>, vm: &Arc<Vm>) -> Result<(), HostError> {
        self.open_revised(&[vm.assignment.id()]).await?;
        vm.refit().await
    }

    fn admit(self: &Arc<Self>, assignment: Assignment, is_inherited: bool) -> Arc<Vm> {
        let id = assignment.id();
        let mut vms = self.vms.lock();
        if let Some(vm) = vms.get(&id) {
            return vm.clone();
        }
        // Whichever of two launches is stale ends by itself, so a late request evicts nobody.
        let earlier = launches_of(&vms, &id).iter().map(|vm| vm.done.subscribe()).collect();
        let resumed = launches_of(&vms, &id).into_iter();
        let resumed = resumed.filter(|vm| vm.assignment.guest_id() == assignment.guest_id());
        resumed.for_each(|vm| vm.awaited.cancel());
        self.host.transits.void(&assignment.guest_id());
        let was_fenced = self.fenced.lock().remove(&id);
        let vm =
            Arc::new(Vm::new(self.host.clone(), assignment, earlier, is_inherited || was_fenced));
        if was_fenced {
            let (agent, vms) = (self.clone(), vec![vm.clone()]);
            let ordering = async move { agent.restore_order(vms).await };
            tokio::spawn(vm.ended.clone().run_until_cancelled_owned(ordering));
        }
        vms.insert(id, vm.clone());
        self.admitted.notify_one();
        let supervise = self.clone().supervise(vm.clone());
        tokio::spawn(self.host.stop.clone().run_until_cancelled_owned(supervise));
        vm
    }

    async fn supervise(self: Arc<Self>, vm: Arc<Vm>) {
        let console = paths::console(&self.host.consoles, &vm.assignment.id());
        let is_fenced = tokio::select! {
            biased;
            () = vm.ended.cancelled() => false,
            () = vm.fenced() => true,
            () = vm.reconcile() => false,
            () = vm.keep_served() => false,
            () = vm.freezer.tend() => false,
            () = vm.test_readiness() => false,
            () = vm.record_power_off() => false,
            () = Box::pin(vm.watch_foreign_disks()) => false,
            () = Box::pin(vm.report_failed_starts()) => false,
            () = vm.announce_boot() => false,
            () = vm.follow_grants() => false,
            () = vm.plug_private_cards() => false,
            () = console::keep_small(&console), if vm.assignment.mode != Mode::DisksOnly => false,
        };
        // A stopping agent drops its disks too, and that is no reason to kill a guest.
        if !self.host.stop.is_cancelled() {
            let (detached, ()) =
                tokio::join!(Box::pin(vm.end(is_fenced)), Box::pin(self.host.note_end_of(&vm)));
            self.fenced.lock().extend(is_fenced.then(|| vm.assignment.id()));
            self.vms.lock().remove(&vm.assignment.id());
            vm.done.send_replace(Some(detached));
            if is_fenced {
                tracing::warn!(vm = %vm.name(), "a disk was fenced, so its guest was ended");
                persist(|| self.take_up_again(&vm)).await;
            }
        }
    }

    /// Serves a launch again that was fenced for a forced cut, and has kept its place.
    fn take_up_again<'a>(
        self: &'a Arc<Self>,
        fenced: &'a Vm,
    ) -> BoxFuture<'a, Result<(), HostError>> {
        let id = [fenced.assignment.id()];
        Box::pin(async move {
            let Some(Some(vm)) = self.read(&id).await?.pop() else {
                self.fenced.lock().remove(&id[0]);
                fenced.forget();
                return Ok(());
            };
            let disks = &vm.disks;
            let read = |tx: Txn| async move {
                try_join_all(Vec::from_iter(disks.iter().map(|id| disk::state(&tx, id)))).await
            };
            let states = self.host.site.catalog().transact(read).await?;
            // Two agents of one name would otherwise take the disks from each other for ever.
            let is_free = states.iter().flatten().all(|disk| disk.holder.is_none());
            if is_free && self.host.transits.keeping(&vm.guest_id()).is_empty() {
                self.open(&id).await?;
            }
            Ok(())
        })
    }
}

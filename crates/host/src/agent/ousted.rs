//! Ending another hypervisor's guests whose VMs have been taken from this host.
//!
//! The agent kills the guests that it steers as their launches end. These it can reach only by the stop hook.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use catalog::Txn;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rpc::Backoff;

use super::vm::Vm;
use super::{Agent, Host, RETRY_PAUSE, launches_of, persist};
use crate::hook::{Hook, Kind};
use crate::hypervisor::{Hooks, Hypervisor, Seen};
use crate::ousted::Ousted;
use crate::paths::LaunchDir;
use crate::{Assignment, HostError};

const TIME_MAX: Duration = Duration::from_secs(30);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(5));

/// A hook may know its guest only by name, so none may be under way once the VM's next launch is served.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<String, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    fn of(&self, vm: &Assignment) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.0.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let known = turns.entry(vm.id().key()).or_default();
        let turn = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turn);
        turn
    }
}

impl Agent {
    /// Never returns.
    pub(super) async fn end_ousted(&self) {
        self.is_recovered.wait().await;
        let prefix = format!("{}/", self.host.me);
        let mut ousted = self.host.site.catalog().mirror::<Ousted>(&prefix).await;
        let (mut begun, mut endings) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let due = ousted.borrow_and_update().clone();
            for (key, it) in due.iter().filter(|(key, _)| begun.insert((*key).clone())) {
                let (key, vm) = (key.clone(), it.vm.clone());
                endings.push(async move {
                    self.keep_ending(vm).await;
                    // The mirror may still have it.
                    tokio::time::sleep(RETRY_PAUSE).await;
                    key
                });
            }
            tokio::select! {
                Ok(()) = ousted.changed() => {}
                Some(key) = endings.next() => drop(begun.take(&key)),
                else => return std::future::pending().await,
            }
        }
    }

    /// Returns once the record has gone.
    async fn keep_ending(&self, old: Assignment) {
        let (host, mut pauses) = (&self.host, PAUSES);
        if let Some(vm) = self.find(&old.id()) {
            vm.ended.cancelled().await;
            // It deletes the record itself.
            if !vm.may_leave_guest() {
                let _or_dropped = vm.done.subscribe().wait_for(Option::is_some).await.is_ok();
            }
        }
        let (turn, key) = (host.ousting.of(&old), Ousted::key(&old));
        loop {
            let turn = turn.lock().await;
            let is_back = |vm: &Arc<Vm>| {
                vm.assignment.launch != old.launch && !(vm.is_unbegun() && vm.disks().is_none())
            };
            match host.site.catalog().get::<Ousted>(&key).await {
                Ok(None) => return,
                Ok(Some(_)) if launches_of(&self.vms.lock(), &old.id()).iter().any(is_back) => {}
                Ok(Some(ousted)) => _ = host.end_guest(ousted).await,
                Err(_) => {}
            }
            drop(turn);
            pauses.wait().await;
        }
    }
}

impl Host {
    /// Ends what earlier launches of this VM have left here. Fails if one may run on beside a guest that this host would start.
    pub(super) async fn make_way_for(&self, vm: &Assignment) -> Result<(), HostError> {
        if self.config.stop_hook.is_none() {
            return Ok(());
        }
        let turn = self.ousting.of(vm);
        let _turn = turn.lock().await;
        for (_, ousted) in self.site.catalog().list::<Ousted>(&Ousted::prefix(vm)).await? {
            if let Some(cause) = self.end_guest(ousted).await?
                && self.config.start_hook.is_some()
            {
                let cause = format!("its old guest may still run there, and {cause}");
                return Err(HostError::DidNotStart {
                    vm: vm.spec.name.clone(),
                    host: self.me.clone(),
                    cause,
                });
            }
        }
        Ok(())
    }

    /// Brings the record up to date as a launch ends. A restore takes launches that it knows nothing of.
    pub(super) async fn note_end_of(&self, vm: &Vm) {
        let (catalog, old) = (self.site.catalog(), &vm.revised());
        if !(self.config.stops_guests() && Ousted::may_outlive_launch(old)) {
            return;
        }
        if !vm.may_leave_guest() {
            let _or_the_hook_finds_no_guest = catalog.delete::<Ousted>(&Ousted::key(old)).await;
        } else if vm.epoch != *catalog.latest_restore().borrow() {
            persist(|| self.note_if_taken(old)).await;
        }
    }

    /// Leaves in the launch's folder what a later agent needs to end its guest.
    pub(super) fn note_launch(&self, vm: &Assignment, dir: &LaunchDir) {
        if self.config.stop_hook.is_some() && Ousted::may_outlive_launch(vm) {
            let _or_the_folder_is_full =
                std::fs::write(dir.assignment_file(), serde_json::json!(vm).to_string());
        }
    }

    /// For a launch that has ended while no agent ran. A restore leaves no record of one that its backup lacks.
    pub(super) async fn note_abandoned(&self, dir: &LaunchDir) -> Result<(), HostError> {
        let noted = std::fs::read(dir.assignment_file()).ok();
        let noted = noted.and_then(|it| serde_json::from_slice::<Assignment>(&it).ok());
        match noted.filter(|vm| vm.host == self.me) {
            Some(vm) => self.note_if_taken(&vm).await,
            None => Ok(()),
        }
    }

    async fn note_if_taken(&self, old: &Assignment) -> Result<(), HostError> {
        let note = |tx: Txn| async move {
            if !old.stands(&tx).await? {
                tx.put(&Ousted::key(old), &Ousted::of(old));
            }
            Ok(())
        };
        self.site.catalog().transact(note).await
    }

    /// Tries once, and records what came of it. Returns why the guest may still run.
    async fn end_guest(&self, ousted: Ousted) -> Result<Option<String>, HostError> {
        let (catalog, key) = (self.site.catalog(), Ousted::key(&ousted.vm));
        let failure = self.run_stop_hook(&ousted.vm).await;
        match &failure {
            None => catalog.delete::<Ousted>(&key).await?,
            Some(cause) if ousted.failure.is_none() => {
                tracing::warn!(ousted.vm.flock, vm = %ousted.vm.spec.name, cause, "cannot end an old guest");
                catalog.put(&key, &Ousted { failure: failure.clone(), ..ousted }).await?;
            }
            Some(_) => {}
        }
        Ok(failure)
    }

    async fn run_stop_hook(&self, vm: &Assignment) -> Option<String> {
        let (program, dir) = (self.config.stop_hook.as_ref()?, self.launch_dir(&vm.guest_id()));
        // The QEMU hook's guest is the agent's to end, and may lie paused for the next launch.
        if dir.is_hooked() {
            return None;
        }
        let hook = Hook::for_launch(program, vm, &dir.run_dir());
        let hook = hook.with("FLOCKSHIFT_FORCED", "1").with("FLOCKSHIFT_OUSTED", "1");
        // The launch's folder may be gone, and this kind keeps nothing there.
        let failure = hook.run(Kind::Status, TIME_MAX, &dir).await.err()?;
        // The operator may have destroyed it.
        let hooks = Hooks::new(&self.config, dir.clone(), self.tickets.of(&dir));
        let is_off = self.config.status_program().is_some() && hooks.observe(vm).await == Seen::Off;
        (!is_off).then(|| failure.to_string())
    }
}

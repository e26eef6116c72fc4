//! Boots that are put off: a BIOS guest's until its boot disk is known, and with it those of the VMs
//! that come `after` it. Each VM's own host finishes its boot, so no job waits, and no other VM.

use std::sync::Arc;
use std::time::Duration;

use format::Name;
use tokio::time::sleep;

use super::Vm;
use crate::agent::{RETRY_PAUSE, boot_disk, persist};
use crate::client::start_order;
use crate::paths::Mark;
use crate::spec::leaders;
use crate::status::{AWAITS_LEADERS, AWAITS_SECTORS};
use crate::wire::Report;
use crate::{Assignment, HostError, Hosts, Mode, VmState};

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Vm {
    pub fn is_put_off(&self) -> bool {
        *self.put_off.borrow() || self.dir.has(Mark::PutOff) && !self.dir.has(Mark::Off)
    }

    /// For a VM that a berth keeps, a yes holds until the berth is given up.
    pub async fn stays_put_off(&self) -> bool {
        let _turn = self.busy.lock().await;
        self.is_put_off() && self.dir.has(Mark::PutOff) && self.is_unbegun()
    }

    pub(super) fn set_put_off(&self, is_so: bool) {
        self.mark_put_off(is_so);
        if !is_so {
            self.note_awaited(&[]);
        }
    }

    /// Keeps the record of whom it waits for.
    pub(super) fn mark_put_off(&self, is_so: bool) {
        self.dir.set(Mark::PutOff, is_so);
        self.put_off.send_replace(is_so);
    }

    pub(super) fn why_put_off(&self) -> &'static str {
        if self.dir.awaited_file().exists() { AWAITS_LEADERS } else { AWAITS_SECTORS }
    }

    fn is_unbegun(&self) -> bool {
        self.guest().is_none() || self.dir.has(Mark::Unbegun)
    }

    /// Whether a guest that is to run may not begin yet. One that has begun always goes on.
    pub(super) async fn must_wait(&self) -> Result<bool, HostError> {
        let (vm, is_put_off) = (&self.assignment, self.is_put_off());
        let is_first = vm.spec.after.is_empty() && !is_put_off;
        if is_first || vm.mode == Mode::DisksOnly || !self.is_unbegun() {
            return Ok(false);
        }
        // In this order, since a drain gives the berth up and the VM to another host at one stroke.
        Ok(is_put_off && !self.host.berths.keeping(&vm.guest_id()).is_empty()
            || !self.awaited().await?.is_empty())
    }

    /// The VMs that this one comes after, and whose boots are put off. Fails if it has no assignment.
    ///
    /// A silent host holds up only a VM that had heard from it that it should wait.
    async fn awaited(&self) -> Result<Vec<Assignment>, HostError> {
        let me = &self.assignment;
        let read = |tx| async move { crate::assignments(&tx, &me.flock).await };
        let flock = self.host.site.catalog().transact(read).await?;
        let order = start_order(&flock);
        let step = order.iter().position(|step| step.iter().any(|vm| vm.id() == me.id()));
        // Release 0.6.0 records no leaders.
        let mut names = leaders(&Vec::from_iter(flock.iter().map(|vm| &vm.spec)), &me.spec);
        names.extend(me.leaders.iter().cloned());
        // Earlier steps only, so that no two VMs wait for each other.
        let earlier = order[..step.ok_or_else(|| self.gone())?].concat().into_iter();
        let mut vms = Vec::from_iter(earlier.filter(|vm| names.contains(&vm.spec.name)).cloned());
        let known = std::fs::read(self.dir.awaited_file()).unwrap_or_default();
        let known: Vec<Name> = serde_json::from_slice(&known).unwrap_or_default();
        if known.is_empty() && !vms.iter().any(|vm| boot_disk::is_in_question(&vm.spec)) {
            vms.clear();
        }
        let reports = self.hosts().reports(&vms).await;
        vms.retain(|vm| match &reports[&vm.id()] {
            Report { state: VmState::Starting, error: None, .. }
            | Report { state: VmState::Unknown, .. } => known.contains(&vm.spec.name),
            report => report.is_put_off,
        });
        self.note_awaited(&vms);
        Ok(vms)
    }

    fn note_awaited(&self, vms: &[Assignment]) {
        let names = Vec::from_iter(vms.iter().map(|vm| &vm.spec.name));
        let _or_no_silent_host_is_awaited = match names.is_empty() {
            true => std::fs::remove_file(self.dir.awaited_file()),
            false => std::fs::write(self.dir.awaited_file(), serde_json::json!(names).to_string()),
        };
    }

    fn hosts(&self) -> Hosts {
        Hosts::new(self.host.site.clone(), self.host.link.clone())
    }

    /// A long wait asks one host, and not the catalog.
    async fn await_leaders(&self) {
        while let Ok([vm, ..]) = self.awaited().await.as_deref() {
            loop {
                sleep(ASK_EVERY).await;
                let reports = self.hosts().reports(std::slice::from_ref(vm)).await;
                if !reports[&vm.id()].is_put_off {
                    break;
                }
            }
        }
    }

    /// Finishes a boot that was put off. It waits outside the VM's turn, so a shut-down need not.
    /// Never returns.
    pub async fn boot_when_due(self: &Arc<Self>) {
        let boot = || async {
            let is_due = *self.put_off.borrow();
            if is_due { self.start_now(true).await } else { Ok(()) }
        };
        loop {
            drop(self.put_off.subscribe().wait_for(|is_so| *is_so).await);
            if self.guest().is_none() {
                self.boot_disk(&self.revised().spec).await;
            }
            self.await_leaders().await;
            persist(|| self.exclusively(boot())).await;
            sleep(RETRY_PAUSE).await;
        }
    }
}

//! Holds a guest to its project's grants, from before its boot until it ends.

use std::sync::{Arc, Weak};

use super::Vm;
use crate::agent::RETRIES;
use crate::grant::{Grants, Senders};
use crate::qemu::{Phase, filter_ports};
use crate::{HostError, Mode, Nic};

impl Vm {
    /// Those that the agent connects.
    pub(super) fn cards(&self) -> &[Nic] {
        let vm = &self.assignment;
        if vm.mode == (Mode::Qemu { network: true }) { &vm.spec.nics } else { &[] }
    }

    pub(super) async fn grants(&self) -> Result<Grants, HostError> {
        Ok(Grants::read(self.host.site.catalog(), &self.assignment.flock, self.cards()).await?)
    }

    /// A QEMU may have stood by for any time since its cards were connected.
    pub(super) async fn require_grants_to_boot(&self) -> Result<(), HostError> {
        if Grants::needed_by(&self.assignment.flock, self.cards()).is_some()
            && let Some(guest) = self.guest()
            && guest.reach(|phase| *phase != Phase::Loading).await == Phase::Waiting
            && guest.is_unbooted().await
            && let Some(cause) = self.grants().await?.lack(self.cards())
        {
            self.hypervisor.kill().await;
            return Err(self.did_not_start(cause));
        }
        Ok(())
    }

    /// Keeps the filters of the guest's ports, and its right to reboot, in step with the catalog.
    /// Never returns.
    pub async fn follow_grants(&self) {
        match Grants::needed_by(&self.assignment.flock, self.cards()) {
            Some(project) => Box::pin(self.hold_to_grants(project)).await,
            None => std::future::pending().await,
        }
    }

    async fn hold_to_grants(&self, project: &str) {
        let follow = || self.host.site.catalog().mirror("");
        let mut networks = self.host.networks.get_or_init(follow).await.clone();
        let (mut shown, mut pauses) = (self.shown.subscribe(), RETRIES);
        let (mut filtered, mut told) = (None, (Weak::new(), true));
        loop {
            shown.mark_unchanged();
            let grants = Grants::of(project, networks.borrow_and_update().clone());
            let mut senders = Vec::from_iter(self.cards().iter().map(|card| grants.senders(card)));
            let lack = grants.lack(self.cards());
            // Without a monitor its reboots can be neither seen nor forbidden.
            if lack.is_some() && self.lost_qemu.lock().is_some() {
                senders.fill(Senders::None);
            }
            let wanted = self.own_qemu().map(|qemu| (qemu, senders));
            let fault = match wanted.as_ref().filter(|_| wanted != filtered) {
                Some((qemu, senders)) => filter_ports(*qemu, senders).await.err(),
                None => None,
            };
            filtered = wanted.filter(|_| fault.is_none());
            let (may_reboot, has_failed) = (lack.is_none(), fault.is_some());
            let is_over = shown.borrow().as_ref().is_some_and(|it| it.is_over());
            *self.network_fault.lock() = fault.or(lack.filter(|_| is_over));
            // A busy monitor must not hold up the filters.
            let tell = async {
                if let Some(guest) = self.guest()
                    && (told.0.as_ptr() != Arc::as_ptr(&guest) || told.1 != may_reboot)
                    && guest.allow_reboot(may_reboot).await.is_ok()
                {
                    told = (Arc::downgrade(&guest), may_reboot);
                }
                std::future::pending().await
            };
            tokio::select! {
                () = tell => {}
                Ok(()) = networks.changed() => {}
                Ok(()) = shown.changed() => {}
                () = pauses.wait(), if has_failed => {}
            }
        }
    }
}

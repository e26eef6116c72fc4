//! Holds a guest to its project's grants, from before its boot until it ends.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Vm;
use crate::agent::{RETRIES, private_network};
use crate::grant::{Grants, Senders};
use crate::process::Process;
use crate::qemu::{Phase, filter_ports};
use crate::{HostError, Mode, Nic, is_rehearsal};

const CONFIRM_TIME_MAX: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const NOT_ISOLATED: &str = "the host's hooks run it under another hypervisor, such as libvirt, whose \
    networks a rehearsal cannot isolate; leave its flock out with --match";

/// The last attempt to filter a QEMU's ports.
#[derive(Clone)]
pub struct Ports {
    /// With the senders of each card.
    wanted: (Process, Vec<Senders>),
    fault: Option<String>,
}

impl Vm {
    /// Those that the agent connects.
    pub(super) fn cards(&self) -> &[Nic] {
        self.assignment.cards()
    }

    /// Never returns.
    pub async fn plug_private_cards(&self) {
        private_network::plug_in(&self.host, &self.assignment, &self.dir).await;
    }

    /// Someone else's hypervisor would put a rehearsal's clone on the real network, under the real name.
    pub(super) fn require_isolation(&self) -> Result<(), HostError> {
        let (vm, config) = (&self.assignment, &self.host.config);
        let is_hooked = config.start_hook.is_some() || config.qemu_hook.is_some();
        match is_hooked && vm.mode == Mode::DisksOnly && is_rehearsal(&vm.flock) {
            true => Err(self.did_not_start(NOT_ISOLATED)),
            false => Ok(()),
        }
    }

    pub(super) async fn grants(&self) -> Result<Grants, HostError> {
        Ok(Grants::read(self.host.site.catalog(), &self.assignment.flock, self.cards()).await?)
    }

    /// A QEMU may have stood by for any time since its cards were connected. If it has lost a grant
    /// meanwhile, a new guest does not boot, and one that has its memory is unplugged before it goes on.
    pub(super) async fn heed_grants_before_start(&self) -> Result<(), HostError> {
        if Grants::needed_by(&self.assignment.flock, self.cards()).is_some()
            && let Some(guest) = self.guest()
            && guest.reach(|phase| *phase != Phase::Loading).await == Phase::Waiting
            && let Some(cause) = self.grants().await?.lack(self.cards())
        {
            if guest.is_unbooted().await {
                self.hypervisor.kill().await;
                return Err(self.did_not_start(cause));
            }
            let _or_its_error_says_why = self.confirm_grants().await;
        }
        Ok(())
    }

    /// Returns once the guest's ports are filtered as the catalog now says, or else why they are not.
    /// A QEMU that appears later is checked before it starts.
    pub async fn confirm_grants(&self) -> Result<(), String> {
        let confirm = async {
            self.machine().await;
            while let Some(qemu) = self.own_qemu().filter(|_| !self.ended.is_cancelled()) {
                let grants = self.grants().await.map_err(|error| error.to_string())?;
                let wanted = (qemu, grants.senders_of(self.cards()));
                if let Some(ports) = self.ports.lock().clone().filter(|it| it.wanted == wanted) {
                    return ports.fault.map_or(Ok(()), Err);
                }
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        timeout(CONFIRM_TIME_MAX, confirm).await.unwrap_or(Err("it is taking too long".into()))
    }

    /// Keeps the filters of the guest's ports, its cards' links and its right to reboot in step with
    /// the catalog. Never returns.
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
        let mut told = (Weak::new(), true, Vec::new());
        loop {
            shown.mark_unchanged();
            let grants = Grants::of(project, networks.borrow_and_update().clone());
            let (senders, lack) = (grants.senders_of(self.cards()), grants.lack(self.cards()));
            let links = Vec::from_iter(senders.iter().map(|it| *it != Senders::None));
            let fault = self.filter(senders).await;
            let (may_reboot, has_failed) = (lack.is_none(), fault.is_some());
            let is_over = shown.borrow().as_ref().is_some_and(|it| it.is_over());
            *self.network_fault.lock() =
                fault.or(lack.filter(|_| is_over)).or(grants.unplugged(self.cards()));
            // A busy monitor must not hold up the filters.
            let tell = async {
                if let Some(guest) = self.guest()
                    && (told.0.as_ptr() != Arc::as_ptr(&guest)
                        || (told.1, &told.2) != (may_reboot, &links))
                {
                    told.0 = Weak::new();
                    if guest.allow_reboot(may_reboot).await.is_ok()
                        && guest.set_links(&links).await.is_ok()
                    {
                        told = (Arc::downgrade(&guest), may_reboot, links);
                    }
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

    /// Returns the fault, if there is one.
    async fn filter(&self, senders: Vec<Senders>) -> Option<String> {
        let wanted = (self.own_qemu()?, senders);
        // The record stands only for as long as the filters do.
        self.ports.lock().take_if(|it| it.wanted != wanted);
        if self.ports.lock().as_ref().is_some_and(|it| it.fault.is_none()) {
            return None;
        }
        let fault = filter_ports(wanted.0, &wanted.1).await.err();
        *self.ports.lock() = Some(Ports { wanted, fault: fault.clone() });
        fault
    }
}

//! A QEMU whose monitor the agent has, whether it or the QEMU hook made the process.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;

use super::{Abilities, Doubt, Hypervisor, Seen};
use crate::hook::HookError;
use crate::paths::LaunchDir;
use crate::process::Process;
use crate::qemu::{self, Guest, Phase, Wish};
use crate::{Assignment, Unsaved};

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Monitor {
    /// Filled by whoever readies the paused QEMU: a boot, an arrival or a new agent.
    guest: Arc<Mutex<Option<Arc<Guest>>>>,
    /// An earlier agent's QEMU that cannot be reached.
    lost: Arc<Mutex<Option<Process>>>,
    dir: LaunchDir,
    is_hooked: bool,
    /// What was wished for the guest before it was asked to stop.
    interrupted: Mutex<Option<Wish>>,
}

impl Monitor {
    pub fn new(
        guest: Arc<Mutex<Option<Arc<Guest>>>>,
        lost: Arc<Mutex<Option<Process>>>,
        dir: LaunchDir,
        is_hooked: bool,
    ) -> Self {
        Self { guest, lost, dir, is_hooked, interrupted: Mutex::default() }
    }

    fn wish(&self, wish: Wish) -> Option<Wish> {
        Some(self.guest.lock().as_ref()?.wish.send_replace(wish))
    }
}

#[async_trait]
impl Hypervisor for Monitor {
    fn abilities(&self) -> Abilities {
        Abilities { starts: true, stops: true, steers: true, is_shared: self.is_hooked }
    }

    async fn start(&self, _: &Assignment) -> Result<(), HookError> {
        self.wish(Wish::Run);
        Ok(())
    }

    async fn ask_to_stop(&self, _: &Assignment, _: Duration, _: bool) -> Result<(), HookError> {
        *self.interrupted.lock() = self.wish(Wish::PowerOff);
        Ok(())
    }

    async fn stop_asking(&self) {
        self.interrupted.lock().take().and_then(|wish| self.wish(wish));
    }

    async fn kill(&self) -> bool {
        // Its folder may have been emptied under it.
        let known = self.guest.lock().take().and_then(|it| it.process()).or(*self.lost.lock());
        if !qemu::kill(&self.dir).await {
            return false;
        }
        let survivor = match known {
            Some(qemu) if qemu::lost::kill(&self.dir, qemu).await.is_err() => Some(qemu),
            _ => None,
        };
        *self.lost.lock() = survivor;
        survivor.is_none()
    }

    async fn check_disks(&self, vm: &Assignment) -> Result<(), Unsaved> {
        if !self.is_hooked {
            return Ok(());
        }
        loop {
            let guest = self.guest.lock().clone();
            if let Some(guest) = guest
                && let Ok(found) = guest.foreign_disk().await
            {
                return found.map(Unsaved::Foreign).map_or(Ok(()), Err);
            }
            match self.observe(vm).await {
                Seen::Off | Seen::Halted(_) => {
                    return qemu::last_foreign_disk(&self.dir)
                        .map(Unsaved::Left)
                        .map_or(Ok(()), Err);
                }
                Seen::Unknown(doubt) if doubt != Doubt::On => {
                    return Err(Unsaved::Unknown(doubt.to_string()));
                }
                // It is being killed, or has been restored and is about to be adopted.
                _ => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    async fn observe(&self, _: &Assignment) -> Seen {
        match *self.lost.lock() {
            Some(lost) if lost.has_ended() => return Seen::Halted(None),
            Some(lost) => return Seen::Unknown(Doubt::LostMonitor(lost.pid)),
            None => {}
        }
        let phase = self.guest.lock().as_ref().map(|guest| guest.phase.borrow().clone());
        match phase {
            Some(Phase::Loading) => Seen::Loading,
            Some(Phase::Waiting) => Seen::Ready,
            Some(Phase::Running | Phase::Stalled) => Seen::On,
            Some(Phase::Gone(fault)) => Seen::Halted(fault),
            None => match qemu::has_ended(&self.dir).await {
                Ok(true) => Seen::Off,
                Ok(false) => Seen::Unknown(Doubt::On),
                Err(error) => Seen::Unknown(Doubt::Monitor(error.to_string())),
            },
        }
    }
}

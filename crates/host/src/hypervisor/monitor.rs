//! A QEMU whose monitor the agent has, whether it or the QEMU hook made the process.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;

use super::{Doubt, Hypervisor, Seen};
use crate::Assignment;
use crate::hook::HookError;
use crate::paths::{LaunchDir, Mark};
use crate::qemu::{self, Guest, Phase, Wish};

pub struct Monitor {
    /// Filled by whoever readies the paused QEMU: a boot, an arrival or a new agent.
    pub guest: Arc<Mutex<Option<Arc<Guest>>>>,
    pub dir: LaunchDir,
}

impl Monitor {
    fn wish(&self, wish: Wish) {
        if let Some(guest) = &*self.guest.lock() {
            guest.wish.send_replace(wish);
        }
    }
}

#[async_trait]
impl Hypervisor for Monitor {
    async fn start(&self, _: &Assignment) -> Result<(), HookError> {
        self.dir.set(Mark::Unbegun, false);
        self.wish(Wish::Run);
        Ok(())
    }

    async fn ask_to_stop(&self, _: &Assignment, _: Duration) -> Result<(), HookError> {
        self.wish(Wish::PowerOff);
        Ok(())
    }

    async fn stop_asking(&self) {
        if self.guest.lock().as_ref().is_some_and(|it| *it.wish.borrow() == Wish::PowerOff) {
            self.wish(if self.dir.has(Mark::Unbegun) { Wish::Wait } else { Wish::Run });
        }
    }

    async fn kill(&self) -> bool {
        // Whoever watches it would take its end for a power-off.
        drop(self.guest.lock().take());
        qemu::kill(&self.dir).await
    }

    async fn observe(&self, _: &Assignment) -> Seen {
        let phase = self.guest.lock().as_ref().map(|guest| guest.phase.borrow().clone());
        if phase.is_some_and(|phase| !matches!(phase, Phase::Gone(_))) {
            return Seen::On;
        }
        match qemu::has_ended(&self.dir).await {
            Ok(true) => Seen::Off,
            Ok(false) => Seen::On,
            Err(error) => Seen::Unknown(Doubt::Monitor(error.to_string())),
        }
    }
}

//! Running the operator's hook for a guest that has come from another host, so that routes can follow.

use super::Vm;
use super::state::Life;
use crate::hook::{self, Hook, Kind};

impl Vm {
    /// For a guest that boots here. One that brings its memory is [welcomed](Self::welcome). Never returns.
    pub async fn announce_boot(&self) {
        let has_booted = self.show(|it| {
            let has_memory = self.assignment.guest.is_some() && !it.state.has_lost_memory;
            it.state.is_unannounced && it.state.life == Life::Begun && !has_memory
        });
        if has_booted.await.is_some() {
            Box::pin(self.run_arrive_hook(false)).await;
        }
        std::future::pending().await
    }

    /// The next agent runs it again if this one ends first.
    pub(super) async fn run_arrive_hook(&self, has_memory: bool) {
        if let Some(program) = &self.host.config.arrive_hook {
            let hook = Hook::for_launch(program, &self.revised(), &self.dir.run_dir())
                .with("FLOCKSHIFT_LIVE", if has_memory { "1" } else { "" });
            if let Err(cause) = hook.run(Kind::Start, hook::START_TIME_MAX, &self.dir).await {
                tracing::warn!(vm = %self.name(), %cause, "the arrive hook failed");
                *self.warning.lock() = Some(format!("its arrive hook failed: {cause}"));
            }
        }
        self.announced.notify_one();
    }
}

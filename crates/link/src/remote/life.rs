//! Tells which connections lead to a process that has since been replaced.
//!
//! After a power cut the peer's old connections do not close, but its clock is new. Each connection is
//! judged by the clock that it hears itself. Its age says nothing, since connections to the new process
//! carry pieces before any probe has shown the change.

use std::time::Instant;

use rpc::Connection;
use tokio::sync::watch;

use super::TICK;
use crate::wire::{Probe, Stamp};

/// The peer's clock, and when the latest request that showed it was sent.
#[derive(Clone, Default)]
pub struct Life(watch::Sender<Option<(Instant, u16)>>);

impl Life {
    /// The old process's last replies may come after the new one's first, but were asked for before.
    pub fn note(&self, asked: Instant, stamp: Stamp) {
        self.0.send_if_modified(|known| {
            let latest = (*known).max(Some((asked, stamp.clock)));
            std::mem::replace(known, latest).unzip().1 != latest.unzip().1
        });
    }

    /// Returns once another process has answered in place of the one at the end of `connection`.
    pub async fn ends_behind(&self, connection: &Connection) {
        let own = loop {
            let asked = Instant::now();
            if let Ok(stamp) = connection.call(&Probe).await {
                self.note(asked, stamp);
                break stamp.clock;
            }
            tokio::time::sleep(TICK).await;
        };
        _ = self.0.subscribe().wait_for(|known| known.unzip().1 != Some(own)).await;
    }
}

//! How a host finds that its epoch may have ended, when it is cut off together with a journal's nodes.
//!
//! A journal is on too few nodes to meet every restore, and a flush cannot wait for more. So a host
//! confirms writes only within [`LEASE`] of asking, and a restore that misses some nodes waits that long.
//! No promise rests on this while the operator's word is true, since a restored flock also waits until
//! every storage node but one has heard of the restore or been removed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::roster::{Roster, Vouchers};
use super::rounds::Panel;
use super::witness::Witness;
use crate::{Catalog, Priority};

pub const LEASE: Duration = Duration::from_secs(6);
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// A host that reaches too few nodes in this time tries through the leader, which asks for each commit.
const ALONE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Lease {
    /// When the last round that succeeded began.
    asked: parking_lot::Mutex<Option<Instant>>,
    /// Held for a round, which all of a host's disks share.
    panel: tokio::sync::Mutex<(Arc<Vouchers>, Panel)>,
}

impl Lease {
    fn is_within(&self, age: Duration) -> bool {
        self.asked.lock().is_some_and(|asked| asked.elapsed() < age)
    }
}

impl Catalog {
    /// Whether a write that is journalled under this [`Self::term`] may be confirmed. Waits for as
    /// long as it cannot tell, and not at all while [`Self::stay_vouched_for`] succeeds.
    pub async fn may_confirm(&self, term: u64) -> bool {
        let is_current = || term >= *self.latest_restore().borrow();
        while let Some(witness) = self.witness.get().filter(|it| !it.lease.is_within(LEASE))
            && is_current()
        {
            Box::pin(self.renew(witness)).await;
        }
        is_current()
    }

    pub async fn stay_vouched_for(&self) -> Infallible {
        loop {
            let Some(witness) = self.witness.get() else { return std::future::pending().await };
            self.renew(witness).await;
            sleep(RENEW_AFTER).await;
        }
    }

    async fn renew(&self, witness: &Witness) {
        let (known, panel) = &mut *witness.lease.panel.lock().await;
        if witness.lease.is_within(RENEW_AFTER) {
            return;
        }
        let (asked, vouchers) = (Instant::now(), witness.vouchers.lock().clone());
        let directly = async {
            let vouchers = vouchers?;
            if !Arc::ptr_eq(known, &vouchers) {
                let peers = Vec::from_iter(vouchers.rosters().flat_map(Roster::peers));
                (*known, *panel) = (vouchers, Panel::new(self, peers));
            }
            panel.ask(self, known).await.then_some(())
        };
        let through_the_leader = async {
            sleep(ALONE).await;
            self.with_priority(Priority::Guest).tick().await
        };
        tokio::select! {
            biased;
            Some(()) = directly => {}
            Ok(_) = through_the_leader => {}
            () = sleep(LEASE - 2 * RENEW_AFTER) => return,
        }
        *witness.lease.asked.lock() = Some(asked);
    }
}

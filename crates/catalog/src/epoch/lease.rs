//! How a host finds that its epoch may have ended, when it is cut off together with a journal's nodes.
//!
//! A journal is on too few nodes to meet every restore, and a flush cannot wait for more. So a host
//! confirms writes only within [`LEASE`] of asking, and a restore that misses some nodes waits that long.
//! No promise rests on this while the operator's word is true, since a restored flock also waits until
//! every storage node but one has heard of the restore or been removed.
//!
//! The host counts by the roster that it last saw, and a restore by the newest. So the host must also
//! have been sure within [`ROSTER_LEASE`] that the members had not changed. A restore waits that long
//! if it misses a node that is [behind](Roster::behind).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::roster::{Roster, Version, Vouchers};
use super::rounds::Panel;
use super::witness::{Vouch, Witness};
use crate::{Catalog, Priority};

pub const LEASE: Duration = Duration::from_secs(6);
pub const ROSTER_LEASE: Duration = Duration::from_secs(60);
const CHECK_ROSTER_AFTER: Duration = Duration::from_secs(5);
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// A host that reaches too few nodes in this time tries through the leader, which asks for each commit.
const ALONE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Lease {
    /// When the last round that succeeded began.
    asked: parking_lot::Mutex<Option<Instant>>,
    /// Held for a round, which all of a host's disks share.
    panel: tokio::sync::Mutex<(Arc<Vouchers>, Panel)>,
    /// A [`Roster::seating`], and when it was last known to be the latest.
    current: parking_lot::Mutex<Option<(Version, Instant)>>,
    /// Held by the one disk that keeps `current` fresh for all.
    checking: tokio::sync::Mutex<()>,
}

impl Lease {
    fn is_within(&self, age: Duration) -> bool {
        self.asked.lock().is_some_and(|asked| asked.elapsed() < age)
    }

    /// Whether a lease that begins now may rest on this roster.
    fn may_count_by(&self, roster: &Roster) -> bool {
        let current = *self.current.lock();
        current
            .is_some_and(|(it, at)| it <= roster.seating() && at.elapsed() + LEASE < ROSTER_LEASE)
    }
}

impl Catalog {
    /// Whether a write that is journalled under this [`Self::term`] may be confirmed. Waits for as
    /// long as it cannot tell, and not at all while [`Self::stay_vouched_for`] succeeds.
    pub async fn may_confirm(&self, term: u64) -> bool {
        let is_current = || term >= *self.latest_restore().borrow();
        while let Some(witness) = self.own_witness().filter(|it| !it.lease.is_within(LEASE))
            && is_current()
        {
            Box::pin(self.renew(witness)).await;
        }
        is_current()
    }

    pub async fn stay_vouched_for(&self) -> Infallible {
        let Some(witness) = self.own_witness() else { return std::future::pending().await };
        let renewing = async {
            loop {
                self.renew(witness).await;
                sleep(RENEW_AFTER).await;
            }
        };
        let checking = async {
            let _alone = witness.lease.checking.lock().await;
            loop {
                let age = witness.lease.current.lock().map(|(_, at)| at.elapsed());
                sleep(CHECK_ROSTER_AFTER.saturating_sub(age.unwrap_or_default())).await;
                self.check_roster(witness).await;
            }
        };
        tokio::select! {
            biased;
            never = renewing => never,
            never = checking => never,
        }
    }

    /// Finds out which roster is the latest, from the catalog or else from the storage nodes.
    async fn check_roster(&self, witness: &Witness) {
        let (asked, catalog) = (Instant::now(), self.with_priority(Priority::Guest));
        let from_the_nodes = async {
            sleep(ALONE).await;
            let vouchers = witness.vouchers.lock().clone()?;
            let roster = &vouchers.roster;
            let shows = |keys: &_| roster.is_shown_current_by(|name| roster.is_among(name, keys));
            let mut panel = Panel::new(self, Vec::from_iter(roster.peers()));
            panel.round(self, &Vouch::for_lease(roster), shows).await.then(|| roster.seating())
        };
        let seating = tokio::select! {
            biased;
            Ok(Some(listed)) = Box::pin(catalog.get::<Vouchers>(Vouchers::KEY)) => listed.roster.seating(),
            Some(seating) = Box::pin(from_the_nodes) => seating,
            () = sleep(CHECK_ROSTER_AFTER) => return,
        };
        *witness.lease.current.lock() = Some((seating, asked));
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
            if !witness.lease.may_count_by(&known.roster) {
                self.check_roster(witness).await;
            }
            let request = Vouch::for_lease(&known.roster);
            (witness.lease.may_count_by(&known.roster)
                && panel.round(self, &request, |keys| known.accept(keys)).await)
                .then_some(())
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

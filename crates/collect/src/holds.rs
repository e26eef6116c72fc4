//! Getting past holds that have been open for long, so that none of them keeps deleted data.
//!
//! The clock only chooses when. A hold that is closed or overtaken too soon costs its owner time.

use catalog::CatalogError;
use futures::future::try_join_all;
use jiff::{SignedDuration, Timestamp};
use site::{Hold, HoldRecord, Site};

use crate::rules::is_old;

/// A cycle waits for a hold that will yield this soon.
const WAIT_MAX: SignedDuration = SignedDuration::from_secs(3);

pub type Holds = Vec<(String, HoldRecord)>;

/// How long a hold may be open before its owner is taken to have gone.
fn age_max(hold: &HoldRecord) -> SignedDuration {
    match hold.purpose.as_str() {
        // A fold that was alive after all just runs again.
        Hold::FOLD => SignedDuration::from_mins(1),
        purpose if purpose.starts_with(Hold::IMPORT) => SignedDuration::from_hours(24),
        _ => SignedDuration::from_hours(1),
    }
}

/// Whether the hold is old, and keeps the cycle of this generation from freeing all that it could.
pub fn holds_back(hold: &HoldRecord, generation: u64) -> bool {
    !hold.overtaken && is_old(hold.floor, generation) && hold.present_floor() + 1 < generation
}

/// Whether a cycle that starts now will get past the hold.
pub fn gives_way(hold: &HoldRecord) -> bool {
    hold.overtaken || hold.yields_at.is_some_and(|at| at < Timestamp::now() + WAIT_MAX)
}

/// Closes the holds whose owners seem gone, and returns the rest. `generation` is the last cycle's.
pub async fn close_abandoned(
    site: &Site,
    holds: Holds,
    generation: u64,
) -> Result<Holds, CatalogError> {
    let (abandoned, open): (Holds, Holds) = holds.into_iter().partition(|(_, hold)| {
        // One that can be overtaken keeps nothing but its owner's data, however long that works.
        (hold.expires() && hold.yields_at.is_none())
            && is_old(hold.floor, generation + 1)
            && Timestamp::now().duration_since(hold.opened_at) > age_max(hold)
    });
    for (id, hold) in &abandoned {
        tracing::warn!(id, purpose = hold.purpose, "closing a hold that seems abandoned");
        replace(site, id, hold, None).await?;
    }
    Ok(open)
}

/// Overtakes the holds that would hold back the cycle of this generation, if their owners allow it.
pub async fn overtake(site: &Site, holds: &Holds, generation: u64) -> Result<(), CatalogError> {
    let due = holds.iter().filter(|(_, hold)| holds_back(hold, generation) && gives_way(hold));
    let overtake = async |(id, hold): &(String, HoldRecord)| {
        let left = hold.yields_at.map(|at| at.duration_since(Timestamp::now()));
        tokio::time::sleep(left.and_then(|left| left.try_into().ok()).unwrap_or_default()).await;
        replace(site, id, hold, Some(&HoldRecord { overtaken: true, ..hold.clone() })).await
    };
    try_join_all(Vec::from_iter(due.map(overtake))).await.map(drop)
}

/// Does nothing if the owner has changed the record since it was `seen`.
async fn replace(
    site: &Site,
    id: &str,
    seen: &HoldRecord,
    new: Option<&HoldRecord>,
) -> Result<(), CatalogError> {
    let replace = |tx: catalog::Txn| async move {
        match new {
            _ if tx.get::<HoldRecord>(id).await?.as_ref() != Some(seen) => {}
            Some(new) => tx.put(id, new),
            None => tx.delete::<HoldRecord>(id),
        }
        Ok(())
    };
    site.catalog().transact(replace).await
}

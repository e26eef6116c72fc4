//! The sites that were ever paired, which travel with the roster. Every restore finds the newest roster, and
//! so learns of the pairings that its backup lacks, whichever nodes are silent.

use std::collections::BTreeMap;

use super::roster::{Roster, Vouchers};
use crate::{CatalogError, Txn};

/// Adds these sites, each with the number of its latest pairing, and returns whether enough nodes have
/// stored that for any restore to find it. If not, commit the transaction and ask again.
///
/// It begins a change of roster, or joins one. The leader ends that like any other.
pub async fn keep(tx: &Txn, pairings: BTreeMap<String, u64>) -> Result<bool, CatalogError> {
    raise(tx, |roster| &mut roster.pairings, pairings).await
}

/// As [`keep`], for the list of all sites that a chain of pairings has joined to this one.
pub async fn keep_listed(tx: &Txn, sites: BTreeMap<String, u64>) -> Result<bool, CatalogError> {
    raise(tx, |roster| &mut roster.listed, sites).await
}

async fn raise(
    tx: &Txn,
    part: fn(&mut Roster) -> &mut BTreeMap<String, u64>,
    numbers: BTreeMap<String, u64>,
) -> Result<bool, CatalogError> {
    // A catalog with no roster has no nodes to keep one.
    let Some(Vouchers { roster, previous }) = tx.get(Vouchers::KEY).await? else { return Ok(true) };
    let mut next = roster.clone();
    for (site, number) in numbers {
        let kept = part(&mut next).entry(site).or_default();
        *kept = number.max(*kept);
    }
    if next == roster {
        return Ok(previous.is_none());
    }
    next.version.number += 1;
    tx.put(Vouchers::KEY, &Vouchers { roster: next, previous: previous.or(Some(roster)) });
    Ok(false)
}

pub async fn list(tx: &Txn) -> Result<BTreeMap<String, u64>, CatalogError> {
    Ok(tx.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default().roster.pairings)
}

pub async fn listed(tx: &Txn) -> Result<BTreeMap<String, u64>, CatalogError> {
    Ok(tx.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default().roster.listed)
}

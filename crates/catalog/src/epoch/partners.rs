//! The names of paired sites, which travel with the roster. Every restore finds the newest roster, and
//! so learns of the pairings that its backup lacks, whichever nodes are silent.

use std::collections::BTreeSet;

use format::Name;

use super::roster::Vouchers;
use crate::{CatalogError, Txn};

/// Adds `site`, and returns whether enough nodes have stored that for any restore to find it. If not,
/// commit the transaction and ask again.
pub async fn keep(tx: &Txn, site: &Name) -> Result<bool, CatalogError> {
    change(tx, |partners| partners.insert(site.clone())).await
}

/// For a site that is gone for good.
pub async fn forget(tx: &Txn, site: &Name) -> Result<(), CatalogError> {
    change(tx, |partners| partners.remove(site)).await.map(drop)
}

pub async fn list(tx: &Txn) -> Result<BTreeSet<Name>, CatalogError> {
    Ok(tx.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default().roster.partners)
}

/// Begins a change of roster, or joins one, if `edit` returns true. The leader ends it like any other.
/// Returns whether none is under way.
async fn change(
    tx: &Txn,
    edit: impl FnOnce(&mut BTreeSet<Name>) -> bool,
) -> Result<bool, CatalogError> {
    // A catalog with no roster has no nodes to keep one.
    let Some(Vouchers { roster, previous }) = tx.get(Vouchers::KEY).await? else { return Ok(true) };
    let mut next = roster.clone();
    if !edit(&mut next.partners) {
        return Ok(previous.is_none());
    }
    next.version.number += 1;
    tx.put(Vouchers::KEY, &Vouchers { roster: next, previous: previous.or(Some(roster)) });
    Ok(false)
}

//! The names of all nodes that may keep data, which travel with the roster. Every restore finds the
//! newest roster, and so learns of the storage nodes that its backup lacks, whichever nodes are silent.

use format::Name;

use super::roster::{Roster, Vouchers};
use super::rounds::Panel;
use crate::{Catalog, CatalogError, Txn};

/// The node must not run as a storage node before this has committed and [`hand_out`] has succeeded.
pub async fn add(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
    change(tx, |roster| roster.keepers.insert(node.clone())).await
}

/// Returns whether enough nodes have stored the present roster for any restore to find it.
pub async fn hand_out(catalog: &Catalog) -> Result<bool, CatalogError> {
    let Some(vouchers) = catalog.get::<Vouchers>(Vouchers::KEY).await? else { return Ok(true) };
    let mut panel = Panel::new(catalog, Vec::from_iter(vouchers.rosters().flat_map(Roster::peers)));
    Ok(panel.hand_out(catalog, &vouchers).await)
}

/// For a node that is removed.
pub async fn forget(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
    change(tx, |roster| roster.keepers.remove(node)).await
}

/// Takes the operator's word that no storage node is left of which only lost nodes knew.
pub async fn call_complete(tx: &Txn) -> Result<(), CatalogError> {
    change(tx, |roster| !std::mem::take(&mut roster.lost_witnesses).is_empty()).await
}

/// The members stay the same, so no previous roster needs asking.
async fn change(tx: &Txn, edit: impl FnOnce(&mut Roster) -> bool) -> Result<(), CatalogError> {
    if let Some(mut vouchers) = tx.get::<Vouchers>(Vouchers::KEY).await?
        && edit(&mut vouchers.roster)
    {
        vouchers.roster.version.number += 1;
        tx.put(Vouchers::KEY, &vouchers);
    }
    Ok(())
}

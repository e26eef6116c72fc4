//! The names of all nodes that may keep data, which travel with the roster. Every restore finds the
//! newest roster, and so learns of the storage nodes that its backup lacks, whichever nodes are silent.

use std::collections::BTreeSet;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::Peer;

use super::roster::{Roster, Vouchers};
use super::rounds::Panel;
use crate::{Catalog, CatalogError, Fork, Txn};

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

/// Has each storage node that is running `store` something. Returns whether every restore will meet
/// one that did.
pub async fn spread<F: Future<Output = bool>>(
    catalog: &Catalog,
    store: impl Fn(Peer) -> F,
) -> Result<bool, CatalogError> {
    let vouchers = catalog.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default();
    let (members, mut stored) = (catalog.members().borrow().clone(), BTreeSet::new());
    let mut awaited = BTreeSet::from_iter(vouchers.rosters().flat_map(Roster::peers));
    let ask = |peer: Peer| futures::future::join(std::future::ready(peer.clone()), store(peer));
    let mut answers = FuturesUnordered::from_iter(awaited.iter().cloned().map(ask));
    loop {
        let is_enough = vouchers.rosters().all(|it| it.serves_with(|name| stored.contains(name)));
        if is_enough && !awaited.iter().any(|peer| members.is_running(&peer.name)) {
            return Ok(true);
        }
        let Some((peer, has_stored)) = answers.next().await else { return Ok(false) };
        awaited.remove(&peer);
        stored.extend(has_stored.then_some(peer.name));
    }
}

/// For a node that is removed.
pub async fn forget(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
    tx.delete::<Fork>(node);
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

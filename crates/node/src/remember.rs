//! What a node keeps of the catalog in its own folder, for the day that the catalog is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use api::Credential;
use catalog::{Catalog, CatalogError, Node, Restored, Txn};
use format::Name;
use futures::future::join_all;
use rpc::{Peer, Router};
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::enrol::{self, Enrolment};
use crate::revoke::Refused;

pub(crate) fn start(folder: &Folder, catalog: &Catalog, me: Peer) {
    tokio::spawn(remember_voters(folder.clone(), catalog.clone()));
    tokio::spawn(remember_pairings(folder.clone(), catalog.clone()));
    tokio::spawn(remember_nodes(folder.clone(), catalog.clone(), me));
    tokio::spawn(remember_revocations(folder.clone(), catalog.clone()));
    tokio::spawn(remember_locks(folder.clone(), catalog.clone()));
    tokio::spawn(remember_withdrawals(folder.clone(), catalog.clone()));
}

/// Keeps the voters outside the data folder, so that the node finds them after losing that.
async fn remember_voters(folder: Folder, catalog: Catalog) {
    let mut voters = catalog.voters();
    loop {
        let current = voters.borrow_and_update().to_vec();
        let stale = !current.is_empty() && folder.seeds().ok().as_ref() != Some(&current);
        if stale && let Err(error) = folder.save_seeds(&current) {
            tracing::warn!("cannot record the catalog's voters: {error:#}");
        }
        if voters.changed().await.is_err() {
            return;
        }
    }
}

/// A backup from before a pairing cannot say where its flocks may have gone, so each node keeps
/// the sites' names in its own folder.
async fn remember_pairings(folder: Folder, catalog: Catalog) {
    let mut paired = catalog.mirror::<link::PairedSite>("").await;
    loop {
        let sites = paired.borrow_and_update().clone();
        if let Err(error) = folder.add_paired(sites.values().map(|site| site.name.clone())) {
            tracing::warn!("cannot record the paired sites: {error:#}");
        }
        if paired.changed().await.is_err() {
            return;
        }
    }
}

/// A catalog may be restored on a node that had no vote, and must then be looked for there. So
/// must a voter at the address that it will have from its next start.
async fn remember_nodes(folder: Folder, catalog: Catalog, me: Peer) {
    let mut members = catalog.members_loaded().await;
    loop {
        let now = members.borrow_and_update().clone();
        let spares =
            Vec::from_iter(now.nodes().filter(|node| node.can_vote()).flat_map(Node::whereabouts));
        catalog.endpoint().set_whereabouts(spares.iter().chain([&me]).cloned());
        let saved = folder
            .save_spares(spares)
            .and_then(|()| now.get(&me.name).map_or(Ok(()), |node| folder.save_place(node)));
        if let Err(error) = saved {
            tracing::warn!("cannot record the site's catalog nodes: {error:#}");
        }
        if members.changed().await.is_err() {
            return;
        }
    }
}

async fn remember_revocations(folder: Folder, catalog: Catalog) {
    let mut credentials = catalog.mirror::<Credential>("").await;
    loop {
        let all = credentials.borrow_and_update().clone();
        let revoked = all.iter().filter(|(_, one)| one.revoked).map(|(key, _)| key.clone());
        if let Err(error) = folder.add_revoked_credentials(revoked.collect()) {
            tracing::warn!("cannot record the revoked credentials: {error:#}");
        }
        if credentials.changed().await.is_err() {
            return;
        }
    }
}

async fn remember_withdrawals(folder: Folder, catalog: Catalog) {
    let mut withdrawals = catalog.mirror::<flock::Withdrawal>("").await;
    loop {
        let all = withdrawals.borrow_and_update().clone();
        if let Err(error) = folder.add_withdrawals(&all) {
            tracing::warn!("cannot record the withdrawn grants and pairings: {error:#}");
        }
        if withdrawals.changed().await.is_err() {
            return;
        }
    }
}

async fn remember_locks(folder: Folder, catalog: Catalog) {
    let mut locks = catalog.mirror::<flock::Pledge>("").await;
    loop {
        let all = locks.borrow_and_update().clone();
        if let Err(error) = folder.add_locks(&all) {
            tracing::warn!("cannot record the locks: {error:#}");
        }
        if locks.changed().await.is_err() {
            return;
        }
    }
}

/// Asks a node for the sites that it has seen paired.
#[derive(Serialize, Deserialize)]
struct EverPaired;

rpc::method!(EverPaired, "node.ever_paired.v1" -> Option<BTreeSet<Name>>);

pub(crate) fn serve(folder: &Folder, router: &Router) {
    router.handle_with(folder, |folder, _, EverPaired| async move { folder.ever_paired().ok() });
}

/// The pairings that those of the `known` nodes have seen which the backup lacks. No flock waits for
/// such a node's own report, and it may be the only one that was up for a pairing.
async fn ask_unlisted(catalog: &Catalog, known: &[Peer]) -> Result<BTreeSet<Name>, CatalogError> {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let listed =
        BTreeSet::from_iter(catalog.list::<Node>("").await?.into_iter().map(|it| it.1.name));
    let unlisted = known.iter().filter(|peer| !listed.contains(&peer.name));
    let calls = unlisted.map(|peer| catalog.endpoint().call(peer, &EverPaired, TIMEOUT));
    Ok(join_all(Vec::from_iter(calls)).await.into_iter().flatten().flatten().flatten().collect())
}

/// Tells each restored catalog what this node has kept, whether or not the backup lists the node.
/// `known` are the nodes that its folder named when it started.
pub(crate) async fn recall(folder: Folder, catalog: Catalog, me: Name, known: Vec<Peer>) {
    let mut restores = catalog.mirror::<Restored>("").await;
    let recall = async || {
        if flock::ForgottenSite::has_heard(&catalog, &me).await? {
            return anyhow::Ok(());
        }
        let (refused, credentials) = (folder.refused()?, folder.revoked_credentials()?);
        let own = Enrolment { public_pem: folder.key()?.public_pem };
        catalog.transact(|tx| revoke_again(tx, &refused, &credentials, &me, &own)).await?;
        let withdrawals = &folder.withdrawals()?;
        let withdraw = |tx: Txn| async move {
            for withdrawal in withdrawals.values() {
                withdrawal.repeat(&tx).await?;
            }
            Ok::<_, CatalogError>(())
        };
        catalog.transact(withdraw).await?;
        for (key, pledge) in &folder.locks()? {
            catalog.transact(|tx| pledge.repeat(key, tx)).await?;
        }
        let (home, seen) = (
            folder.required_settings()?.site,
            &folder.ever_paired()? | &ask_unlisted(&catalog, &known).await?,
        );
        Ok(flock::ForgottenSite::report(&catalog, &home, &me, &Vec::from_iter(seen)).await?)
    };
    loop {
        let last = restores.borrow_and_update().get(Restored::KEY).map(|last| last.number_floor);
        // This closes the journals of before. It comes first, since the report lets flocks be written again.
        catalog.note_restore(last.unwrap_or(0));
        // A node whose disk is full must go on, since making room takes the catalog.
        catalog.store_latest_restore().await;
        if last.is_some()
            && let Err(error) = recall().await
        {
            tracing::warn!("cannot tell the restored catalog what it has missed: {error:#}");
            tokio::time::sleep(Duration::from_secs(1)).await;
        } else if restores.changed().await.is_err() {
            return;
        }
    }
}

async fn revoke_again(
    tx: Txn,
    refused: &Refused,
    credentials: &BTreeSet<String>,
    me: &Name,
    own: &Enrolment,
) -> Result<(), CatalogError> {
    for (key, revoked) in refused.records() {
        if revoked.adds_to(tx.get(key).await?) {
            tx.put(key, &revoked);
        }
    }
    for key in credentials {
        if let Some(credential) = tx.get::<Credential>(key).await?.filter(|one| !one.revoked) {
            tx.put(key, &Credential { revoked: true, ..credential });
        }
    }
    // It was removed and joined again since the backup. Its next removal must revoke its present key.
    if enrol::is_revoked(&tx, tx.get(me).await?.as_ref()).await? {
        tx.put(me, own);
    }
    Ok(())
}

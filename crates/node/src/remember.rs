//! What a node keeps of the catalog in its own folder, for the day that the catalog is lost.

use catalog::Catalog;
use format::Name;

use crate::Folder;

pub(crate) fn start(folder: &Folder, catalog: &Catalog, me: &Name) {
    tokio::spawn(remember_voters(folder.clone(), catalog.clone()));
    tokio::spawn(remember_pairings(folder.clone(), catalog.clone()));
    tokio::spawn(recall_pairings(folder.clone(), catalog.clone(), me.clone()));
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

/// Tells each restored catalog what [`remember_pairings`] has kept.
async fn recall_pairings(folder: Folder, catalog: Catalog, me: Name) {
    let recall = async || {
        flock::ForgottenSite::until_asked(&catalog, &me).await?;
        let seen = Vec::from_iter(folder.ever_paired()?);
        anyhow::Ok(flock::ForgottenSite::report(&catalog, &me, &seen).await?)
    };
    loop {
        if let Err(error) = recall().await {
            tracing::warn!("cannot tell the restored catalog of earlier pairings: {error:#}");
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    }
}

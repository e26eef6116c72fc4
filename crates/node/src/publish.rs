//! Keeps what this node really runs in the catalog: its roles, addresses, rack, weight and longest lock.

use std::time::Duration;

use catalog::{Catalog, CatalogError, Node, Restored, Role, Txn};

use crate::{Folder, Settings};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Applies what a repeated `node join` has left for this start, and again to each restored catalog.
pub async fn settings(catalog: Catalog, folder: Folder, settings: Settings) {
    let mut restores = catalog.mirror::<Restored>("").await;
    loop {
        restores.mark_unchanged();
        let next = folder.settings().ok().flatten().map(|saved| saved.address);
        record_settings(&catalog, &folder, &settings, next.as_ref()).await;
        while settings.has(Role::Link)
            && record_lock_max(&catalog, &folder, &settings).await.is_err()
        {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        if restores.changed().await.is_err() {
            return;
        }
    }
}

async fn record_lock_max(
    catalog: &Catalog,
    folder: &Folder,
    settings: &Settings,
) -> anyhow::Result<()> {
    Ok(flock::LockMax::publish(catalog, &folder.key_id()?.0, settings.lock_max_s).await?)
}

/// `next` is the address in the node's folder, which a join may have changed since the start.
async fn record_settings(
    catalog: &Catalog,
    folder: &Folder,
    settings: &Settings,
    next: Option<&String>,
) {
    let record = |tx: Txn| async move {
        if let Some(known) = tx.get::<Node>(&settings.name).await? {
            let place = folder.place().ok().flatten();
            let (rack, weight) = place.unwrap_or((known.rack.clone(), known.weight));
            let running = Node {
                rack,
                weight,
                address: settings.address.clone(),
                next_address: next
                    .into_iter()
                    .chain(&known.next_address)
                    .find(|next| **next != settings.address)
                    .cloned(),
                wan_address: settings.wan_address.clone(),
                api_address: settings.api_address.clone(),
                // The layout may still count on it for chunks, which only a removal ends.
                roles: &settings.roles | &(&known.roles & &[Role::Storage].into()),
                ..known.clone()
            };
            if running != known {
                tx.put(&settings.name, &running);
            }
        }
        Ok::<_, CatalogError>(())
    };
    while catalog.transact(record).await.is_err() {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

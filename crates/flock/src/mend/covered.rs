//! Mending states whose lost chunks have all been written over.
//!
//! A map still names what lies under its patches, so such a state could not be sent, though it reads whole.

use disk::DiskError;
use tree::{ReadError, UpdateError};

use crate::holes::part;
use crate::holes::stock::{IfAbsent, Stock};
use crate::records::Flock;
use crate::{Flocks, Result};

/// A root that would stay damaged keeps its shape, by which a copy can still mend it.
pub async fn shed(flocks: &Flocks, path: &str, damage: &site::Damage) -> Result<()> {
    let flock = flocks.catalog().get::<Flock>(path).await?;
    let Some(flock) = &flock.filter(|_| damage.roots_proven > 0) else { return Ok(()) };
    let mut parts = part::roots(flocks, flock, |it| damage.lists(Some(&it.label.name))).await?;
    let broken = flocks.presumed_broken(parts.iter().map(|(_, root)| *root).collect()).await?;
    parts.retain(|(_, root)| broken.contains(root));
    let mut stock = None;
    for (part, old) in &parts {
        if !tree::patch_refs(&flocks.site, *old).await.is_ok_and(|patches| !patches.is_empty()) {
            continue;
        }
        let stock = match &stock {
            Some(stock) => stock,
            None => &*stock.insert(Stock::open(flocks, IfAbsent::Prove).await?),
        };
        let new = match tree::holes::shed(stock, *old).await {
            Err(UpdateError::Read(ReadError::Missing(_) | ReadError::Unfound { .. })) => continue,
            new => new.map_err(DiskError::from)?,
        };
        if new != *old && flocks.presumed_broken(vec![new]).await?.is_empty() {
            let commit = |tx| async move {
                stock.require(&tx).await?;
                part::replace(&tx, &flock.key, part, *old, new).await
            };
            flocks.transact(commit).await?;
        }
    }
    Ok(())
}

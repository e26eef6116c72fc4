//! The holes that 0.8.0 made. Their origins pin no chunks, and it kept nothing for the sites that it sent them to.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Txn;
use format::Root;
use site::Pin;

use super::MayHaveHoles;
use crate::records::{Entry, Flock};
use crate::repair::needs;
use crate::{Flocks, Result};

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// One for the site, since clones and snapshots carry holes anywhere.
fn pin_key() -> String {
    format!("{}~origins", Pin::FORMER)
}

/// Call it before any hole is filled, since only the holes say what another site may lack.
pub async fn open_needs(flocks: &Flocks) {
    while let Err(error) = Box::pin(try_to_open_needs(flocks)).await {
        tracing::debug!(%error, "could not tell which holes were sent on; trying again");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn try_to_open_needs(flocks: &Flocks) -> Result<()> {
    for (path, _) in flocks.catalog().list::<MayHaveHoles>("").await? {
        let Some(flock) = &flocks.catalog().get::<Flock>(&path).await? else { continue };
        let is_sent = |it: &&Entry| it.missing_bytes > 0 && !it.shared.is_empty();
        for entry in Vec::from_iter(flock.committed().filter(is_sent)) {
            let open = |tx| async move { needs::answer_for_older_holes(&tx, flock, entry).await };
            flocks.transact(open).await?;
        }
    }
    Ok(())
}

pub async fn pin(flocks: &Flocks) {
    while let Err(error) = Box::pin(try_to_pin(flocks)).await {
        tracing::debug!(%error, "could not read the origins of holes; trying again");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn try_to_pin(flocks: &Flocks) -> Result<()> {
    let mut found = BTreeSet::new();
    for (path, _) in flocks.catalog().list::<MayHaveHoles>("").await? {
        let holed = flocks.roots_with_holes(&path).await?;
        for origin in BTreeSet::from_iter(holed.into_iter().filter_map(Root::origin)) {
            match tree::holes::unannexed(&flocks.site, origin).await {
                Err(tree::ReadError::Missing(_)) => {}
                root => found.extend(root?),
            }
        }
    }
    let found = &found;
    let add = |tx: Txn| async move {
        if !found.is_empty() && !tx.list::<MayHaveHoles>("").await?.is_empty() {
            let known = tx.get::<Pin>(&pin_key()).await?.unwrap_or_default().roots;
            let roots = Vec::from_iter(found | &BTreeSet::from_iter(known));
            tx.put(&pin_key(), &Pin { roots, covered_by: None });
        }
        Ok(())
    };
    flocks.transact(add).await
}

/// For the transaction which finds that the flock at `path` has no more holes.
pub async fn unpin_after_last(tx: &Txn, path: &str) -> Result<()> {
    if tx.get::<Pin>(&pin_key()).await?.is_some()
        && tx.list::<MayHaveHoles>("").await?.iter().all(|(other, _)| other == path)
    {
        tx.delete::<Pin>(&pin_key());
    }
    Ok(())
}

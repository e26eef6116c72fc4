//! The one way in which lost chunks are made good: over the paced link, or else by cutting them again.

use std::collections::HashSet;

use format::{Fingerprint, Name, Root};
use futures::{StreamExt, stream};
use link::PairedSite;

use super::{recut, repair_floor, stuck};
use crate::{Flocks, Result};

const BATCHES_AT_ONCE: usize = 4;

/// Some maps that lack chunks.
pub struct Need<'a, F> {
    /// Those that are wanted now. What has been deleted must not be stored or stamped again.
    pub roots: F,
    /// The site that they are still arriving from. What it has is left to that transfer.
    pub source: Option<&'a Name>,
    /// The disks from which the chunks could not all be cut again.
    pub tried: &'a mut HashSet<Root>,
}

/// Needs no certainty, and so goes on while a node is down. Says whether anything crossed the link.
pub async fn supply<F>(flocks: &Flocks, need: Need<'_, impl Fn() -> F>) -> Result<bool>
where
    F: Future<Output = Result<Vec<Root>>>,
{
    let (source, paired) = (need.source, flocks.catalog().list::<PairedSite>("").await?);
    let sites = paired.into_iter().map(|(_, site)| site.name);
    let sites = &Vec::from_iter(sites.filter(|site| Some(site) != source));
    let bring = |pages: Vec<Fingerprint>| async move {
        let mut ids = flocks.absent_at(&pages).await?;
        if let Some(source) = source {
            ids = stuck::lacked_at(flocks, source, &ids).await?;
        }
        let (count, floor) = (ids.len(), repair_floor(flocks).await?);
        let left = fetch(flocks, sites, ids, floor).await?;
        Ok::<_, crate::Error>((left.len() < count, left))
    };
    let mut has_gained = false;
    // Each page that comes shows what is missing below it.
    loop {
        let (roots, mut lost, mut goes_on) = ((need.roots)().await?, HashSet::new(), false);
        let batches = stream::iter(flocks.incomplete_pages(&roots).await?);
        let mut batches = batches.map(bring).buffer_unordered(BATCHES_AT_ONCE);
        while let Some((gained, left)) = batches.next().await.transpose()? {
            goes_on |= gained;
            lost.extend(left);
        }
        if !goes_on {
            return recut::from_equal_disks(flocks, roots, &lost, need.tried)
                .await
                .map(|()| has_gained);
        }
        has_gained = true;
    }
}

/// Asks the sites in turn, so that each chunk crosses once. Returns those that none has given.
pub async fn fetch(
    flocks: &Flocks,
    sites: &[Name],
    mut ids: Vec<Fingerprint>,
    floor: u64,
) -> Result<Vec<Fingerprint>, tree::WriteError> {
    for site in sites {
        if flocks.link.fetch_lost(site, &ids, floor).await {
            let mut held = flocks.site.bulk().have(&ids, floor).await?.into_iter();
            ids.retain(|_| held.next() == Some(false));
        }
    }
    Ok(ids)
}

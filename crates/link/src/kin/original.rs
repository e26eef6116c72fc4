//! Finds the disk here that an arriving one was cloned from, by the leaves that have already come.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use format::{Leaf, Root};
use quick_cache::sync::Cache;
use site::Site;

use crate::maps::Pages;
use crate::plan::basis;

const DISKS_MAX: usize = 4096;
const PINS_AGE_MAX: Duration = Duration::from_secs(2);
/// A disk's own data resembles nothing, so a search that fails is repeated with other leaves: at
/// once at first, and then for one piece in this many.
const SEARCHES_EAGER: u32 = 4;
const SEARCH_ONE_IN: u32 = 32;

pub struct Originals {
    site: Site,
    pages: Pages,
    pinned: basis::Pinned,
    latest: tokio::sync::Mutex<Option<(Instant, Arc<[Root]>)>>,
    /// The original, or how many pieces have gone without one.
    found: Cache<Root, Result<Root, u32>>,
}

impl Originals {
    pub fn new(site: Site, pages: Pages) -> Originals {
        let (pinned, latest) = Default::default();
        Originals { site, pages, pinned, latest, found: Cache::new(DISKS_MAX) }
    }

    pub async fn of(&self, root: Root, leaves: &HashMap<u64, Leaf>) -> Option<Root> {
        let pieces = match self.found.get(&root).unwrap_or(Err(0)) {
            Ok(original) => return Some(original),
            Err(pieces) => pieces,
        };
        // Counted first, so that a search that is cut short counts too.
        self.found.insert(root, Err(pieces + 1));
        if pieces >= SEARCHES_EAGER && !pieces.is_multiple_of(SEARCH_ONE_IN) {
            return None;
        }
        let alike = basis::alike(&self.pinned().await, root);
        let extents = |(span, leaf): (&u64, &Leaf)| {
            Vec::from_iter(leaf.extents.iter().map(|extent| (*span, *extent)))
        };
        let sample = Vec::from_iter(leaves.iter().take(2).flat_map(extents));
        let original = basis::closest(&self.pages, &sample, &alike).await?;
        self.found.insert(root, Ok(original));
        Some(original)
    }

    async fn pinned(&self) -> Arc<[Root]> {
        let mut pinned = self.latest.lock().await;
        pinned.take_if(|(at, _)| at.elapsed() > PINS_AGE_MAX);
        if let Some((_, roots)) = &*pinned {
            return roots.clone();
        }
        // Stands if the catalog is slow, so that only one piece waits for it.
        *pinned = Some((Instant::now(), Arc::default()));
        let roots = self.pinned.get(&self.site).await;
        pinned.insert((Instant::now(), roots)).1.clone()
    }
}

//! The pages in which maps differ from earlier versions of them.
//!
//! Whoever holds the earlier version and these pages has the whole map, and so knows exactly which
//! blocks have changed.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use format::{Branch, Chunk, Fingerprint, Page, PatchRef, Root};
use futures::future::join_all;

use crate::{ChunkSource, ReadError};

const PAGES_AT_ONCE: usize = 128;
/// The length of a patch's longest entry.
const CHANGE_BYTES: u64 = 43;

pub struct ChangedPage {
    pub page: Chunk,
    /// What the earlier version has in its place.
    pub earlier: Option<Chunk>,
}

pub struct ChangedPages {
    /// The maps' top pages come first, and each other page after its parent.
    pub pages: Vec<ChangedPage>,
    /// False if some were left out to stay within [`PageLimits::bytes`], or for an earlier version that
    /// cannot be read.
    pub is_complete: bool,
}

#[derive(Clone, Copy)]
pub struct PageLimits {
    /// The pages end once they come to this much.
    pub bytes: u64,
    /// A map with no earlier version gives only its top page and patches, and all such patches this much.
    pub first_patch_bytes: u64,
}

struct Visit {
    page: Fingerprint,
    /// Zero for a patch or a list of them too, which have no children by position.
    level: u8,
    /// The earlier version's page over the same first block, with its level. That is lower if the disk has grown.
    earlier: Option<(Fingerprint, u8)>,
    /// The earlier version's patches and their lists. `None` if there is no such version.
    earlier_patches: Option<Arc<HashSet<Fingerprint>>>,
    /// There is one, which cannot be read.
    lacks_earlier: bool,
}

/// Each map comes with an earlier version, if it has one. One that `source` cannot read counts as none.
pub async fn changed_pages(
    source: &dyn ChunkSource,
    maps: &[(Root, Option<Root>)],
    mut limits: PageLimits,
) -> Result<ChangedPages, ReadError> {
    let tops =
        join_all(Vec::from_iter(maps.iter().map(|&(root, earlier)| top(source, root, earlier))));
    let (mut due, mut seen) =
        (VecDeque::from_iter(tops.await.into_iter().flatten()), HashSet::new());
    let is_complete = !due.iter().any(|visit| visit.lacks_earlier);
    let (mut pages, mut bytes) = (Vec::new(), 0);
    while !due.is_empty() {
        let mut visits = Vec::from_iter(due.drain(..due.len().min(PAGES_AT_ONCE)));
        visits.retain(|visit| seen.insert((visit.page, visit.earlier_patches.is_some())));
        let ids = Vec::from_iter(visits.iter().map(|visit| visit.page));
        let earlier_ids = visits.iter().filter_map(Visit::earlier_in_place);
        let earlier_ids = Vec::from_iter(earlier_ids);
        let (read, earlier) = futures::try_join!(
            crate::read::get(source, &ids),
            crate::read::get(source, &earlier_ids)
        )?;
        let mut earlier = earlier.into_iter();
        for (visit, page) in visits.into_iter().zip(read) {
            if bytes >= limits.bytes {
                return Ok(ChangedPages { pages, is_complete: false });
            }
            bytes += page.bytes().len() as u64;
            let earlier = visit.earlier_in_place().and_then(|_| earlier.next());
            if (visit.level > 0 || Page::may_list_patches(&page))
                && let Page::Branch(branch) = Page::decode(&page)?
            {
                due.extend(visit.patches(&branch, &mut limits.first_patch_bytes));
                due.extend(visit.children(&branch, earlier.as_ref())?);
            }
            pages.push(ChangedPage { page, earlier });
        }
    }
    Ok(ChangedPages { pages, is_complete })
}

async fn top(source: &dyn ChunkSource, root: Root, earlier: Option<Root>) -> Option<Visit> {
    let (page, level) = (root.top?.page, root.level());
    let mut visit =
        Visit { page, level, earlier: None, earlier_patches: None, lacks_earlier: false };
    if let Some(earlier) = earlier.filter(|it| it.level() <= level) {
        let top = earlier.top.map(|top| top.page);
        if top == Some(page) {
            return None;
        }
        let patches = async {
            crate::read::get(source, top.as_slice()).await?;
            let listed = crate::read::listed(source, earlier).await?;
            let all = crate::unlist(source, listed.clone()).await?;
            Ok::<_, ReadError>(listed.into_iter().chain(all).map(|patch| patch.page).collect())
        };
        if let Ok(patches) = patches.await {
            visit.earlier = top.map(|top| (top, earlier.level()));
            visit.earlier_patches = Some(Arc::new(patches));
        }
        visit.lacks_earlier = visit.earlier_patches.is_none();
    }
    Some(visit)
}

impl Visit {
    fn earlier_in_place(&self) -> Option<Fingerprint> {
        self.earlier.filter(|(_, level)| *level == self.level).map(|(page, _)| page)
    }

    fn below(&self, page: Fingerprint, level: u8, earlier: Option<(Fingerprint, u8)>) -> Self {
        Self { page, level, earlier, earlier_patches: self.earlier_patches.clone(), ..*self }
    }

    fn patches(&self, branch: &Branch, first_bytes_left: &mut u64) -> Vec<Self> {
        let is_due = |patch: &&PatchRef| match &self.earlier_patches {
            Some(earlier) => !earlier.contains(&patch.page),
            None => {
                let left = first_bytes_left.checked_sub(patch.change_count() * CHANGE_BYTES);
                left.inspect(|left| *first_bytes_left = *left).is_some()
            }
        };
        branch.patches.iter().filter(is_due).map(|patch| self.below(patch.page, 0, None)).collect()
    }

    fn children(&self, branch: &Branch, earlier: Option<&Chunk>) -> Result<Vec<Self>, ReadError> {
        let (Some(level), Some(_)) = (self.level.checked_sub(1), &self.earlier_patches) else {
            return Ok(Vec::new());
        };
        let in_place = earlier.map(Page::decode).transpose()?;
        let earlier_at = |slot: u8| match &in_place {
            Some(Page::Branch(earlier)) => Some((earlier.children.get(&slot)?.page, level)),
            Some(_) => None,
            None => self.earlier.filter(|_| slot == 0),
        };
        let children = branch.children.iter().map(|(slot, child)| (child.page, earlier_at(*slot)));
        let changed = children.filter(|(page, earlier)| *earlier != Some((*page, level)));
        Ok(changed.map(|(page, earlier)| self.below(page, level, earlier)).collect())
    }
}

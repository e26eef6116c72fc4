//! Pages that list the patches for which a top page has no room.
//!
//! A list is a branch of level 1 with patches and no children. The top page names it as it does a
//! patch, with no changes. Only a disk whose leaves cannot be read gathers so many patches.

use std::collections::BTreeMap;

use crate::{Branch, Chunk, Fingerprint, Malformed, Page, PatchRef};

/// A top page has room for this many beside its children.
const UNLISTED_MAX: usize = 2000;
const LIST_PATCHES: usize = 1024;

impl PatchRef {
    /// Whether it stands for several patches, which [`Self::unlist`] gives.
    pub fn is_list(&self) -> bool {
        self.changes == 0
    }

    /// For a list, that of its patches.
    pub fn change_count(&self) -> u64 {
        if self.is_list() { self.blocks } else { self.changes.into() }
    }

    /// The pages of the lists among `refs`, in order.
    pub fn lists(refs: &[Self]) -> Vec<Fingerprint> {
        refs.iter().filter(|it| it.is_list()).map(|it| it.page).collect()
    }

    /// `refs` with each list's patches in its place, given the pages of [`Self::lists`].
    pub fn unlist<'a>(
        refs: Vec<Self>,
        mut lists: impl Iterator<Item = &'a Page>,
    ) -> Result<Vec<Self>, Malformed> {
        let mut all = Vec::new();
        for it in refs {
            match it.is_list() {
                true => all.extend_from_slice(it.listed(lists.next().ok_or(Malformed(it.page))?)?),
                false => all.push(it),
            }
        }
        Ok(all)
    }

    /// The patches of a list, given its page.
    pub fn listed<'a>(&self, page: &'a Page) -> Result<&'a [Self], Malformed> {
        match page {
            Page::Branch(Branch { children, patches, .. })
                if children.is_empty() && !patches.iter().any(Self::is_list) =>
            {
                Ok(patches)
            }
            _ => Err(Malformed(self.page)),
        }
    }
}

impl Branch {
    /// Moves its oldest patches into lists if they do not fit, and returns those pages.
    pub fn make_room(&mut self) -> Vec<Chunk> {
        let mut pages = Vec::new();
        if self.patches.len() <= UNLISTED_MAX {
            return pages;
        }
        for patches in std::mem::take(&mut self.patches).chunks(LIST_PATCHES) {
            if patches.len() < LIST_PATCHES || patches.iter().any(PatchRef::is_list) {
                self.patches.extend_from_slice(patches);
                continue;
            }
            let start = patches.iter().map(|it| it.range.start).fold(u64::MAX, u64::min);
            let range = start..patches.iter().map(|it| it.range.end).fold(0, u64::max);
            let list = Self { level: 1, children: BTreeMap::new(), patches: patches.to_vec() };
            let (listed, page) = list.encode().expect("it has patches");
            let blocks = listed.blocks.min(range.end - range.start);
            self.patches.push(PatchRef { page: page.id(), range, blocks, changes: 0, leaves: 0 });
            pages.push(page);
        }
        pages
    }
}

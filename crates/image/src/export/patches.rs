//! Lays a map's patches over its leaves as an export goes along the disk. A patch is kept only
//! while the export is within it.

use std::collections::{BTreeMap, HashMap};

use api::wire::Grant;
use format::{Fingerprint, Leaf, Patch, PatchRef};

/// A leaf, and a grant for each of its extents.
pub type Granting = (Leaf, Vec<Grant>);

#[derive(Default)]
pub struct Patches {
    /// Oldest first.
    listed: Vec<(PatchRef, Grant)>,
    read: HashMap<Fingerprint, (Patch, Vec<Grant>)>,
    /// The first span that has not been handed on.
    next: u64,
}

impl Patches {
    pub fn list(&mut self, patches: Vec<PatchRef>, grants: Vec<Grant>) {
        self.listed.extend(patches.into_iter().zip(grants));
    }

    /// Those that must be [added](Self::add) to go on to the span `end`.
    pub fn unread_before(&self, end: u64) -> Vec<Grant> {
        let unread = self.listed.iter().filter(|(patch, _)| !self.read.contains_key(&patch.page));
        unread.filter(|(patch, _)| patch.spans().start < end).map(|(_, grant)| *grant).collect()
    }

    pub fn add(&mut self, id: Fingerprint, patch: Patch, grants: Vec<Grant>) {
        self.read.insert(id, (patch, grants));
    }

    /// The spans that have data, from the last call's `end` to this one's, given their stored leaves.
    pub fn apply(&mut self, stored: Vec<(u64, Granting)>, end: u64) -> Vec<(u64, Granting)> {
        let spans = std::mem::replace(&mut self.next, end)..end;
        if self.read.is_empty() {
            return stored;
        }
        let (mut leaves, mut grants) = (BTreeMap::new(), HashMap::new());
        for (span, (leaf, own)) in stored {
            leaves.insert(span, leaf);
            grants.extend(own.into_iter().map(|grant| (grant.id, grant)));
        }
        for (patch, own) in self.listed.iter().filter_map(|(patch, _)| self.read.get(&patch.page)) {
            patch.apply(spans.clone(), &mut leaves);
            grants.extend(own.iter().map(|grant| (grant.id, *grant)));
        }
        for (passed, _) in self.listed.extract_if(.., |(patch, _)| patch.spans().end <= end) {
            self.read.remove(&passed.page);
        }
        let grant = |(span, leaf): (u64, Leaf)| {
            let own = leaf.extents.iter().map(|extent| grants[&extent.chunk]).collect();
            (span, (leaf, own))
        };
        leaves.into_iter().filter(|(_, leaf)| !leaf.extents.is_empty()).map(grant).collect()
    }
}

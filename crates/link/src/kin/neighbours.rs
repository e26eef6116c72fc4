//! Remembers which chunk came after, and which before, each chunk of the disks seen lately.
//!
//! A chunk that is missing beside one that is held is usually the end of a file that another disk
//! has elsewhere, or has one block overwritten. That disk's chunk on the same side has the rest.

use format::{Fingerprint, Leaf, Root};
use quick_cache::sync::Cache;

/// Two for each chunk: about 4 GB of distinct data, in 20 MB.
const SIDES_MAX: usize = 1 << 18;
const LEAVES_MAX: usize = 1024;

pub struct Neighbours {
    sides: Cache<u64, Fingerprint>,
    learnt: Cache<(Root, u64), ()>,
}

impl Default for Neighbours {
    fn default() -> Self {
        Neighbours { sides: Cache::new(SIDES_MAX), learnt: Cache::new(LEAVES_MAX) }
    }
}

impl Neighbours {
    /// Fills the sides that are still unknown.
    pub fn learn(&self, root: Root, span: u64, leaf: &Leaf) {
        if self.learnt.get(&(root, span)).is_some() {
            return;
        }
        self.learnt.insert((root, span), ());
        for (index, extent) in leaf.extents.iter().enumerate() {
            for side in sides(span, leaf, index) {
                if !self.sides.contains_key(&side) {
                    self.sides.insert(side, extent.chunk);
                }
            }
        }
    }

    /// The chunks that other disks have in this extent's place.
    pub fn in_place_of(&self, span: u64, leaf: &Leaf, index: usize) -> Vec<Fingerprint> {
        sides(span, leaf, index).iter().filter_map(|side| self.sides.get(side)).collect()
    }
}

/// Names an extent's place by the chunk before it, and by the one after. A span's edge stands in.
fn sides(span: u64, leaf: &Leaf, index: usize) -> [u64; 2] {
    let name = |index: usize| leaf.extents.get(index).map_or(span, |other| other.chunk.prefix());
    [name(index.wrapping_sub(1)), !name(index + 1)]
}

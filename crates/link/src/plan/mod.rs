//! Says, from samples of their maps, what each of a transfer's disks should be coded against.

pub mod basis;
mod families;
mod likeness;

use format::{Name, Root};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tree::ChunkSource;

use crate::crew::Crew;
use crate::wire::Disk;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Planned {
    pub disk: Disk,
    /// For a disk with no basis, a clone in the same transfer that is walked just ahead of it.
    pub elder: Option<Root>,
}

impl Planned {
    /// The disk as the walk codes it.
    pub fn walked(self) -> Disk {
        let may_lack_basis = self.elder.is_some();
        Disk { basis: self.disk.basis.or(self.elder), may_lack_basis, ..self.disk }
    }
}

impl From<Disk> for Planned {
    fn from(disk: Disk) -> Planned {
        Planned { disk, elder: None }
    }
}

/// In the order of `disks`, whose pages `source` reads. A page that cannot be read only costs bytes.
pub async fn make(
    crew: &Crew,
    from: &Name,
    source: &dyn ChunkSource,
    mut disks: Vec<Disk>,
) -> Vec<Planned> {
    basis::infer(crew, from, source, &mut disks).await;
    let is_orphan = |disk: &Disk| disk.basis.is_none() && disk.root.level() > 0;
    let sample = async |disk: &Disk| {
        // A clone keeps its size.
        let alike =
            disks.iter().filter(|other| is_orphan(other) && other.root.size == disk.root.size);
        match is_orphan(disk) && alike.count() > 1 {
            true => (disk.root, families::places(source, disk.root).await),
            false => (disk.root, Default::default()),
        }
    };
    let elders =
        families::elders(join_all(Vec::from_iter(disks.iter().map(|disk| sample(disk)))).await);
    disks.iter().zip(elders).map(|(disk, elder)| Planned { disk: *disk, elder }).collect()
}

/// Every disk prefers the same positions, spread evenly. Clones that were sampled in different
/// places would not be seen to share anything.
pub fn at_common_places<T: Clone>(pages: &[(u64, T)], count: usize) -> Vec<(u64, T)> {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut pages = pages.to_vec();
    pages.sort_unstable_by_key(|(position, _)| (position + 1).wrapping_mul(GOLDEN_RATIO));
    pages.truncate(count);
    pages.sort_unstable_by_key(|(position, _)| *position);
    pages
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn clones_that_lack_different_pages_are_sampled_alike() {
        let sample = |held: u64| {
            let pages = (0..1000).filter(|position| position % 10 != held);
            at_common_places(&Vec::from_iter(pages.map(|position| (position, ()))), 20)
        };
        let places = HashSet::<_>::from_iter((0..10).flat_map(sample));
        assert!(places.len() < 26, "ten clones were sampled in {} places", places.len());
        assert!((0..5).all(|fifth| places.iter().any(|(position, ())| position / 200 == fifth)));
    }
}

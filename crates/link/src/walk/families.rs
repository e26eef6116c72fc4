//! Finds the disks of a transfer that are clones of one image, when this site has no such image.
//!
//! Walked side by side, clones would each look up and claim every chunk of that image. So one goes
//! first, and is then the basis of the others.

use std::collections::HashSet;

use format::Root;
use futures::future::join_all;
use tree::ChunkSource;

use crate::survey::basis::{place, sample};
use crate::wire::Disk;

/// A younger disk shares one part in this many of the sampled extents. With less, waiting for the
/// elder would not pay.
const SHARE_MIN: usize = 8;
/// Each disk is compared at this many leaves.
const SAMPLED_LEAVES: usize = 6;

/// A disk, and those that are to be walked after it with it as their basis.
#[derive(Debug, PartialEq)]
pub struct Family {
    pub elder: Root,
    pub younger: Vec<Root>,
}

/// Groups the disks that have no basis by size, which a clone keeps. Returns the others too.
pub fn by_size(disks: &[Disk]) -> (Vec<Vec<Root>>, Vec<Disk>) {
    let (mut orphans, others): (Vec<Disk>, _) =
        disks.iter().partition(|disk| disk.basis.is_none() && disk.root.level() > 0);
    orphans.sort_by_key(|disk| disk.root.size);
    let groups = orphans.chunk_by(|a, b| a.root.size == b.root.size);
    (groups.map(|group| group.iter().map(|disk| disk.root).collect()).collect(), others)
}

/// Puts each root in one family. The first root is the elder of the first family. A root whose
/// leaves cannot be read is alone in its own.
pub async fn find(source: &dyn ChunkSource, roots: &[Root]) -> Vec<Family> {
    if let [elder] = *roots {
        return vec![Family { elder, younger: Vec::new() }];
    }
    let places = roots.iter().map(|root| async {
        let extents = sample(source, *root, SAMPLED_LEAVES).await.unwrap_or_default();
        (*root, extents.iter().map(|(span, extent)| place(*span, extent)).collect())
    });
    group(join_all(Vec::from_iter(places)).await)
}

fn group(samples: Vec<(Root, HashSet<(u64, u64)>)>) -> Vec<Family> {
    let mut families: Vec<(Family, HashSet<(u64, u64)>)> = Vec::new();
    for (root, places) in samples {
        let shared = families
            .iter_mut()
            .map(|(family, elders)| (places.intersection(elders).count(), family));
        match shared.max_by_key(|(count, _)| *count) {
            Some((count, family)) if count * SHARE_MIN > places.len() => family.younger.push(root),
            _ => families.push((Family { elder: root, younger: Vec::new() }, places)),
        }
    }
    families.into_iter().map(|(family, _)| family).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_follows_the_first_that_it_resembles() {
        let root = |size| Root { size, top: None };
        let disk = |n, chunks: std::ops::Range<u64>| (root(n), chunks.map(|c| (0, c)).collect());
        let samples =
            vec![disk(0, 0..80), disk(1, 75..155), disk(2, 5..85), disk(3, 0..0), disk(4, 70..150)];
        let family = |elder, younger: &[u64]| Family {
            elder: root(elder),
            younger: younger.iter().copied().map(root).collect(),
        };
        assert_eq!(group(samples), [family(0, &[2]), family(1, &[4]), family(3, &[])]);
    }
}

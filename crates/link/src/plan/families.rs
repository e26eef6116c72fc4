//! Finds the disks of a transfer that are clones of one image, when this site has no such image.
//!
//! Walked side by side, clones would each look up and claim every chunk of that image. So one goes
//! first, and is then the basis of the others.

use std::collections::HashSet;

use format::Root;
use tree::ChunkSource;

use super::basis::{place, sample};

/// A younger disk shares one part in this many of the sampled extents. With less, waiting for the
/// elder would not pay.
const SHARE_MIN: usize = 8;
/// Each disk is compared at this many leaves.
const SAMPLED_LEAVES: usize = 6;

type Places = HashSet<(u64, u64)>;

pub async fn places(source: &dyn ChunkSource, root: Root) -> Places {
    let extents = sample(source, root, SAMPLED_LEAVES).await.unwrap_or_default();
    extents.iter().map(|(span, extent)| place(*span, extent)).collect()
}

/// For each disk, the earlier one of its size that it most resembles and that follows no other.
pub fn elders(samples: Vec<(Root, Places)>) -> Vec<Option<Root>> {
    let mut elders: Vec<(Root, Places)> = Vec::new();
    let elder_of = |(root, places): (Root, Places)| {
        let alike = elders.iter().filter(|(elder, _)| elder.size == root.size);
        let best = alike.map(|(elder, elders)| (places.intersection(elders).count(), *elder)).max();
        let elder =
            best.filter(|(shared, _)| shared * SHARE_MIN > places.len()).map(|(_, elder)| elder);
        elders.extend((elder.is_none() && !places.is_empty()).then_some((root, places)));
        elder
    };
    samples.into_iter().map(elder_of).collect()
}

#[cfg(test)]
mod tests {
    use format::{Fingerprint, PageRef};

    use super::*;

    #[test]
    fn each_disk_follows_the_first_of_its_size_that_it_resembles() {
        let root = |n: u8| {
            let top = Some(PageRef { page: Fingerprint::of_page(&[n]), blocks: 1 });
            Root::new(u64::from(n / 5), top)
        };
        let chunks = [0..80, 75..155, 5..85, 0..0, 70..150, 0..80];
        let samples =
            (0..).zip(chunks).map(|(n, chunks)| (root(n), chunks.map(|c| (0, c)).collect()));
        assert_eq!(
            elders(samples.collect()),
            [None, None, Some(root(0)), None, Some(root(1)), None]
        );
    }
}

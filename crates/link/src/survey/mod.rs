//! Learns about a map from a sample of it: what it would cost to pull, and what it resembles.

pub mod basis;
mod estimate;
mod likeness;

pub use estimate::{estimate, missing_bytes};

/// Every disk prefers the same positions, spread evenly. Clones that were sampled in different
/// places would not be seen to share anything.
fn at_common_places<T: Clone>(pages: &[(u64, T)], count: usize) -> Vec<(u64, T)> {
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

//! Keeps the clones of a family just behind their elder.

use std::ops::RangeInclusive;

use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use crate::maps::Placed;

/// An elder's batches: the positions of each one's lowest branches, and whether it is sealed.
#[derive(Default)]
pub struct Trail(SetOnce<Vec<(RangeInclusive<u64>, CancellationToken)>>);

fn positions(batch: &[Placed]) -> RangeInclusive<u64> {
    batch[0].0..=batch[batch.len() - 1].0
}

impl Trail {
    /// Returns a token for each of the elder's batches, to be cancelled once that is sealed.
    pub fn lay(&self, batches: &[&[Placed]]) -> Vec<CancellationToken> {
        let sealed = Vec::from_iter(batches.iter().map(|_| CancellationToken::new()));
        _ = self.0.set(batches.iter().copied().map(positions).zip(sealed.clone()).collect());
        sealed
    }

    /// Waits until the elder has its upper branches, and has taken on the lowest ones.
    pub async fn begin(&self) {
        self.0.wait().await;
    }

    /// Waits until the elder is complete where the batch lies.
    pub async fn follow(&self, batch: &[Placed]) {
        let own = positions(batch);
        for (elders, sealed) in self.0.wait().await {
            if elders.start() <= own.end() && own.start() <= elders.end() {
                sealed.cancelled().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use format::{Fingerprint, PageRef};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_clone_waits_only_for_the_part_of_its_elder_where_it_lies() {
        let page = PageRef { page: Fingerprint::of_page(b""), blocks: 1 };
        let (trail, pages) = (Trail::default(), [0, 1, 2, 3, 9].map(|position| (position, page)));
        let may_go = |batch| trail.follow(batch).now_or_never().is_some();
        let batches = [&pages[..1], &pages[1..3], &pages[3..4], &pages[4..]];
        assert_eq!(batches.map(may_go), [false; 4]);
        let sealed = trail.lay(&[&pages[2..4], &pages[..2]]);
        assert_eq!(batches.map(may_go), [false, false, false, true]);
        sealed[0].cancel();
        assert_eq!(batches.map(may_go), [false, false, true, true]);
    }
}

//! Letting go of a launch's disks, by way of its job if that [commits](crate::last_roots) a flock's together.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use disk::{LastRoot, LiveDisk, Receipt};
use futures::future::join_all;
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::{Disks, Vm};
use crate::last_roots::Ending;

/// The job may have died with the roots.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HandIn {
    is_wanted: AtomicBool,
    stored: SetOnce<Vec<LastRoot>>,
    receipts: SetOnce<Vec<Receipt>>,
}

impl Vm {
    /// Ends the launch. Returns once its last roots are stored, or its disks have gone without that.
    pub async fn hand_in(&self) -> Ending {
        self.hand_in.is_wanted.store(true, Relaxed);
        tokio::select! {
            biased;
            is_detached = self.finish() => Ending::Over { is_detached },
            roots = self.hand_in.stored.wait() => Ending::Stored(roots.clone()),
        }
    }

    /// As [`Self::finish`], for a launch that has handed its roots in.
    pub async fn finish_with(&self, receipts: Vec<Receipt>) -> bool {
        let _or_an_earlier_runner_has = self.hand_in.receipts.set(receipts);
        self.finish().await
    }

    /// Ends the launch, and returns whether its disks were detached.
    pub async fn finish(&self) -> bool {
        self.ended.cancel();
        self.done.subscribe().wait_for(Option::is_some).await.is_ok_and(|done| *done == Some(true))
    }

    /// Returns whether every disk was detached.
    pub(super) async fn let_go(&self, disks: &Disks) -> bool {
        let HandIn { is_wanted, stored, receipts } = &self.hand_in;
        let mut disks: Vec<&LiveDisk> = disks.iter().map(|(_, disk)| &**disk).collect();
        let count = disks.len();
        if is_wanted.load(Relaxed) {
            let roots = join_all(Vec::from_iter(disks.iter().map(|disk| disk.store_last()))).await;
            // A fold that has just failed is left to the job's fence.
            let mut results = roots.iter();
            disks.retain(|_| results.next().is_some_and(Result::is_ok));
            let roots = Vec::from_iter(roots.into_iter().flatten().flatten());
            if !roots.is_empty() && stored.set(roots).is_ok() {
                _ = timeout(RECEIPT_PATIENCE, receipts.wait()).await;
            }
        }
        let receipts = receipts.get().map_or(&[][..], Vec::as_slice);
        let mut detaching = Vec::new();
        for disk in disks {
            detaching.push(async move {
                disk.take_receipt(receipts).await || disk.detach().await.is_ok()
            });
        }
        join_all(detaching).await.into_iter().filter(|is_detached| *is_detached).count() == count
    }
}

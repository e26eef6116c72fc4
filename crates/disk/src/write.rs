//! A guest's write, from its request to the journal.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::sync::OwnedSemaphorePermit;

use crate::DiskError;
use crate::entry::Entry;
use crate::live::{Attached, UNFOLDED_BYTES_MAX, cost};

/// Longer writes are split, so that no one entry can exceed the budget or a frame.
const ENTRY_BYTES_MAX: usize = 1 << 20;

impl Attached {
    /// Makes a write visible and hands it to the journal. Returns the position after it.
    pub async fn write(&self, offset: u64, data: Bytes) -> Result<u64, DiskError> {
        let part = |at: usize| {
            let (part, start) =
                (data.slice(at..data.len().min(at + ENTRY_BYTES_MAX)), offset + at as u64);
            self.apply(start..start + part.len() as u64, Some(part))
        };
        if (1..=ENTRY_BYTES_MAX).contains(&data.len()) {
            return part(0).await;
        }
        let parts = Vec::from_iter((0..data.len()).step_by(ENTRY_BYTES_MAX).map(part));
        Ok(try_join_all(parts).await?.into_iter().max().unwrap_or(0))
    }

    /// The same for one entry.
    pub async fn apply(&self, range: Range<u64>, data: Option<Bytes>) -> Result<u64, DiskError> {
        if let Some(error) = self.journal.full() {
            return Err(error);
        }
        let cost = cost(data.as_ref());
        let at_once =
            self.rate().is_none().then(|| self.budget.clone().try_acquire_many_owned(cost));
        let _budget = match at_once {
            Some(Ok(budget)) => Some(budget),
            _ => self.await_budget(cost).boxed().await?,
        };
        loop {
            let released = self.writes_released.notified();
            {
                let mut state = self.state.lock();
                if state.detaching {
                    return Err(self.lease.fenced());
                }
                if state.holds == 0 {
                    let entry = Entry { position: state.end, range, data, named: None, _budget };
                    return Ok(self.append(&mut state, Arc::new(entry)));
                }
            }
            released.await;
        }
    }

    fn rate(&self) -> Option<f64> {
        self.shared
            .budget
            .share()
            .rate((UNFOLDED_BYTES_MAX - self.budget.available_permits()) as u64)
    }

    async fn await_budget(&self, cost: u32) -> Result<Option<OwnedSemaphorePermit>, DiskError> {
        let mut site_full = self.site_full.subscribe();
        let wait = async {
            // Nothing is gained by making the rest last while folds fail.
            let rate = || self.rate().filter(|_| self.site_full.borrow().is_none());
            self.pacer.admit(cost, rate).await;
            tokio::select! {
                biased;
                budget = self.budget.clone().acquire_many_owned(cost) => Ok(budget.ok()),
                Ok(full) = site_full.wait_for(Option::is_some) => {
                    Err(full.clone().expect("it was waited for"))
                }
            }
        };
        crate::metrics::timed("fold", self.shared.catalog.hurried(wait)).await.0
    }
}

//! Which of a host's disks have kept a request waiting. One that is answered in time costs no lock.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use parking_lot::Mutex;

use crate::DiskId;

/// A request that has waited this long has stalled.
pub const STALL_AFTER: Duration = Duration::from_secs(5);

/// How many requests of each disk have stalled, and still wait.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<BTreeMap<DiskId, usize>>);

impl Stalls {
    pub fn disks(&self) -> Vec<DiskId> {
        self.0.lock().keys().cloned().collect()
    }

    pub async fn watch<T>(&self, disk: &str, mut request: Pin<&mut impl Future<Output = T>>) -> T {
        if let Ok(done) = tokio::time::timeout(STALL_AFTER, &mut request).await {
            return done;
        }
        *self.0.lock().entry(disk.into()).or_default() += 1;
        let _counted = Counted(self, disk);
        request.await
    }
}

struct Counted<'a>(&'a Stalls, &'a str);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let Self(Stalls(counts), disk) = *self;
        let mut counts = counts.lock();
        match counts.get_mut(disk) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = counts.remove(disk),
        }
    }
}

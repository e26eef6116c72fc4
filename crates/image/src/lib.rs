//! Flock files and disk images, on the client's side of an import or an export.
//!
//! [`import()`] and [`export()`] are whole commands. [`Import`] offers the steps of the first, so
//! that disks from any [`Source`] can be uploaded by many machines into one snapshot.

mod error;
mod export;
mod flock_file;
mod follow;
mod import;
mod plan;
mod serve;
mod source;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub use api::wire::Uploaded;
pub use error::Error;
pub use export::{ExportOptions, Exported, MISSING_FILE, Missing, export};
pub use flock_file::{DiskEntry, FlockFile, NicEntry, Size, VmEntry};
pub use follow::{Follower, Watched};
pub use import::{Begun, Import, Upload};
pub use plan::{FIRMWARE_VARS, import};
pub use serve::{ServeOptions, Served};
pub use source::{Format, ImageOptions, Source, open, wind_up};

/// How far an import or an export has got, in bytes.
#[derive(Debug, Default)]
pub struct Progress {
    pub total: Counter,
    pub done: Counter,
    /// Compressed chunks that crossed the network.
    pub transferred: Counter,
    /// What the user should know although the import goes on.
    pub notices: parking_lot::Mutex<Vec<String>>,
}

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `work` as a task that ends when the returned future is dropped.
fn spawn<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(work));
    async { task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) }
}

/// Starts `work` on a thread that may block.
fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let task = tokio::task::spawn_blocking(work);
    async { task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) }
}

/// Drops `work` if `interrupted` completes first.
async fn unless<T>(
    interrupted: impl Future<Output = ()>,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::select! {
        outcome = work => outcome,
        () = interrupted => Err(Error::Interrupted),
    }
}

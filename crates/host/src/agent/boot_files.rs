//! Kernels and initrds as local files, fetched once however many VMs boot from them.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use format::Root;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tempfile::TempPath;
use tree::{ChunkSource, ReadError};

use crate::HostError;

const FILES_MAX: usize = 64;
/// A file may have 1 GiB, so only this much of it is in memory at a time.
const PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 3;

#[derive(Debug)]
pub struct Unloaded(io::Error);

impl Unloaded {
    pub fn is_out_of_reach(&self) -> bool {
        let cause = self.0.get_ref().and_then(|cause| cause.downcast_ref());
        matches!(cause, Some(ReadError::Unavailable(_)))
    }
}

impl From<Unloaded> for HostError {
    fn from(Unloaded(error): Unloaded) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(ReadError::NeverArrived(_)) => Self::BootFileHasHoles,
            _ => Self::Unavailable(format!("cannot load a kernel or initrd: {error}")),
        }
    }
}

pub struct BootFiles {
    dir: PathBuf,
    files: Cache<Root, Arc<TempPath>>,
}

impl BootFiles {
    /// Starts empty, since a file left by a crash may be torn.
    pub fn new(dir: PathBuf) -> io::Result<Self> {
        if dir.exists() {
            std::fs::remove_dir_all(&dir)?;
        }
        crate::paths::create_private(&dir)?;
        Ok(Self { dir, files: Cache::new(FILES_MAX) })
    }

    /// The file lasts at least as long as the handle.
    pub async fn get(
        &self,
        source: &dyn ChunkSource,
        blob: Root,
    ) -> Result<Arc<TempPath>, Unloaded> {
        let fetch = async {
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            let read = |start| tree::read(source, blob, start..blob.size.min(start + PART_BYTES));
            let starts = (0..blob.size).step_by(PART_BYTES as usize);
            let mut parts = stream::iter(starts).map(read).buffered(PARTS_AT_ONCE).boxed();
            while let Some(bytes) = parts.try_next().await.map_err(io::Error::other)? {
                let write = move || file.write_all(&bytes).map(|()| file);
                file = tokio::task::spawn_blocking(write).await??;
            }
            Ok(file.into_temp_path().into())
        };
        self.files.get_or_insert_async(&blob, fetch).await.map_err(Unloaded)
    }
}

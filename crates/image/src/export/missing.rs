//! The list of the bytes that a partial export lacks.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use api::wire::{GRANTS_MAX, Grant};
use async_trait::async_trait;
use format::{Chunk, Fingerprint, Page};
use nix::libc;
use parking_lot::Mutex;
use serde::Serialize;
use tempfile::TempPath;
use tree::{ChunkSource, ReadError};

use super::fetch::Fetch;
use super::plan::Planned;
use crate::{Error, blocking};

/// The part of a disk whose mask is in memory at once.
const WINDOW_BYTES: u64 = 16 << 30;

/// Bytes that never arrived. The file has zeros there, which are not the disk's data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Missing {
    /// Relative to the export's folder.
    pub file: PathBuf,
    /// As a guest counts, whatever the file's format.
    pub offset: u64,
    pub length: u64,
}

/// Also clears those bytes in the raw `files` that have been written for the plan, since a map can keep
/// data under its holes.
pub async fn list(
    fetch: &Fetch,
    planned: &[Planned],
    files: &[TempPath],
) -> Result<Vec<Missing>, Error> {
    let mut all = Vec::new();
    for (Planned { path, root, .. }, file) in planned.iter().zip(files) {
        if root.holes.is_none() {
            continue;
        }
        let mask = Mask { fetch, grants: fetch.tops().clone().into(), failure: None.into() };
        let explain = |error: ReadError| {
            mask.failure.lock().take().unwrap_or(Error::Damaged(error.to_string()))
        };
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for start in (0..root.size).step_by(WINDOW_BYTES as usize) {
            let window = start..root.size.min(start + WINDOW_BYTES);
            let holes =
                Vec::from_iter(tree::holes::missing(&mask, *root, window).await.map_err(explain)?);
            let kept = tree::extents(&mask, *root, &holes).await.map_err(explain)?;
            let (file, kept) =
                (file.to_path_buf(), kept.into_iter().map(|it| (it.offset, it.length)));
            blocking(move || clear(&file, kept)).await.map_err(Error::writing(path.display()))?;
            ranges.extend(holes);
        }
        all.extend(ranges.chunk_by(|a, b| a.end == b.start).map(|run| Missing {
            file: path.clone(),
            offset: run[0].start,
            length: run[run.len() - 1].end - run[0].start,
        }));
    }
    Ok(all)
}

fn clear(path: &Path, mut parts: impl Iterator<Item = (u64, usize)>) -> io::Result<()> {
    let file = File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    parts.try_for_each(|(offset, length)| file.write_all_at(&vec![0; length], offset))?;
    file.sync_all()
}

/// Reads a map from the top down, keeping the grants that each page brings.
struct Mask<'a> {
    fetch: &'a Fetch,
    grants: Mutex<HashMap<Fingerprint, Grant>>,
    failure: Mutex<Option<Error>>,
}

#[async_trait]
impl ChunkSource for Mask<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let mut chunks = Vec::new();
        for ids in ids.chunks(GRANTS_MAX) {
            let grant = |id| self.grants.lock().get(id).copied().ok_or(ReadError::Malformed(*id));
            let grants = ids.iter().map(grant).collect::<Result<Vec<_>, _>>()?;
            let granted = self.fetch.read(&grants).await.map_err(|error| {
                ReadError::Unavailable(self.failure.lock().insert(error).to_string())
            })?;
            for (id, granted) in ids.iter().zip(granted) {
                let chunk = granted.packed.open(*id).map_err(|_| ReadError::Missing(*id))?;
                if id.is_page() {
                    let below = Page::decode(&chunk)?.children().into_iter().zip(granted.children);
                    self.grants.lock().extend(below.map(|(id, mac)| (id, Grant { id, mac })));
                }
                chunks.push(chunk);
            }
        }
        Ok(chunks)
    }
}

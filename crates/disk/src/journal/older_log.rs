//! Which segments of releases up to 0.9.0 need the flush log. Their marks do not say, so two files
//! beside the log do.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::file::sync_parent;

pub(super) struct OlderLog {
    is_marked: bool,
    /// The only segments that can still need it. `None` if there is no such list, or it is torn.
    unspent: Option<HashSet<u64>>,
}

impl OlderLog {
    pub fn read(log: &Path) -> Self {
        let unspent = fs::read(spent_path(log)).ok().and_then(|bytes| {
            let (ids, sum) = bytes.split_last_chunk()?;
            let is_sound = u64::from_le_bytes(*sum) == xxh3_64(ids);
            is_sound.then(|| ids.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
        });
        Self { is_marked: marker_path(log).exists(), unspent }
    }

    /// If so, a log that is not there has been lost.
    pub fn was_in_use(&self) -> bool {
        self.is_marked || self.unspent.as_ref().is_some_and(|it| !it.is_empty())
    }

    pub fn may_be_needed_by(&self, segment: u64) -> bool {
        self.unspent.as_ref().is_none_or(|it| it.contains(&segment))
    }

    /// Records that no segment but these needs the log, so that damage to it or to a later one costs no other.
    pub fn keep_only_for(log: &Path, segments: HashSet<u64>) -> io::Result<()> {
        let Self { is_marked, unspent } = Self::read(log);
        // A power cut may tear it, so a list is replaced only by the empty one.
        if unspent.is_none_or(|listed| segments.is_empty() && !listed.is_empty()) {
            let mut bytes = Vec::from_iter(segments.iter().flat_map(|id| id.to_le_bytes()));
            bytes.extend(xxh3_64(&bytes).to_le_bytes());
            let mut file = File::create(spent_path(log))?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            sync_parent(log)?;
        }
        if is_marked && segments.is_empty() {
            fs::remove_file(marker_path(log))?;
            sync_parent(log)?;
        }
        Ok(())
    }
}

fn spent_path(log: &Path) -> PathBuf {
    log.with_added_extension("spent")
}

/// An empty file that was there while the log could hold the only copy of a flush.
fn marker_path(log: &Path) -> PathBuf {
    log.with_extension("logged")
}

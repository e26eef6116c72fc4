//! How much room is left, and the slack that new chunks may not use.

use std::fs::{self, File};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::pack::{Place, Position};
use crate::record::Kind;
use crate::{Error, Result};

/// A file of this size is given up when something else has filled the disk to the last byte, so
/// that marks and deletions can still be written.
const BALLAST_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub chunks: u64,
    /// The records of those chunks.
    pub live_bytes: u64,
    /// The packs, with what compaction has yet to remove, and the index.
    pub disk_bytes: u64,
    pub index_bytes: u64,
    /// The configured capacity, or else the file system's size.
    pub capacity_bytes: u64,
    /// Room for new chunks, with the slack left out.
    pub free_bytes: u64,
    /// The largest chunk no longer fits.
    pub full: bool,
}

impl Usage {
    /// Disks take equal shares, so the one with the least room bounds them all.
    pub(crate) fn across(disks: impl Iterator<Item = Self>) -> Self {
        let disks = disks.collect_vec();
        let sum = |field: fn(&Self) -> u64| disks.iter().map(field).sum();
        let least = |field: fn(&Self) -> u64| disks.iter().map(field).min().unwrap_or(0);
        Self {
            chunks: sum(|disk| disk.chunks),
            live_bytes: sum(|disk| disk.live_bytes),
            disk_bytes: sum(|disk| disk.disk_bytes),
            index_bytes: sum(|disk| disk.index_bytes),
            capacity_bytes: least(|disk| disk.capacity_bytes) * disks.len() as u64,
            free_bytes: least(|disk| disk.free_bytes) * disks.len() as u64,
            full: disks.iter().any(|disk| disk.full),
        }
    }
}

pub struct Space {
    /// `u64::MAX` for the whole file system.
    configured_bytes: u64,
    /// A pack is closed at this length: small enough to compact inside the slack.
    pub pack_bytes: u32,
    /// What journals take of the same file system.
    pub journal_bytes: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    /// The most that the file system has had available since the store was opened.
    most_available: AtomicU64,
}

/// The room kept for write journals, the catalog, marks and compaction.
pub fn slack(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 100).max((capacity_bytes / 8).min(2 << 30))
}

impl Space {
    pub fn new(dir: &Path, configured_bytes: Option<u64>) -> Result<Self> {
        let stat = rustix::fs::statvfs(dir).map_err(std::io::Error::from)?;
        let configured_bytes = configured_bytes.unwrap_or(u64::MAX);
        let capacity_bytes = configured_bytes.min(stat.f_blocks * stat.f_frsize);
        let pack_bytes = (slack(capacity_bytes) / 4).clamp(64 << 10, 256 << 20) as u32;
        let (journal_bytes, most_available) = Default::default();
        Ok(Self { configured_bytes, pack_bytes, journal_bytes, most_available })
    }
}

impl Node {
    /// Its size, which may grow while the node runs, and what is available. Both are zero if it
    /// cannot say, which refuses writes.
    fn file_system_bytes(&self) -> (u64, u64) {
        let stat = rustix::fs::statvfs(&self.dir);
        stat.map_or((0, 0), |stat| (stat.f_blocks * stat.f_frsize, stat.f_bavail * stat.f_frsize))
    }

    fn available_bytes(&self) -> u64 {
        self.file_system_bytes().1
    }

    pub fn free_bytes(&self) -> u64 {
        let (size, available) = self.file_system_bytes();
        let capacity_bytes = self.space.configured_bytes.min(size);
        let used = self.packs.total_bytes() + self.index.disk_bytes();
        let within_capacity = capacity_bytes.saturating_sub(slack(capacity_bytes) + used);
        // Journals stop at half of the slack, which leaves a quarter for the folds that free them.
        let journal_bytes = self.space.journal_bytes.get().map_or(0, |bytes| bytes());
        // Release 0.8.0 let them go on to the last byte. Folds then get half of whatever there is.
        let most = self.space.most_available.fetch_max(available, Relaxed).max(available);
        let kept = match slack(size).checked_sub(journal_bytes) {
            Some(left) => left.max(slack(size) / 4),
            None => (slack(size) / 4).min(most / 2),
        };
        within_capacity.min(available.saturating_sub(kept))
    }

    pub fn usage(&self) -> Usage {
        let total = self.ledger.lock().total;
        let (index_bytes, free_bytes) = (self.index.disk_bytes(), self.free_bytes());
        Usage {
            chunks: total.chunks,
            live_bytes: total.bytes,
            disk_bytes: self.packs.total_bytes() + index_bytes,
            index_bytes,
            capacity_bytes: self.space.configured_bytes.min(self.file_system_bytes().0),
            free_bytes,
            full: free_bytes < format::CHUNK_BYTES_MAX as u64,
        }
    }

    /// Repeats `step` for as long as it runs out of room and more can be made.
    pub fn making_room(&self, mut step: impl FnMut() -> Result<()>) -> Result<()> {
        loop {
            match step() {
                Err(Error::Full) if self.punch_out_dead_chunks()? => {}
                other => return other,
            }
        }
    }

    /// Frees space without needing any first, which compaction cannot. Says whether it found some.
    fn punch_out_dead_chunks(&self) -> Result<bool> {
        // Records past this may be written and not yet in the index, and so look dead.
        let end = (self.writers.lock(), self.log.end()).1;
        // So do those in a gap.
        let (mut packs, with_gaps) = (self.packs.numbers(), self.gaps.packs());
        packs.retain(|pack| !with_gaps.contains(pack));
        packs.sort_by_cached_key(|&pack| {
            i64::from(self.ledger.lock().live_bytes(pack)) - i64::from(self.packs.bytes(pack))
        });
        let mut punched_bytes = 0;
        for pack in packs {
            let mut dead = Vec::new();
            self.packs.scan(Position { pack, offset: 0 }, |records| {
                for &(record, place) in records.iter().filter(|(r, _)| r.kind == Kind::Chunk) {
                    let live = self.index.get(record.entry.id)?.is_some_and(|s| s.place == place);
                    dead.extend(
                        (!live && Position { pack, offset: place.offset } < end).then_some(place),
                    );
                }
                Ok(())
            })?;
            // The records that made them dead must outlast a power cut.
            self.log.sync()?;
            let joined = dead.into_iter().coalesce(|a, b| match a.offset + a.bytes == b.offset {
                true => Ok(Place { bytes: a.bytes + b.bytes, ..a }),
                false => Err((a, b)),
            });
            for place in joined {
                self.packs.punch(place)?;
                punched_bytes += u64::from(place.bytes);
            }
            let nothing_dead = self.packs.bytes(pack) < self.ledger.lock().live_bytes(pack) + 4096;
            if punched_bytes > 4 * u64::from(self.space.pack_bytes) || nothing_dead {
                break;
            }
        }
        Ok(punched_bytes > 0)
    }

    /// Gives the ballast up if the disk is at its last bytes, and takes it back once there is room.
    pub fn adjust_ballast(&self) {
        let (path, available) = (self.dir.join("ballast"), self.available_bytes());
        let result = match path.exists() {
            true if available < BALLAST_BYTES => fs::remove_file(path),
            false if available > 4 * BALLAST_BYTES => File::create(path).and_then(|file| {
                Ok(rustix::fs::fallocate(
                    file,
                    rustix::fs::FallocateFlags::empty(),
                    0,
                    BALLAST_BYTES,
                )?)
            }),
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "could not adjust the ballast file");
        }
    }
}

//! Chooses other disks that both sites hold, in which the source then [looks](crate::source) for a new disk's blocks.

use std::sync::Arc;
use std::time::Duration;

use format::{Name, Root};
use quick_cache::sync::Cache;

use crate::crew::Crew;
use crate::plan::basis::shared;
use crate::wire::{Disk, LENDERS_MAX};

const DISKS_MAX: usize = 4096;
/// The source is asked about this many.
const CANDIDATES_MAX: usize = 16;
/// Less is not worth a round trip, or a search.
pub const BYTES_MIN: u64 = 1 << 20;
/// The choice reads the catalog, which a transfer can do without.
const CHOICE_TIME_MAX: Duration = Duration::from_secs(10);

/// By job and disk.
pub struct Lenders(Cache<(u64, Root), Arc<[Root]>>);

impl Default for Lenders {
    fn default() -> Self {
        Lenders(Cache::new(DISKS_MAX))
    }
}

impl Lenders {
    /// Takes those nearest in size, and among equals the likeliest bases.
    pub async fn choose(&self, crew: &Crew, from: &Name, job: u64, Disk { root, basis, .. }: Disk) {
        let choose = async {
            let is_other = |other: &Root| *other != root && Some(*other) != basis;
            let mut roots = crew.pinned.get(&crew.site).await.to_vec();
            roots.retain(|other| is_other(other) && other.data_bytes() >= BYTES_MIN);
            roots.sort_by_key(|other| other.size.abs_diff(root.size));
            roots.truncate(CANDIDATES_MAX);
            shared(crew, from, roots).await.into_iter().take(LENDERS_MAX).collect()
        };
        let chosen = async {
            Ok::<_, ()>(tokio::time::timeout(CHOICE_TIME_MAX, choose).await.unwrap_or_default())
        };
        _ = self.0.get_or_insert_async(&(job, root), chosen).await;
    }

    /// None until they have been chosen.
    pub fn of(&self, job: u64, root: Root) -> Vec<Root> {
        self.0.get(&(job, root)).unwrap_or_default().to_vec()
    }
}

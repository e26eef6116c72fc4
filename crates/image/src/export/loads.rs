//! Sorts the chunks that an export needs into loads, each of which fills one buffer.
//!
//! Clones hold the same files at nearly the same offsets, so the latest loads are kept for the
//! rows that follow.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use api::wire::Grant;
use bytes::Bytes;
use format::{BLOCK_BYTES, Corrupt, Fingerprint, Packed, SPAN_BLOCKS, bundle};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use super::buffer::Buffer;

const KEPT_MAX: usize = 16;
/// Loads for the rows in progress. A row that needs more has them to itself.
const WORKING_MAX: usize = 24;
/// Of up to 36 KiB each.
const BUNDLES_MAX: usize = 4096;

pub type Chunks = HashMap<Fingerprint, Bytes>;

#[derive(Default)]
pub struct Load {
    pub grants: Vec<Grant>,
    /// One for each grant: the chunk's length, as its page gives it.
    blocks: Vec<u8>,
    /// Filled by the first row that gets to it.
    pub chunks: OnceCell<Chunks>,
    _room: Option<OwnedSemaphorePermit>,
}

impl Load {
    /// Verifies the answers to [`Self::grants`].
    pub fn open(&self, packed: &[Packed]) -> Result<Chunks, Corrupt> {
        let (mut buffer, mut end, mut places) = (Buffer::take(), 0, Vec::new());
        for ((grant, &blocks), packed) in self.grants.iter().zip(&self.blocks).zip(packed) {
            let room = &mut buffer[end..][..usize::from(blocks) * BLOCK_BYTES];
            let start = end;
            end += packed.open_into(grant.id, room)?;
            places.push((grant.id, start..end));
        }
        let bytes = buffer.freeze(end);
        Ok(places.into_iter().map(|(id, place)| (id, bytes.slice(place))).collect())
    }
}

/// The latest bundles as they came, since one may serve rows that are far apart.
#[derive(Default)]
pub struct Bundles {
    packed: HashMap<Fingerprint, Packed>,
    /// Oldest first.
    ids: VecDeque<Fingerprint>,
}

impl Bundles {
    pub fn get(&self, id: Fingerprint) -> Option<Packed> {
        self.packed.get(&id).cloned()
    }

    /// Keeps a verified chunk if it is a bundle.
    pub fn offer(&mut self, id: Fingerprint, bytes: &Bytes, packed: &Packed) {
        if !self.packed.contains_key(&id) && bundle::untie(bytes).is_some() {
            // A slice would keep its whole reply alive.
            self.packed.insert(id, Bytes::copy_from_slice(packed.bytes()).into());
            self.ids.push_back(id);
            for oldest in self.ids.drain(..self.ids.len().saturating_sub(BUNDLES_MAX)) {
                self.packed.remove(&oldest);
            }
        }
    }
}

pub struct Loads {
    room: Arc<Semaphore>,
    /// Oldest first.
    kept: VecDeque<Arc<Load>>,
    holders: HashMap<Fingerprint, Arc<Load>>,
}

impl Default for Loads {
    fn default() -> Self {
        let room = Arc::new(Semaphore::new(KEPT_MAX + WORKING_MAX));
        Self { room, kept: VecDeque::new(), holders: HashMap::new() }
    }
}

impl Loads {
    /// The loads that hold these chunks, each given with its blocks. Waits until earlier rows have
    /// let go of enough memory for the new ones.
    pub async fn cover(&mut self, chunks: Vec<(Grant, u8)>) -> Vec<Arc<Load>> {
        let (mut seen, mut loads) = (HashSet::new(), Vec::<Arc<Load>>::new());
        let (mut new, mut blocks_left) = (Vec::<Load>::new(), 0);
        for (grant, blocks) in chunks.into_iter().filter(|(grant, _)| seen.insert(grant.id)) {
            if let Some(holder) = self.holders.get(&grant.id) {
                if !loads.iter().any(|load| Arc::ptr_eq(load, holder)) {
                    loads.push(holder.clone());
                }
                continue;
            }
            if usize::from(blocks) > blocks_left {
                new.push(Load::default());
                blocks_left = SPAN_BLOCKS;
            }
            blocks_left -= usize::from(blocks);
            let load = new.last_mut().expect("a chunk has at least one block");
            load.grants.push(grant);
            load.blocks.push(blocks);
        }
        let room = self.room.clone().acquire_many_owned(new.len().min(WORKING_MAX) as u32);
        let mut room = room.await.expect("it is never closed");
        for load in new {
            let load = Arc::new(Load { _room: room.split(1), ..load });
            self.keep(&load);
            loads.push(load);
        }
        loads
    }

    fn keep(&mut self, load: &Arc<Load>) {
        self.holders.extend(load.grants.iter().map(|grant| (grant.id, load.clone())));
        self.kept.push_back(load.clone());
        for oldest in self.kept.drain(..self.kept.len().saturating_sub(KEPT_MAX)) {
            oldest.grants.iter().for_each(|grant| _ = self.holders.remove(&grant.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Chunks of which 32 fill a load.
    fn cover(loads: &mut Loads, numbers: std::ops::Range<usize>) -> Option<Vec<Arc<Load>>> {
        let grant = |n: usize| Grant { id: Fingerprint::of_data(&n.to_le_bytes()), mac: [0; 16] };
        let covered =
            loads.cover(numbers.clone().map(|n| (grant(n), 32)).collect()).now_or_never()?;
        let held = HashSet::<_>::from_iter(covered.iter().flat_map(|l| &l.grants).map(|g| g.id));
        assert!(numbers.map(grant).all(|grant| held.contains(&grant.id)));
        Some(covered)
    }

    #[test]
    fn a_row_shares_recent_loads_and_waits_only_for_rows_that_are_in_progress() {
        let loads = &mut Loads::default();
        let (first, second) = (cover(loads, 0..40).unwrap(), cover(loads, 35..50).unwrap());
        assert!(Arc::ptr_eq(&first[1], &second[0]));
        assert_eq!(second.iter().map(|load| load.grants.len()).collect::<Vec<_>>(), [8, 10]);

        let huge = cover(loads, 0..10_000).unwrap();
        assert!(cover(loads, 10_000..20_000).is_none(), "memory is not bounded");
        drop((first, second, huge));
        for row in 1..5 {
            assert!(cover(loads, row * 10_000..(row + 1) * 10_000).is_some(), "it would hang");
        }
        assert_eq!(loads.kept.len(), KEPT_MAX);
        assert!(loads.holders.len() <= KEPT_MAX * 32);
    }
}

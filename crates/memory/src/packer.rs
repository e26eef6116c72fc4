//! Chooses the form in which each page crosses.
//!
//! A page is referred to only the first time that it is read. One that comes again is being written,
//! so it is kept, and after that crosses as a delta.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::unsync::Cache;

use crate::batch::Content;
use crate::{Batch, PAGE_BYTES, Receipt, Record, Reference, Served, delta, key};

/// The pages that a batch carries or refers to. Each batch is compressed alone.
const BATCH_BYTES: usize = 2 << 20;
const BATCH_ENTRIES_MAX: usize = 1 << 16;
/// Pages that are kept for deltas take at most this part of the guest's memory.
const KEPT_SHARE: u64 = 8;

/// The keys of the pages that have been sent whole to one host, by any guest of the flock.
pub struct Siblings(quick_cache::sync::Cache<u64, ()>);

impl Siblings {
    /// How many such pages the destination keeps: 1 GiB.
    pub const PAGES_MAX: usize = 1 << 18;
}

impl Default for Siblings {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(Self::PAGES_MAX))
    }
}

/// The pages behind one batch's references, kept until its receipt.
#[derive(Default)]
pub struct Referred(Vec<(u64, Bytes)>);

impl Referred {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// How many pages have been sent in each form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub zero: u64,
    pub on_disk: u64,
    pub of_sibling: u64,
    pub whole: u64,
    pub delta: u64,
    /// Referred to in vain, and so counted as whole too.
    pub lacking: u64,
}

pub struct Packer {
    pub tally: Tally,
    served: Arc<Served>,
    siblings: Arc<Siblings>,
    /// For each page, how often it has been read: never, once or more.
    reads: Vec<u8>,
    /// Pages as the destination will have them once it has loaded every batch so far.
    kept: Cache<u64, Box<[u8]>>,
    batch: Batch,
    referred: Referred,
    previous_page: u64,
    batch_bytes: usize,
}

impl Packer {
    pub fn new(served: Arc<Served>, siblings: Arc<Siblings>) -> Self {
        Self {
            tally: Tally::default(),
            served,
            siblings,
            reads: Vec::new(),
            kept: Cache::new(0),
            batch: Batch::default(),
            referred: Referred::default(),
            previous_page: 0,
            batch_bytes: 0,
        }
    }

    pub fn add(&mut self, record: Record) {
        match record {
            Record::Layout(layout) => {
                self.reads = vec![0; layout.pages() as usize];
                self.kept = Cache::new((layout.pages() / KEPT_SHARE) as usize);
                self.batch.layout = Some(layout);
            }
            Record::Zero(number) => {
                self.count_read(number);
                self.kept.remove(&number);
                self.push(number, Content::Zero);
            }
            Record::Page(number, page) if self.count_read(number) => self.add_first(number, page),
            Record::Page(number, page) => self.add_changed(number, page),
        }
    }

    /// Takes a batch's receipt, and adds again what the destination lacks or has wrong.
    pub fn make_up(&mut self, Referred(referred): Referred, receipt: &Receipt) {
        let is_lacking = |position: &u32| receipt.lacking.binary_search(position).is_ok();
        let mut proof = blake3::Hasher::new();
        for (_, (_, page)) in (0..).zip(&referred).filter(|(position, _)| !is_lacking(position)) {
            proof.update(page);
        }
        let is_proved = proof.finalize() == receipt.proof;
        for (position, (number, page)) in (0..).zip(referred) {
            // A page that has been read again has also been sent again, and whole.
            if (is_lacking(&position) || !is_proved) && self.reads[number as usize] == 1 {
                self.siblings.0.insert(key(&page), ());
                self.tally.lacking += 1;
                self.push(number, Content::Whole(page));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batch.entries.is_empty() && self.batch.layout.is_none()
    }

    pub fn is_full(&self) -> bool {
        self.batch_bytes >= BATCH_BYTES || self.batch.entries.len() >= BATCH_ENTRIES_MAX
    }

    /// Roughly the memory that the next batch holds.
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes + self.batch.entries.len() * size_of::<(i64, Content)>()
    }

    /// Ends a batch. The last one carries the `devices`, and must follow every [`Self::make_up`].
    pub fn take(&mut self, devices: Option<Bytes>) -> (Batch, Referred) {
        (self.previous_page, self.batch_bytes) = (0, 0);
        (Batch { devices, ..std::mem::take(&mut self.batch) }, std::mem::take(&mut self.referred))
    }

    /// Returns whether this is the first.
    fn count_read(&mut self, number: u64) -> bool {
        let reads = &mut self.reads[number as usize];
        *reads = (*reads + 1).min(2);
        *reads == 1
    }

    fn add_first(&mut self, number: u64, page: Bytes) {
        let key = key(&page);
        let reference = match self.served.find(key) {
            Some(place) => Reference::on_disk(place, key),
            None if self.siblings.0.get(&key).is_some() => Reference::Sibling(key.to_le_bytes()),
            None => {
                self.siblings.0.insert(key, ());
                return self.push(number, Content::Whole(page));
            }
        };
        self.referred.0.push((number, page));
        self.push(number, Content::Elsewhere(reference));
    }

    fn add_changed(&mut self, number: u64, page: Bytes) {
        let delta = self.kept.get(&number).and_then(|old| delta::between(old, &page));
        self.kept.insert(number, page[..].into());
        match delta {
            Some(delta) if delta.is_empty() => {}
            Some(delta) => self.push(number, Content::Delta(delta.into())),
            None => self.push(number, Content::Whole(page)),
        }
    }

    fn push(&mut self, number: u64, content: Content) {
        let (count, bytes) = match &content {
            Content::Zero => (&mut self.tally.zero, 0),
            Content::Delta(delta) => (&mut self.tally.delta, delta.len()),
            Content::Whole(_) => (&mut self.tally.whole, PAGE_BYTES),
            Content::Elsewhere(Reference::Disk { .. }) => (&mut self.tally.on_disk, PAGE_BYTES),
            Content::Elsewhere(Reference::Sibling(_)) => (&mut self.tally.of_sibling, PAGE_BYTES),
        };
        *count += 1;
        self.batch_bytes += bytes;
        let previous = std::mem::replace(&mut self.previous_page, number);
        self.batch.entries.push((number.wrapping_sub(previous).cast_signed(), content));
    }
}

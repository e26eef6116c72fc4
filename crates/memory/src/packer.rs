//! Chooses the form in which each page crosses.
//!
//! A page is referred to only the first time that it is read. One that comes again is being written,
//! so it is kept, and after that crosses as a delta.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::unsync::Cache;

use crate::batch::Content;
use crate::draft::First;
use crate::{Draft, Lacking, PAGE_BYTES, Record, Reference, Served, delta, key};

/// The pages that a batch carries or refers to. Each batch is compressed alone.
const BATCH_BYTES: usize = 2 << 20;
const BATCH_ENTRIES_MAX: usize = 1 << 16;
/// Pages that are kept for deltas take at most this part of the guest's memory.
const KEPT_SHARE: u64 = 8;

/// How many pages have been sent in each form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub zero: u64,
    pub on_disk: u64,
    /// Or as a reference to a sibling's.
    pub whole: u64,
    pub delta: u64,
    /// Referred to in vain, and so counted twice.
    pub lacking: u64,
}

pub struct Packer {
    pub tally: Tally,
    served: Arc<Served>,
    /// For each page, how often it has been read: never, once or more.
    reads: Vec<u8>,
    /// Pages as the destination will have them once it has loaded every batch so far.
    kept: Cache<u64, Box<[u8]>>,
    draft: Draft,
    previous_page: u64,
    batch_bytes: usize,
}

impl Packer {
    pub fn new(served: Arc<Served>) -> Self {
        let (tally, reads, draft, previous_page, batch_bytes) = Default::default();
        Self { tally, served, reads, kept: Cache::new(0), draft, previous_page, batch_bytes }
    }

    pub fn add(&mut self, record: Record) {
        match record {
            Record::Layout(layout) => {
                self.reads = vec![0; layout.pages() as usize];
                self.kept = Cache::new((layout.pages() / KEPT_SHARE) as usize);
                self.draft.batch.layout = Some(layout);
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

    pub fn make_up(&mut self, Lacking(lacking): Lacking) {
        for First { number, page, .. } in lacking {
            // A page that has been read again has also been sent again, and whole.
            if self.reads[number as usize] == 1 {
                self.tally.lacking += 1;
                self.draft.batch.follows = true;
                self.push(number, Content::Whole(page));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.draft.batch.entries.is_empty() && self.draft.batch.layout.is_none()
    }

    pub fn is_full(&self) -> bool {
        self.batch_bytes >= BATCH_BYTES || self.draft.batch.entries.len() >= BATCH_ENTRIES_MAX
    }

    /// Roughly the memory that the next batch holds.
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes + self.draft.batch.entries.len() * size_of::<(i64, Content)>()
    }

    /// Ends a batch. The last one carries the `devices`, and must follow every [`Self::make_up`].
    pub fn take(&mut self, devices: Option<Bytes>) -> Draft {
        self.draft.batch.follows |= devices.is_some();
        (self.previous_page, self.batch_bytes, self.draft.batch.devices) = (0, 0, devices);
        std::mem::take(&mut self.draft)
    }

    /// Returns whether this is the first.
    fn count_read(&mut self, number: u64) -> bool {
        let reads = &mut self.reads[number as usize];
        *reads = (*reads + 1).min(2);
        self.draft.batch.follows |= *reads > 1;
        *reads == 1
    }

    fn add_first(&mut self, number: u64, page: Bytes) {
        let key = key(&page);
        let content = match self.served.find(key) {
            Some(place) => Content::Elsewhere(Reference::on_disk(place, key), None),
            None => Content::Whole(page.clone()),
        };
        let (entry, marks) = (self.draft.batch.entries.len(), Default::default());
        self.draft.firsts.push(First { entry, number, key, marks, page });
        self.push(number, content);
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
            Content::Elsewhere(..) => (&mut self.tally.on_disk, PAGE_BYTES),
        };
        *count += 1;
        self.batch_bytes += bytes;
        let previous = std::mem::replace(&mut self.previous_page, number);
        self.draft.batch.entries.push((number.wrapping_sub(previous).cast_signed(), content));
    }
}

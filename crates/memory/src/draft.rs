//! A batch whose new pages may yet turn out to have been sent by a sibling.

use bytes::Bytes;

use crate::batch::Content;
use crate::{Batch, Reference};

#[derive(Default)]
pub struct Draft {
    pub(crate) batch: Batch,
    /// The pages that were read for the first time, in the order of their entries.
    pub(crate) firsts: Vec<First>,
}

pub(crate) struct First {
    pub entry: usize,
    pub number: u64,
    pub key: u64,
    pub page: Bytes,
}

/// The pages behind one batch's references, kept until its receipt.
pub struct Referred(pub(crate) Vec<First>);

impl Draft {
    /// Whether its receipt can ask for pages again.
    pub fn may_refer(&self) -> bool {
        !self.firsts.is_empty()
    }

    /// The keys of the new pages that are on no disk.
    pub fn keys(&self) -> Vec<u64> {
        let is_whole =
            |first: &&First| matches!(self.batch.entries[first.entry].1, Content::Whole(_));
        self.firsts.iter().filter(is_whole).map(|first| first.key).collect()
    }

    /// `holders` has, for each of [`Self::keys`], the host that such a page has been sent to already.
    pub fn finish(mut self, holders: Vec<Option<u16>>) -> (Batch, Referred) {
        let mut holders = holders.into_iter();
        self.firsts.retain(|first| {
            let content = &mut self.batch.entries[first.entry].1;
            if matches!(content, Content::Whole(_)) {
                let Some(holder) = holders.next().flatten() else { return false };
                let key = first.key.to_le_bytes();
                *content = Content::Elsewhere(Reference::Sibling { holder, key });
            }
            true
        });
        (self.batch, Referred(self.firsts))
    }
}

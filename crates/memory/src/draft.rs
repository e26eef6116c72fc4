//! A batch whose new pages may yet turn out to have been sent by a sibling.

use bytes::Bytes;

use crate::batch::{Content, proof};
use crate::likeness::{self, Marks};
use crate::{Batch, Likeness, Receipt, Reference};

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
    pub marks: Marks,
    pub page: Bytes,
}

/// The pages behind one batch's references, kept until its receipt.
pub struct Referred(Vec<First>);

/// The pages that a batch referred to in vain.
pub struct Lacking(pub(crate) Vec<First>);

impl Referred {
    /// What the destination lacks or has wrong, by the batch's receipt.
    pub fn check(self, receipt: &Receipt) -> Lacking {
        let is_lacking = |position: &u32| receipt.lacking.binary_search(position).is_ok();
        let found = (0..).zip(&self.0).filter(|(position, _)| !is_lacking(position));
        let is_proved = proof(found.map(|(_, first)| &first.page)) == receipt.proof;
        let again = (0..).zip(self.0).filter(|(position, _)| !is_proved || is_lacking(position));
        Lacking(again.map(|(_, first)| first).collect())
    }
}

impl Draft {
    /// Whether its receipt can ask for pages again.
    pub fn may_refer(&self) -> bool {
        !self.firsts.is_empty()
    }

    /// Refers to the like pages that this host has sent. Returns the keys of the new pages that are left.
    pub fn liken(&mut self, sent: &Likeness) -> Vec<u64> {
        let mut keys = Vec::new();
        for first in &mut self.firsts {
            let content = &mut self.batch.entries[first.entry].1;
            if matches!(content, Content::Whole(_)) {
                first.marks = likeness::marks(&first.page);
                match sent.find(first.marks, &first.page) {
                    Some((like, difference)) => *content = Content::Elsewhere(like, difference),
                    None => keys.push(first.key),
                }
            }
        }
        keys
    }

    /// The batch goes to host number `to`. `holders` has, for each key from [`Self::liken`], the host
    /// that such a page has been sent to already.
    pub fn finish(
        mut self,
        to: u16,
        holders: Vec<Option<u16>>,
        sent: &Likeness,
    ) -> (Batch, Referred) {
        let mut holders = holders.into_iter();
        self.firsts.retain(|first| {
            let content = &mut self.batch.entries[first.entry].1;
            if matches!(content, Content::Whole(_)) {
                let (holder, key) = (holders.next().flatten(), first.key.to_le_bytes());
                let reference = Reference::Sibling { holder: holder.unwrap_or(to), key };
                sent.insert(first.marks, &first.page, reference);
                if holder.is_none() {
                    return false;
                }
                *content = Content::Elsewhere(reference, None);
            }
            true
        });
        (self.batch, Referred(self.firsts))
    }
}

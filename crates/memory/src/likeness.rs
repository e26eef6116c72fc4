//! Finds, among the pages that one host has sent, one that is nearly equal to a new page.
//!
//! Guests of one image have the same kernel and libraries at other addresses, so their pages differ
//! only in pointers. A page's mark is the greatest hash among its 32-byte slots, which such pages
//! mostly share. The difference is taken by subtraction, so a moved pointer always gives the same word.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::Cache;

use crate::{PAGE_BYTES, Reference};

/// One for each half of a page.
pub(crate) type Marks = [u64; 2];

/// Keeps 512 MiB of pages.
const MARKS_MAX: usize = 1 << 18;
const SLOT_WORDS: usize = 4;

struct Sent {
    reference: Reference,
    page: Box<[u8]>,
}

pub struct Likeness(Cache<u64, Arc<Sent>>);

impl Default for Likeness {
    fn default() -> Self {
        Self(Cache::new(MARKS_MAX))
    }
}

impl Likeness {
    /// Notes a page that the destination will find by `reference`.
    pub(crate) fn insert(&self, marks: Marks, page: &[u8], reference: Reference) {
        let sent = Arc::new(Sent { reference, page: page.into() });
        marks.into_iter().for_each(|mark| self.0.insert(mark, sent.clone()));
    }

    /// A page like this one, and what to [`add`] to it unless they are equal.
    pub(crate) fn find(&self, marks: Marks, page: &[u8]) -> Option<(Reference, Option<Bytes>)> {
        let unlike =
            |sent: &Sent| words(page).zip(words(&sent.page)).filter(|(a, b)| a != b).count();
        let candidates = marks.into_iter().filter_map(|mark| self.0.get(&mark));
        let (count, sent) =
            candidates.map(|sent| (unlike(&sent), sent)).min_by_key(|found| found.0)?;
        let difference = || combine(page, &sent.page, u64::wrapping_sub);
        let is_worth_it = 2 * count < words(page).filter(|word| *word != 0).count();
        is_worth_it.then(|| (sent.reference, (count > 0).then(difference)))
    }
}

pub(crate) fn marks(page: &[u8]) -> Marks {
    let mix =
        |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut marks = Marks::default();
    let slots = page.as_chunks::<{ SLOT_WORDS * 8 }>().0.iter().enumerate();
    for (position, slot) in slots.filter(|(_, slot)| **slot != [0; _]) {
        let mark = &mut marks[position * SLOT_WORDS * 8 * 2 / PAGE_BYTES];
        *mark = mix(words(slot).fold(position as u64, mix), 0).max(*mark);
    }
    marks
}

pub(crate) fn add(page: &[u8], difference: &[u8]) -> Bytes {
    combine(page, difference, u64::wrapping_add)
}

fn combine(a: &[u8], b: &[u8], how: impl Fn(u64, u64) -> u64) -> Bytes {
    let combined = words(a).zip(words(b)).map(|(a, b)| how(a, b).to_le_bytes());
    Vec::from_iter(combined).into_flattened().into()
}

fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

//! The flash that holds a guest's UEFI variables.
//!
//! QEMU sends it as memory, but once only, since it does not mark the pages that the guest programs.
//! The QEMU that loads it then writes it over the variables' disk. So the pages that were programmed
//! meanwhile are sent again, as the disk's writes show them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::{Malformed, PAGE_BYTES, Record};

const BLOCK_NAME: &[u8] = b"system.flash1";

/// What a guest has written to its variables' disk.
#[derive(Default)]
pub struct Programmed(BTreeMap<u64, Box<[Option<u8>]>>);

impl Programmed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, offset: u64, bytes: &[u8]) {
        for (at, byte) in (offset..).zip(bytes) {
            let page = self.0.entry(at / PAGE_BYTES as u64);
            page.or_insert_with(|| [None; PAGE_BYTES].into())[at as usize % PAGE_BYTES] =
                Some(*byte);
        }
    }
}

/// The flash as a stream has shown it.
#[derive(Default)]
pub struct SentFlash {
    numbers: Range<u64>,
    /// Those that are not zeros.
    pages: BTreeMap<u64, Bytes>,
}

impl SentFlash {
    pub fn see(&mut self, record: &Record) {
        match record {
            Record::Layout(layout) => {
                let block = layout.blocks.iter().find(|block| block.name == BLOCK_NAME);
                self.numbers = block.map_or(0..0, |block| block.pages.clone());
            }
            Record::Zero(number) => _ = self.pages.remove(number),
            // Copied, or it would keep the whole buffer that it was read into.
            Record::Page(number, page) if self.numbers.contains(number) => {
                self.pages.insert(*number, Bytes::copy_from_slice(page));
            }
            Record::Page(..) => {}
        }
    }

    /// The pages that must follow a whole stream, given all writes since before it began.
    pub fn amend(&self, programmed: Programmed) -> Result<Vec<Record>, Malformed> {
        let amend = |(index, bytes): (u64, Box<[Option<u8>]>)| {
            let number = self.numbers.clone().nth(index as usize).ok_or_else(|| {
                Malformed("its UEFI variables changed, and QEMU does not send them".into())
            })?;
            let sent = self.pages.get(&number).map_or(&[0; PAGE_BYTES][..], |page| page);
            let now = bytes.iter().zip(sent).map(|(new, old)| new.unwrap_or(*old));
            Ok(Record::Page(number, now.collect()))
        };
        programmed.0.into_iter().map(amend).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Layout;
    use crate::stream::Block;

    #[test]
    fn programmed_pages_are_sent_again_with_the_rest_of_their_bytes() {
        let block = |name: &[u8], pages| Block { name: name.into(), pages };
        let blocks = vec![block(b"pc.ram", 0..10), block(BLOCK_NAME, 10..13)];
        let mut flash = SentFlash::default();
        flash.see(&Record::Layout(Layout { blocks, ..Layout::default() }));
        for number in [0, 10, 11] {
            flash.see(&Record::Page(number, vec![0xff; PAGE_BYTES].into()));
        }
        flash.see(&Record::Zero(12));

        let mut programmed = Programmed::default();
        programmed.note(2 * PAGE_BYTES as u64 - 2, &[1, 1, 1]);
        programmed.note(2 * PAGE_BYTES as u64 - 1, &[2]);
        let second = [&[0xff; PAGE_BYTES - 2][..], &[1, 2]].concat();
        let third = [&[1][..], &[0; PAGE_BYTES - 1]].concat();
        let wanted = vec![Record::Page(11, second.into()), Record::Page(12, third.into())];
        assert_eq!(flash.amend(programmed), Ok(wanted));

        let mut beyond = Programmed::default();
        beyond.note(3 * PAGE_BYTES as u64, &[1]);
        assert!(flash.amend(beyond).is_err());
    }
}

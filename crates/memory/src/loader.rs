//! Writes batches as the stream that a QEMU with `-incoming` expects.

use std::collections::BTreeMap;

use bytes::BufMut;

use crate::batch::Content;
use crate::stream::{flag, section};
use crate::{Batch, Layout, Malformed, PAGE_BYTES};

const XBZRLE: u8 = 1;

/// Batches come in any order. One that waits for a disk holds up only those that change its pages.
#[derive(Default)]
pub struct Loader {
    layout: Layout,
    /// All before this have been written.
    next: u64,
    /// The later ones that have come, and `None` for those that have been written.
    early: BTreeMap<u64, Option<Batch>>,
}

impl Loader {
    /// Once for each batch, numbered from 0 in the order in which they were made.
    pub fn add(&mut self, number: u64, batch: Batch) {
        self.early.insert(number, Some(batch));
    }

    /// The next part of the stream, if any batch can be loaded yet.
    pub fn pull(&mut self) -> Result<Option<Vec<u8>>, Malformed> {
        while let Some(None) = self.early.get(&self.next) {
            self.early.remove(&self.next);
            self.next += 1;
        }
        let next = self.next;
        let due = self.early.iter_mut().find_map(|(number, batch)| {
            batch.take_if(|batch| *number == next || (next > 0 && !batch.follows))
        });
        due.map(|batch| self.write(batch)).transpose()
    }

    fn write(&mut self, batch: Batch) -> Result<Vec<u8>, Malformed> {
        let mut out = Vec::with_capacity((batch.whole_pages().count() + 1) * (PAGE_BYTES + 32));
        if let Some(layout) = batch.layout {
            out.put_slice(&layout.opening);
            self.layout = layout;
        }
        out.put_u8(if batch.devices.is_some() { section::END } else { section::PART });
        out.put_u32(self.layout.section);
        let mut number = 0u64;
        for (step, content) in batch.entries {
            number = number.wrapping_add_signed(step);
            match content {
                Content::Zero => {
                    self.put_address(&mut out, number, flag::ZERO)?;
                    out.put_u8(0);
                }
                Content::Whole(page) if page.len() == PAGE_BYTES => {
                    self.put_address(&mut out, number, flag::PAGE)?;
                    out.put_slice(&page);
                }
                Content::Delta(delta) if delta.len() <= PAGE_BYTES => {
                    self.put_address(&mut out, number, flag::DELTA)?;
                    out.put_u8(XBZRLE);
                    out.put_u16(delta.len() as u16);
                    out.put_slice(&delta);
                }
                Content::Elsewhere(..) => {}
                _ => return Err(Malformed(format!("page {number} has the wrong length"))),
            }
        }
        out.put_u64(flag::LAST);
        out.put_u8(section::FOOTER);
        out.put_u32(self.layout.section);
        out.put_slice(&batch.devices.unwrap_or_default());
        Ok(out)
    }

    fn put_address(&self, out: &mut Vec<u8>, number: u64, flag: u64) -> Result<(), Malformed> {
        let block = self.layout.blocks.iter().find(|block| block.pages.contains(&number));
        let block = block.ok_or_else(|| Malformed(format!("the guest has no page {number}")))?;
        out.put_u64((number - block.pages.start).wrapping_mul(PAGE_BYTES as u64) | flag);
        out.put_u8(block.name.len() as u8);
        out.put_slice(&block.name);
        Ok(())
    }
}

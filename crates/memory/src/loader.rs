//! Writes batches as the streams that a QEMU with `-incoming` expects.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes, BytesMut};

use crate::batch::Content;
use crate::stream::{flag, section};
use crate::{Batch, Layout, Malformed, PAGE_BYTES, multifd};

const XBZRLE: u8 = 1;
/// Most of a load is the kernel's clearing of new memory, a huge page at a time. So each has one channel.
const HUGE_PAGE_PAGES: u64 = 512;

/// Batches come in any order. One that waits for a disk holds up only those that change its pages.
#[derive(Default)]
pub struct Loader {
    layout: Layout,
    /// How many [`multifd`] channels there are beside the main stream.
    channels: usize,
    /// All before this have been written.
    next: u64,
    /// The later ones that have come, and `None` for those that have been written.
    early: BTreeMap<u64, Option<Batch>>,
}

/// Part of one stream, with no page copied.
#[derive(Default)]
pub(crate) struct Output {
    pieces: Vec<Bytes>,
    pub tail: BytesMut,
}

impl Output {
    pub fn share(&mut self, bytes: Bytes) {
        self.pieces
            .extend([self.tail.split().freeze(), bytes].into_iter().filter(|b| !b.is_empty()));
    }

    fn into_pieces(mut self) -> Vec<Bytes> {
        self.share(Bytes::new());
        self.pieces
    }
}

impl Loader {
    pub fn new(channels: usize) -> Self {
        Self { channels, ..Self::default() }
    }

    /// Once for each batch, numbered from 0 in the order in which they were made.
    pub fn add(&mut self, number: u64, batch: Batch) {
        self.early.insert(number, Some(batch));
    }

    /// What comes next on the main stream and on each channel, if any batch can be loaded yet. QEMU
    /// reads them side by side.
    pub fn pull(&mut self) -> Result<Option<Vec<Vec<Bytes>>>, Malformed> {
        while let Some(None) = self.early.get(&self.next) {
            self.early.remove(&self.next);
            self.next += 1;
        }
        let is_free = |batch: &mut Batch| self.next > 0 && !batch.follows;
        let mut due = Vec::from_iter(self.early.values_mut().filter_map(|b| b.take_if(is_free)));
        if due.is_empty() {
            due.extend(self.early.get_mut(&self.next).and_then(Option::take));
        }
        (!due.is_empty()).then(|| self.write(due)).transpose()
    }

    /// As one section.
    fn write(&mut self, mut batches: Vec<Batch>) -> Result<Vec<Vec<Bytes>>, Malformed> {
        let mut main = Output::default();
        let mut channels = Vec::from_iter((0..self.channels).map(|_| Output::default()));
        if let Some(layout) = batches[0].layout.take() {
            main.share(layout.opening.clone());
            channels.iter_mut().for_each(multifd::put_sync);
            self.layout = layout;
        }
        let devices = batches[0].devices.take();
        main.tail.put_u8(if devices.is_some() { section::END } else { section::PART });
        main.tail.put_u32(self.layout.section);
        let mut spread = BTreeMap::<_, Vec<_>>::new();
        for batch in batches {
            let mut number = 0u64;
            for (step, content) in batch.entries {
                number = number.wrapping_add_signed(step);
                match content {
                    Content::Whole(page) if page.len() != PAGE_BYTES => {
                        return Err(wrong_length(number));
                    }
                    Content::Whole(page) if self.channels > 0 && !batch.follows => {
                        let channel = (number / HUGE_PAGE_PAGES) as usize % self.channels;
                        spread
                            .entry((channel, self.block_of(number)?))
                            .or_default()
                            .push((number, page));
                    }
                    content => self.put_record(&mut main, number, content)?,
                }
            }
        }
        for ((channel, block), pages) in spread {
            multifd::put_pages(&mut channels[channel], &self.layout.blocks[block], &pages);
        }
        channels.iter_mut().for_each(multifd::put_sync);
        main.tail.put_u64(flag::LAST);
        main.tail.put_u8(section::FOOTER);
        main.tail.put_u32(self.layout.section);
        main.share(devices.unwrap_or_default());
        Ok([main].into_iter().chain(channels).map(Output::into_pieces).collect())
    }

    fn put_record(&self, out: &mut Output, number: u64, content: Content) -> Result<(), Malformed> {
        let block = &self.layout.blocks[self.block_of(number)?];
        let mut put_address = |flag| {
            out.tail.put_u64((number - block.pages.start).wrapping_mul(PAGE_BYTES as u64) | flag);
            out.tail.put_u8(block.name.len() as u8);
            out.tail.put_slice(&block.name);
        };
        match content {
            Content::Zero => {
                put_address(flag::ZERO);
                out.tail.put_u8(0);
            }
            Content::Whole(page) => {
                put_address(flag::PAGE);
                out.share(page);
            }
            Content::Delta(delta) if delta.len() > PAGE_BYTES => return Err(wrong_length(number)),
            Content::Delta(delta) => {
                put_address(flag::DELTA);
                out.tail.put_u8(XBZRLE);
                out.tail.put_u16(delta.len() as u16);
                out.tail.put_slice(&delta);
            }
            Content::Elsewhere(..) => {}
        }
        Ok(())
    }

    fn block_of(&self, number: u64) -> Result<usize, Malformed> {
        let block = self.layout.blocks.iter().position(|block| block.pages.contains(&number));
        block.ok_or_else(|| Malformed(format!("the guest has no page {number}")))
    }
}

fn wrong_length(number: u64) -> Malformed {
    Malformed(format!("page {number} has the wrong length"))
}

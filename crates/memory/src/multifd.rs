//! QEMU's further channels for pages, each of which a thread of its own loads. Numbers are big-endian.
//!
//! ```text
//! channel  MAGIC 1 uuid:[16] id:u8 unused:[39], then packets
//! packet   MAGIC 1 flags:u32 128 pages:u32 bytes:u32 unused:[40] block:[256] offset:[u64; 128] pages
//! ```
//!
//! At the end of each section of RAM, QEMU 7 waits until every channel has reached a packet with
//! [`SYNC`]. So sections are loaded in order, and within one the channels are not.

use bytes::{BufMut, Bytes};

use crate::PAGE_BYTES;
use crate::loader::Output;
use crate::stream::Block;

const MAGIC: u32 = 0x1122_3344;
const VERSION: u32 = 1;
const SYNC: u32 = 1;
const PACKET_PAGES: usize = 128;

/// The first bytes on a channel. QEMU hangs up unless `uuid` is its guest's, or zeros if that has none.
pub fn greeting(channel: u8, uuid: [u8; 16]) -> Vec<u8> {
    [&MAGIC.to_be_bytes()[..], &VERSION.to_be_bytes(), &uuid, &[channel], &[0; 39]].concat()
}

pub(crate) fn put_pages(out: &mut Output, block: &Block, pages: &[(u64, Bytes)]) {
    for pages in pages.chunks(PACKET_PAGES) {
        let offsets =
            pages.iter().map(|(number, _)| (number - block.pages.start) * PAGE_BYTES as u64);
        put_head(&mut out.tail, 0, &block.name, &Vec::from_iter(offsets));
        pages.iter().for_each(|(_, page)| out.share(page.clone()));
    }
}

pub(crate) fn put_sync(out: &mut Output) {
    put_head(&mut out.tail, SYNC, &[], &[]);
}

fn put_head(out: &mut impl BufMut, flags: u32, block: &[u8], offsets: &[u64]) {
    let pages = offsets.len() as u32;
    for word in [MAGIC, VERSION, flags, PACKET_PAGES as u32, pages, pages * PAGE_BYTES as u32] {
        out.put_u32(word);
    }
    out.put_bytes(0, 40);
    out.put_slice(block);
    out.put_bytes(0, 256usize.saturating_sub(block.len()));
    offsets.iter().for_each(|offset| out.put_u64(*offset));
    out.put_bytes(0, 8 * (PACKET_PAGES - offsets.len()));
}

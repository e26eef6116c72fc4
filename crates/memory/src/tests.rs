//! Streams as QEMU writes them, sent through both ends and loaded as QEMU would.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use proptest::prelude::*;

use crate::stream::{flag, section};
use crate::*;

const PAGES: u64 = 64;
const DEVICES: &[u8] = b"\x04the devices";

fn opening() -> Vec<u8> {
    let mut out = b"QEVM\0\0\0\x03\x07\0\0\0\x03q35".to_vec();
    out.put_slice(b"\x01\0\0\0\x02\x03ram\0\0\0\0\0\0\0\x04");
    out.put_u64((PAGES * PAGE_BYTES as u64) | flag::BLOCK_LIST);
    out.put_slice(b"\x01m");
    out.put_u64(PAGES * PAGE_BYTES as u64);
    out.put_u64(flag::LAST);
    out.put_slice(b"\x7e\0\0\0\x02");
    out
}

fn stream(writes: &[(u64, Vec<u8>)]) -> Vec<u8> {
    let mut out = opening();
    out.put_slice(b"\x03\0\0\0\x02");
    for (number, page) in writes {
        let is_zero = page.iter().all(|byte| *byte == 0);
        out.put_u64((number * PAGE_BYTES as u64) | if is_zero { flag::ZERO } else { flag::PAGE });
        out.put_slice(b"\x01m");
        out.put_slice(if is_zero { &[0] } else { page });
    }
    out.put_u64(flag::LAST);
    out.put_slice(b"\x7e\0\0\0\x02");
    [&out, DEVICES].concat()
}

fn load(stream: &[u8]) -> BTreeMap<u64, Vec<u8>> {
    let mut input = stream.strip_prefix(&opening()[..]).unwrap();
    let mut memory = BTreeMap::new();
    while input != DEVICES {
        assert!([section::PART, section::END].contains(&input.copy_to_bytes(5)[0]));
        while let word = input.get_u64()
            && word != flag::LAST
        {
            input.advance(2);
            let page = memory.entry(word / PAGE_BYTES as u64).or_insert(vec![0xee; PAGE_BYTES]);
            match word % PAGE_BYTES as u64 {
                flag::ZERO => page.fill(input.get_u8()),
                flag::PAGE => input.copy_to_slice(page),
                _ => {
                    let length = input.copy_to_bytes(3).slice(1..).get_u16();
                    patch(page, input.copy_to_bytes(length.into()));
                }
            }
        }
        input.advance(5);
    }
    memory
}

fn patch(page: &mut [u8], mut delta: Bytes) {
    let length = |delta: &mut Bytes| match usize::from(delta.get_u8()) {
        low @ 0x80.. => low - 0x80 + (usize::from(delta.get_u8()) << 7),
        short => short,
    };
    let mut at = 0;
    while !delta.is_empty() {
        let (kept, replaced) = (length(&mut delta), length(&mut delta));
        assert!(replaced > 0 && (kept > 0 || at == 0), "QEMU refuses empty runs");
        delta.copy_to_slice(&mut page[at + kept..][..replaced]);
        at += kept + replaced;
    }
}

/// Sends a stream that is read `step` bytes at a time, with receipts that come `lag` batches late.
/// The batches after the first are loaded in reverse, as far as they may be.
fn send(
    stream: &[u8],
    step: usize,
    lag: usize,
    served: Served,
    find: impl Fn(Reference) -> Option<Bytes>,
) -> (Vec<u8>, Tally, usize) {
    let (mut packer, sent) = (Packer::new(Arc::new(served)), Likeness::default());
    let mut claimed = BTreeSet::new();
    let (mut parser, mut buffer) = (Parser::default(), BytesMut::new());
    let (mut batches, mut flights, mut carried) = (Vec::new(), Vec::<(Referred, _)>::new(), 0);
    let mut cross = |packer: &mut Packer, devices, lag| {
        let mut draft = packer.take(devices);
        let holders = draft.liken(&sent).into_iter().map(|key| (!claimed.insert(key)).then_some(0));
        let (batch, referred) = draft.finish(0, holders.collect(), &sent);
        carried += batch.whole_pages().count();
        let mut batch = Batch::decode(&batch.encode()).unwrap();
        let found = batch.references().map(&find).collect();
        flights.push((referred, batch.resolve(found, &Served::new(0))));
        batches.push(batch);
        for (referred, receipt) in flights.drain(..flights.len().saturating_sub(lag)) {
            packer.make_up(referred.check(&receipt));
        }
    };
    for bytes in stream.chunks(step) {
        buffer.put_slice(bytes);
        while let Some(record) = parser.next(&mut buffer).unwrap() {
            packer.add(record);
        }
        if !packer.is_empty() {
            cross(&mut packer, None, lag);
        }
    }
    assert!(parser.is_at_devices());
    cross(&mut packer, None, 0);
    cross(&mut packer, Some(buffer.freeze()), 0);
    let (mut loader, mut out) = (Loader::default(), Vec::new());
    for number in [0].into_iter().chain((1..batches.len()).rev()) {
        loader.add(number as u64, std::mem::take(&mut batches[number]));
        out.extend(std::iter::from_fn(|| loader.pull().unwrap()).flat_map(|main| main[0].concat()));
    }
    (out, packer.tally, carried)
}

fn page(fill: u8, edits: &[(usize, u8)]) -> Vec<u8> {
    let mut page = vec![fill; PAGE_BYTES];
    edits.iter().for_each(|(at, byte)| page[*at] = *byte);
    page
}

proptest! {
    #[test]
    fn memory_arrives_exactly_whatever_the_destination_finds(
        writes in prop::collection::vec(
            (0..12u64, 0..4u8, prop::collection::vec((0..PAGE_BYTES, any::<u8>()), 0..3)),
            0..80,
        ),
        step in 7..30_000usize,
        lag in 0..6usize,
        found in prop::option::of(1..4u8),
    ) {
        let writes = Vec::from_iter(writes.iter().map(|(at, fill, edits)| (*at, page(*fill, edits))));
        let served = Served::new(1 << 20);
        served.note(0, 0, &page(1, &[]));
        let find = |_| found.map(|fill| page(fill, &[]).into());
        let (sent, ..) = send(&stream(&writes), step, lag, served, find);
        prop_assert_eq!(load(&sent), BTreeMap::from_iter(writes));
    }

    #[test]
    fn a_damaged_stream_never_panics(at in 0..4300usize, byte: u8) {
        let mut damaged = BytesMut::from(&stream(&[(1, page(1, &[])), (2, page(0, &[]))])[..]);
        let at = at % damaged.len();
        damaged[at] = byte;
        let mut parser = Parser::default();
        while let Ok(Some(_)) = parser.next(&mut damaged) {}
    }
}

#[test]
fn each_page_takes_its_cheapest_form() {
    let served = Served::new(1 << 20);
    served.note(3, 512, &[vec![9; PAGE_BYTES - 512], page(1, &[])].concat());
    let first = [(0, page(0, &[])), (1, page(1, &[])), (2, page(2, &[])), (3, page(2, &[]))];
    let again = [(2, page(2, &[(7, 0)])), (2, page(2, &[(900, 0)])), (2, page(2, &[(900, 0)]))];
    let find = |reference| match reference {
        Reference::Disk { place: Place { disk: 3, block: 1 }, .. } => Some(page(1, &[]).into()),
        Reference::Disk { .. } => None,
        Reference::Sibling { .. } => Some(page(2, &[]).into()),
    };
    let (_, tally, carried) = send(&stream(&[&first[..], &again].concat()), 5000, 0, served, find);
    assert_eq!(tally, Tally { zero: 1, on_disk: 1, whole: 3, delta: 1, lacking: 0 });
    assert_eq!(carried, 2);
}

#[test]
fn a_page_that_is_nearly_a_siblings_crosses_as_their_difference() {
    let code = Vec::from_iter((0..PAGE_BYTES).map(|at| key(&at.to_le_bytes()) as u8));
    let mut moved = code.clone();
    moved.iter_mut().step_by(200).for_each(|pointer| *pointer = pointer.wrapping_add(7));
    let writes = [(0, code.clone()), (1, moved)];
    let (sent, tally, carried) =
        send(&stream(&writes), 5000, 0, Served::new(0), |_| Some(code.clone().into()));
    assert_eq!((carried, tally.lacking), (1, 0));
    assert_eq!(load(&sent), BTreeMap::from(writes));
}

//! Salvaging and filling, against a plain array of bytes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use format::{
    BLOCK_BYTES, Change, Chunk, Fingerprint, Leaf, Origin, Page, Patch, Root, SPAN_BYTES,
};
use futures::executor::block_on;
use proptest::prelude::*;
use rangemap::RangeSet;
use tree::holes::{self, Salvage};
use tree::{ChunkSink, Likeness, Memory, ReadError, likeness};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Only the first blocks of these spans are used. They lie under two branches.
const SPANS: [u64; 3] = [0, 1, 256];
const USED_BYTES: u64 = 48 * BLOCK - 100;
const SIZE: u64 = 256 * SPAN_BYTES + USED_BYTES;

type Chunks = HashMap<Fingerprint, Chunk>;
/// Which of the spans, the first byte there, the length and a seed. Seed 0 writes zeros.
type Write = (usize, u64, u64, u8);

struct Disk {
    store: Memory,
    root: Root,
    /// The true bytes of each span, whether or not they can be read.
    truth: [Vec<u8>; 3],
    /// What has been written since the map was last sent.
    written: RangeSet<u64>,
    /// Whether writes close holes as those of an arriving disk do.
    patches_mask: bool,
}

fn used(span: u64) -> Range<u64> {
    span * SPAN_BYTES..span * SPAN_BYTES + USED_BYTES
}

impl Disk {
    async fn new() -> Self {
        let store = Memory::default();
        let noise = |span| (0..USED_BYTES).map(move |at| (at * 31 + at / 4093 + span / 9) as u8);
        let mut truth = SPANS.map(|span| Vec::from_iter(noise(span * 10)));
        truth[1][3 * BLOCK_BYTES..9 * BLOCK_BYTES].fill(0);
        let mut leaves = Vec::new();
        for (span, bytes) in SPANS.into_iter().zip(&truth) {
            let leaf = tree::write_span(&store, bytes.clone().into()).await;
            leaves.push((span, leaf.unwrap().unwrap()));
        }
        let root = tree::build(&store, SIZE, leaves).await.unwrap();
        Self { store, root, truth, written: RangeSet::new(), patches_mask: false }
    }

    /// As a fold does it: a patch of whole blocks, with zeros for what is missing of them.
    async fn write(&mut self, (which, start, length, seed): Write) {
        let (store, span, end) = (&self.store, SPANS[which], USED_BYTES.min(start + length));
        let data = Vec::from_iter((start..end).map(|at| seed.wrapping_mul((at / 7) as u8 | 1)));
        self.truth[which][start as usize..end as usize].copy_from_slice(&data);
        let (base, first) = (span * SPAN_BYTES, start / BLOCK * BLOCK);
        let blocks = base + first..base + end.next_multiple_of(BLOCK);
        let mut bytes =
            Vec::from(tree::read(store, self.root.map(), blocks.clone()).await.unwrap());
        bytes[(start - first) as usize..][..data.len()].copy_from_slice(&data);
        let mut leaf = Leaf::default();
        let mut chunks = leaf.overwrite((first / BLOCK) as usize, bytes.into());
        let changes =
            leaf.extents.into_iter().map(|extent| Change::Data { span, extent }).collect();
        let zeros = vec![Change::Zeros(blocks.start / BLOCK..blocks.end / BLOCK)];
        let (listed, page) = Patch { changes }.over(&Patch { changes: zeros }).encode().unwrap();
        chunks.push(page);
        store.put(chunks).await.unwrap();
        let patches = [tree::patch_refs(store, self.root).await.unwrap(), vec![listed]].concat();
        let root = tree::repatch(store, store, self.root, BTreeMap::new(), patches).await.unwrap();
        let written = RangeSet::from_iter(Some(base + start..base + end));
        let mut patches = tree::patch_refs(store, root.mask()).await.unwrap();
        self.root = if root.holes.is_some() && (self.patches_mask || !patches.is_empty()) {
            let patch = holes::closing(store, store, root, &written).await.unwrap();
            let (listed, page) = patch.encode().unwrap();
            store.put(vec![page]).await.unwrap();
            patches.push(listed);
            let mask = tree::repatch(store, store, root.mask(), BTreeMap::new(), patches).await;
            root.with_mask(mask.unwrap())
        } else {
            holes::close(store, store, root, &written).await.unwrap()
        };
        self.written.extend(written);
    }

    /// Keeps only what the root leads to, all of which must be there.
    fn collect(&self) -> Chunks {
        let (mut kept, chunks) = (Chunks::new(), &mut *self.store.chunks.lock());
        let mut due = Vec::from_iter(self.root.maps().filter_map(|map| Some(map.top?.page)));
        while let Some(id) = due.pop() {
            if kept.insert(id, chunks[&id].clone()).is_none() && id.is_page() {
                due.extend(Page::decode(&chunks[&id]).unwrap().children());
            }
        }
        self.store.seals.lock().clear();
        *chunks = kept.clone();
        kept
    }

    /// Salvages after these writes, with `lost` in 256 of what was sent missing. Returns all that was sent.
    async fn lose_source(&mut self, writes: Vec<Write>, (lost, salt): (u8, u8)) -> Chunks {
        let sent = self.collect();
        self.written.clear();
        for write in writes {
            self.write(write).await;
        }
        let is_lost = |id: &Fingerprint| id.as_bytes()[0].wrapping_add(salt) < lost;
        self.store.chunks.lock().retain(|id, _| !(sent.contains_key(id) && is_lost(id)));
        let readable = self.readable_blocks().await;
        let salvage = Salvage::new(&self.store).await.unwrap();
        self.root = salvage.root(self.root).await.unwrap();
        self.check().await;
        let after = self.readable_blocks().await;
        assert!(readable.iter().all(|block| after.contains(block)), "what had arrived is stranded");
        sent
    }

    async fn readable_blocks(&self) -> Vec<u64> {
        let mut readable = Vec::new();
        for at in SPANS.into_iter().flat_map(|span| used(span).step_by(BLOCK_BYTES)) {
            let read = tree::read(&self.store, self.root, at..SIZE.min(at + BLOCK)).await;
            readable.extend(read.ok().map(|_| at));
        }
        readable
    }

    async fn fill_from(&mut self, chunks: impl IntoIterator<Item = (Fingerprint, Chunk)>) {
        self.store.chunks.lock().extend(chunks);
        for spans in holes::spans(&self.store, self.root).await.unwrap().chunks(64) {
            self.root = holes::fill(&self.store, &[], self.root, spans).await.unwrap();
        }
        self.check().await;
    }

    /// Each byte is right, or else is listed as missing and cannot be read.
    async fn check(&self) {
        self.collect();
        let (store, root) = (&self.store, self.root);
        assert!(holes::missing(store, root, SIZE..2 * SIZE).await.unwrap().is_empty());
        for (used, truth) in SPANS.map(used).into_iter().zip(&self.truth) {
            let missing = holes::missing(store, root, used.clone()).await.unwrap();
            for known in missing.gaps(&used) {
                let within = (known.start - used.start) as usize..(known.end - used.start) as usize;
                assert!(tree::read(store, root, known).await.unwrap() == truth[within]);
            }
            for at in missing.iter().flat_map(|hole| [hole.start, hole.end - 1]) {
                let read = tree::read(store, root, at..at + 1).await;
                assert_eq!(read, Err(ReadError::NeverArrived(at)));
            }
        }
    }

    async fn has_kept_its_writes(&self) -> bool {
        let missing = holes::missing(&self.store, self.root, 0..SIZE).await.unwrap();
        missing.intersection(&self.written).next().is_none()
    }
}

fn writes() -> impl Strategy<Value = Vec<Write>> {
    prop::collection::vec((0..SPANS.len(), 0..USED_BYTES, 1..6 * BLOCK, 0..5u8), 0..5)
}

fn loss() -> impl Strategy<Value = (u8, u8)> {
    (0..160u8, any::<u8>())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn holes_fail_until_they_are_filled_under_later_writes(
        [before, during, after] in [writes(), writes(), writes()],
        loss in loss(),
    ) {
        block_on(async {
            let mut disk = Disk::new().await;
            for write in before {
                disk.write(write).await;
            }
            let sent = disk.lose_source(during, loss).await;
            disk.written.clear();
            for write in after {
                disk.write(write).await;
            }
            disk.check().await;
            assert!(disk.has_kept_its_writes().await);
            disk.fill_from(sent.clone().into_iter().filter(|(id, _)| id.as_bytes()[1] > 60)).await;
            disk.fill_from(sent).await;
            assert_eq!(disk.root.holes, None);
        });
    }

    #[test]
    fn holes_whose_pages_had_arrived_need_only_data(
        [between, during, after] in [writes(), writes(), writes()],
    ) {
        block_on(async {
            let (mut disk, mut data) = (Disk::new().await, Chunks::new());
            for writes in [between, during] {
                for write in writes {
                    disk.write(write).await;
                }
                disk.collect();
                let extents = tree::extents(&disk.store, disk.root, &SPANS.map(used)).await.unwrap();
                for extent in extents.iter().step_by(2) {
                    data.extend(disk.store.chunks.lock().remove_entry(&extent.chunk));
                }
                disk.root = Salvage::new(&disk.store).await.unwrap().root(disk.root).await.unwrap();
                disk.check().await;
            }
            for write in after {
                disk.write(write).await;
            }
            disk.check().await;
            disk.fill_from(data).await;
            assert_eq!(disk.root.holes, None);
        });
    }

    #[test]
    fn a_stand_in_fills_holes_without_the_pages_of_their_sources(
        [between, during, after] in [writes(), writes(), writes()],
        [first, second] in [loss(), loss()],
    ) {
        block_on(async {
            let mut disk = Disk::new().await;
            let mut sent = disk.lose_source(Vec::new(), first).await;
            for write in between {
                disk.write(write).await;
            }
            sent.extend(disk.lose_source(during, second).await);
            for write in after {
                disk.write(write).await;
            }
            let Some(origin) = disk.root.origin() else { return };
            let mut sender = Disk::new().await;
            *sender.store.chunks.lock() = sent.into_iter().chain(disk.collect()).collect();
            let blank = holes::blank(&sender.store, origin).await.unwrap();
            let all = Vec::from_iter(0..blank.spans());
            sender.root = holes::fill_blank(&sender.store, &[], blank, &all).await.unwrap();
            disk.store.chunks.lock().extend(sender.collect());
            let stand_ins = [(origin.top.unwrap().page, sender.root)];
            disk.root = holes::fill(&disk.store, &stand_ins, disk.root, &all).await.unwrap();
            disk.check().await;
            assert_eq!(disk.root.holes, None);
        });
    }

    #[test]
    fn likeness_follows_the_bytes_and_not_the_shape(
        [before, after] in [writes(), writes()],
        loss in loss(),
    ) {
        block_on(async {
            let mut disk = Disk::new().await;
            for write in before {
                disk.write(write).await;
            }
            let (whole, truth) = (disk.root, disk.truth.clone());
            let sent = disk.lose_source(Vec::new(), loss).await;
            let (salvaged, kept) = (disk.root, disk.collect());
            disk.fill_from(sent.clone()).await;
            disk.store.chunks.lock().extend(sent.into_iter().chain(kept));
            for earlier in [whole, salvaged] {
                assert_eq!(likeness(&disk.store, earlier, disk.root).await, Ok(Likeness::Covers));
            }
            let less = if salvaged.holes.is_some() { Likeness::Lacks } else { Likeness::Covers };
            assert_eq!(likeness(&disk.store, disk.root, salvaged).await, Ok(less));
            for write in after {
                disk.write(write).await;
            }
            let now = if disk.truth == truth { Likeness::Covers } else { Likeness::Differs };
            assert_eq!(likeness(&disk.store, whole, disk.root).await, Ok(now));
        });
    }

    #[test]
    fn a_map_that_is_salvaged_twice_is_filled_from_both_sources(
        between in writes(),
        [first, second] in [loss(), loss()],
    ) {
        block_on(async {
            let mut disk = Disk::new().await;
            let first = disk.lose_source(Vec::new(), first).await;
            for write in between {
                disk.write(write).await;
            }
            let before = holes::missing(&disk.store, disk.root, 0..SIZE).await;
            let second = disk.lose_source(Vec::new(), second).await;
            disk.fill_from(second.clone()).await;
            assert_eq!(holes::missing(&disk.store, disk.root, 0..SIZE).await, before);
            disk.fill_from(first.into_iter().chain(second)).await;
            assert_eq!(disk.root.holes, None);
        });
    }

    #[test]
    fn writes_around_a_second_salvage_keep_no_hole_from_being_filled(
        [between, during] in [writes(), writes()],
        [first, second] in [loss(), loss()],
    ) {
        block_on(write_around_a_second_salvage([between, during], [first, second]));
    }
}

async fn write_around_a_second_salvage([between, during]: [Vec<Write>; 2], losses: [(u8, u8); 2]) {
    for patches_mask in [false, true] {
        let disk = Disk { patches_mask, ..Disk::new().await };
        salvage_twice_and_fill(disk, [between.clone(), during.clone()], losses).await;
    }
}

async fn salvage_twice_and_fill(
    mut disk: Disk,
    [between, during]: [Vec<Write>; 2],
    [first, second]: [(u8, u8); 2],
) {
    let first = disk.lose_source(Vec::new(), first).await;
    for write in between {
        disk.write(write).await;
    }
    let second = disk.lose_source(during.clone(), second).await;
    for (which, start, _, seed) in during {
        disk.write((which, start.saturating_sub(9), 20, seed + 1)).await;
    }
    let all = Vec::from_iter(first.into_iter().chain(second));
    let is_early = |id: &Fingerprint| id.is_page() || id.as_bytes()[1] > 60;
    disk.fill_from(all.iter().filter(|(id, _)| is_early(id)).cloned()).await;
    disk.fill_from(all).await;
    assert_eq!(disk.root.holes, None);
}

#[test]
fn a_write_under_a_mask_that_never_came_outlasts_another_to_its_block() {
    let writes = [vec![(0, 40963, 7300, 2)], vec![(0, 40963, 1, 0)]];
    block_on(write_around_a_second_salvage(writes, [(9, 85), (17, 14)]));
}

#[test]
fn the_rest_of_a_written_block_stays_a_hole_when_only_a_patch_of_the_mask_says_so() {
    block_on(write_around_a_second_salvage([vec![], vec![(0, 0, 1, 0)]], [(62, 94), (84, 96)]));
}

#[test]
fn a_written_part_that_the_second_source_has_yet_to_send_holds_up_no_other_block() {
    block_on(async {
        let mut disk = Disk::new().await;
        let first = disk.lose_source(Vec::new(), (u8::MAX, 0)).await;
        disk.write((0, 10, 20, 1)).await;
        let second = disk.collect();
        let part = tree::extents(&disk.store, disk.root, &[used(0)]).await.unwrap()[0].chunk;
        disk.store.chunks.lock().remove(&part);
        disk.root = Salvage::new(&disk.store).await.unwrap().root(disk.root).await.unwrap();
        disk.fill_from(first.into_iter().chain(second).filter(|(id, _)| *id != part)).await;
        let missing = holes::missing(&disk.store, disk.root, 0..SIZE).await.unwrap();
        assert_eq!(missing, RangeSet::from_iter(Some(0..BLOCK)));
    });
}

#[test]
fn a_map_of_which_nothing_arrived_becomes_the_very_same_again() {
    block_on(async {
        let mut disk = Disk::new().await;
        let (whole, sent) = (disk.root, disk.collect());
        disk.store.chunks.lock().clear();
        disk.root = Salvage::new(&disk.store).await.unwrap().root(whole).await.unwrap();
        assert_eq!(disk.root.missing_bytes(), SIZE);
        disk.fill_from(sent).await;
        assert_eq!(disk.root, whole);
    });
}

#[test]
fn holes_stay_where_they_are_when_a_disk_is_resized() {
    block_on(async {
        let (store, whole) = (&Memory::default(), Disk::new().await.root);
        let root = Salvage::new(store).await.unwrap().root(whole).await.unwrap();
        let short = tree::shrink(store, store, root, 5000).await.unwrap();
        let long = tree::grow(store, store, short, 2 * SIZE).await.unwrap();
        let missing = holes::missing(store, long, 0..long.size).await.unwrap();
        assert_eq!(missing, RangeSet::from_iter(Some(0..5000)));
    });
}

#[test]
fn origins_of_both_versions_are_read_as_they_were_stored() {
    let (root, none) = (Root::zeros(300), Vec::new());
    let origin = Origin { root, pages: Vec::new(), annexed: none.clone(), kept: Vec::new() };
    let head = Origin::encode(root, &[], none);
    assert_eq!(head[..], [2, 15, 0, 0, 0, 0, 0, 0, 0, 0xac, 2, 0, 0, 0, 0]);
    assert_eq!(Origin::decode(&head, SPAN_BYTES), Some(origin.clone()));
    assert_eq!(Origin::decode(&[1, 0xac, 2, 0, 0, 0], 6), Some(origin));
}

#[test]
fn holes_with_an_origin_of_the_first_version_are_filled() {
    block_on(async {
        let mut disk = Disk::new().await;
        let (whole, sent, store) = (disk.root, disk.collect(), &disk.store);
        store.chunks.lock().clear();
        let holed = Salvage::new(store).await.unwrap().root(whole).await.unwrap();
        // The same root, and one empty list in place of two.
        let head = Origin::encode(whole, &[], Vec::new());
        let first = [&[1], &head[Origin::PREFIX_BYTES as usize..head.len() - 1]].concat();
        let origin = tree::write_blob(store, first.into()).await.unwrap();
        disk.root = holed.with_holes(holed.mask(), origin);
        disk.fill_from(sent).await;
        assert_eq!(disk.root, whole);
    });
}

#[test]
fn a_mask_whose_patches_close_every_hole_goes_with_nothing_to_fill_it_from() {
    block_on(async {
        let mut disk = Disk { patches_mask: true, ..Disk::new().await };
        disk.collect();
        let lost = tree::extents(&disk.store, disk.root, &[used(SPANS[2])]).await.unwrap()[0].chunk;
        disk.store.chunks.lock().remove(&lost);
        disk.root = Salvage::new(&disk.store).await.unwrap().root(disk.root).await.unwrap();
        disk.write((2, 0, 100, 1)).await;
        disk.check().await;
        disk.write((2, 100, USED_BYTES, 2)).await;
        assert!(disk.root.holes.is_some());
        disk.fill_from([]).await;
        assert_eq!(disk.root.holes, None);
    });
}

#[test]
fn patches_beyond_a_top_pages_room_are_read_salvaged_and_filled() {
    block_on(async {
        let mut disk = Disk::new().await;
        disk.write((0, 5, 9000, 1)).await;
        let mut patches = tree::patch_refs(&disk.store, disk.root).await.unwrap();
        for block in 0..2500 {
            let block = 2 * SPAN_BYTES / BLOCK + block;
            let (listed, page) =
                Patch { changes: vec![Change::Zeros(block..block + 1)] }.encode().unwrap();
            disk.store.put(vec![page]).await.unwrap();
            patches.push(listed);
        }
        let store = &disk.store;
        disk.root =
            tree::repatch(store, store, disk.root, BTreeMap::new(), patches.clone()).await.unwrap();
        assert_eq!(tree::patch_refs(store, disk.root).await.unwrap(), patches);
        disk.write((0, 4000, 200, 2)).await;
        disk.check().await;

        let sent = disk.collect();
        let Ok(Page::Branch(top)) = Page::decode(&sent[&disk.root.top.unwrap().page]) else {
            panic!()
        };
        let lists = format::PatchRef::lists(&top.patches);
        assert_eq!(lists.len(), 2);
        for lost in [lists[0], patches[0].page] {
            let mut disk = Disk { root: disk.root, truth: disk.truth.clone(), ..Disk::new().await };
            *disk.store.chunks.lock() = sent.clone();
            let page = disk.store.chunks.lock().remove_entry(&lost);
            disk.root = Salvage::new(&disk.store).await.unwrap().root(disk.root).await.unwrap();
            disk.check().await;
            assert!(disk.root.holes.is_some());
            disk.fill_from(page.into_iter().chain(sent.clone())).await;
            assert_eq!(disk.root.holes, None);
        }
    });
}

//! Maps against a plain table of blocks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use format::{BLOCK_BYTES, Change, Fingerprint, Leaf, Page, Patch, Root, SPAN_BLOCKS, SPAN_BYTES};
use futures::executor::block_on;
use proptest::prelude::*;
use tree::{ChangedPages, ChunkSink, Memory, PageLimits};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Spans on both sides of the boundaries between branches, at two levels.
const SPANS: [u64; 6] = [0, 1, 255, 256, 65_535, 65_536];

fn noise(length: usize) -> Bytes {
    (0..length).map(|at| (at * 31 + at / 4093) as u8).collect()
}

async fn write(store: &Memory, root: Root, span: u64, block: usize, bytes: Bytes) -> Root {
    let whole = span * SPAN_BYTES..(span + 1) * SPAN_BYTES;
    let old = tree::leaves(store, root, &[whole]).await.unwrap().pop();
    let mut leaf = old.unwrap_or_default().1;
    let mut chunks = leaf.overwrite(block, bytes);
    let (page, encoded) = leaf.encode().unzip();
    chunks.extend(encoded);
    store.put(chunks).await.unwrap();
    tree::update(store, store, root, [(span, page)].into()).await.unwrap()
}

proptest! {
    #[test]
    fn reads_return_the_last_write(
        writes in prop::collection::vec((0..SPANS.len(), 0..60usize, 1..50usize, 0..4u8), 1..12),
        (skip, length) in (0..60 * BLOCK, 0..80 * BLOCK),
    ) {
        let store = Memory::default();
        let mut root = Root::zeros(70_000 * SPAN_BYTES);
        let mut model = BTreeMap::new();
        for (span, block, blocks, fill) in writes {
            let bytes = vec![fill; blocks * BLOCK_BYTES].into();
            root = block_on(write(&store, root, SPANS[span], block, bytes));
            let first = SPANS[span] * SPAN_BLOCKS as u64 + block as u64;
            model.extend((first..first + blocks as u64).map(|block| (block, fill)));
        }
        for span in SPANS {
            let start = (span * SPAN_BYTES + skip).saturating_sub(10 * BLOCK);
            let range = start..start + length;
            let expected: Vec<_> = range.clone().map(|at| *model.get(&(at / BLOCK)).unwrap_or(&0)).collect();
            prop_assert!(block_on(tree::read(&store, root, range)).unwrap() == expected);
        }
        prop_assert_eq!(root.data_bytes(), model.values().filter(|fill| **fill != 0).count() as u64 * BLOCK);
        prop_assert!(store.seals.lock().is_empty());
    }

    #[test]
    fn a_map_that_shrinks_and_grows_back_has_zeros_where_its_end_was(
        writes in prop::collection::vec((0..SPANS.len(), 0..60usize, 1..30usize, any::<bool>()), 1..12),
        (span, within) in (0..SPANS.len(), prop_oneof![Just(0), 0..70 * BLOCK]),
    ) {
        let (store, size) = (&Memory::default(), SPANS[span] * SPAN_BYTES + within);
        let (mut root, mut patch) = (Root::zeros(70_000 * SPAN_BYTES), Patch::default());
        for (span, block, blocks, is_patch) in writes {
            let (span, bytes) = (SPANS[span], noise(blocks * BLOCK_BYTES));
            if is_patch {
                let mut leaf = Leaf::default();
                block_on(store.put(leaf.overwrite(block, bytes))).unwrap();
                let changes = leaf.extents.into_iter().map(|extent| Change::Data { span, extent });
                patch = Patch { changes: changes.collect() }.over(&patch);
            } else {
                root = block_on(write(store, root, span, block, bytes));
            }
        }
        if let Some((listed, page)) = patch.encode() {
            block_on(store.put(vec![page])).unwrap();
            root = block_on(tree::repatch(store, store, root, [].into(), vec![listed])).unwrap();
        }
        let short = block_on(tree::shrink(store, store, root, size)).unwrap();
        prop_assert_eq!(short.size, size);
        let long = block_on(tree::grow(store, store, short, root.size)).unwrap();
        for start in SPANS.map(|span| span * SPAN_BYTES) {
            let read = |root| block_on(tree::read(store, root, start..start + 90 * BLOCK)).unwrap();
            let mut expected = read(root).to_vec();
            expected.iter_mut().skip(size.saturating_sub(start) as usize).for_each(|byte| *byte = 0);
            prop_assert!(read(long) == expected);
        }
    }
}

#[test]
fn blobs_keep_their_exact_length_and_every_page_is_sealed() {
    for length in [0, 1, 513, SPAN_BYTES as usize, 2 * SPAN_BYTES as usize + 5] {
        let (store, bytes) = (Memory::default(), noise(length));
        let root = block_on(tree::write_blob(&store, bytes.clone())).unwrap();
        assert_eq!(block_on(tree::read_blob(&store, root)).unwrap(), bytes);
        for (id, chunk) in store.chunks.lock().iter() {
            assert_eq!(Page::decode(chunk).is_ok(), store.seals.lock().contains(id));
        }
    }
}

#[test]
fn a_missing_chunk_is_an_error_and_never_zeros() {
    let store = Memory::default();
    let root = block_on(tree::write_blob(&store, noise(SPAN_BYTES as usize + 9000))).unwrap();
    let all = store.chunks.lock().clone();
    for (id, chunk) in all {
        store.chunks.lock().remove(&id);
        assert_eq!(block_on(tree::read_blob(&store, root)), Err(tree::ReadError::Missing(id)));
        store.chunks.lock().insert(id, chunk);
    }
}

#[test]
fn what_a_map_adds_to_its_basis_is_found_from_a_sample() {
    let (store, empty) = (&Memory::default(), Root::zeros(70_000 * SPAN_BYTES));
    let spans = || (0..90).map(|span| span * 700);
    let filled = |root, block, fill: fn(u64) -> u8| {
        let bytes = |span| vec![fill(span); BLOCK_BYTES].into();
        spans().fold(root, |root, span| block_on(write(store, root, span, block, bytes(span))))
    };
    let basis = filled(filled(empty, 0, |_| 255), 1, |_| 254);
    let written = filled(basis, 1, |span| 1 + (span / 700) as u8);
    let (listed, page) = Patch { changes: vec![Change::Zeros(5..8)] }.encode().unwrap();
    block_on(store.put(vec![page])).unwrap();
    let patched = block_on(tree::repatch(store, store, written, [].into(), vec![listed])).unwrap();

    let all = |disks: &[_]| {
        (block_on(tree::added_bytes(store, disks, 8)).unwrap() as f64 / BLOCK as f64).round()
    };
    let added = |root, basis| all(&[(root, Some(basis))]);
    assert_eq!([added(basis, basis), added(empty, basis)], [0.0; 2]);
    assert_eq!([added(basis, empty), added(basis, Root::zeros(1))], [180.0; 2]);
    assert_eq!([added(written, basis), added(patched, basis)], [90.0, 93.0]);
    let clone = filled(written, 2, |span| 100 + (span / 700) as u8);
    let [one, two] = [all(&[(written, None)]), all(&[(written, None), (clone, None)])];
    assert_eq!(two - one, 90.0);
}

/// A write of one block that goes into a leaf or a patch of its own.
async fn change(
    store: &Memory,
    root: Root,
    (span, block, fill, is_patch): (usize, usize, u8, bool),
) -> Root {
    let (span, bytes) = (SPANS[span] % root.spans(), Bytes::from(vec![fill; BLOCK_BYTES]));
    if !is_patch && tree::patch_refs(store, root).await.unwrap().is_empty() {
        return write(store, root, span, block, bytes).await;
    }
    let mut leaf = Leaf::default();
    store.put(leaf.overwrite(block, bytes)).await.unwrap();
    let changes = leaf.extents.into_iter().map(|extent| Change::Data { span, extent }).collect();
    let (listed, page) = Patch { changes }.encode().unwrap();
    store.put(vec![page]).await.unwrap();
    let mut all = tree::patch_refs(store, root).await.unwrap();
    all.push(listed);
    tree::repatch(store, store, root, [].into(), all).await.unwrap()
}

fn pages_of(store: &Memory, root: Root) -> BTreeSet<Fingerprint> {
    let (mut all, mut due) = (BTreeSet::new(), Vec::from_iter(root.top.map(|top| top.page)));
    while let Some(id) = due.pop() {
        all.insert(id);
        let children = Page::decode(&store.chunks.lock()[&id]).unwrap().children();
        due.extend(children.into_iter().filter(|child| child.is_page()));
    }
    all
}

proptest! {
    #[test]
    fn the_changed_pages_and_the_earlier_map_make_the_whole_map(
        before in prop::collection::vec((0..SPANS.len(), 0..9usize, 1..=255u8, prop::bool::weighted(0.1)), 0..8),
        after in prop::collection::vec((0..SPANS.len(), 0..9usize, 1..=255u8, prop::bool::weighted(0.3)), 0..8),
        first_spans in prop::sample::select(vec![2, 300, 70_000]),
        is_earlier_gone: bool,
    ) {
        let store = &Memory::default();
        let apply = |root, it| block_on(change(store, root, it));
        let earlier = before.into_iter().fold(Root::zeros(first_spans * SPAN_BYTES), apply);
        let grown = block_on(tree::grow(store, store, earlier, 70_000 * SPAN_BYTES)).unwrap();
        let root = after.into_iter().fold(grown, apply);
        let (held, all) = (pages_of(store, earlier), pages_of(store, root));
        let is_earlier_gone = is_earlier_gone && earlier.top.is_some_and(|top| !all.contains(&top.page));
        store.chunks.lock().retain(|id, _| !is_earlier_gone || Some(*id) != earlier.top.map(|it| it.page));
        let changed = |bytes| {
            let limits = PageLimits { bytes, first_patch_bytes: u64::MAX };
            block_on(tree::changed_pages(store, &[(root, Some(earlier))], limits)).unwrap()
        };

        let ChangedPages { pages, is_complete } = changed(u64::MAX);
        let sent = BTreeSet::from_iter(pages.iter().map(|it| it.page.id()));
        let can_be_complete = !is_earlier_gone || root.top.is_none();
        prop_assert_eq!(is_complete, can_be_complete);
        prop_assert!(sent.len() == pages.len() && sent.is_subset(&all));
        prop_assert!(pages.iter().flat_map(|it| &it.earlier).all(|it| held.contains(&it.id())));
        prop_assert!(pages.iter().all(|it| Some(&it.page) != it.earlier.as_ref()));
        if is_earlier_gone {
            let patches = block_on(tree::patch_refs(store, root)).unwrap().into_iter();
            let tops = root.top.map(|top| top.page);
            prop_assert_eq!(&sent, &patches.map(|it| it.page).chain(tops).collect());
        } else {
            prop_assert!(all.is_subset(&(&held | &sent)));
            prop_assert!(root != earlier || sent.is_empty());
        }
        let first = changed(1);
        prop_assert_eq!((first.pages.len(), first.is_complete), (sent.len().min(1), can_be_complete && sent.len() <= 1));
    }
}

proptest! {
    #[test]
    fn the_differences_are_the_blocks_that_differ_and_what_was_added(
        before in prop::collection::vec((0..SPANS.len(), 0..9usize, 1..4u8, prop::bool::weighted(0.2)), 0..8),
        after in prop::collection::vec((0..SPANS.len(), 0..9usize, 1..4u8, prop::bool::weighted(0.3)), 0..8),
        first_spans in prop::sample::select(vec![2, 300, 70_000]),
        skip in 0..3 * BLOCK,
    ) {
        let store = &Memory::default();
        let apply = |root, it| block_on(change(store, root, it));
        let earlier = before.into_iter().fold(Root::zeros(first_spans * SPAN_BYTES), apply);
        let grown = block_on(tree::grow(store, store, earlier, 70_000 * SPAN_BYTES)).unwrap();
        let later = after.into_iter().fold(grown, apply);
        for (root, other) in [(later, earlier), (earlier, later)] {
            for start in SPANS.map(|span| span % root.spans() * SPAN_BYTES + skip) {
                let range = start..start + 10 * BLOCK;
                let found = block_on(tree::differences(store, root, other, range.clone())).unwrap();
                prop_assert!(found.iter().all(|it| range.start <= it.start && it.end <= range.end));
                for at in range.step_by(BLOCK_BYTES) {
                    let byte = |root| block_on(tree::read(store, root, at..at + 1)).unwrap();
                    let differs = at >= other.size || byte(root) != byte(other);
                    prop_assert_eq!(found.iter().any(|it| it.contains(&at)), differs);
                }
            }
        }
    }
}

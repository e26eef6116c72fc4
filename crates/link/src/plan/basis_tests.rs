use std::collections::HashSet;

use format::{Leaf, SPAN_BYTES};
use parking_lot::Mutex;
use tree::{ChunkSink, Memory};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const CHUNK_BLOCKS: u8 = 8;
const LEAF_CHUNKS: u64 = 128;

/// A leaf of clone number `clone` of base number `base`. Clone 0 is the base, and each other has
/// one chunk in 64 of its own. No such chunks exist.
fn leaf(base: u64, clone: u64, span: u64) -> Leaf {
    let extent = |index| {
        let shared = base << 48 | (span * LEAF_CHUNKS + index);
        let own: u64 = shared | clone << 32;
        let name = if xxh3_64(&own.to_le_bytes()).is_multiple_of(64) { own } else { shared };
        Extent {
            block: index as u16 * u16::from(CHUNK_BLOCKS),
            blocks: CHUNK_BLOCKS,
            chunk: Fingerprint::of_data(&name.to_le_bytes()),
            chunk_block: 0,
            chunk_blocks: CHUNK_BLOCKS,
            is_bundled: false,
        }
    };
    Leaf { extents: (0..LEAF_CHUNKS).map(extent).collect() }
}

async fn store(
    sink: &dyn ChunkSink,
    spans: u64,
    leaves: impl Iterator<Item = (u64, Leaf)>,
) -> Root {
    let encode = |(span, leaf): (u64, Leaf)| {
        let (page, chunk) = leaf.encode().unwrap();
        ((span, page), chunk)
    };
    let (leaves, pages): (Vec<_>, Vec<Chunk>) = leaves.map(encode).unzip();
    sink.put(pages).await.unwrap();
    tree::build(sink, spans * SPAN_BYTES, leaves).await.unwrap()
}

#[derive(Default)]
struct Recording {
    memory: Memory,
    calls: Mutex<Vec<Vec<Fingerprint>>>,
}

#[async_trait::async_trait]
impl ChunkSource for Recording {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        self.calls.lock().push(ids.to_vec());
        self.memory.get(ids).await
    }
}

/// One disk against one candidate at a time.
async fn plainly_closest(memory: &Memory, Sample { extents, candidates }: &Sample) -> Option<Root> {
    let places: HashSet<_> = extents.iter().map(|(span, extent)| place(*span, extent)).collect();
    let mut best = (extents.len() * usize::from(CHUNK_BLOCKS) / 50, None);
    for root in candidates {
        let (all, mut shared) = (0..root.size, 0);
        for (span, leaf) in tree::leaves(memory, *root, &[all]).await.unwrap_or_default() {
            let held = leaf.extents.iter().filter(|extent| places.contains(&place(span, extent)));
            shared += held.count() * usize::from(CHUNK_BLOCKS);
        }
        if shared > best.0 {
            best = (shared, Some(*root));
        }
    }
    best.1
}

#[tokio::test]
async fn disks_that_are_compared_together_choose_as_each_would_alone() {
    let source = Recording::default();
    let (memory, mut samples) = (&source.memory, Vec::new());
    // Maps of three heights, each with holes of its own.
    for spans in [1, 40, 600] {
        let disk = async |base, clone: u64| {
            let held = (0..spans).filter(|span| span % 5 == 0 && span % 7 != 1 + clone % 6);
            store(memory, spans, held.map(|span| (span, leaf(base, clone, span)))).await
        };
        let candidates = join_all((0..12).map(|n| disk(n % 2, 11 - n))).await;
        for (base, clone) in [(0, 20), (1, 21), (1, 22), (0, 3), (2, 0)] {
            let root = disk(base, clone).await;
            let extents = sample(memory, root, SAMPLED_LEAVES).await.unwrap();
            samples.push(Sample { extents, candidates: alike(&candidates, root) });
        }
    }
    let alone = async || join_all(samples.iter().map(|one| plainly_closest(memory, one))).await;
    let chosen = likeness::closest(&source, &samples).await;
    assert_eq!(chosen, alone().await);
    assert_eq!(chosen.iter().flatten().count(), 12);
    let calls = std::mem::take(&mut *source.calls.lock());
    assert_eq!(calls.len(), 3);
    assert!(calls.iter().all(|ids| HashSet::<_>::from_iter(ids).len() == ids.len()));

    memory.chunks.lock().remove(&chosen[10].unwrap().top.unwrap().page);
    let next_best = likeness::closest(&source, &samples).await;
    assert_eq!(next_best, alone().await);
    assert!(next_best[10].is_some() && next_best[10] != chosen[10]);
}

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use format::{Chunk, Extent, Fingerprint, Leaf, PageRef, SPAN_BYTES};
use tree::{ChunkSink, Memory, ReadError};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const CHUNK_BLOCKS: u8 = 8;
const CHUNK_BYTES: u64 = CHUNK_BLOCKS as u64 * BLOCK_BYTES as u64;
const LEAF_CHUNKS: u64 = SPAN_BYTES / CHUNK_BYTES;

/// The leaves of a disk whose `n`th chunk is named after `name(n)`. No such chunk exists.
fn map(spans: u64, name: impl Fn(u64) -> u64) -> (Vec<(u64, PageRef)>, Vec<Chunk>) {
    let leaf = |span| {
        let extent = |index| Extent {
            block: index as u16 * u16::from(CHUNK_BLOCKS),
            blocks: CHUNK_BLOCKS,
            chunk: Fingerprint::of_data(&name(span * LEAF_CHUNKS + index).to_le_bytes()),
            chunk_block: 0,
            chunk_blocks: CHUNK_BLOCKS,
            is_bundled: false,
        };
        let extents = (0..LEAF_CHUNKS).map(extent).collect();
        let (page, chunk) = Leaf { extents }.encode().unwrap();
        ((span, page), chunk)
    };
    (0..spans).map(leaf).unzip()
}

async fn store(sink: &dyn ChunkSink, spans: u64, name: impl Fn(u64) -> u64) -> Root {
    let (leaves, pages) = map(spans, name);
    sink.put(pages).await.unwrap();
    tree::build(sink, spans * SPAN_BYTES, leaves).await.unwrap()
}

fn chunk_ranges(chunks: impl IntoIterator<Item = u64>) -> Vec<Range<u64>> {
    chunks.into_iter().map(|n| n * CHUNK_BYTES..(n + 1) * CHUNK_BYTES).collect()
}

async fn booted(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    reads: Vec<Range<u64>>,
) -> Donor {
    let boot_sample = sample(&tree::extents(source, root, &reads).await.unwrap());
    let profile = tree::write_blob(sink, Profile::from_ranges(reads).encode().into()).await;
    Donor { root, profile: profile.unwrap(), boot_sample }
}

#[derive(Default)]
struct Counting {
    memory: Memory,
    reads: AtomicU64,
}

#[async_trait::async_trait]
impl ChunkSource for Counting {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        self.reads.fetch_add(ids.len() as u64, Ordering::Relaxed);
        self.memory.get(ids).await
    }
}

/// The borrower spans three windows, and has the donor's chunks in the second and the third.
#[tokio::test(flavor = "multi_thread")]
async fn chunks_are_found_where_they_first_lie_and_few_leaves_are_read_twice() {
    const SPANS: u64 = 4000;
    const SHIFT: u64 = 2000 * LEAF_CHUNKS + 5;
    let (source, read) = (Arc::new(Counting::default()), [700, 3, 300, 301]);
    let memory = &source.memory;
    let donor = booted(memory, memory, store(memory, 8, |n| n).await, chunk_ranges(read)).await;
    let gone = Donor { root: store(&Memory::default(), 9, |n| n).await, ..donor.clone() };
    let library = Library::new(source.clone(), vec![gone, donor]);
    let name = |n: u64| n.checked_sub(SHIFT).map_or(n | 1 << 32, |n| n % (1500 * LEAF_CHUNKS));
    let borrow = async |root| {
        let profile = library.borrow(root).await.unwrap();
        (profile, source.reads.swap(0, Ordering::Relaxed))
    };

    let expected = Profile::from_ranges(chunk_ranges(read.map(|n| n + SHIFT)));
    let (profile, reads) = borrow(store(memory, SPANS, name).await).await;
    assert_eq!(profile, expected);
    assert!(reads < SPANS + 50, "{reads}");

    let clone = store(memory, SPANS, |n| if n == 9 { u64::MAX } else { name(n) }).await;
    let (profile, reads) = borrow(clone).await;
    assert_eq!(profile, expected);
    assert!(reads < 50, "{reads}");

    let (profile, reads) = borrow(store(memory, 100, |n| n | 2 << 32).await).await;
    assert_eq!((profile, reads), (Profile::default(), 101));
}

#[tokio::test]
async fn a_leaf_that_cannot_be_read_is_an_error() {
    let memory = Arc::new(Memory::default());
    let root = store(&*memory, 4, |n| n).await;
    let donor = booted(&*memory, &*memory, root, chunk_ranges([1])).await;
    memory.chunks.lock().remove(&map(4, |n| n).1[3].id());
    assert!(Library::new(memory, vec![donor]).borrow(root).await.is_err());
}

/// Clones of one base: a third of each is its own, and so is one chunk in `OWN_ONE_IN` of the rest.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "measures a flock of 3 TB, whose maps take 11 GB"]
async fn full_size() {
    const SPANS: u64 = 14_000;
    let setting = |name, or| std::env::var(name).map_or(or, |text| text.parse::<u64>().unwrap());
    let (disks, own_one_in) = (setting("DISKS", 50), setting("OWN_ONE_IN", 64));
    let cluster = site::testing::Cluster::start(setting("NODES", 60) as usize).await;
    let site = cluster.site();
    let hold = site.open_hold("import", "import").await.unwrap();
    let clone = |disk: u64| {
        let name = move |n: u64| {
            let own = (disk + 1) << 32 | n;
            let is_changed = xxh3_64(&own.to_le_bytes()).is_multiple_of(own_one_in);
            if is_changed || n > SPANS * LEAF_CHUNKS * 2 / 3 { own } else { n }
        };
        let writer = site.bulk().writer(&hold);
        rpc::joined(tokio::spawn(async move { store(&writer, SPANS, name).await }))
    };
    let roots: Vec<_> = stream::iter(0..disks + 5).map(clone).buffered(3).collect().await;
    let (donors, roots) = roots.split_at(5);
    let lenders = Vec::from_iter((0..donors.len()).map(|n| format!("donor{n}")));
    for (id, root) in lenders.iter().zip(donors) {
        let files = (0..400u64).map(|n| xxh3_64(&n.to_le_bytes()) % (SPANS * LEAF_CHUNKS * 3 / 4));
        let reads = chunk_ranges(files.flat_map(|first| first..first + 8));
        let record = booted(&site, &site.writer(&hold), *root, reads).await;
        site.catalog().put(id, &record).await.unwrap();
    }
    for _ in 0..3 {
        let began = Instant::now();
        let profiles = borrow_profiles(&site, &hold, "donor", roots).await.unwrap();
        let (took, all) = (began.elapsed(), xxh3_64(format!("{profiles:?}").as_bytes()));
        println!(
            "{} profiles, which hash to {all:x}: {took:.2?}",
            profiles.iter().flatten().count()
        );
    }
}

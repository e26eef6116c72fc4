//! Disks whose scattered writes lie over their leaves, as patches.

mod bundles;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::{Disks, LiveDisk, testing};
use format::{FANOUT, Fingerprint, Page, Root, SPAN_BYTES};
use futures::future::try_join_all;
use link::testing::{Options, Pair, Side};
use link::{Progress, Transfer, Wanted};
use rand::RngExt;
use rand::seq::SliceRandom;
use site::Site;
use tokio::time::timeout;
use tree::ChunkSource;

use crate::{MIB, assert_same, eventually, noise, read_all, seeded};

const BLOCK: u64 = 4096;
const PATIENCE: Duration = Duration::from_secs(120);

/// A disk whose spans all hold the same bytes, and the blocks written to it since.
#[derive(Clone)]
struct Model {
    size: u64,
    span: Bytes,
    written: HashMap<u64, Bytes>,
}

impl Model {
    async fn create(site: &Site, spans: u64) -> (Self, Root) {
        let (size, span) = (spans * SPAN_BYTES, noise(1, 4 * MIB));
        let writer = site.writer(&site.open_hold("base", "import").await.unwrap());
        let leaf = tree::write_span(&writer, span.clone()).await.unwrap().unwrap();
        let root = tree::build(&writer, size, (0..spans).map(|span| (span, leaf))).await.unwrap();
        let create = |tx| async move { disk::create(&tx, "d", root, None, None).await };
        site.catalog().transact(create).await.unwrap();
        (Self { size, span, written: HashMap::new() }, root)
    }

    fn block(&self, offset: u64) -> Bytes {
        let within = (offset % SPAN_BYTES) as usize;
        self.written.get(&offset).cloned().unwrap_or(self.span.slice(within..within + 4096))
    }

    async fn scatter(&mut self, disk: &LiveDisk, seed: u64, count: usize) {
        self.write(disk, &self.scattered(seed, count)).await;
    }

    /// A quarter go to a few busy blocks, and one in ten is of zeros.
    fn scattered(&self, seed: u64, count: usize) -> Vec<(u64, Bytes)> {
        let (mut rng, mut blocks) = (seeded(seed), BTreeMap::new());
        for _ in 0..count {
            let place = if rng.random_bool(0.25) { rng.random_range(0..50) } else { rng.random() };
            let offset = seeded(place).random_range(0..self.size / BLOCK) * BLOCK;
            let data =
                if rng.random_bool(0.1) { vec![0; 4096].into() } else { noise(rng.random(), 4096) };
            blocks.insert(offset, data);
        }
        let mut blocks = Vec::from_iter(blocks);
        blocks.shuffle(&mut rng);
        blocks
    }

    async fn write(&mut self, disk: &LiveDisk, blocks: &[(u64, Bytes)]) {
        try_join_all(blocks.iter().map(|(at, data)| disk.write(*at, data.clone(), false)))
            .await
            .unwrap();
        self.written.extend(blocks.iter().cloned());
    }

    /// Every written block, and the one after it.
    async fn check(&self, site: &Site, root: Root) {
        let offsets = self.written.keys().flat_map(|at| [*at, (at + BLOCK) % self.size]);
        let ranges = Vec::from_iter(offsets.map(|at| at..at + BLOCK));
        let extents = tree::extents(site, root, &ranges).await.unwrap();
        let chunks =
            Vec::from_iter(HashSet::<Fingerprint>::from_iter(extents.iter().map(|at| at.chunk)));
        let chunks: HashMap<_, _> =
            chunks.iter().copied().zip(site.get(&chunks).await.unwrap()).collect();
        let found: HashMap<_, _> = extents
            .iter()
            .map(|at| (at.offset, &chunks[&at.chunk].bytes()[at.chunk_offset..][..at.length]))
            .collect();
        for range in ranges {
            let found = found.get(&range.start).copied().unwrap_or(&[0; 4096]);
            assert_same(found, &self.block(range.start), &format!("the block at {}", range.start));
        }
    }
}

pub async fn pair() -> Pair {
    let site =
        site::testing::Options { hook: Arc::new(testing::serve_journal), ..Default::default() };
    Pair::with_options(Options { site, ..Options::default() }).await
}

/// Returns once the disk's top page has arrived.
pub async fn attach_arriving(
    west: &Side,
    root: Root,
    transfer: &Transfer,
) -> (Disks, Arc<LiveDisk>) {
    let site = &west.site();
    let create =
        |tx| async move { disk::create(&tx, "d", root, None, Some(transfer.clone())).await };
    site.catalog().transact(create).await.unwrap();
    let host = Disks::new(site.clone(), west.link(), "host".parse().unwrap(), 256 << 20);
    let disk = host.attach("d").await.unwrap();
    disk.read(0, 512).await.unwrap();
    eventually("the top page", async || tree::patch_refs(site, root).await.is_ok()).await;
    (host, disk)
}

async fn leaves_replaced(site: &Site, base: Root, root: Root) -> usize {
    let whole = 0..base.size;
    let [old, new] =
        [base, root].map(|root| tree::leaf_refs(site, root, std::slice::from_ref(&whole)));
    old.await.unwrap().into_iter().zip(new.await.unwrap()).filter(|(old, new)| old != new).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_writes_replace_no_leaf_until_it_has_many() {
    scatter_in_rounds(Folds::AfterEvery(600)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folds_in_the_middle_of_rounds_keep_patches_few() {
    scatter_in_rounds(Folds::AfterEvery(300)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folds_early_in_rounds_keep_patches_few() {
    scatter_in_rounds(Folds::AfterEvery(100)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_writes_read_back_wherever_folds_fall() {
    scatter_in_rounds(Folds::Anywhere).await;
}

/// Where background folds fall among a round's writes, which decides when leaves are ripe.
#[derive(Clone, Copy)]
enum Folds {
    /// Only after this many, where one that is due runs to its end.
    AfterEvery(usize),
    /// One may then have too few writes to pay for a merge, or give way to the round's cut.
    Anywhere,
}

async fn scatter_in_rounds(folds: Folds) {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    let (mut model, base) = Model::create(&site, FANOUT + 44).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let (hold, mut snapshots) = (site.open_hold("snapshot", "snapshot").await.unwrap(), Vec::new());
    for round in 0..30 {
        match folds {
            Folds::Anywhere => model.scatter(&disk, round, 600).await,
            Folds::AfterEvery(writes) => {
                for blocks in model.scattered(round, 600).chunks(writes) {
                    // No fold passes an open cut.
                    let open_cut = disk.hold_writes().release();
                    model.write(&disk, blocks).await;
                    drop(open_cut);
                    timeout(PATIENCE, testing::finish_upkeep(&disk)).await.unwrap();
                }
            }
        }
        let root = disk.hold_writes().release().root(&hold).await.unwrap().root;
        // A read looks in one patch of each run, so even cuts alone must keep those few.
        let patches = tree::patch_refs(&site, root).await.unwrap();
        let runs = patches.chunk_by(|a, b| a.range.end <= b.range.start).count();
        assert!(runs <= 12, "{runs} runs after round {round}");
        snapshots.extend((round % 7 == 1).then(|| (root, model.clone())));
    }
    assert_eq!(leaves_replaced(&site, base, snapshots[0].0).await, 0);
    let mut last = snapshots.last().unwrap().0;
    if let Folds::Anywhere = folds {
        // One fold of full size must make up for those, though it touches only four leaves itself.
        let open_cut = disk.hold_writes().release();
        for offset in (0..4 * SPAN_BYTES).step_by(MIB) {
            let data = noise(offset + 2, MIB);
            disk.write(offset, data.clone(), false).await.unwrap();
            let blocks = data.chunks(4096).map(|block| data.slice_ref(block));
            model.written.extend((offset..).step_by(4096).zip(blocks));
        }
        drop(open_cut);
        timeout(PATIENCE, testing::finish_upkeep(&disk)).await.unwrap();
        last = disk.hold_writes().release().root(&hold).await.unwrap().root;
        snapshots.push((last, model));
    }
    let replaced = leaves_replaced(&site, base, last).await;
    assert!(replaced > 250, "{replaced}");
    assert!(tree::patch_refs(&site, last).await.unwrap().len() < 24);
    for (root, model) in snapshots {
        model.check(&site, root).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trim_of_a_patched_disk_lets_go_of_everything() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    let (mut model, _) = Model::create(&site, 4 * FANOUT).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    model.scatter(&disk, 1, 2000).await;
    disk.checkpoint().await.unwrap();
    disk.zero(0, model.size, false).await.unwrap();
    assert_eq!(disk.detach().await.unwrap().root, Root::zeros(model.size));
}

#[tokio::test(flavor = "multi_thread")]
async fn patches_cross_the_link_once_and_against_their_basis() {
    for spans in [100, 2 * FANOUT] {
        let Pair { east, west, wire } = pair().await;
        let (mut model, _) = Model::create(&east.site(), spans).await;
        let host = Disks::new(east.site(), east.link(), "host".parse().unwrap(), 64 << 20);
        let disk = host.attach("d").await.unwrap();
        let pull = async |job: &str, root, basis| {
            let (transfer, before) = (west.transfer_from(&east, job).await, wire.bytes());
            let (progress, _) = tokio::sync::watch::channel(Progress::default());
            west.link()
                .pull(&transfer, &[Wanted { root, basis, profile: None }], progress)
                .await
                .unwrap();
            wire.bytes() - before
        };
        model.scatter(&disk, 1, 800).await;
        let first = disk.checkpoint().await.unwrap().root;
        pull("first", first, None).await;
        model.check(&west.site(), first).await;

        for offset in (0..200).map(|n| n * 409 * BLOCK) {
            let block = Bytes::from([b"a small change", &model.block(offset)[14..]].concat());
            disk.write(offset, block.slice(..14), false).await.unwrap();
            model.written.insert(offset, block);
        }
        let second = disk.checkpoint().await.unwrap().root;
        let carried = pull("second", second, Some(first)).await;
        assert!(carried < 100_000, "200 small changes took {carried} bytes");
        model.check(&west.site(), second).await;
        let top = west.site().pages(&[second.top.unwrap().page]).await.unwrap().remove(0);
        assert!(matches!(&*top, Page::Branch(top) if !top.patches.is_empty()));
        assert!(top.children().into_iter().all(|page| west.cluster.is_sealed(page, 0)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_to_part_of_a_block_that_has_not_arrived_hold_up_no_others() {
    let Pair { east, west, wire } = pair().await;
    let mut model = noise(1, 48 * MIB).to_vec();
    let root = testing::create(&east.site(), "d", model.clone()).await;
    let transfer = &west.transfer_from(&east, "job").await;
    let (host, disk) = attach_arriving(&west, root, transfer).await;

    wire.cut();
    // Every other sector of 32 MiB, which is more than it takes to start a fold.
    let sectors = (12 * MIB + 512..44 * MIB).step_by(1024).map(|at| (at, noise(at as u64, 512)));
    for sectors in Vec::from_iter(sectors).chunks(512) {
        sectors.iter().for_each(|(at, data)| model[*at..][..512].copy_from_slice(data));
        let writes = sectors.iter().map(|(at, data)| disk.write(*at as u64, data.clone(), false));
        timeout(PATIENCE, try_join_all(writes)).await.unwrap().unwrap();
    }
    let mut write = async |offset: usize, data: Bytes| {
        model[offset..][..data.len()].copy_from_slice(&data);
        timeout(PATIENCE, disk.write(offset as u64, data, false)).await.unwrap().unwrap();
    };
    write(44 * MIB, noise(2, 4096)).await;
    // Twice what a disk may leave unfolded.
    for round in 0..128 {
        write(20 * MIB + round * 100_000, noise(round as u64, 512)).await;
        write((8 + round % 3) * MIB, noise(round as u64, MIB)).await;
    }
    let own = timeout(PATIENCE, disk.read(44 << 20, 4096)).await.unwrap().unwrap();
    assert_same(&own.concat(), &noise(2, 4096), "a folded write whose leaf has not arrived");
    drop(disk);
    wire.heal();
    assert_same(
        &read_all(&host.attach("d").await.unwrap()).await,
        &model,
        "the disk after a crash",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_that_waits_for_the_rest_of_many_blocks_holds_up_no_write() {
    let Pair { east, west, wire } = pair().await;
    let mut model = noise(1, 48 * MIB).to_vec();
    let root = testing::create(&east.site(), "d", model.clone()).await;
    let (site, transfer) = (&west.site(), &west.transfer_from(&east, "job").await);
    let (host, disk) = attach_arriving(&west, root, transfer).await;
    let write = async |model: &mut [u8], offset: usize, data: Bytes| {
        model[offset..][..data.len()].copy_from_slice(&data);
        timeout(PATIENCE, disk.write(offset as u64, data, false)).await.unwrap().unwrap();
    };

    wire.cut();
    for block in 0..3000 {
        write(&mut model, 32 * MIB + block * 4096 + 512, noise(block as u64, 512)).await;
    }
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    let (cut, at_cut) = (disk.hold_writes().release(), model.clone());
    write(&mut model, 32 * MIB + 512, noise(3, 1024)).await;
    let writes = async {
        // Twice what a disk may leave unfolded.
        for round in 0..128 {
            write(&mut model, (8 + round % 3) * MIB, noise(round as u64, MIB)).await;
        }
        wire.heal();
    };
    let (cut, ()) = tokio::join!(cut.root(&hold), writes);
    let arriving = west.link().source(transfer, link::Class::Demand);
    assert_same(&tree::read_blob(&arriving, cut.unwrap().root).await.unwrap(), &at_cut, "the cut");
    drop(disk);
    assert_same(&read_all(&host.attach("d").await.unwrap()).await, &model, "the disk");
}

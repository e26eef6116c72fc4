//! Scattered writes, and the bundles that release 0.8.0 made of them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use disk::{Disks, LiveDisk, testing};
use format::bundle::{self, Run};
use format::{Fingerprint, Patch, Root};
use futures::future::try_join_all;
use link::testing::Pair;
use link::{Progress, Wanted};
use rand::RngExt;
use rand::seq::SliceRandom;
use site::{Hold, Site};
use tree::{ChunkSink, ChunkSource};

use crate::patches::pair;
use crate::{MIB, assert_same, noise, read_all, seeded};

const BLOCK: usize = 4096;
const BLOCKS: usize = 64 * MIB / BLOCK;

struct Guest {
    site: Site,
    hold: Hold,
    disk: Arc<LiveDisk>,
    model: Vec<u8>,
    base: Root,
}

impl Guest {
    /// Its disk is `base` with 16 bytes of each of `bundled` changed.
    async fn new(site: Site, host: &Disks, id: &str, bundled: &[usize]) -> Self {
        let mut model = noise(1, BLOCKS * BLOCK).to_vec();
        let base = testing::create(&site, &format!("{id}-base"), model.clone()).await;
        let hold = site.open_hold(&format!("snapshot-{id}"), "snapshot").await.unwrap();
        let run =
            |&block: &usize| Run { first_block: block as u64, bytes: change(&mut model, block, 1) };
        let runs = Vec::from_iter(BTreeSet::from_iter(bundled).into_iter().map(run));
        let (mut chunks, changes): (Vec<_>, Vec<_>) = runs.chunks(8).map(bundle::tie).unzip();
        let pages = Patch { changes: changes.concat() }.paginate();
        let (listed, pages): (Vec<_>, Vec<_>) = pages.iter().filter_map(Patch::encode).unzip();
        chunks.extend(pages);
        let sink = site.writer(&hold);
        sink.put(chunks).await.unwrap();
        let root = tree::repatch(&site, &sink, base, [].into(), listed).await.unwrap();
        let create = |tx| async move { disk::create(&tx, id, root, None, None).await };
        site.catalog().transact(create).await.unwrap();
        Self { site, hold, disk: host.attach(id).await.unwrap(), model, base }
    }

    /// Changes 16 bytes of each block. One draft takes them all, since none passes an open cut.
    async fn touch(&mut self, blocks: &[usize], seed: u64) {
        let _open_cut = self.disk.hold_writes().release();
        let writes = blocks.iter().map(|block| {
            self.disk.write((block * BLOCK) as u64, change(&mut self.model, *block, seed), false)
        });
        try_join_all(Vec::from_iter(writes)).await.unwrap();
    }

    async fn snapshot(&self) -> Root {
        let root = self.disk.hold_writes().release().root(&self.hold).await.unwrap().root;
        assert_same(&tree::read_blob(&self.site, root).await.unwrap(), &self.model, "a snapshot");
        root
    }

    /// Each bundle that any page of the map names, with how many blocks of data it holds.
    async fn bundles(&self, root: Root) -> HashMap<Fingerprint, usize> {
        let (mut bundles, mut ids) = (HashMap::new(), vec![root.top.unwrap().page]);
        while !ids.is_empty() {
            for page in self.site.pages(&std::mem::take(&mut ids)).await.unwrap() {
                ids.extend(page.children().into_iter().filter(Fingerprint::is_page));
                let bundled = page.extents().into_iter().filter(|it| it.is_bundled);
                bundles.extend(bundled.map(|it| (it.chunk, usize::from(it.chunk_blocks) - 1)));
            }
        }
        bundles
    }

    async fn dead_bundled_blocks(&self, root: Root) -> usize {
        let leaves = tree::leaves(&self.site, root, std::slice::from_ref(&(0..root.size))).await;
        let extents = leaves.unwrap().into_iter().flat_map(|(_, leaf)| leaf.extents);
        let live = extents.filter(|it| it.is_bundled).map(|it| usize::from(it.blocks));
        self.bundles(root).await.values().sum::<usize>() - live.sum::<usize>()
    }
}

/// Changes 16 bytes of a block, and returns all of it.
fn change(model: &mut [u8], block: usize, seed: u64) -> Bytes {
    let bytes = &mut model[block * BLOCK..][..BLOCK];
    bytes[100..116].copy_from_slice(&noise(seed << 32 | block as u64, 16));
    Bytes::copy_from_slice(bytes)
}

/// No two adjoin.
fn scattered(count: usize) -> Vec<usize> {
    let mut blocks = Vec::from_iter((0..BLOCKS).step_by(2));
    blocks.shuffle(&mut seeded(2));
    blocks.truncate(count);
    blocks
}

/// The fewer stay in a patch, and the more go down into the leaves.
const COUNTS: [usize; 2] = [160, 1600];

#[tokio::test(flavor = "multi_thread")]
async fn scattered_writes_make_the_same_chunks_in_any_order() {
    let (cluster, mut made) = (testing::cluster(3).await, Vec::new());
    let (host, mut blocks) = (testing::host(&cluster, "host"), scattered(COUNTS[0]));
    for id in ["one", "two"] {
        let mut guest = Guest::new(cluster.site(), &host, id, &[]).await;
        blocks.shuffle(&mut seeded(made.len() as u64));
        for half in blocks.chunks(blocks.len() / 2) {
            guest.touch(half, 1).await;
            guest.snapshot().await;
        }
        let written = blocks.iter().map(|block| (block * BLOCK) as u64);
        let ranges = Vec::from_iter(BTreeSet::from_iter(written).into_iter().map(|at| at..at + 1));
        let extents = tree::extents(&guest.site, guest.snapshot().await, &ranges).await.unwrap();
        made.push(Vec::from_iter(extents.into_iter().map(|extent| extent.chunk)));
    }
    assert_eq!(made[0].len(), blocks.len());
    assert!(made[0] == made[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bundles_cross_against_their_basis_even_where_they_are_overwritten() {
    for count in COUNTS {
        let Pair { east, west, wire } = pair().await;
        let host = Disks::new(east.site(), east.link(), "host".parse().unwrap(), 64 << 20);
        let blocks = scattered(count);
        let mut guest = Guest::new(east.site(), &host, "d", &blocks).await;
        let pull = async |job: &str, root, basis| {
            let (transfer, before) = (west.transfer_from(&east, job).await, wire.bytes());
            let (progress, _) = tokio::sync::watch::channel(Progress::default());
            let wanted = [Wanted { root, basis, profile: None }];
            west.link().pull(&transfer, &wanted, progress).await.unwrap();
            (wire.bytes() - before) as usize
        };
        pull("first", guest.base, None).await;
        guest.touch(&blocks[..count / 2], 2).await;
        let root = guest.disk.checkpoint().await.unwrap().root;
        assert!(guest.dead_bundled_blocks(root).await > count * 2 / 5);

        let carried = pull("second", root, Some(guest.base)).await;
        assert!(carried < count * BLOCK / 5, "{count} small changes took {carried} bytes");
        assert_same(&tree::read_blob(&west.site(), root).await.unwrap(), &guest.model, "the copy");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bundled_blocks_survive_any_overwrites_folds_and_crashes() {
    let (cluster, mut rng) = (testing::cluster(3).await, seeded(3));
    // Too small to keep what a fold has just stored.
    let host = |name: &str| {
        let (site, link) = (cluster.site(), link::Link::connect(cluster.site()));
        Disks::new(site, link, name.parse().unwrap(), 1 << 20)
    };
    let mut guest = Guest::new(cluster.site(), &host("first"), "d", &scattered(COUNTS[1])).await;
    for round in 0..24 {
        for _ in 0..[100, 400, 900][round % 3] {
            let length = [512, 4096, 4096, 4096, 6000, 8192, 16384, 40960][rng.random_range(0..8)];
            let at = rng.random_range(0..BLOCKS - 11) * BLOCK + rng.random_range(0..9) / 8 * 512;
            let mut data = noise(rng.random(), length).to_vec();
            let zeros = [length, length.min(BLOCK)].get(rng.random_range(0..16)).copied();
            data[..zeros.unwrap_or(0)].fill(0);
            guest.model[at..][..length].copy_from_slice(&data);
            match zeros == Some(length) {
                true => guest.disk.zero(at as u64, length as u64, false).await.unwrap(),
                false => guest.disk.write(at as u64, data.into(), false).await.unwrap(),
            }
        }
        if round % 4 == 3 {
            guest.disk = host(&format!("host{round}")).attach("d").await.unwrap();
        }
        guest.snapshot().await;
    }
    assert_same(&read_all(&guest.disk).await, &guest.model, "the disk");
    assert!(guest.dead_bundled_blocks(guest.snapshot().await).await > COUNTS[1] / 2);
}

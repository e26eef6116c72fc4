//! Scattered writes that share chunks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use disk::{Disks, LiveDisk, testing};
use format::{Fingerprint, Root};
use futures::future::try_join_all;
use link::testing::Pair;
use link::{Progress, Wanted};
use rand::RngExt;
use rand::seq::SliceRandom;
use site::{Hold, Site};
use tree::ChunkSource;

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
    async fn new(site: Site, host: &Disks) -> Self {
        let model = noise(1, BLOCKS * BLOCK).to_vec();
        let base = testing::create(&site, "d", model.clone()).await;
        let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
        Self { site, hold, disk: host.attach("d").await.unwrap(), model, base }
    }

    /// Changes 16 bytes of each block. One draft takes them all, since none passes an open cut.
    async fn touch(&mut self, blocks: &[usize], seed: u64) {
        let _open_cut = self.disk.hold_writes().release();
        let writes = blocks.iter().map(|block| {
            let bytes = &mut self.model[block * BLOCK..][..BLOCK];
            bytes[100..116].copy_from_slice(&noise(seed << 32 | *block as u64, 16));
            self.disk.write((block * BLOCK) as u64, Bytes::copy_from_slice(bytes), false)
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
async fn bundles_hold_eight_blocks_and_are_taken_apart_where_many_are_rewritten() {
    for count in COUNTS {
        let cluster = testing::cluster(3).await;
        let mut guest = Guest::new(cluster.site(), &testing::host(&cluster, "host")).await;
        let blocks = scattered(count);
        guest.touch(&blocks, 1).await;
        let bundles = guest.bundles(guest.snapshot().await).await;
        assert_eq!(Vec::from_iter(bundles.into_values()), vec![8; count / 8]);

        guest.touch(&blocks[..count / 2], 2).await;
        assert_eq!(guest.dead_bundled_blocks(guest.snapshot().await).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bundles_cross_against_their_basis_even_where_they_are_overwritten() {
    for count in COUNTS {
        let Pair { east, west, wire } = pair().await;
        let host = Disks::new(east.site(), east.link(), "host".parse().unwrap(), 64 << 20);
        let mut guest = Guest::new(east.site(), &host).await;
        let pull = async |job: &str, root, basis| {
            let (transfer, before) = (west.transfer_from(&east, job).await, wire.bytes());
            let (progress, _) = tokio::sync::watch::channel(Progress::default());
            let wanted = [Wanted { root, basis, profile: None }];
            west.link().pull(&transfer, &wanted, progress).await.unwrap();
            (wire.bytes() - before) as usize
        };
        pull("first", guest.base, None).await;
        let blocks = scattered(count);
        guest.touch(&blocks, 1).await;
        guest.snapshot().await;
        guest.touch(&blocks[..count / 2], 2).await;
        // This takes no bundle apart.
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
    let (mut guest, mut bundles) =
        (Guest::new(cluster.site(), &host("first")).await, HashSet::new());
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
        bundles.extend(guest.bundles(guest.snapshot().await).await.into_keys());
    }
    assert_same(&read_all(&guest.disk).await, &guest.model, "the disk");
    let left = guest.bundles(guest.snapshot().await).await.len();
    assert!(bundles.len() > 200 && left < bundles.len() / 2, "{left} of {}", bundles.len());
}

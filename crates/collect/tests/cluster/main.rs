//! Collection on a whole site in this process.

mod faults;
mod gaps;
mod load;
mod promises;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use collect::Report;
use format::{BLOCK_BYTES, Fingerprint, Leaf, Page, Root, SPAN_BYTES};
use rand::{Rng, SeedableRng};
use site::testing::{Cluster, Options};
use site::{Hold, HoldError, Pin, Site};
use tree::{ChunkSink, ChunkSource, WriteError};

const SPANS: [u64; 3] = [0, 1, 300];
const BYTES_PER_SPAN: usize = 160 << 10;

fn options(rest: Duration) -> Options {
    let hook = move |node: &site::testing::Node| {
        let options = collect::Options { rest };
        collect::start(&node.site, node.storage.clone(), &node.router, options, node.stop.clone());
    };
    Options { hook: Arc::new(hook), ..Options::default() }
}

/// Runs cycles only when asked.
async fn cluster(nodes: usize) -> Cluster {
    Cluster::with_options(nodes, options(Duration::from_secs(1 << 20))).await
}

fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

/// A sparse disk whose map has three levels, and the bytes that it should hold.
#[derive(Clone)]
struct Disk {
    root: Root,
    spans: BTreeMap<u64, Bytes>,
}

impl Disk {
    /// Neighbouring seeds share a span.
    async fn write(sink: &dyn ChunkSink, seed: u64) -> Result<Self, WriteError> {
        let spans: BTreeMap<_, _> = SPANS
            .into_iter()
            .zip(2 * seed..)
            .map(|(span, seed)| (span, noise(seed, BYTES_PER_SPAN)))
            .collect();
        let mut leaves = Vec::new();
        for (&span, bytes) in &spans {
            leaves.push((span, tree::write_span(sink, bytes.clone()).await?.unwrap()));
        }
        Ok(Self { root: tree::build(sink, 400 * SPAN_BYTES, leaves).await?, spans })
    }

    /// Imports and pins a disk.
    async fn import(site: &Site, key: &str, seed: u64) -> Self {
        let hold = site.open_hold(&format!("import-{key}"), "import").await.unwrap();
        let disk = Self::write(&site.writer(&hold), seed).await.unwrap();
        commit(site, &hold, key, disk.root).await.unwrap();
        disk
    }

    /// Overwrites one block as a fold does: the rest is inherited unchecked, and nothing is sealed.
    async fn fold(&mut self, site: &Site, key: &str, seed: u64) {
        let hold = site.open_hold(&format!("fold-{key}"), "fold").await.unwrap();
        let (span, block) = (SPANS[seed as usize % 3], seed as usize % 40);
        let (_, mut leaf) =
            self.leaves(site).await.into_iter().find(|(at, _)| *at == span).unwrap();
        let (written, writer) = (noise(!seed, BLOCK_BYTES), site.writer(&hold));
        let mut chunks = leaf.overwrite(block, written.clone());
        let (page, encoded) = leaf.encode().unwrap();
        chunks.push(encoded);
        writer.put(chunks).await.unwrap();
        self.root =
            tree::update(site, &writer, self.root, [(span, Some(page))].into()).await.unwrap();
        commit(site, &hold, key, self.root).await.unwrap();
        let mut bytes = self.spans[&span].to_vec();
        bytes[block * BLOCK_BYTES..][..BLOCK_BYTES].copy_from_slice(&written);
        self.spans.insert(span, bytes.into());
    }

    async fn leaves(&self, site: &Site) -> Vec<(u64, Leaf)> {
        tree::leaves(site, self.root, std::slice::from_ref(&(0..self.root.size))).await.unwrap()
    }

    fn top(&self) -> Fingerprint {
        self.root.top.unwrap().page
    }

    /// Every page and chunk.
    async fn ids(&self, site: &Site) -> Vec<Fingerprint> {
        let (mut ids, mut next) = (vec![self.top()], 0);
        while let Some(&id) = ids.get(next) {
            if id.is_page() {
                ids.extend(Page::decode(&site.get(&[id]).await.unwrap()[0]).unwrap().children());
            }
            next += 1;
        }
        ids
    }

    async fn assert_whole(&self, site: &Site) {
        for (span, bytes) in &self.spans {
            let range = span * SPAN_BYTES..span * SPAN_BYTES + bytes.len() as u64;
            assert!(
                tree::read(site, self.root, range).await.unwrap() == bytes,
                "span {span} differs"
            );
        }
    }
}

async fn commit(site: &Site, hold: &Hold, key: &str, root: Root) -> Result<(), HoldError> {
    let pinned = site.catalog().transact(|tx| async move {
        hold.require(&tx).await?;
        tx.put(key, &Pin { roots: vec![root], covered_by: None });
        hold.close(&tx);
        Ok(())
    });
    pinned.await
}

async fn unpin(site: &Site, key: &str) {
    site.catalog().delete::<Pin>(key).await.unwrap();
}

/// Runs cycles, and returns the last report with the sum of what they all freed.
async fn cycles(site: &Site, count: usize) -> Report {
    let mut report = Report::default();
    for _ in 0..count {
        let next = collect::run_cycle(site).await.unwrap();
        report = Report { bytes_freed: report.bytes_freed + next.bytes_freed, ..next };
    }
    report
}

fn stored(cluster: &Cluster, measure: fn(store::Usage) -> u64) -> u64 {
    cluster.running().map(|node| measure(node.storage.store().usage())).sum()
}

fn copies(cluster: &Cluster) -> u64 {
    stored(cluster, |usage| usage.chunks)
}

async fn eventually(what: &str, mut done: impl AsyncFnMut() -> bool) {
    let waited = tokio::time::timeout(Duration::from_secs(120), async {
        while !done().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    assert!(waited.await.is_ok(), "never happened: {what}");
}

//! Last roots that someone other than their host commits, early, late, twice or never.

use std::sync::Arc;

use disk::{Disks, LastRoot, LiveDisk, testing};
use futures::future::join_all;
use link::Link;
use rand::RngExt;
use rand_xoshiro::Xoshiro256PlusPlus;
use site::{Generation, Site};

use crate::{assert_same, eventually, holders, noise, read_all, seeded};

const BYTES: usize = 256 << 10;

/// A disk, and all that it has acknowledged.
struct Written {
    id: String,
    disk: Arc<LiveDisk>,
    bytes: Vec<u8>,
}

impl Written {
    async fn new(site: &Site, host: &Disks, id: String, seed: u64) -> Self {
        testing::create(site, &id, noise(seed, BYTES)).await;
        Self { disk: host.attach(&id).await.unwrap(), id, bytes: noise(seed, BYTES).into() }
    }

    async fn write(&mut self, random: &mut Xoshiro256PlusPlus) {
        let data = noise(random.random(), random.random_range(1..20_000));
        let offset = random.random_range(0..BYTES - data.len());
        self.disk.write(offset as u64, data.clone(), false).await.unwrap();
        self.bytes[offset..][..data.len()].copy_from_slice(&data);
    }

    async fn store_last(&self) -> LastRoot {
        self.disk.store_last().await.unwrap().expect("it is not arriving")
    }

    async fn check(&self, site: &Site) {
        assert_same(&testing::settled_bytes(site, &self.id).await, &self.bytes, &self.id);
    }
}

async fn is_committed(site: &Site, root: &LastRoot) -> bool {
    let roots = std::slice::from_ref(root);
    disk::commit_last_roots(site.catalog(), roots).await.unwrap()[0].is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn many_hosts_disks_are_detached_by_one_commit() {
    let (cluster, random) = (testing::cluster(3).await, &mut seeded(1));
    let (site, mut disks) = (&cluster.site(), Vec::new());
    for number in 0..6 {
        let host = testing::host(&cluster, &format!("host{number}"));
        let mut disk = Written::new(site, &host, number.to_string(), number).await;
        for _ in 0..number {
            disk.write(random).await;
        }
        disks.push(disk);
    }
    let roots = join_all(disks.iter().map(Written::store_last)).await;
    for Written { id, disk, .. } in &disks {
        assert!(disk.write(0, noise(0, 1), false).await.is_err());
        assert!(testing::state(site, id).await.journal_open);
    }
    let receipts = disk::commit_last_roots(site.catalog(), &roots).await.unwrap();
    let receipts = Vec::from_iter(receipts.into_iter().map(Option::unwrap));
    assert!(!disks[0].disk.take_receipt(&receipts[1..]).await);
    for written in &disks {
        assert!(!testing::state(site, &written.id).await.journal_open);
        assert!(written.disk.take_receipt(&receipts).await);
        written.disk.fenced().await;
        written.check(site).await;
    }
    eventually("the journals are deleted", async || holders(&cluster).is_empty()).await;
}

/// Any of these may come between a host's fold and its commit, in any order.
#[derive(Clone, Copy, Debug)]
enum Event {
    Commit,
    HostDetaches,
    HostFolds,
    Fence,
    OtherHostWrites,
    CollectionBegins,
}

#[tokio::test(flavor = "multi_thread")]
async fn no_order_of_events_around_a_commit_loses_a_write() {
    use Event::*;
    const EVENTS: [Event; 6] =
        [Commit, HostDetaches, HostFolds, Fence, OtherHostWrites, CollectionBegins];
    let (cluster, random) = (testing::cluster(3).await, &mut seeded(2));
    let site = &cluster.site();
    let [host, other] = ["host", "other"].map(|name| testing::host(&cluster, name));
    let link = Link::connect(site.clone());
    let pairs = EVENTS.into_iter().flat_map(|first| EVENTS.map(|second| [first, second]));
    for (number, [first, second]) in pairs.enumerate() {
        let mut written = Written::new(site, &host, number.to_string(), number as u64).await;
        written.write(random).await;
        written.disk.checkpoint().await.unwrap();
        written.write(random).await;
        let (root, mut earlier, mut is_overtaken) = (written.store_last().await, Vec::new(), false);
        for event in [first, second, Commit] {
            match event {
                Commit => {
                    let is_taken = is_committed(site, &root).await;
                    assert!(!(is_taken && is_overtaken), "taken after {first:?} and {second:?}");
                }
                HostDetaches => _ = earlier.first().unwrap_or(&written.disk).detach().await,
                HostFolds => _ = earlier.first().unwrap_or(&written.disk).checkpoint().await,
                Fence => _ = disk::fence(site, &link, &written.id, None).await.unwrap(),
                OtherHostWrites => {
                    let disk = other.attach(&written.id).await.unwrap();
                    assert_same(&read_all(&disk).await, &written.bytes, "what the next host read");
                    earlier.push(std::mem::replace(&mut written.disk, disk));
                    written.write(random).await;
                }
                CollectionBegins => begin_collection(site).await,
            }
            is_overtaken = true;
        }
        written.check(site).await;
    }
}

async fn begin_collection(site: &Site) {
    let raise = |tx: catalog::Txn| async move {
        tx.put(Generation::KEY, &Generation { g: Generation::read(&tx).await?.g + 1 });
        Ok::<_, catalog::CatalogError>(())
    };
    site.catalog().transact(raise).await.unwrap();
}

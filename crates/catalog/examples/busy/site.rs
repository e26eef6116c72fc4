//! Hosts that add to counters, and the check that each confirmed addition was made once.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use catalog::testing::Cluster;
use catalog::{Catalog, CatalogError, Node, Record, Role};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

pub const HOSTS: usize = 16;
const STORAGE_NODES: usize = 5;

#[derive(Clone, Serialize, Deserialize)]
pub struct Count {
    count: u64,
    filler: String,
}

impl Record for Count {
    const TABLE: &'static str = "count";
}

pub fn key(at: usize) -> String {
    format!("flock{:05}/disk{:02}", at / 40, at % 40)
}

#[derive(Default)]
struct Tally {
    confirmed: AtomicU64,
    unknown: AtomicU64,
}

pub struct Site {
    hosts: Vec<Catalog>,
    tallies: Vec<Tally>,
}

impl Site {
    /// One record in ten is of 3 kB, as a snapshot's is, and the rest are of 300 bytes.
    pub async fn fill(cluster: &Cluster, records: usize) -> Self {
        let mut hosts = Vec::new();
        for host in 0..HOSTS {
            let (endpoint, router, peer) = cluster.listen(&format!("host{host}")).await;
            let catalog = Catalog::connect(endpoint, cluster.seeds());
            let stores = (host < STORAGE_NODES).then_some(Role::Storage);
            let node = Node::new(peer.clone(), [Role::Host].into_iter().chain(stores));
            catalog.put(&peer.name, &node).await.unwrap();
            let dir = cluster.data_dir(0).with_file_name(peer.name.as_str());
            std::fs::create_dir(&dir).unwrap();
            catalog.witness(&dir, peer.clone(), &router, CancellationToken::new()).unwrap();
            catalog.heartbeat(peer.name, CancellationToken::new());
            hosts.push(catalog);
        }
        for first in (0..records).step_by(1000) {
            let fill = hosts[0].transact(|tx| async move {
                for at in first..records.min(first + 1000) {
                    let words = 0..if at % 10 == 9 { 185 } else { 17 };
                    let filler = words.map(|_| format!("{:016x}", rand::random::<u64>())).collect();
                    tx.put(&key(at), &Count { count: 0, filler });
                }
                Ok::<_, CatalogError>(())
            });
            fill.await.unwrap();
        }
        Self { hosts, tallies: (0..records).map(|_| Tally::default()).collect() }
    }

    pub fn host(&self, number: usize) -> &Catalog {
        &self.hosts[number % HOSTS]
    }

    /// A hundredth of the records get a tenth of the draws.
    fn draw(&self) -> usize {
        (rand::random::<f64>().powi(2) * self.tallies.len() as f64) as usize
    }

    pub async fn read(&self, caller: usize) -> bool {
        let at = self.draw();
        let before = self.tallies[at].confirmed.load(Relaxed);
        let found = self.host(caller).get::<Count>(&key(at)).await;
        found.map(|found| assert!(found.unwrap().count >= before, "a stale read")).is_ok()
    }

    pub async fn small(&self, catalog: &Catalog) -> bool {
        self.add(catalog, &[self.draw()]).await
    }

    /// Each caller has records of its own.
    pub async fn large(&self, caller: usize) -> bool {
        self.add(self.host(caller), &Vec::from_iter(300 * caller..300 * (caller + 1))).await
    }

    async fn add(&self, catalog: &Catalog, records: &[usize]) -> bool {
        let keys = &Vec::from_iter(records.iter().copied().map(key));
        let added = catalog.transact(|tx| async move {
            for (key, found) in keys.iter().zip(tx.get_many::<Count>(keys).await?) {
                let found = found.expect("no record is deleted");
                tx.put(key, &Count { count: found.count + 1, ..found });
            }
            Ok(())
        });
        let added = added.await;
        for tally in records.iter().map(|&at| &self.tallies[at]) {
            tally.confirmed.fetch_add(added.is_ok().into(), Relaxed);
            tally.unknown.fetch_add((added == Err(CatalogError::Unknown)).into(), Relaxed);
        }
        added.is_ok()
    }

    pub async fn check(&self) {
        let found = self.hosts[0].list::<Count>("").await.unwrap();
        assert_eq!(found.len(), self.tallies.len());
        for ((key, found), tally) in found.iter().zip(&self.tallies) {
            let least = tally.confirmed.load(Relaxed);
            assert!((least..=least + tally.unknown.load(Relaxed)).contains(&found.count), "{key}");
        }
        println!("every count is right");
    }
}

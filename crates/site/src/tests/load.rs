//! Writers and readers that check every answer while nodes fail.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tree::ChunkSource;

use super::*;
use crate::Site;

/// Clients that must never see an error, so a test may have one fault at a time.
pub struct Load {
    /// The seed of each batch that has been confirmed.
    confirmed: Arc<Mutex<Vec<u64>>>,
    stop: CancellationToken,
    clients: JoinSet<()>,
}

const BATCH: usize = 20;

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let mut load = Self {
            confirmed: Arc::default(),
            stop: CancellationToken::new(),
            clients: JoinSet::new(),
        };
        for client in 0..3 {
            let site = cluster.client(&format!("load{client}"));
            let site = if client == 0 { site } else { site.bulk() };
            load.clients.spawn(work(
                site,
                client << 32,
                Arc::clone(&load.confirmed),
                load.stop.clone(),
            ));
        }
        load
    }

    /// Waits until more batches have been written and checked.
    pub async fn run_on(&mut self) {
        let goal = self.confirmed.lock().len() + 15;
        eventually("the clients make progress", async || {
            self.clients.try_join_next().transpose().expect("a client saw a wrong answer");
            self.confirmed.lock().len() >= goal
        })
        .await;
    }

    pub async fn finish(self, cluster: &Cluster) {
        self.stop.cancel();
        self.clients.join_all().await;
        let stored: Vec<Chunk> =
            self.confirmed.lock().iter().flat_map(|&seed| chunks(seed, BATCH)).collect();
        assert_fully_stored(cluster, &ids(&stored), 2).await;
        assert_eq!(cluster.site().get(&ids(&stored)).await.unwrap(), stored);
    }
}

async fn work(
    site: Site,
    first_seed: u64,
    confirmed: Arc<Mutex<Vec<u64>>>,
    stop: CancellationToken,
) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(first_seed);
    for seed in (first_seed..).take_while(|_| !stop.is_cancelled()) {
        let batch = chunks(seed, BATCH);
        assert_eq!(site.have(&ids(&batch), 1).await.unwrap(), [false; BATCH]);
        site.put(batch.clone(), 1).await.unwrap();
        assert_eq!(site.have(&ids(&batch), 2).await.unwrap(), [true; BATCH]);
        let earlier = {
            let mut confirmed = confirmed.lock();
            confirmed.push(seed);
            // Recent batches are the likeliest to be short of a copy.
            let back = random.random_range(0..confirmed.len()) >> random.random_range(0..8);
            chunks(confirmed[confirmed.len() - 1 - back], BATCH)
        };
        assert_eq!(site.get(&ids(&earlier)).await.unwrap(), earlier);
        assert_eq!(site.have(&ids(&earlier), 2).await.unwrap(), [true; BATCH]);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// `SEED` and `FAULTS` in the environment choose another or a longer run.
#[tokio::test(flavor = "multi_thread")]
async fn every_answer_is_right_while_nodes_are_killed_paused_wiped_and_rolled_back() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut random = Xoshiro256PlusPlus::seed_from_u64(setting("SEED", 1));
    let mut cluster = Cluster::start(5).await;
    let mut load = Load::start(&cluster);
    for fault in 0..setting("FAULTS", 8) {
        let node = random.random_range(0..cluster.size());
        load.run_on().await;
        match fault % 4 {
            0 => cluster.stop(node).await,
            1 => cluster.pause(node).await,
            2 => cluster.wipe(node).await,
            _ => {
                let backup = Backup::take(&mut cluster, node).await;
                load.run_on().await;
                backup.roll_back(&mut cluster, node).await;
            }
        }
        if random.random() {
            load.run_on().await;
        }
        if fault % 4 == 1 {
            cluster.resume(node);
        } else {
            cluster.restart(node).await;
        }
        // The next fault comes as soon as the site calls itself healthy, which must be true by then.
        let began = Instant::now();
        let health = cluster.settled().await;
        println!(
            "fault {fault} on node {node}: {} bytes, healthy after {:.1?}",
            health.stored_bytes,
            began.elapsed()
        );
    }
    load.finish(&cluster).await;
}

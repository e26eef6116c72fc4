//! Tests of whole sites. They look into the nodes' stores to count copies, rather than trust the site's word.

mod catch_up;
mod claims;
mod data_path;
mod faults;
mod formats;
mod leaving;
mod load;
mod membership;
mod stand_ins;

use std::path::Path;
use std::time::{Duration, Instant};

use format::{BLOCK_BYTES, Chunk, Fingerprint};
use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Partition;
use crate::testing::Cluster;

/// Long enough for a call that can succeed to get a first answer, for tests that expect it to fail.
const SHORT_PATIENCE: Duration = Duration::from_millis(1500);

/// Incompressible chunks of one to four blocks.
fn chunks(seed: u64, count: usize) -> Vec<Chunk> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let chunk = |_| {
        let mut bytes = vec![0; BLOCK_BYTES * random.random_range(1..=4)];
        random.fill_bytes(&mut bytes);
        Chunk::data(bytes.into())
    };
    (0..count).map(chunk).collect()
}

fn ids(chunks: &[Chunk]) -> Vec<Fingerprint> {
    chunks.iter().map(Chunk::id).collect()
}

async fn eventually(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !condition().await {
        assert!(began.elapsed() < Duration::from_secs(90), "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Waits for the site to call itself healthy, then checks that exactly the owners have each chunk, stamped.
async fn assert_fully_stored(cluster: &Cluster, ids: &[Fingerprint], floor: u64) {
    cluster.settled().await;
    let layout = cluster.site().fresh_layout().await.unwrap().unwrap();
    for node in cluster.running() {
        for (&id, entry) in ids.iter().zip(node.storage.store().entries(ids).unwrap()) {
            let owns = layout.holders(Partition::of(id)).any(|owner| *owner == node.name);
            assert_eq!(entry.is_some(), owns, "{id:?} on {}", node.name);
            assert!(entry.is_none_or(|entry| entry.stamp >= floor), "{entry:?} on {}", node.name);
        }
    }
}

fn files(dir: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// A stopped node's folder at one time.
struct Backup(tempfile::TempDir);

impl Backup {
    async fn take(cluster: &mut Cluster, node: usize) -> Self {
        let backup = Self(tempfile::tempdir().unwrap());
        cluster.stop(node).await;
        copy_files(&cluster.dir(node), backup.0.path());
        cluster.restart(node).await;
        backup
    }

    /// Leaves the node stopped.
    async fn roll_back(&self, cluster: &mut Cluster, node: usize) {
        cluster.wipe(node).await;
        copy_files(self.0.path(), &cluster.dir(node));
    }
}

fn copy_files(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_files(&entry.path(), &to.join(entry.file_name()));
        } else {
            std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

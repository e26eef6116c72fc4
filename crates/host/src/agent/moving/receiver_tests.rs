use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use format::{Chunk, Fingerprint};
use tokio::time::{Instant, sleep_until};
use tree::{ChunkSource, Memory, ReadError};

use super::*;
use crate::agent::boot_files::BootFiles;

/// Its first three reads fail.
struct Faltering {
    chunks: Memory,
    error: ReadError,
    reads: AtomicUsize,
}

#[async_trait::async_trait]
impl ChunkSource for Faltering {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        match self.reads.fetch_add(1, Relaxed) {
            0..3 => Err(self.error.clone()),
            _ => self.chunks.get(ids).await,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_kernel_is_read_again_only_while_its_site_is_out_of_reach() {
    let broken = ReadError::Unavailable("the link node died".into());
    let lost = ReadError::Missing(Chunk::data(vec![1; 4096].into()).id());
    for (is_arriving, error, loads) in
        [(true, &broken, true), (true, &lost, false), (false, &broken, false)]
    {
        let dir = tempfile::tempdir().unwrap();
        let files = BootFiles::new(dir.path().join("boot")).unwrap();
        let source = Faltering { chunks: Memory::default(), error: error.clone(), reads: 0.into() };
        let kernel = tree::write_blob(&source.chunks, "kernel".into()).await.unwrap();
        let file = await_boot_file(is_arriving, || files.get(&source, kernel)).await;
        let read = file.ok().map(|file| std::fs::read_to_string(&*file).unwrap());
        assert_eq!(read.as_deref(), loads.then_some("kernel"), "{is_arriving} {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_out_a_cut_for_a_boot_sector_and_a_drain_does_not() {
    for is_arriving in [true, false] {
        let (cut, wanted) = (3 * boot_disk::TIME_MAX, is_arriving.then(|| vec![1]));
        let healed = Instant::now() + cut;
        let stalls = async || {
            sleep_until(healed).await;
            Some(vec![1])
        };
        assert_eq!(await_sector(is_arriving, stalls).await, wanted);

        let healed = Instant::now() + cut;
        let fails = async || (Instant::now() >= healed).then(|| vec![1]);
        assert_eq!(await_sector(is_arriving, fails).await, wanted);
    }
}

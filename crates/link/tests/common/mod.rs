//! Disks to send, and ways to check what arrived.
#![allow(dead_code)]

pub mod dam;
pub mod herd;

use std::time::Duration;

use bytes::Bytes;
use format::{Fingerprint, Root};
use link::testing::{Side, Wire};
use link::{PairedSite, Progress, Transfer, Wanted};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::watch;

pub const MIB: usize = 1 << 20;
pub const DEADLINE: Duration = Duration::from_secs(120);

/// Bytes that do not compress, so that the wire's count says how often they crossed.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Stores and pins a disk.
pub async fn store(side: &Side, bytes: &[u8]) -> Root {
    let site = side.site();
    let hold = site.open_hold("test-import", "import").await.unwrap();
    let root = tree::write_blob(&site.writer(&hold), Bytes::copy_from_slice(bytes)).await.unwrap();
    let pin = site::Pin { roots: vec![root], covered_by: None };
    site.catalog().put(&format!("test/{}", Fingerprint::of_data(bytes)), &pin).await.unwrap();
    root
}

pub fn wanted(root: Root) -> Wanted {
    Wanted { root, basis: None, profile: None }
}

/// Starts a pull, which stops if the handle is dropped.
pub fn start_pull(
    side: &Side,
    transfer: &Transfer,
    wanted: &[Wanted],
) -> (impl Future<Output = ()> + use<>, watch::Receiver<Progress>) {
    let (link, transfer, wanted) = (side.link(), transfer.clone(), wanted.to_vec());
    let (sender, progress) = watch::channel(Progress::default());
    let task = tokio::spawn(async move { link.pull(&transfer, &wanted, sender).await });
    let task = tokio_util::task::AbortOnDropHandle::new(task);
    (async move { soon(task).await.unwrap().unwrap() }, progress)
}

pub async fn pull(side: &Side, transfer: &Transfer, wanted: &[Wanted]) {
    start_pull(side, transfer, wanted).0.await;
}

pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(DEADLINE, work).await.expect("it should have happened by now")
}

pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    soon(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// Waits for a `period` in which fewer than `bytes` cross.
pub async fn until_quiet(wire: &Wire, period: Duration, bytes: u64) {
    until(async || {
        let before = wire.bytes();
        tokio::time::sleep(period).await;
        wire.bytes() - before < bytes
    })
    .await;
}

/// Caps bulk from `source`, waits until the cap is in force, and returns the record as it was.
pub async fn cap(side: &Side, source: &Side, bits_per_s: u64, all: &[Wanted]) -> PairedSite {
    let (site, name) = (side.site(), &source.name);
    let pair = site.catalog().get::<PairedSite>(name.as_str()).await.unwrap().unwrap();
    let capped = PairedSite { cap_bits_per_s: Some(bits_per_s), ..pair.clone() };
    site.catalog().put(name.as_str(), &capped).await.unwrap();
    // The estimate knows a rate only once the node that paces has the cap.
    until(async || side.link().estimate(name, all).await.unwrap().seconds.is_some()).await;
    pair
}

/// Checks that the site by itself holds the disk, and has sealed it.
pub async fn assert_holds(side: &Side, root: Root, bytes: &[u8]) {
    assert!(tree::read_blob(&side.site(), root).await.unwrap() == bytes, "the bytes differ");
    assert!(root.top.is_none_or(|top| side.cluster.is_sealed(top.page, 1)));
}

//! Only what a guest waits for may pass the cap, and that must not wait for what obeys it.

mod common;

use common::*;
use format::profile::Profile;
use link::testing::{Options, Pair};
use link::{Class, Wanted};

/// At the cap, this would take five times the tests' deadline.
const BOOT_BYTES: usize = 8 * MIB;
const CAP_BYTES_PER_S: u64 = 12_500;
/// The cap may be paid for after the fact, so a piece can be ahead of it.
const BURST_BYTES: u64 = 256 << 10;

#[tokio::test(flavor = "multi_thread")]
async fn a_guest_overtakes_a_capped_prefetch_and_a_capped_copy() {
    let Pair { east, west, wire, .. } =
        Pair::with_options(Options { link_nodes: 1, ..Options::default() }).await;
    let (disk, boot) = (noise(1, 2 * BOOT_BYTES), 0..BOOT_BYTES as u64);
    let profile = Profile::from_ranges([boot.clone()]).encode();
    let (root, profile) = (store(&east, &disk).await, store(&east, &profile).await);
    let all = [Wanted { root, basis: None, profile: Some(profile) }];
    let site = west.site();
    cap(&west, &east, 8 * CAP_BYTES_PER_S, &all).await;

    let transfer = west.transfer_from(&east, "job").await;
    let (began, before) = (std::time::Instant::now(), wire.bytes());
    let _copy = start_pull(&west, &transfer, &all);
    until(async || tree::read(&site, root, 0..4096).await.is_ok()).await;
    let prefetch = west.link().source(&transfer, Class::Boot).along_profile(0);
    let guest = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let (crossed, seconds) = (wire.bytes() - before, began.elapsed().as_secs() + 1);
        assert!(crossed <= CAP_BYTES_PER_S * seconds + BURST_BYTES, "{crossed} bytes crossed");
        let last = boot.end - 4096..boot.end;
        assert!(tree::read(&site, root, last).await.is_err());
        let demand = west.link().source(&transfer, Class::Demand);
        soon(tree::read(&demand, root, boot.clone())).await.unwrap()
    };
    let prefetched = async {
        tree::read(&prefetch, root, boot.clone()).await.unwrap();
        std::future::pending().await
    };
    let read = tokio::select! { read = guest => read, read = prefetched => read };
    assert!(read == disk[..BOOT_BYTES]);
}

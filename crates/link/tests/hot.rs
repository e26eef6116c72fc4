//! Hot data crosses ahead of the rest.

mod common;

use common::*;
use format::profile::{Counter, Heat, Profile};
use link::Wanted;
use link::testing::Pair;

const EXTENT_BYTES: u64 = 512 << 10;

#[tokio::test(flavor = "multi_thread")]
async fn a_scattered_hot_eighth_is_here_before_half_of_the_disk_has_crossed() {
    let Pair { east, west, wire } = Pair::start().await;
    let disk = noise(1, 64 * MIB);
    let hot = Vec::from_iter((0..16).map(|n| 8 * n * EXTENT_BYTES..(8 * n + 1) * EXTENT_BYTES));
    let (mut counter, mut profile) =
        (Counter::new(disk.len() as u64, &Heat::default()), Profile::default());
    hot.iter().for_each(|range| counter.note(range));
    profile.heat = counter.heat().clone();
    let (root, profile) = (store(&east, &disk).await, store(&east, &profile.encode()).await);
    let all = [Wanted { root, basis: None, profile: Some(profile) }];
    let uncapped = cap(&west, &east, 24_000_000, &all).await;
    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    let (pulled, _) = start_pull(&west, &transfer, &all);
    for range in hot {
        until(async || tree::read(&west.site(), root, range.clone()).await.is_ok()).await;
    }
    let crossed = wire.bytes() - before;
    assert!(crossed < 32 * MIB as u64, "{crossed} bytes crossed first");
    west.site().catalog().put(&east.name, &uncapped).await.unwrap();
    pulled.await;
    assert_holds(&west, root, &disk).await;
}

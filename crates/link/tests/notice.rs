//! When staging says that a move may stop its guests.

mod common;

use std::time::Duration;

use common::*;
use format::profile::Profile;
use link::testing::Pair;
use link::{Lead, Wanted};
use tokio_util::sync::CancellationToken;

#[tokio::test(flavor = "multi_thread")]
async fn notice_waits_for_no_map_if_the_link_would_carry_it_in_time() {
    let (Pair { east, west, .. }, elsewhere) = tokio::join!(Pair::start(), Pair::start());
    // The source lacks this disk, so its map never comes.
    let root = store(&elsewhere.east, &noise(1, 8 * MIB)).await;
    let profile = store(&east, &Profile::from_ranges(std::iter::once(0..4096)).encode()).await;
    let all = [Wanted { root, basis: None, profile: Some(profile) }];
    // The cap stands in for the rate of a link that has carried nothing yet.
    cap(&west, &east, 8_000_000, &[]).await;

    let transfer = west.transfer_from(&east, "job").await;
    let is_noticed = async |lead: Lead| {
        let (link, notice) = (west.link(), CancellationToken::new());
        assert!(soon(link.stage_with_notice(&transfer, &all, lead, &notice)).await.is_err());
        notice.is_cancelled()
    };
    assert!(is_noticed(|_| Duration::from_secs(3600)).await);
    assert!(!is_noticed(|_| Duration::from_millis(500)).await);
}

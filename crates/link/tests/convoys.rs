//! Many slightly changed disks in one transfer.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::herd::Herd;
use common::*;
use format::BLOCK_BYTES;
use link::testing::{Options, Pair, Side};
use link::{Transfer, Tuning};

const DISKS: u64 = 24;
const BLOCK: u64 = BLOCK_BYTES as u64;
/// Small convoys, so that each link node has several.
const TUNING: Tuning = Tuning { convoy_disks: (2, 6), ..Tuning::USUAL };

/// Both sites hold the herd.
async fn start(options: Options) -> (Pair, Herd) {
    let pair = Pair::with_options(Options { tuning: &TUNING, ..options }).await;
    let herd = Herd::new(&pair.east, 0..DISKS).await;
    let first = pair.west.transfer_from(&pair.east, "first").await;
    pull(&pair.west, &first, &herd.wanted()).await;
    keep(&pair.west, &first, &herd).await;
    (pair, herd)
}

/// Pins this version in place of the last, and ends the transfer.
async fn keep(side: &Side, transfer: &Transfer, herd: &Herd) {
    side.site().catalog().put("herd", &herd.pin()).await.unwrap();
    side.site().close_hold(&transfer.hold).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_cross_once_and_against_their_bases() {
    let (Pair { east, west, .. }, mut herd) = start(Options::default()).await;
    for job in ["a", "b", "c", "d"] {
        herd.change_all().await;
        let transfer = west.transfer_from(&east, job).await;
        pull(&west, &transfer, &herd.wanted()).await;
        herd.assert_at(&west, 1).await;
        let stats = west.link().stats(job).await;
        assert_eq!((stats.landed_bytes, stats.chunks_sent_again), (DISKS * 2 * BLOCK, 0));
        // Of each disk's two blocks, one is nearly all in its basis.
        assert!(stats.link_bytes < DISKS * 2 * BLOCK, "{}", stats.link_bytes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_many_disks_write_crosses_once() {
    let (Pair { east, west, .. }, mut herd) = start(Options::default()).await;
    let (site, hold) = herd.turn();
    for member in &mut herd.members {
        let writes = (0..40).map(|at| (100 + at, noise(at, BLOCK_BYTES)));
        member.patch(&site, &hold, writes.collect(), false).await;
    }
    pull(&west, &west.transfer_from(&east, "job").await, &herd.wanted()).await;
    herd.assert_at(&west, 1).await;
    assert_eq!(west.link().stats("job").await.landed_bytes, 40 * BLOCK);
}

/// The first shows in its top page, and the second only in its leaf.
#[tokio::test(flavor = "multi_thread")]
async fn disks_that_have_changed_much_leave_their_convoy_and_arrive() {
    let (Pair { east, west, .. }, mut herd) = start(Options::default()).await;
    for (round, members) in [(0, 0..2), (1, 1..3)] {
        herd.change_all().await;
        let (site, hold) = (east.site(), east.site().open_hold("large", "import").await.unwrap());
        for at in members {
            herd.members[at].rewrite(&site, &hold, 5, noise(9 * round + at as u64, 2 * MIB)).await;
        }
        pull(&west, &west.transfer_from(&east, &format!("job{round}")).await, &herd.wanted()).await;
        herd.assert_at(&west, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_basis_whose_pages_alone_are_here_vouches_for_nothing() {
    let (Pair { east, west, .. }, mut herd) = start(Options::default()).await;
    let transfer = west.transfer_from(&east, "job").await;
    herd.change_all().await;
    west.link().bring_many_changes(&transfer, &herd.wanted()).await.unwrap();
    herd.change_all().await;
    pull(&west, &transfer, &herd.wanted()).await;
    herd.assert_at(&west, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_basis_that_the_source_lacks_costs_only_bytes() {
    let Pair { east, west, .. } =
        Pair::with_options(Options { tuning: &TUNING, ..Options::default() }).await;
    let (herd, others) =
        tokio::join!(Herd::new(&east, 0..DISKS), Herd::new(&west, DISKS..2 * DISKS));
    let mut wanted = herd.wanted();
    wanted.iter_mut().zip(others.members).for_each(|(it, other)| it.basis = Some(other.root));
    pull(&west, &west.transfer_from(&east, "job").await, &wanted).await;
    herd.assert_at(&west, 1).await;
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Senders,
    Receivers,
    Walker,
    Storage,
}

/// Holds the wire still among the top pages, and early and late in the data.
async fn interrupt_at_each_stage(victim: Victim) {
    let options = Options { storage_nodes: 4, ..Options::default() };
    let (Pair { mut east, mut west, wire }, mut herd) = start(options).await;
    for (node, percent) in [2, 30, 90].into_iter().enumerate() {
        herd.change_all().await;
        let transfer = west.transfer_from(&east, &format!("job{percent}")).await;
        let point = wire.bytes() + DISKS * BLOCK * percent / 100;
        wire.cut_at(point);
        let mut done = start_pull(&west, &transfer, &herd.wanted()).0;
        until(async || wire.bytes() >= point).await;
        match victim {
            Victim::Senders | Victim::Receivers => {
                let side = if matches!(victim, Victim::Senders) { &mut east } else { &mut west };
                side.restart_link_node(0).await;
                side.restart_link_node(1).await;
            }
            Victim::Walker => done = start_pull(&west, &transfer, &herd.wanted()).0,
            Victim::Storage => _ = tokio::join!(east.cluster.stop(node), west.cluster.stop(node)),
        }
        wire.heal();
        done.await;
        if let Victim::Storage = victim {
            tokio::join!(east.cluster.restart(node), west.cluster.restart(node));
        }
        herd.assert_at(&west, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_convoy_outlives_its_senders() {
    interrupt_at_each_stage(Victim::Senders).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_convoy_outlives_its_receivers() {
    interrupt_at_each_stage(Victim::Receivers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_convoy_outlives_its_walker() {
    interrupt_at_each_stage(Victim::Walker).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_convoy_outlives_a_storage_node_of_each_site() {
    interrupt_at_each_stage(Victim::Storage).await;
}

/// Nothing pins the basis, so only what the transfer has stamped or found sealed at its floor stays.
#[tokio::test(flavor = "multi_thread")]
async fn collection_takes_nothing_that_a_convoy_has_relied_on() {
    let hook = |node: &site::testing::Node| {
        let options = collect::Options { rest: Duration::from_secs(1 << 20) };
        collect::start(&node.site, node.storage.clone(), &node.router, options, node.stop.clone());
    };
    let site = site::testing::Options { hook: Arc::new(hook), ..Default::default() };
    let (Pair { east, west, wire }, mut herd) = start(Options { site, ..Options::default() }).await;
    let collect = async |cycles| {
        for _ in 0..cycles {
            collect::run_cycle(&west.site()).await.unwrap();
        }
    };
    for cycles_before in 0..3 {
        herd.change_all().await;
        west.site().catalog().delete::<site::Pin>("herd").await.unwrap();
        collect(cycles_before).await;
        let transfer = west.transfer_from(&east, &format!("job{cycles_before}")).await;
        let point = wire.bytes() + DISKS * BLOCK / 2;
        wire.cut_at(point);
        let done = start_pull(&west, &transfer, &herd.wanted()).0;
        until(async || wire.bytes() >= point).await;
        collect(2).await;
        wire.heal();
        tokio::join!(done, collect(1));
        keep(&west, &transfer, &herd).await;
        collect(3).await;
        herd.assert_at(&west, 1).await;
    }
}

//! Transfers and reads while the link, link nodes and peers fail.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use common::*;
use format::{Chunk, Fingerprint, Root};
use link::testing::{Options, Pair, Side};
use link::{Class, LinkError, PairedSite};
use tree::{ChunkSource, ReadError};

const DISK_BYTES: usize = 24 * MIB;

async fn chunks_of(side: &Side, root: Root) -> Vec<tree::Mapped> {
    tree::extents(&side.site(), root, std::slice::from_ref(&(0..root.size))).await.unwrap()
}

/// The bytes of `root` that `west` has not confirmed.
async fn unconfirmed_bytes(east: &Side, west: &Side, root: Root) -> u64 {
    let chunks = chunks_of(east, root).await;
    let held =
        west.site().have(&Vec::from_iter(chunks.iter().map(|part| part.chunk)), 1).await.unwrap();
    chunks.iter().zip(held).filter(|(_, held)| !held).map(|(part, _)| part.length as u64).sum()
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Link,
    Sender,
    Receiver,
    Walker,
}

/// Holds the wire still at each point, so that what is confirmed by then can be counted.
async fn interrupt_at_each_stage(victim: Victim) {
    let Pair { mut east, mut west, wire } = Pair::start().await;
    for percent in [10, 50, 90] {
        let disk = noise(percent, DISK_BYTES);
        let root = store(&east, &disk).await;
        let transfer = west.transfer_from(&east, &format!("job{percent}")).await;
        let point = wire.bytes() + DISK_BYTES as u64 * percent / 100;
        wire.cut_at(point);
        let (mut done, mut progress) = start_pull(&west, &transfer, &[wanted(root)]);
        until(async || wire.bytes() >= point).await;
        match victim {
            Victim::Link => {
                drop(soon(progress.wait_for(|progress| progress.stalled.is_some())).await.unwrap())
            }
            Victim::Sender | Victim::Receiver => {
                // What the wire holds was sent before the kill, and is up to a whole window.
                wire.count_only_new_connections();
                let side = if matches!(victim, Victim::Sender) { &mut east } else { &mut west };
                side.restart_link_node(0).await;
                side.restart_link_node(1).await;
            }
            Victim::Walker => (done, progress) = start_pull(&west, &transfer, &[wanted(root)]),
        }
        let (owed, before) = (unconfirmed_bytes(&east, &west, root).await, wire.bytes());
        wire.heal();
        done.await;
        assert_holds(&west, root, &disk).await;
        assert_eq!(progress.borrow().stalled, None);
        // Handshakes, pages, and what the wire still held for connections that had been closed.
        let slack = match victim {
            Victim::Link => 3 * MIB,
            Victim::Sender | Victim::Receiver => 2 * MIB,
            Victim::Walker => MIB,
        };
        let carried = wire.bytes() - before;
        assert!(
            carried < owed + slack as u64,
            "{victim:?} at {percent}%: {carried} sent for {owed}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_link_stalls_and_resends_nothing_confirmed() {
    interrupt_at_each_stage(Victim::Link).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_senders_resend_nothing_confirmed() {
    interrupt_at_each_stage(Victim::Sender).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_receivers_resend_nothing_confirmed() {
    interrupt_at_each_stage(Victim::Receiver).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_walk_resends_nothing_confirmed() {
    interrupt_at_each_stage(Victim::Walker).await;
}

/// The first piece leaves before any probe has come back with the new process's clock.
#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_restarted_while_idle_sends_nothing_twice() {
    const PROMPT_LANE: u8 = 23;
    let Pair { mut east, west, wire } =
        Pair::with_options(Options { link_nodes: 1, ..Options::default() }).await;
    let (site, disk) = (west.site(), noise(1, MIB));
    let root = store(&east, &disk).await;
    until_quiet(&wire, Duration::from_secs(1), 1).await;
    let sender = site.catalog().get::<PairedSite>("east").await.unwrap().unwrap().link_nodes;
    let old = west.link_node(0).wan.pooled(PROMPT_LANE, &sender[0]).await.unwrap();
    east.restart_link_node(0).await;
    soon(old.closed()).await;
    wire.shape(Duration::from_millis(80), 1e9);
    pull(&west, &west.transfer_from(&east, "job").await, &[wanted(root)]).await;
    assert_holds(&west, root, &disk).await;
    assert_eq!(west.link().stats("job").await.chunks_sent_again, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_of_each_kind_may_stay_paused_or_dead() {
    let Pair { mut east, mut west, wire } = Pair::start().await;
    let disk = noise(1, 3 * DISK_BYTES);
    let root = store(&east, &disk).await;
    let (transfer, point) = (west.transfer_from(&east, "job").await, wire.bytes() + 4 * MIB as u64);
    wire.cut_at(point);
    let (done, _) = start_pull(&west, &transfer, &[wanted(root)]);
    until(async || wire.bytes() >= point).await;
    // West's first link node is the one that paces, and its second is east's second's partner.
    west.pause_link_node(0).await;
    east.pause_link_node(1).await;
    west.cluster.pause(1).await;
    east.cluster.stop(2).await;
    wire.heal();
    let source = west.link().source(&transfer, Class::Demand);
    until(async || {
        tree::read(&source, root, 60 << 20..61 << 20)
            .await
            .is_ok_and(|read| read == disk[60 << 20..61 << 20])
    })
    .await;
    done.await;
    assert_holds(&west, root, &disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_that_come_after_a_cancel_are_not_stored() {
    let Pair { east, west, wire } = Pair::start().await;
    let root = store(&east, &noise(1, DISK_BYTES)).await;
    let (transfer, point) = (west.transfer_from(&east, "job").await, wire.bytes() + 4 * MIB as u64);
    wire.shape(Duration::from_millis(80), 100e6);
    wire.cut_at(point);
    let (pull, _) = start_pull(&west, &transfer, &[wanted(root)]);
    until(async || wire.bytes() >= point).await;
    drop(pull);
    let (site, hold) = (west.site(), &transfer.hold);
    let close = |tx| async move {
        hold.close(&tx);
        Ok::<_, catalog::CatalogError>(())
    };
    site.catalog().transact(close).await.unwrap();
    // Less than it takes to give the source up, which would end the trips another way.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let owed = unconfirmed_bytes(&east, &west, root).await;
    wire.heal();
    until_quiet(&wire, Duration::from_secs(1), 4 << 10).await;
    assert_eq!(unconfirmed_bytes(&east, &west, root).await, owed);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_link_cut_what_has_arrived_is_read_and_the_rest_fails() {
    let Pair { east, west, wire } = Pair::start().await;
    let disk = noise(1, 8 * MIB);
    let (root, other) = (store(&east, &disk).await, store(&east, &noise(2, MIB)).await);
    let transfer = west.transfer_from(&east, "job").await;
    let (link, source) = (west.link(), west.link().source(&transfer, Class::Demand));
    tree::read(&source, root, 0..4096).await.unwrap();
    wire.cut();
    let other = [wanted(other)];
    let (read, staged) = soon(async {
        tokio::join!(tree::read(&source, root, 1 << 20..2 << 20), link.stage(&transfer, &other))
    })
    .await;
    assert!(
        matches!(&read, Err(ReadError::Unavailable(why)) if why.contains("link to site east")),
        "{read:?}"
    );
    assert!(matches!(staged, Err(LinkError::Unavailable(_))));
    assert!(tree::read(&source, root, 0..4096).await.unwrap() == disk[..4096]);
    wire.heal();
    until(async || tree::read(&source, root, 0..root.size).await.is_ok_and(|read| read == disk))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_readers_get_a_chunk_after_the_first_goes_away() {
    let Pair { east, mut west, wire } = Pair::start().await;
    let root = store(&east, &noise(1, MIB)).await;
    let ids = Vec::from_iter(chunks_of(&east, root).await.iter().map(|part| part.chunk));
    let transfer = west.transfer_from(&east, "job").await;
    let source = west.link().source(&transfer, Class::Demand);
    // The first id picks the link node, so these readers are spread over both.
    let reader = |first: Fingerprint, shared: Fingerprint| {
        let source = source.clone();
        tokio::spawn(async move { source.get(&[first, shared]).await.map(|chunks| chunks[1].id()) })
    };
    for (round, kill_its_node) in [false, true].into_iter().enumerate() {
        let (shared, point) = (ids[round], wire.bytes() + 1);
        // The first reader's request gets through, and the reply does not.
        wire.cut_at(point);
        let first = reader(shared, shared);
        until(async || wire.bytes() >= point).await;
        let others =
            Vec::from_iter(ids[2..].iter().cycle().take(100).map(|id| reader(*id, shared)));
        first.abort();
        if kill_its_node {
            west.stop_link_node((shared.prefix() % 2) as usize);
        }
        wire.heal();
        for other in others {
            assert_eq!(soon(other).await.unwrap(), Ok(shared));
        }
        if !kill_its_node {
            assert_eq!(west.link().stats("job").await.chunks_sent, ids.len() as u64 - 1);
        }
    }
}

/// The crowd's own node cannot get the claim, so none of its trips brings anything to those that wait on it.
#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_gets_a_chunk_that_a_paused_node_has_claimed() {
    let Pair { east, mut west, wire } = Pair::start().await;
    let root = store(&east, &noise(1, MIB)).await;
    let shared = chunks_of(&east, root).await[0].chunk;
    let transfer = west.transfer_from(&east, "job").await;
    let source = west.link().source(&transfer, Class::Demand);
    let reader = |_| {
        let source = source.clone();
        tokio::spawn(async move { source.get(&[shared]).await.map(|chunks| chunks[0].id()) })
    };
    let point = wire.bytes() + 1;
    wire.cut_at(point);
    let mut readers = vec![reader(0)];
    until(async || wire.bytes() >= point).await;
    west.pause_link_node((shared.prefix() % 2) as usize).await;
    wire.heal();
    readers.extend((0..100).map(reader));
    for reader in readers {
        assert_eq!(soon(reader).await.unwrap(), Ok(shared));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_west_has_lost_is_fetched_again() {
    let Pair { east, west, .. } = Pair::start().await;
    let disk = noise(1, MIB);
    let root = store(&east, &disk).await;
    let transfer = west.transfer_from(&east, "job").await;
    pull(&west, &transfer, &[wanted(root)]).await;
    let lost = [chunks_of(&east, root).await[0].chunk];
    // Repair may put back one copy while the others are being removed.
    until(async || {
        west.cluster.running().for_each(|node| drop(node.storage.store().discard(&lost)));
        west.site().find(&lost).await == Ok(vec![None])
    })
    .await;
    let source = west.link().source(&transfer, Class::Demand);
    assert!(tree::read_blob(&source, root).await.unwrap() == disk);
    until(async || tree::read_blob(&west.site(), root).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cap_holds_back_bulk_and_not_a_guest() {
    let Pair { east, west, .. } = Pair::start().await;
    let disk = noise(1, DISK_BYTES);
    let root = store(&east, &disk).await;
    let site = west.site();
    let pair = cap(&west, &east, 100_000, &[wanted(root)]).await;
    let transfer = west.transfer_from(&east, "job").await;
    let (done, _) = start_pull(&west, &transfer, &[wanted(root)]);
    until(async || west.link().stats("job").await.chunks_sent > 7).await;
    let read = tree::read(&west.link().source(&transfer, Class::Demand), root, 0..12 << 20).await;
    assert!(read.unwrap() == disk[..12 << 20]);
    assert!(unconfirmed_bytes(&east, &west, root).await > 8 << 20);
    site.catalog().put("east", &pair).await.unwrap();
    done.await;
    assert_holds(&west, root, &disk).await;
}

/// The request for a piece, as a peer that ignores what is asked sees it.
#[derive(serde::Serialize, serde::Deserialize)]
struct AnyAsk;

impl rpc::Method for AnyAsk {
    const NAME: &str = "link.wan.ask.v3";
    /// Whether a frame starts, the count of chunks, the coded bytes, what is forwarded and borrowed, and bundles' runs.
    type Reply = Result<(bool, u32, Bytes, Vec<Option<Bytes>>, Vec<()>, Vec<()>), String>;
}

fn piece_of(body: &[u8]) -> Bytes {
    let header = postcard::to_stdvec(&(body.len() as u32 * 2)).unwrap();
    zstd::encode_all(&[&header, body].concat()[..], 1).unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_sees_a_bad_peers_bytes() {
    let Pair { mut east, west, .. } = Pair::start().await;
    let block = noise(1, 4096);
    let (root, id) = (store(&east, &block).await, Fingerprint::of_data(&block));
    let transfer = west.transfer_from(&east, "job").await;
    let answers = [
        (0, Bytes::new()),
        (1, Bytes::new()),
        (1, piece_of(&[])),
        (1, piece_of(&block[..4095])),
        (1, piece_of(&block).slice(..2000)),
        (1, piece_of(&[0; 4096])),
        (1, piece_of(&noise(2, 4096))),
        (9, piece_of(&block)),
        (1, noise(3, 4096).into()),
    ];
    let answer_with = |east: &Side, count: u32, bytes: Bytes| {
        let asked = Arc::new(AtomicUsize::new(0));
        for index in 0..2 {
            let (bytes, asked) = (bytes.clone(), asked.clone());
            east.link_node(index).wan_router.handle(move |_, AnyAsk| {
                asked.fetch_add(1, Relaxed);
                std::future::ready(Ok((
                    true,
                    count,
                    bytes.clone(),
                    Vec::new(),
                    Vec::new(),
                    Vec::new(),
                )))
            });
        }
        asked
    };
    for (count, bytes) in answers {
        let asked = answer_with(&east, count, bytes);
        for class in Class::ALL {
            let read = west.link().source(&transfer, class).get(&[id]).await;
            assert!(
                matches!(&read, Err(ReadError::Unavailable(why)) if why.contains("fail verification")),
                "{read:?}"
            );
        }
        assert!(asked.load(Relaxed) >= 3);
        assert_eq!(west.site().find(&[id]).await, Ok(vec![None]));
    }
    // The same false peer is believed when its bytes are right, so it was the bytes that failed.
    answer_with(&east, 1, piece_of(&block));
    let read = west.link().source(&transfer, Class::Demand).get(&[id]).await;
    assert_eq!(read, Ok(vec![Chunk::data(block.clone().into())]));

    // One honest link node is enough to finish.
    east.restart_link_node(1).await;
    pull(&west, &transfer, &[wanted(root)]).await;
    assert_holds(&west, root, &block).await;
}

//! The stored formats, and what needs a node to misbehave on request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catalog::NodeState;
use rpc::Call;

use super::file::SegmentFile;
use super::header::Label;
use super::nodes::{Nodes, encode};
use super::wire::{Append, CreateInTerm, Refusal};
use crate::entry::Entry;
use crate::record::DiskRecord;
use crate::{DiskError, testing};

const SEGMENT_V1: &[u8] = include_bytes!("../../tests/golden/v1.segment");
const SEGMENT_V2: &[u8] = include_bytes!("../../tests/golden/v2.segment");
const SEGMENT_V3: &[u8] = include_bytes!("../../tests/golden/v3.segment");
const RECORD_V1: &str = include_str!("../../tests/golden/record-v1.json");

#[test]
fn writes_version_3_segments_and_opens_every_version() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("segment");
    let label = Label { disk: "shop/db/root".into(), ticket: 77, start: 1000 };
    let write = Entry::new(1000, 513..518, Some("hello".into()));
    let zero = Entry::new(write.end(), 0..1 << 40, None);
    let file = SegmentFile::create(path.clone(), label.clone()).unwrap();
    file.append(1000, &encode(&[Arc::new(write), Arc::new(zero)])).unwrap();
    file.ask_for_log(1 << 42);
    file.sync().unwrap();
    assert_eq!(std::fs::read(&path).unwrap(), SEGMENT_V3);

    for (bytes, synced_to) in [(SEGMENT_V1, 1000), (SEGMENT_V2, 1055), (SEGMENT_V3, 1055)] {
        std::fs::write(&path, bytes).unwrap();
        let file = SegmentFile::open(path.clone()).unwrap().unwrap();
        assert_eq!((&file.label, file.synced_to()), (&label, Ok(synced_to)));
        assert_eq!(file.append(1055, b"more"), Err(Refusal::Closed));
        let slice = file.fence_and_read(1000).unwrap();
        assert_eq!((slice.end, slice.vouched), (1055, false));
        let entries = Entry::decode_all(1000, &[slice.bytes]);
        let found: Vec<_> = entries.into_iter().map(|entry| (entry.range, entry.data)).collect();
        assert_eq!(found, [(513..518, Some(Bytes::from("hello"))), (0..1 << 40, None)]);
    }

    std::fs::write(&path, &SEGMENT_V1[..12]).unwrap();
    assert!(SegmentFile::open(path.clone()).unwrap().is_none());
    std::fs::write(&path, b"FSJ4").unwrap();
    assert!(SegmentFile::open(path).is_err());
}

#[tokio::test]
async fn an_append_waits_for_the_one_before_it_or_for_a_fence() {
    let dir = tempfile::tempdir().unwrap();
    let label = Label { disk: "d".into(), ticket: 0, start: 10 };
    let file = SegmentFile::create(dir.path().join("segment"), label).unwrap();
    let (mut second, mut third) = (Box::pin(file.await_turn(12)), Box::pin(file.await_turn(14)));
    assert!(futures::poll!(&mut second).is_pending());
    assert_eq!(file.append(12, b"cd"), Err(Refusal::Closed));
    file.append(10, b"ab").unwrap();
    assert!(futures::poll!(&mut second).is_ready() && futures::poll!(&mut third).is_pending());
    assert_eq!(file.fence_and_read(10).unwrap().bytes, "ab");
    assert!(futures::poll!(&mut third).is_ready());
    assert_eq!(file.append(12, b"cd"), Err(Refusal::Closed));
}

#[test]
fn opens_version_1_records() {
    let record: DiskRecord = serde_json::from_str(RECORD_V1).unwrap();
    let unfolded: Vec<_> =
        record.journal.unfolded().map(|(s, from, to)| (s.id, from, to)).collect();
    assert_eq!(unfolded, [(11, 4121, Some(8242)), (12, 8242, None)]);
    assert_eq!((record.root.size, record.attachment), (8192, 3));
    assert_eq!(record.arriving.unwrap().transfer.hold.floor, 4);
    assert_eq!((record.cuts.len(), record.feeds.unwrap().parent), (1, "parent".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn full_nodes_are_passed_over_and_then_named() {
    let mut cluster = testing::cluster(3).await;
    testing::create(&cluster.site(), "d", "....").await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let fill = |node: &site::testing::Node| {
        node.router.handle(|_: Call, _: CreateInTerm| async { Err(Refusal::Full) });
        node.router.handle(|_: Call, _: Append| async { Err(Refusal::Full) });
    };
    disk.write(0, "a".into(), true).await.unwrap();
    fill(cluster.node(0));
    disk.write(1, "b".into(), true).await.unwrap();
    fill(cluster.node(1));
    let refusal = disk.write(2, "c".into(), true).await.unwrap_err();
    assert!(matches!(&refusal, DiskError::Full(nodes) if nodes.contains("node1")), "{refusal}");
    assert!(disk.read(0, 2).await.unwrap().concat() == b"ab");

    cluster.restart(1).await;
    while disk.write(3, "d".into(), true).await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert_eq!(testing::settled_bytes(&cluster.site(), "d").await, "abcd");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_that_begins_while_a_segment_is_made_is_noticed() {
    let cluster = testing::cluster(4).await;
    let (site, label) = (cluster.site(), Label { disk: "d".into(), ticket: 1, start: 0 });
    let nodes = Nodes::new(site.clone());
    let before = nodes.before().await;
    let (segment, peers) = nodes.make(label, &[]).await.unwrap();
    let leaving = &peers[0].name;
    site.drain(leaving).await.unwrap();
    let mut members = site.catalog().members();
    let is_draining = |node: &catalog::Node| node.state == NodeState::Draining;
    members.wait_for(|members| members.get(leaving).is_none_or(is_draining)).await.unwrap();

    let loss = nodes.first_loss(segment.id, &peers, &before);
    let cause = tokio::time::timeout(Duration::from_secs(60), loss).await.unwrap();
    assert!(cause.contains(leaving.as_str()), "{cause}");
}

#[test]
fn bytes_that_the_kernel_dropped_do_not_go_to_the_flush_log() {
    let dir = tempfile::tempdir().unwrap();
    let (path, label) =
        (dir.path().join("segment"), Label { disk: "d".into(), ticket: 0, start: 0 });
    let file = SegmentFile::create(path.clone(), label).unwrap();
    file.sync().unwrap();
    let entry = encode(&[Arc::new(Entry::new(0, 0..5, Some("hello".into())))]);
    file.append(0, &entry).unwrap();
    assert_eq!(file.read_unsynced(1000), Some((0, entry)));
    let mut stale = std::fs::read(&path).unwrap();
    *stale.last_mut().unwrap() = 0;
    std::fs::write(&path, stale).unwrap();
    assert_eq!(file.read_unsynced(1000), None);
}

#[test]
fn a_segment_without_a_descriptor_syncs_only_what_reads_back() {
    let dir = tempfile::tempdir().unwrap();
    let (path, label) =
        (dir.path().join("segment"), Label { disk: "d".into(), ticket: 0, start: 0 });
    let file = SegmentFile::create(path.clone(), label).unwrap().without_descriptor();
    let entry = |at| encode(&[Arc::new(Entry::new(at, 0..5, Some("hello".into())))]);
    file.append(0, &entry(0)).unwrap();
    assert_eq!((file.free_before(60), file.bytes(), file.synced_to()), (Ok(30), 0, Ok(30)));
    file.append(30, &entry(30)).unwrap();
    let mut stale = std::fs::read(&path).unwrap();
    assert!(stale.ends_with(&[&[0; 30], &entry(30)[..]].concat()));

    *stale.last_mut().unwrap() = 0;
    std::fs::write(&path, stale).unwrap();
    assert!(file.sync().is_err() && !file.is_vouched());
}

//! Acknowledged writes outlive hosts and nodes, and a disk has one writer.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use disk::{DiskError, LiveDisk, testing};
use link::Link;
use rand::RngExt;
use site::testing::Cluster;

use crate::{MIB, assert_same, eventually, holders, noise, read_all, seeded, segments};

const BLOCKS: u64 = 64;

async fn attached(nodes: usize) -> (Cluster, Arc<LiveDisk>) {
    let cluster = testing::cluster(nodes).await;
    testing::create(&cluster.site(), "d", vec![0; BLOCKS as usize * 4096]).await;
    let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
    (cluster, disk)
}

async fn write(disk: &LiveDisk, blocks: Range<u64>) {
    for block in blocks {
        disk.write(block * 4096, noise(block, 4096), false).await.unwrap();
    }
}

/// Attaches on another host, and checks that exactly the first `blocks` are there.
async fn expect(cluster: &Cluster, blocks: u64) -> Arc<LiveDisk> {
    let host = testing::host(cluster, "second");
    let mut disk = None;
    eventually("an attachment", async || match host.attach("d").await {
        Err(DiskError::Unavailable(_)) => false,
        attached => disk.replace(attached.unwrap()).is_none(),
    })
    .await;
    let mut wanted: Vec<u8> = (0..blocks).flat_map(|block| noise(block, 4096)).collect();
    wanted.resize(BLOCKS as usize * 4096, 0);
    assert_same(&read_all(disk.as_ref().unwrap()).await, &wanted, "the recovered disk");
    disk.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn unflushed_writes_survive_the_host_and_a_node_and_two_nodes_carry_on() {
    let (mut cluster, disk) = attached(3).await;
    write(&disk, 0..10).await;
    drop(disk);
    cluster.stop(1).await;
    let disk = expect(&cluster, 10).await;
    write(&disk, 10..20).await;
    disk.flush().await.unwrap();
    drop(disk);
    cluster.wipe(0).await;
    cluster.restart(0).await;
    cluster.restart(1).await;
    expect(&cluster, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_of_one_node_works() {
    let (mut cluster, disk) = attached(1).await;
    write(&disk, 0..5).await;
    drop(disk);
    cluster.restart(0).await;
    expect(&cluster, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_or_empty_disk_never_shortens_a_recovery() {
    for emptied in [false, true] {
        let (mut cluster, disk) = attached(3).await;
        write(&disk, 0..4).await;
        let path = segments(&cluster, 0).pop().unwrap();
        let old = fs::read(&path).unwrap();
        write(&disk, 4..12).await;
        drop(disk);
        for node in 0..3 {
            cluster.stop(node).await;
        }
        if emptied { fs::remove_file(&path) } else { fs::write(&path, old) }.unwrap();
        cluster.restart(0).await;
        let alone = testing::host(&cluster, "second").attach("d").await;
        assert!(matches!(alone.err(), Some(DiskError::Unavailable(_))));
        cluster.restart(1).await;
        if emptied {
            cluster.restart(2).await;
        }
        expect(&cluster, 12).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_copy_is_passed_over_and_a_lost_journal_is_reported() {
    let (mut cluster, disk) = attached(3).await;
    write(&disk, 0..12).await;
    drop(disk);
    let path = segments(&cluster, 0).pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[10_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    cluster.stop(1).await;
    cluster.restart(2).await;
    let disk = expect(&cluster, 12).await;

    cluster.restart(1).await;
    write(&disk, 12..13).await;
    drop(disk);
    for node in 0..3 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.dir(node).join("journal")).unwrap();
    }
    for node in 0..3 {
        cluster.restart(node).await;
    }
    let second = testing::host(&cluster, "second");
    eventually("a report", async || match second.attach("d").await {
        Ok(_) => panic!("it attached without its journal"),
        Err(error) => matches!(error, DiskError::Damaged(_)),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writer_leaves_a_paused_node_behind() {
    let (mut cluster, disk) = attached(4).await;
    write(&disk, 0..5).await;
    let paused = holders(&cluster)[0];
    cluster.pause(paused).await;
    write(&disk, 5..10).await;
    disk.flush().await.unwrap();
    drop(disk);
    expect(&cluster, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writer_leaves_a_node_that_keeps_pausing_briefly() {
    let (mut cluster, disk) = attached(4).await;
    write(&disk, 0..1).await;
    let first = holders(&cluster);
    let spare = (0..4).find(|node| !first.contains(node)).unwrap();
    let mut written = 1;
    while segments(&cluster, spare).is_empty() {
        assert!(written < 8, "the journal stayed on the slow node");
        cluster.pause(first[0]).await;
        let resume = async {
            tokio::time::sleep(std::time::Duration::from_millis(800)).await;
            cluster.resume(first[0]);
        };
        tokio::join!(write(&disk, written..written + 1), resume);
        written += 1;
    }
    drop(disk);
    expect(&cluster, written).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_superseded_writer_is_refused() {
    let (cluster, first) = attached(3).await;
    write(&first, 0..3).await;
    let second = expect(&cluster, 3).await;
    let refused = Err(DiskError::Fenced("d".into()));
    assert_eq!(first.write(0, noise(99, 4096), false).await, refused);

    let (site, host) = (cluster.site(), testing::host(&cluster, "third"));
    let link = Link::connect(site.clone());
    let late = disk::fence(&site, &link, "d", Some(first.attachment())).await;
    assert_eq!(late.err(), Some(DiskError::Superseded("d".into())));
    assert_eq!(first.detach().await.err(), Some(DiskError::Superseded("d".into())));
    let guarded = host.attach_if("d", |_| async { Ok(false) }).await;
    assert_eq!(guarded.err(), Some(DiskError::Refused("d".into())));
    write(&second, 3..6).await;

    let settled = disk::fence(&site, &link, "d", Some(second.attachment())).await.unwrap();
    assert!(!settled.journal_open);
    second.fenced().await;
    assert_eq!(second.write(0, noise(99, 4096), false).await, refused);
    expect(&cluster, 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_journal_is_repaired_and_an_orphan_is_deleted() {
    let (mut cluster, disk) = attached(4).await;
    write(&disk, 0..8).await;
    drop(disk);
    let first = holders(&cluster);
    let path = segments(&cluster, first[1]).pop().unwrap();
    cluster.wipe(first[0]).await;
    eventually("a repair", async || holders(&cluster).len() == 3 && !path.exists()).await;
    cluster.stop(first[1]).await;
    cluster.stop(first[2]).await;
    drop(expect(&cluster, 8).await);

    cluster.restart(first[1]).await;
    cluster.restart(first[2]).await;
    let remove = |tx| async move { disk::remove(&tx, "d").await };
    cluster.site().catalog().transact(remove).await.unwrap();
    eventually("no segments", async || holders(&cluster).is_empty()).await;
}

/// Each writer counts upward in a block of its own, while nodes fail one at a time and the disk
/// is taken away mid-write.
#[tokio::test(flavor = "multi_thread")]
async fn busy_writers_lose_nothing_while_nodes_fail() {
    const WRITERS: u64 = 8;
    let (mut cluster, mut rng) = (testing::cluster(4).await, seeded(7));
    testing::create(&cluster.site(), "d", vec![0; MIB]).await;
    let host = testing::host(&cluster, "host");
    let mut disk = host.attach("d").await.unwrap();
    for round in 0..6 {
        let (progress, mut made) = tokio::sync::watch::channel(0);
        let count = |writer: u64| {
            let (disk, progress) = (disk.clone(), progress.clone());
            tokio::spawn(async move {
                for count in 1u64.. {
                    let block = (round << 32 | count).to_le_bytes().repeat(512).into();
                    match disk.write(writer * 4096, block, count % 16 == 0).await {
                        Ok(()) => progress.send_modify(|made| *made += 1),
                        Err(DiskError::Fenced(_)) => return count - 1,
                        Err(error) => panic!("{error}"),
                    }
                }
                unreachable!()
            })
        };
        let writers: Vec<_> = (0..WRITERS).map(count).collect();
        let mut go_on = async || {
            let goal = *made.borrow() + 200;
            made.wait_for(|made| *made > goal).await.unwrap();
        };
        go_on().await;
        let victim = rng.random_range(0..4);
        match round % 3 {
            0 => cluster.stop(victim).await,
            1 => cluster.wipe(victim).await,
            _ => cluster.pause(victim).await,
        }
        go_on().await;
        eventually("an attachment", async || host.attach("d").await.map(|new| disk = new).is_ok())
            .await;
        for (writer, task) in (0..).zip(writers) {
            let acknowledged = round << 32 | task.await.unwrap();
            let block = disk.read(writer * 4096, 4096).await.unwrap().concat();
            let found = u64::from_le_bytes(*block.first_chunk().unwrap());
            assert!((acknowledged..=acknowledged + 1).contains(&found), "{found} {acknowledged}");
            assert_eq!(block, found.to_le_bytes().repeat(512));
        }
        cluster.restart(victim).await;
        cluster.settled().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_waits_for_its_chunks_even_if_another_reader_gives_up() {
    let (mut cluster, bytes) = (testing::cluster(3).await, noise(1, MIB));
    testing::create(&cluster.site(), "d", bytes.clone()).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    for node in 0..3 {
        cluster.stop(node).await;
    }
    let mut first = Box::pin(disk.read(0, 4096));
    assert!(futures::poll!(&mut first).is_pending());
    let mut second = Box::pin(read_all(&disk));
    let a_while = std::time::Duration::from_secs(1);
    assert!(tokio::time::timeout(a_while, &mut second).await.is_err());
    assert!(tokio::time::timeout(a_while, disk.block_status(0, 4096)).await.is_err());
    drop(first);
    for node in 0..3 {
        cluster.restart(node).await;
    }
    assert_same(&second.await, &bytes, "the stalled read");
}

/// The guest writes once and goes quiet, and every node is then replaced in turn.
#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_journal_outlives_the_replacement_of_every_node() {
    for host_lives in [true, false] {
        let (mut cluster, disk) = attached(3).await;
        write(&disk, 0..4).await;
        disk.flush().await.unwrap();
        let disk = host_lives.then_some(disk);
        let blank = testing::state(&cluster.site(), "d").await.root;
        for node in 0..3 {
            let weakened: Vec<_> = (0..3).flat_map(|node| segments(&cluster, node)).collect();
            cluster.wipe(node).await;
            cluster.restart(node).await;
            eventually("a fold or a new segment", async || {
                testing::state(&cluster.site(), "d").await.root != blank
                    || holders(&cluster).len() == 3 && !weakened.iter().any(|path| path.exists())
            })
            .await;
            cluster.settled().await;
        }
        drop(disk);
        expect(&cluster, 4).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prompt_third_node_outweighs_two_old_disks() {
    let (mut cluster, disk) = attached(3).await;
    write(&disk, 0..4).await;
    let paths = [0, 1].map(|node| segments(&cluster, node).pop().unwrap());
    let old = fs::read(&paths[0]).unwrap();
    write(&disk, 4..60).await;
    drop(disk);
    for node in 0..3 {
        cluster.stop(node).await;
    }
    paths.iter().for_each(|path| fs::write(path, &old).unwrap());
    for node in [2, 0, 1] {
        cluster.restart(node).await;
    }
    expect(&cluster, 60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_cannot_list_its_segment_makes_no_others() {
    let (mut cluster, disk) = attached(1).await;
    cluster.catalog_mut().stop(0).await;
    let outage = async {
        // Longer than a transaction keeps trying.
        tokio::time::sleep(std::time::Duration::from_secs(25)).await;
        assert!(segments(&cluster, 0).len() <= 1);
        cluster.catalog_mut().restart(0).await;
    };
    tokio::join!(write(&disk, 0..1), outage);
    drop(disk);
    expect(&cluster, 1).await;
}

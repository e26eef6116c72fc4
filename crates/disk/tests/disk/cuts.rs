//! Cuts and folds: what they hold, what they pin and what they cost.

use std::time::Duration;

use disk::{DiskError, testing};
use format::Root;
use site::{HoldRecord, Pin, Site};

use crate::{MIB, assert_same, eventually, holders, noise, read_all};

async fn pinned(site: &Site, root: Root) -> bool {
    let pins = site.catalog().list::<Pin>("").await.unwrap();
    pins.iter().any(|(_, pin)| pin.roots.contains(&root))
}

async fn extents(site: &Site, root: Root) -> Vec<tree::Mapped> {
    tree::extents(site, root, std::slice::from_ref(&(0..root.size))).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_holds_writes_and_stays_pinned_until_its_hold_closes() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; 8]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    disk.write(0, "before".into(), false).await.unwrap();

    let held = disk.hold_writes();
    let mut write = Box::pin(disk.write(0, "after!".into(), false));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut write).await.is_err());
    assert_eq!(read_all(&disk).await, b"before\0\0");
    let cut = held.release();
    write.await.unwrap();
    disk.checkpoint().await.unwrap();
    let cut = cut.root(&hold).await.unwrap();
    assert_eq!(cut.attachment, disk.attachment());
    assert_eq!(tree::read_blob(&site, cut.root).await.unwrap(), &b"before\0\0"[..]);

    assert_ne!(disk.checkpoint().await.unwrap().root, cut.root);
    assert!(pinned(&site, cut.root).await);
    site.close_hold(&hold).await.unwrap();
    disk.checkpoint().await.unwrap();
    assert!(!pinned(&site, cut.root).await);

    let failed = disk.hold_writes().release().root(&hold).await;
    assert!(matches!(failed, Err(DiskError::Unavailable(_))));
    drop(disk.hold_writes());
    disk.write(6, "ok".into(), true).await.unwrap();
    assert_eq!(testing::settled_bytes(&site, "d").await, "after!ok");
    assert!(site.catalog().list::<HoldRecord>("").await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_of_a_disk_that_was_taken_away_fails() {
    let cluster = testing::cluster(3).await;
    testing::create(&cluster.site(), "d", vec![0; 8]).await;
    let host = testing::host(&cluster, "host");
    let (old, _new) = (host.attach("d").await.unwrap(), host.attach("d").await.unwrap());
    let hold = cluster.site().open_hold("snapshot", "snapshot").await.unwrap();
    assert_eq!(old.hold_writes().release().root(&hold).await, Err(DiskError::Fenced("d".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_guest_that_never_pauses_is_folded_or_made_to_wait() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    let blank = testing::create(&site, "d", vec![0; 4 * MIB]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();

    // An unfinished cut stops folds, so the limit on unfolded writes is all that is left.
    let (cut, data) = (disk.hold_writes().release(), noise(1, 4 * MIB));
    for _ in 0..15 {
        disk.write(0, data.clone(), false).await.unwrap();
    }
    let mut excess = Box::pin(disk.write(0, data.clone(), false));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut excess).await.is_err());
    assert_eq!(testing::state(&site, "d").await.root, blank);
    drop(cut);
    excess.await.unwrap();
    assert_ne!(testing::state(&site, "d").await.root, blank);

    let kept_at = |node| {
        let paths = crate::segments(&cluster, node);
        let parts = paths.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let files = parts.map(|part| part.path()).chain(paths.clone()).flat_map(std::fs::metadata);
        files.map(|file| std::os::unix::fs::MetadataExt::blocks(&file) * 512).sum::<u64>()
    };
    let is_freed = async || (1..256 << 20).contains(&(0..3).map(kept_at).max().unwrap());
    for _ in 0..64 {
        disk.write(0, data.clone(), false).await.unwrap();
    }
    eventually("a folded stream is freed", async || (0..3).all(|it| kept_at(it) < 256 << 20)).await;

    // What the nodes drop counts for an eighth, so even a stream that is never flushed ends its segment.
    let first = testing::journal_files(&cluster, "d").await.pop().unwrap();
    let mut written = 0;
    while first.exists() {
        assert!(written < 3000 * MIB, "a folded segment was never deleted");
        disk.write(0, data.clone(), false).await.unwrap();
        written += data.len();
    }
    disk.write(0, data.clone(), false).await.unwrap();
    eventually("only the new segment is kept", is_freed).await;

    // A segment ends once it holds 256 MiB, and holds only what was synced.
    let first = testing::journal_files(&cluster, "d").await.pop().unwrap();
    for _ in 0..64 {
        disk.write(0, data.clone(), true).await.unwrap();
    }
    eventually("a folded segment is deleted", async || !first.exists()).await;
    let root = disk.detach().await.unwrap().root;
    assert_same(&tree::read_blob(&site, root).await.unwrap(), &data, "the disk");
    eventually("no segments", async || holders(&cluster).is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_write_stores_one_block() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    let parent = testing::create(&site, "d", noise(1, 8 * MIB)).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write((1 << 20) + 100, noise(2, 512), false).await.unwrap();
    let old = extents(&site, parent).await;
    let mut new = extents(&site, disk.checkpoint().await.unwrap().root).await;
    new.retain(|extent| !old.iter().any(|old| old.chunk == extent.chunk));
    assert_eq!(
        new.iter().map(|new| (new.offset, new.length)).collect::<Vec<_>>(),
        [(1 << 20, 4096)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_cut_is_pinned_throughout_or_fails() {
    let cluster = testing::cluster(3).await;
    let (site, host) = (cluster.site(), testing::host(&cluster, "host"));
    for meanwhile in ["nothing", "fold", "fence", "attach", "close"] {
        let root = testing::create(&site, meanwhile, meanwhile).await;
        let disk = host.attach(meanwhile).await.unwrap();
        let hold = site.open_hold(meanwhile, "snapshot").await.unwrap();
        let cut = disk.hold_writes().release().root_to_keep(&hold).await.unwrap();
        assert!(cut.is_idle);
        let fold = async |data: &'static str| {
            disk.write(0, data.into(), false).await.unwrap();
            assert_ne!(disk.checkpoint().await.unwrap().root, root);
            pinned(&site, root).await
        };
        match meanwhile {
            "fold" => assert!(fold("1").await),
            "fence" => drop(testing::settled_bytes(&site, meanwhile).await),
            "attach" => drop(host.attach(meanwhile).await.unwrap()),
            "close" => site.close_hold(&hold).await.unwrap(),
            _ => {}
        }
        let kept = disk::keep_cut(site.catalog(), &hold, [(meanwhile.into(), cut)].into()).await;
        if !["nothing", "fold"].contains(&meanwhile) {
            assert!(matches!(kept, Err(DiskError::Unavailable(_))), "after {meanwhile}");
            continue;
        }
        assert_eq!(kept.unwrap()[meanwhile].root, root);
        assert!(fold("2").await);
        site.close_hold(&hold).await.unwrap();
        assert!(!fold("3").await);
    }
}

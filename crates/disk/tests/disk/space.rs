//! Live disks beside collection, on a full site, and after a restore of the catalog.

use std::sync::Arc;
use std::time::Duration;

use disk::{DiskError, testing};
use site::testing::{Cluster, Node, Options};

use crate::{MIB, assert_same, eventually, holders, noise, read_all};

async fn collecting(capacity_bytes: Option<u64>) -> Cluster {
    let hook = Arc::new(|node: &Node| {
        testing::serve_journal(node);
        let (storage, stop) = (node.storage.clone(), node.stop.clone());
        collect::start(&node.site, storage, &node.router, Default::default(), stop);
    });
    let mut options = Options { hook, ..Options::default() };
    options.store.capacity_bytes = capacity_bytes;
    Cluster::with_options(3, options).await
}

async fn collect_garbage(cluster: &Cluster) -> u64 {
    let mut freed = 0;
    for _ in 0..3 {
        freed += collect::run_cycle(&cluster.site()).await.unwrap().bytes_freed;
    }
    freed
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fold_records_no_hold_and_begins_again_if_collection_passes_it() {
    let cluster = collecting(None).await;
    let (site, block) = (cluster.site(), noise(1, 4096));
    testing::create(&site, "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, block.clone(), true).await.unwrap();
    let chunk = [format::Chunk::data(block.clone()).id()];
    let is_stored = async || site.have(&chunk, 0).await.unwrap() == [true];

    // It is left unpolled between storing its chunk and committing.
    let mut fold = Box::pin(disk.checkpoint());
    while !is_stored().await {
        assert!(futures::poll!(&mut fold).is_pending());
    }
    assert!(site.catalog().list::<site::HoldRecord>("").await.unwrap().is_empty());
    collect_garbage(&cluster).await;
    assert!(!is_stored().await);

    let root = fold.await.unwrap().root;
    collect_garbage(&cluster).await;
    assert_same(&tree::read_blob(&site, root).await.unwrap(), &block, "the folded disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_spares_a_live_disk_and_its_uncommitted_cut() {
    let cluster = collecting(None).await;
    let (site, mut model) = (cluster.site(), noise(1, 8 * MIB).to_vec());
    testing::create(&site, "d", model.clone()).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    model[..MIB].copy_from_slice(&noise(2, MIB));
    disk.write(0, noise(2, MIB), false).await.unwrap();
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    let cut = disk.hold_writes().release().root(&hold).await.unwrap();

    disk.write(0, noise(3, 6 * MIB), false).await.unwrap();
    disk.checkpoint().await.unwrap();
    collect_garbage(&cluster).await;
    assert_same(&tree::read_blob(&site, cut.root).await.unwrap(), &model, "the cut");

    site.close_hold(&hold).await.unwrap();
    disk.detach().await.unwrap();
    assert!(collect_garbage(&cluster).await > 0);
    model[..6 * MIB].copy_from_slice(&noise(3, 6 * MIB));
    assert_same(&testing::settled_bytes(&site, "d").await, &model, "the disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_site_refuses_writes_and_keeps_those_it_took() {
    let cluster = collecting(Some(80 << 20)).await;
    let site = cluster.site();
    testing::create(&site, "ballast", noise(u64::MAX, 40 * MIB)).await;
    testing::create(&site, "d", vec![0; 200 * MIB]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let mut taken = Vec::new();
    let refusal = loop {
        let data = noise(taken.len() as u64, MIB);
        match disk.write(taken.len() as u64, data.clone(), false).await {
            Ok(()) => taken.extend_from_slice(&data),
            Err(error) => break error,
        }
    };
    assert!(matches!(refusal, DiskError::Full(_)), "{refusal}");
    drop(disk);
    let disk = testing::host(&cluster, "other").attach("d").await.unwrap();
    assert_same(&read_all(&disk).await[..taken.len()], &taken, "what was taken");

    // The stuck fold must not pin what is deleted to make room for it.
    collect_garbage(&cluster).await;
    site.catalog().transact(|tx| async move { disk::remove(&tx, "ballast").await }).await.unwrap();
    let mut freed = 0;
    eventually("freed space", async || {
        freed += collect_garbage(&cluster).await;
        freed >= 3 * 40 * MIB as u64
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_whose_journal_is_gone_goes_back_to_its_root() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", "at the backup").await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, "no".into(), true).await.unwrap();
    let backup = site.catalog().backup().await.unwrap();
    disk.detach().await.unwrap();
    eventually("no segments", async || holders(&cluster).is_empty()).await;
    restore(&site, backup).await;
    let settled =
        tokio::time::timeout(Duration::from_secs(120), testing::settled_bytes(&site, "d"));
    assert_eq!(settled.await.unwrap(), "at the backup");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_a_disk_grew_keeps_the_writes_up_to_the_first_that_does_not_fit() {
    let cluster = testing::cluster(3).await;
    let site = &cluster.site();
    testing::create(site, "d", "at the backup").await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, "AT".into(), true).await.unwrap();
    let backup = site.catalog().backup().await.unwrap();
    crate::resize::resize(site, MIB).await.unwrap();
    disk.lengthen().await.unwrap();
    disk.write(5000, "beyond".into(), true).await.unwrap();
    disk.write(3, "later".into(), true).await.unwrap();
    drop(disk);
    restore(site, backup).await;
    let disk = testing::host(&cluster, "other").attach("d").await.unwrap();
    disk.write(7, "B".into(), true).await.unwrap();
    drop(disk);
    assert_eq!(testing::settled_bytes(site, "d").await, "AT the Backup");
}

async fn restore(site: &site::Site, mut backup: catalog::Dump) {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Raw(serde_json::Value);
    impl catalog::Record for Raw {
        const TABLE: &str = "disk";
    }
    disk::after_restore(&mut backup, disk::Age::MayLag).unwrap();
    site.catalog().put("d", &backup.get::<Raw>("d").unwrap().unwrap()).await.unwrap();
}

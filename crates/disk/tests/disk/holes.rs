//! A disk whose holes are filled behind its writer's back.

use disk::{DiskError, testing};
use format::Root;
use site::Site;
use tree::Memory;
use tree::holes::Salvage;

use crate::{MIB, assert_same, noise};

/// Copies all of the chunks to the site, and makes `root` the disk's.
async fn replace(site: &Site, chunks: &Memory, root: Root) {
    let chunks = Vec::from_iter(chunks.chunks.lock().values().cloned());
    site.put(chunks, 2).await.unwrap();
    let seen = &testing::state(site, "d").await;
    let replace = |tx| async move { disk::replace_root(&tx, "d", seen, root, true).await };
    assert!(site.catalog().transact(replace).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn sectors_that_were_drafted_over_holes_leave_no_zeros_once_those_are_filled() {
    let cluster = testing::cluster(3).await;
    let (site, mut model) = (&cluster.site(), noise(1, 9 * MIB + 5).to_vec());
    let whole = testing::create(site, "d", model.clone()).await;
    let nothing = &Memory::default();
    let holed = Salvage::new(nothing).await.unwrap().root(whole).await.unwrap();
    replace(site, nothing, holed).await;

    // These are enough for a draft, whose blocks have zeros around each sector, but not for a fold.
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    for at in (0..200).map(|block| block * 8192 + 512) {
        model[at..][..512].fill(7);
        disk.write(at as u64, vec![7; 512].into(), false).await.unwrap();
    }
    let drafted = [vec![0; 512], vec![7; 512], vec![0; 3072]].concat();
    let drafted = [format::Fingerprint::of_data(&drafted)];
    crate::eventually("a draft", async || site.have(&drafted, 0).await.unwrap()[0]).await;
    assert_eq!(disk.read(512, 512).await.unwrap().concat(), [7; 512]);
    assert_eq!(disk.read(512, 513).await, Err(DiskError::NeverArrived(1024)));
    assert!(disk.block_status(0, 9 << 20).await.unwrap().iter().all(|run| !run.zero));

    assert_eq!(testing::state(site, "d").await.root, holed);
    replace(site, nothing, whole).await;
    disk.detach().await.unwrap();
    assert_same(&testing::settled_bytes(site, "d").await, &model, "the filled disk");
}

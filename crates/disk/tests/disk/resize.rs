//! Disks whose length changes.

use disk::{DiskError, testing};
use site::Site;

use crate::{MIB, assert_same, noise, read_all};

pub async fn resize(site: &Site, size: usize) -> Result<(), DiskError> {
    let hold = &site.open_hold("resize", "fold").await.unwrap();
    let resize = |tx| async move { disk::resize(&tx, site, hold, "d", size as u64).await };
    let resized = site.catalog().transact(resize).await;
    site.close_hold(hold).await.unwrap();
    resized
}

#[tokio::test(flavor = "multi_thread")]
async fn no_fold_undoes_the_growth_of_its_disk() {
    let cluster = testing::cluster(3).await;
    let (site, mut wanted) = (&cluster.site(), noise(1, 3 * MIB).to_vec());
    testing::create(site, "d", wanted.clone()).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    for round in 1..40 {
        let (at, data) = (wanted.len() - 5000, noise(round, 5000));
        wanted[at..].copy_from_slice(&data);
        disk.write(at as u64, data, false).await.unwrap();
        wanted.resize(wanted.len() + 300_000, 0);
        let (_may_be_refused, grown) = tokio::join!(disk.checkpoint(), resize(site, wanted.len()));
        grown.unwrap();
        assert_eq!(disk.checkpoint().await.unwrap().root.size, wanted.len() as u64);
        assert_eq!(disk.read(wanted.len() as u64 - 1, 1).await, Err(DiskError::OutOfRange));
        disk.lengthen().await.unwrap();
    }
    assert_same(&read_all(&disk).await, &wanted, "the live disk");
    assert!(resize(site, MIB).await.is_err());

    // Its writer dies with a journal, and without having heard of this growth.
    wanted[..4].copy_from_slice(b"last");
    disk.write(0, "last".into(), false).await.unwrap();
    wanted.resize(20 * MIB, 0);
    resize(site, wanted.len()).await.unwrap();
    drop(disk);
    assert_same(&testing::settled_bytes(site, "d").await, &wanted, "the settled disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn unaligned_writes_show_in_the_length_and_as_whole_sectors_of_data() {
    let cluster = testing::cluster(1).await;
    testing::create(&cluster.site(), "d", vec![0; 2001]).await;
    let host = testing::host(&cluster, "host");
    let disk = host.attach("d").await.unwrap();
    disk.write(446, "table".into(), false).await.unwrap();
    disk.zero(1990, 58, false).await.unwrap();
    assert_eq!(disk.size(), 2001);
    disk.write(2040, "end".into(), true).await.unwrap();
    let runs =
        [(512, false), (1024, true), (512, false)].map(|(len, zero)| disk::Run { len, zero });
    assert_eq!(disk.block_status(0, 2048).await.unwrap(), runs);
    assert_eq!(disk.size(), 2048);
    assert_eq!(host.attach("d").await.unwrap().size(), 2048);
}

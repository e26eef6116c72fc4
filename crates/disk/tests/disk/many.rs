//! Many disks on one host.

use std::time::Duration;

use disk::testing;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};

#[tokio::test(flavor = "multi_thread")]
async fn a_hosts_disks_share_commits_and_each_hears_when_it_is_taken() {
    let cluster = testing::cluster(3).await;
    let (site, host) = (cluster.site(), testing::host(&cluster, "host"));
    let (catalog, root) = (site.catalog(), testing::create(&site, "seed", "bytes").await);
    let ids = &Vec::from_iter((0..600).map(|n| n.to_string()));
    let create = |tx| async move {
        try_join_all(Vec::from_iter(ids.iter().map(|id| disk::create(&tx, id, root, None, None))))
            .await
    };
    catalog.transact(create).await.unwrap();

    let before = catalog.tick().await.unwrap();
    let disks = try_join_all(ids.iter().map(|id| host.attach(id))).await.unwrap();
    let commits = catalog.tick().await.unwrap() - before;
    assert!(commits < 150, "{commits} commits");

    testing::settled_bytes(&site, "0").await;
    let _again = host.attach("1").await.unwrap();
    let _twin = testing::host(&cluster, "host").attach("2").await.unwrap();
    let _elsewhere = testing::host(&cluster, "other").attach("3").await.unwrap();
    testing::create(&site, "4", "others").await;
    catalog.transact(|tx| async move { disk::remove(&tx, "5").await }).await.unwrap();
    let (taken, kept) = disks.split_at(6);
    let heard = join_all(taken.iter().map(|disk| disk.fenced()));
    tokio::select! {
        heard = tokio::time::timeout(Duration::from_secs(120), heard) => drop(heard.unwrap()),
        _ = futures::future::select_all(kept.iter().map(|it| it.fenced().boxed())) => panic!(),
    }
    let states = try_join_all(kept.iter().map(|disk| disk.detach())).await.unwrap();
    assert!(states.iter().all(|state| state.root == root && !state.journal_open));
}

use catalog::testing::Cluster;
use catalog::{Catalog, CatalogError, Dump, Epoch, Node, Role, StartError, restore};

use crate::{Count, Text, soon};

async fn fence(catalog: &Catalog) -> u64 {
    let next = catalog.transact(|tx| async move {
        let next =
            tx.next_number(tx.get::<Count>("fence").await?.map_or(0, |count| count.0)).await?;
        tx.put("fence", &Count(next));
        Ok::<_, CatalogError>(next)
    });
    next.await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_overrules_old_disks_and_never_repeats_a_number() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    catalog.put("kept", &Text("é\n\"".into())).await.unwrap();
    assert_eq!(fence(&catalog).await, 1);
    let file = serde_json::to_string(&catalog.backup().await.unwrap()).unwrap();
    let backup = || serde_json::from_str::<Dump>(&file).unwrap();

    for epoch in [1 << 51, 3 << 50].map(Epoch) {
        catalog.put("lost", &Text("after the backup".into())).await.unwrap();
        let mut mirror = catalog.mirror::<Text>("").await;
        let (last_fence, last_tick) = (fence(&catalog).await, catalog.tick().await.unwrap());
        for node in 0..3 {
            cluster.stop(node).await;
        }
        let refused =
            restore(&cluster.data_dir(1), cluster.peer(1), backup(), epoch, |_, _| Ok(()));
        assert!(matches!(refused, Err(StartError::Exists(_))));

        cluster.wipe(1).await;
        restore(&cluster.data_dir(1), cluster.peer(1), backup(), epoch, |_, _| Ok(())).unwrap();
        for node in [1, 0, 2] {
            cluster.restart(node).await;
        }
        assert_eq!(catalog.list("").await.unwrap(), [("kept".into(), Text("é\n\"".into()))]);
        assert!(fence(&catalog).await > last_fence);
        assert!(catalog.tick().await.unwrap() > last_tick);
        soon(mirror.wait_for(|copy| copy.keys().eq(["kept"]))).await.unwrap();
        cluster.wait_for_voters(&[0, 1, 2]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_leaves_a_file_that_was_set_aside_where_it_is() {
    let mut cluster = Cluster::start(1).await;
    let (catalog, dir) = (cluster.catalog(), cluster.data_dir(0));
    let backup = catalog.backup().await.unwrap();
    catalog.put("lost", &Text("after the backup".into())).await.unwrap();
    cluster.stop(0).await;
    let aside = dir.join("catalog.unreadable-1");
    std::fs::rename(dir.join("catalog.redb"), &aside).unwrap();
    std::fs::write(dir.join("catalog.awaited-1"), "").unwrap();
    let (me, mark) = (cluster.peer(0), dir.with_extension("mark"));
    let keeper = catalog::Keeper { me, dir, mark, has_role: true };
    keeper
        .prepare_next(|dir| restore(dir, cluster.peer(0), backup, Epoch(1 << 51), |_, _| Ok(())))
        .unwrap();
    keeper.take_next().unwrap();
    cluster.restart(0).await;
    assert_eq!(catalog.get::<Text>("lost").await, Ok(None));
    assert!(aside.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_returns_serves_nothing_once_any_node_tells_it_of_a_restore() {
    let mut cluster = Cluster::start(1).await;
    let (catalog, (endpoint, router, peer)) = (cluster.catalog(), cluster.listen("store").await);
    catalog.put("store", &Node::new(peer.clone(), [Role::Storage])).await.unwrap();
    let witness = Catalog::connect(endpoint, cluster.seeds());
    let dir = tempfile::tempdir().unwrap();
    witness.witness(dir.path(), peer, &router, Default::default()).unwrap();
    cluster.restart(0).await;
    catalog.tick().await.unwrap();

    cluster.stop(0).await;
    witness.note_restore(1 << 50);
    cluster.restart(0).await;
    let (read, written) = tokio::join!(catalog.get::<Count>("fence"), catalog.tick());
    assert!(read.is_err() && written.is_err(), "{read:?} {written:?}");
}

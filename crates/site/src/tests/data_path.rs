use catalog::Txn;
use tree::{ChunkSource, ReadError};

use super::*;
use crate::{Generation, Hold, HoldError, State};

#[tokio::test(flavor = "multi_thread")]
async fn sites_of_every_small_size_store_and_return_chunks() {
    for nodes in [1, 2, 3, 6] {
        let cluster = Cluster::start(nodes).await;
        let (site, stored, absent) = (cluster.site(), chunks(1, 1500), ids(&chunks(2, 50)));
        site.put([&stored[..], &stored[..10]].concat(), 1).await.unwrap();

        let asked = [ids(&stored), absent.clone(), ids(&stored[..3])].concat();
        let expected =
            stored.iter().map(Some).chain([None; 50]).chain(stored[..3].iter().map(Some));
        let expected: Vec<Option<Chunk>> = expected.map(Option::<&Chunk>::cloned).collect();
        assert_eq!(site.find(&asked).await.unwrap(), expected);
        assert_eq!(
            site.bulk().have(&asked, 4).await.unwrap(),
            Vec::from_iter(expected.iter().map(Option::is_some))
        );
        assert_eq!(site.get(&absent[..1]).await, Err(ReadError::Missing(absent[0])));
        assert_eq!(site.find(&[]).await.unwrap(), []);

        assert_fully_stored(&cluster, &ids(&stored), 4).await;
        assert_eq!(site.hasty().find(&asked).await.unwrap(), expected);
        assert_eq!(
            site.copies(&ids(&stored)).await.unwrap(),
            vec![nodes.min(3) as u8; stored.len()]
        );
        let health = site.health().await.unwrap();
        assert_eq!((health.healthy, health.state, health.copies), (true, State::Ok, nodes.min(3)));
        assert!(health.stored_bytes > 1500 * 4096 * nodes.min(3) as u64);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_counts_only_at_or_above_the_floor_and_survives_a_wipe() {
    let mut cluster = Cluster::start(3).await;
    let site = cluster.site();
    let hold = Hold { id: "import".into(), floor: 5 };
    let root =
        tree::write_blob(&site.writer(&hold), chunks(1, 1)[0].bytes().clone()).await.unwrap();
    let top = [root.top.unwrap().page];
    assert_eq!(site.sealed(&top, 5).await.unwrap(), [true]);
    assert_eq!(site.sealed(&top, 6).await.unwrap(), [false]);
    assert!(site.seal(&[Fingerprint::of_page(b"never stored")], 5).await.is_err());

    for node in 0..3 {
        cluster.wipe(node).await;
        cluster.restart(node).await;
        cluster.settled().await;
    }
    assert_eq!(site.sealed(&top, 5).await.unwrap(), [true]);
    assert_eq!(site.sealed(&top, 6).await.unwrap(), [false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_copy_is_enough_to_have_a_chunk_without_the_link() {
    let mut cluster = Cluster::start(3).await;
    let stored = chunks(1, 40);
    let packed: Vec<_> = stored.iter().map(|chunk| (chunk.id(), chunk.pack())).collect();
    cluster.node(1).storage.store().put(&packed, 1).unwrap();
    cluster.stop(2).await;
    assert_eq!(cluster.site().have(&ids(&stored), 3).await.unwrap(), [true; 40]);
    let copied = cluster.node(0).storage.store().entries(&ids(&stored)).unwrap();
    assert!(copied.iter().all(|entry| entry.is_some_and(|entry| entry.stamp == 3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_keeps_its_floor_and_cannot_be_required_once_closed() {
    let cluster = Cluster::start(1).await;
    let site = cluster.site();
    let require = async |hold: &Hold| {
        site.catalog().transact(|tx: Txn| async move { hold.require(&tx).await }).await
    };
    let hold = site.open_hold("h", "import").await.unwrap();
    assert_eq!(hold.floor, Generation::FIRST.g - 1);
    site.catalog().transact(|tx| async move { Generation::raise(&tx).await }).await.unwrap();
    assert_eq!(site.open_hold("h", "import").await.unwrap(), hold);
    require(&hold).await.unwrap();

    site.close_hold(&hold).await.unwrap();
    assert!(matches!(require(&hold).await, Err(HoldError::Gone(_))));
    assert_eq!(site.open_hold("h", "import").await.unwrap().floor, hold.floor + 1);
    assert!(matches!(require(&hold).await, Err(HoldError::Gone(_))));
}

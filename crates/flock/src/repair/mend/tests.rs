//! What a site says of a chunk that only a node which was given up may have.

use std::time::Duration;

use bytes::Bytes;
use format::Leaf;
use site::testing::{Cluster, Options};
use site::{Health, Partition};
use tokio::time::timeout;
use tree::{ChunkSource, ReadError};

use super::*;
use crate::samples::{cargo, flock, name};

async fn eventually(what: &str, condition: impl AsyncFn() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(90), wait).await.expect(what);
}

struct Scene {
    cluster: Cluster,
    flocks: Flocks,
    chunk: Fingerprint,
    keeper: usize,
}

impl Scene {
    /// The flock `shop` has one chunk, whose only copy is on an owner that has been given up.
    async fn start() -> Self {
        let mut options = Options::default();
        options.settings.replace_after = Duration::from_millis(500);
        let mut cluster = Cluster::with_options(4, options).await;
        let site = cluster.site();
        let (leaf, chunks) = Leaf::cut(Bytes::from(vec![7; 4096]));
        site.put(vec![leaf.encode().unwrap().1], 2).await.unwrap();
        let (chunk, layout) = (chunks[0].id(), site.fresh_layout().await.unwrap().unwrap());
        let owner = layout.holders(Partition::of(chunk)).next().unwrap();
        let keeper = cluster.running().find(|node| node.name == *owner).unwrap().index;
        cluster.node(keeper).storage.store().put(&[(chunk, chunks[0].pack())], 2).unwrap();
        cluster.stop(keeper).await;
        eventually("it is replaced", async || {
            let layout = site.layout().await.unwrap();
            layout.held_by(owner).is_empty() && !layout.is_moving()
        })
        .await;

        let link = link::Link::connect(site.clone());
        let flocks = Flocks::new(name("east"), name("link"), site, link);
        let put = |tx: Txn| async move {
            let mut shop = flock("shop");
            shop.set_disks(&tx, &cargo(0, None).description, None).await?;
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(put).await.unwrap();
        Self { cluster, flocks, chunk, keeper }
    }

    async fn survey(&self) -> Health {
        let paths = [flock("shop").key.path()];
        record_afresh(&self.flocks, &paths, &mut Seen::default()).await.unwrap();
        let mut health = self.flocks.site.health().await.unwrap();
        self.flocks
            .add_problems(&mut health, &Default::default(), &Default::default())
            .await
            .unwrap();
        health
    }

    async fn read(&self, id: Fingerprint) -> Result<(), ReadError> {
        self.flocks.site.get(&[id]).await.map(drop)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_on_a_node_that_was_given_up_is_lost_only_once_that_is_removed() {
    let scene = Scene::start().await;
    let (flocks, keeper) = (&scene.flocks, scene.cluster.name(scene.keeper));
    let health = scene.survey().await;
    assert_eq!((health.state, health.damaged), (site::State::AtRisk, Vec::new()));
    let told = format!("acme/shop: some chunks are out of reach, and may be on {keeper};");
    assert!(health.problems[0].starts_with(&told), "{:?}", health.problems);
    let unheard = [(keeper.clone(), tree::Why::GivenUp)].into_iter().collect();
    let unfound = ReadError::Unfound { id: scene.chunk, unheard };
    assert_eq!(scene.read(scene.chunk).await, Err(unfound));
    let send = |tx| async move { require_undamaged(&tx, &flock("shop").key, None).await };
    assert!(flocks.transact(send).await.unwrap_err().to_string().contains("given up"));
    assert!(flocks.site.remove(&keeper, false, &[]).await.is_err());

    flocks.site.remove(&keeper, true, &[]).await.unwrap();
    eventually("it is forgotten", async || flocks.members().get(&keeper).is_none()).await;
    assert_eq!(scene.survey().await.damaged, ["acme/shop"]);
    assert_eq!(scene.read(scene.chunk).await, Err(ReadError::Missing(scene.chunk)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_returned_and_handed_over_excuses_no_loss() {
    let mut scene = Scene::start().await;
    assert_eq!(scene.survey().await.damaged, [""; 0]);
    scene.cluster.restart(scene.keeper).await;
    scene.cluster.settled().await;
    assert!(scene.survey().await.healthy);
    assert_eq!(scene.read(scene.chunk).await, Ok(()));
    let other = Fingerprint::of_data(b"never stored");
    assert_eq!(scene.read(other).await, Err(ReadError::Missing(other)));
}

use site::testing::{Cluster, Node};

use super::*;

/// What the node says, in a cycle that begins now, of a page that it never had.
fn word_of(node: &Node) -> Option<Vec<Fingerprint>> {
    let (site, storage) = (node.site.clone(), node.storage.clone());
    let (current, first_generation) = Default::default();
    let worker = Worker { site, storage, current, first_generation };
    worker.begin(Begin { cycle: 1, keep: Vec::new(), least_stamp: 0 }).unwrap();
    let denied = vec![Chunk::data(vec![1; format::BLOCK_BYTES].into()).id()];
    worker.stands_by(StandsBy { cycle: 1, denied }).unwrap()
}

#[tokio::test]
async fn a_node_stands_by_nothing_until_the_catalog_knows_of_its_start() {
    let mut cluster = Cluster::start(4).await;
    cluster.catalog_mut().stop(0).await;
    cluster.wipe(0).await;
    cluster.restart(0).await;
    assert_eq!(word_of(cluster.node(0)), None);
    assert_eq!(word_of(cluster.node(1)), Some(Vec::new()));
}

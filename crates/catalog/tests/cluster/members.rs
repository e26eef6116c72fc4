use catalog::testing::Cluster;
use catalog::{Catalog, Node, Role};
use tokio_util::sync::CancellationToken;

use crate::soon;

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_takes_down_only_the_old_leader() {
    let mut cluster = Cluster::start(3).await;
    let (endpoint, _router, peer) = cluster.listen("store").await;
    let catalog = Catalog::connect(endpoint, cluster.seeds());
    catalog.put(&peer.name, &Node::new(peer.clone(), [Role::Storage])).await.unwrap();
    let observer = Catalog::connect(cluster.endpoint("observer"), cluster.seeds());
    let mut members = observer.members_loaded().await;
    assert!(members.borrow().get(&peer.name).is_some() && !members.borrow().is_up(&peer.name));

    let stop = CancellationToken::new();
    catalog.heartbeat(peer.name.clone(), stop.clone());
    soon(members.wait_for(|now| now.nodes().all(|node| now.is_up(&node.name)))).await.unwrap();

    cluster.stop(cluster.leader().await).await;
    let noticed = members.wait_for(|now| {
        assert!(now.is_up(&peer.name));
        now.up_with_role(Role::Catalog).count() == 2
    });
    soon(noticed).await.unwrap();

    stop.cancel();
    soon(members.wait_for(|now| !now.is_up(&peer.name))).await.unwrap();
}

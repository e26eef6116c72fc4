use std::time::Duration;

use catalog::testing::Cluster;
use catalog::{Catalog, Node, Role};
use format::Name;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_up_without_its_copy_of_the_catalog_is_unready() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    let unready_are = async |names: &[&Name]| {
        while !catalog.unready_voters().await.unwrap().iter().eq(names.iter().copied()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    soon(unready_are(&[])).await;

    // Only its heartbeats are back, as while it abstains.
    let wiped = (cluster.leader().await + 1) % 3;
    let name = cluster.peer(wiped).name;
    cluster.wipe(wiped).await;
    let stop = CancellationToken::new();
    Catalog::connect(cluster.endpoint(&name), cluster.seeds())
        .heartbeat(name.clone(), stop.clone());
    soon(unready_are(&[&name])).await;
    stop.cancel();

    cluster.restart(wiped).await;
    soon(catalog.members().wait_for(|now| now.is_up(&name))).await.unwrap();
    soon(unready_are(&[])).await;

    // A fourth node is due no seat until there is a fifth.
    let mut spares = Vec::new();
    for name in ["spare4", "spare5"] {
        assert_eq!(catalog.unready_voters().await, Ok(Vec::new()));
        let (endpoint, _router, spare) = cluster.listen(name).await;
        catalog.put(name, &Node::new(spare.clone(), [Role::Catalog])).await.unwrap();
        Catalog::connect(endpoint.clone(), cluster.seeds())
            .heartbeat(spare.name.clone(), CancellationToken::new());
        soon(catalog.members().wait_for(|now| now.is_up(&spare.name))).await.unwrap();
        spares.push((spare.name, endpoint));
    }
    soon(unready_are(&[&spares[0].0, &spares[1].0])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_relays_no_call_that_goes_by_its_callers_name() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Relay(rpc::Peer, String, Vec<u8>);
    rpc::method!(Relay, "catalog.relay.v1" -> Result<Vec<u8>, rpc::RpcError>);

    let cluster = Cluster::start(1).await;
    let relay = async |method: &str| {
        let (voter, endpoint) = (cluster.peer(0), cluster.endpoint("host"));
        let request = Relay(voter.clone(), method.into(), vec![0]);
        endpoint.call(&voter, &request, Duration::from_secs(20)).await.unwrap()
    };
    assert!(relay("catalog.find.v1").await.is_ok());
    let refusal = relay("catalog.heartbeat.v2").await.unwrap_err().to_string();
    assert!(refusal.contains("not passed on"), "{refusal}");
}

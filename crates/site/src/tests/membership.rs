use tree::ChunkSource;

use super::load::Load;
use super::*;
use crate::testing::Options;
use crate::{AdminError, Settings};

async fn is_member(cluster: &Cluster, node: usize) -> bool {
    cluster.site().fresh_layout().await.unwrap().unwrap().position(&cluster.name(node)).is_some()
}

async fn seen_down(cluster: &Cluster, nodes: &[usize]) {
    let is_up = |&node: &usize| cluster.site().members().is_up(&cluster.name(node));
    eventually("they count as down", async || !nodes.iter().any(is_up)).await;
}

async fn impatient_cluster(nodes: usize) -> Cluster {
    let settings =
        Settings { replace_after: Duration::from_millis(500), ..Options::default().settings };
    Cluster::with_options(nodes, Options { settings, ..Options::default() }).await
}

/// Has the planner make a layout when these nodes are overdue, which must keep them. The first
/// node that it lets in shows that it is timing their outage.
async fn assert_kept_by_planner(cluster: &mut Cluster, nodes: &[usize]) {
    let planner = cluster.running().next().unwrap().site.clone();
    let is_timed = |&node: &usize| {
        let (members, name) = (planner.members(), cluster.name(node));
        !members.is_up(&name) && members.get(&name).unwrap().state == catalog::NodeState::Active
    };
    eventually("the planner sees the outage", async || nodes.iter().all(is_timed)).await;
    for pause in [Duration::ZERO, cluster.options.settings.replace_after] {
        tokio::time::sleep(pause).await;
        let added = cluster.add().await;
        eventually("a new node is let in", async || is_member(cluster, added).await).await;
    }
    for &node in nodes {
        assert!(is_member(cluster, node).await, "node {node} was given up");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_grows_from_one_node_and_replaces_all_of_them_under_load() {
    let mut cluster = Cluster::start(1).await;
    let (site, mut load) = (cluster.site(), Load::start(&cluster));
    for _ in 1..7 {
        load.run_on().await;
        cluster.add().await;
    }
    cluster.settled().await;

    assert!(matches!(site.remove(&cluster.name(0), false, &[]).await, Err(AdminError::Refused(_))));
    for node in 0..4 {
        site.drain(&cluster.name(node)).await.unwrap();
    }
    assert!(matches!(site.drain(&cluster.name(4)).await, Err(AdminError::Refused(_))));
    cluster.settled().await;
    for node in 0..4 {
        site.remove(&cluster.name(node), false, &[]).await.unwrap();
        cluster.wipe(node).await;
    }
    load.run_on().await;
    load.finish(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_waits_for_a_receiver_that_is_wiped_half_way() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(u64::MAX, 3000));
    site.put(stored.clone(), 2).await.unwrap();
    let mut load = Load::start(&cluster);
    // A move cannot finish while an owner is away.
    cluster.pause(2).await;
    let joined = cluster.add().await;
    eventually("the new node has copies", async || {
        cluster.node(joined).storage.store().usage().chunks > 500
    })
    .await;
    cluster.wipe(joined).await;
    assert!(site.fresh_layout().await.unwrap().unwrap().is_moving());
    cluster.resume(2);
    cluster.restart(joined).await;
    load.run_on().await;
    load.finish(&cluster).await;
    assert_fully_stored(&cluster, &ids(&stored), 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_is_replaced_and_let_back_in() {
    let mut cluster = impatient_cluster(5).await;
    let (site, mut load) = (cluster.site(), Load::start(&cluster));
    let stored = chunks(u64::MAX, 1000);
    site.put(stored.clone(), 2).await.unwrap();
    // Node 0 is also the one that plans.
    cluster.stop(0).await;
    eventually("the node is out", async || !is_member(&cluster, 0).await).await;
    eventually("its copies are made again", async || {
        site.copies(&ids(&stored)).await.unwrap() == [3; 1000]
    })
    .await;
    assert!(!site.health().await.unwrap().healthy);

    cluster.restart(0).await;
    eventually("the node is back", async || is_member(&cluster, 0).await).await;
    load.run_on().await;
    load.finish(&cluster).await;
    assert_fully_stored(&cluster, &ids(&stored), 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_owners_are_not_both_given_up_while_the_third_is_behind() {
    let mut cluster = impatient_cluster(5).await;
    let (site, stored) = (cluster.site(), chunks(1, 300));
    let layout = site.fresh_layout().await.unwrap().unwrap();
    let owners = Vec::from_iter(layout.owners(Partition::of(stored[0].id())).iter());
    let [late, one, other] = owners[..] else { panic!("{owners:?}") };
    site.open_hold("writer", "import").await.unwrap();
    for node in [late, one, other] {
        site.set_maintenance(&cluster.name(node), true).await.unwrap();
    }
    cluster.stop(late).await;
    cluster.client("writer").put(stored.clone(), 2).await.unwrap();
    cluster.stop(one).await;
    cluster.stop(other).await;
    cluster.restart(late).await;
    eventually("it has started", async || cluster.node(late).storage.started_in().is_some()).await;
    for node in [late, one, other] {
        site.set_maintenance(&cluster.name(node), false).await.unwrap();
    }
    seen_down(&cluster, &[one, other]).await;
    let members = async || [is_member(&cluster, one).await, is_member(&cluster, other).await];
    tokio::time::sleep(4 * cluster.options.settings.replace_after).await;
    assert_eq!(members().await, [true; 2]);
    let problems = site.health().await.unwrap().problems.join("\n");
    assert!(problems.contains("repair waits for") && !problems.contains("by itself"), "{problems}");
    assert!(site.with_patience(SHORT_PATIENCE).search(&ids(&stored)).await.is_err());
    for node in [one, other] {
        let removed = site.remove(&cluster.name(node), false, &[]).await;
        assert!(matches!(removed, Err(AdminError::Refused(_))), "{removed:?}");
    }
    assert_kept_by_planner(&mut cluster, &[one, other]).await;

    cluster.restart(one).await;
    cluster.restart(other).await;
    assert_fully_stored(&cluster, &ids(&stored), 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_owners_are_not_given_up_while_the_third_is_off_for_maintenance() {
    let mut cluster = impatient_cluster(5).await;
    let site = cluster.site();
    let layout = site.fresh_layout().await.unwrap().unwrap();
    let owners = Vec::from_iter(layout.owners(Partition::of_prefix(0)).iter());
    for &node in &owners {
        site.set_maintenance(&cluster.name(node), true).await.unwrap();
        cluster.stop(node).await;
    }
    seen_down(&cluster, &owners).await;
    for &node in &owners[1..] {
        site.set_maintenance(&cluster.name(node), false).await.unwrap();
    }
    tokio::time::sleep(4 * cluster.options.settings.replace_after).await;
    assert_kept_by_planner(&mut cluster, &owners[1..]).await;
    for node in owners {
        assert!(is_member(&cluster, node).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn draining_a_node_that_was_given_up_frees_it_only_once_it_has_handed_over() {
    let mut cluster = impatient_cluster(5).await;
    let (site, name) = (cluster.site(), cluster.name(4));
    site.put(chunks(u64::MAX, 300), 2).await.unwrap();
    cluster.stop(4).await;
    eventually("it is out", async || !is_member(&cluster, 4).await).await;
    let damage = |tx: catalog::Txn| async move {
        tx.put("flock", &crate::Damage { present_state: true, ..Default::default() });
        Ok::<_, catalog::CatalogError>(())
    };
    site.catalog().transact(damage).await.unwrap();
    site.drain(&name).await.unwrap();
    let removed = site.remove(&name, false, &[]).await;
    assert!(matches!(removed, Err(AdminError::Refused(_))), "{removed:?}");

    cluster.restart(4).await;
    eventually("it can go", async || site.remove(&name, false, &[]).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_in_maintenance_is_not_replaced() {
    let mut cluster = impatient_cluster(6).await;
    let site = cluster.site();
    site.ok_to_stop(&cluster.name(1)).await.unwrap();
    site.set_maintenance(&cluster.name(1), true).await.unwrap();
    cluster.stop(1).await;
    let refusal = site.ok_to_stop(&cluster.name(2)).await.unwrap_err().to_string();
    assert!(refusal.contains("node1"), "{refusal}");
    assert!(site.ok_to_stop(&format::Name::new("catalog0").unwrap()).await.is_err());

    cluster.stop(2).await;
    eventually("the node that stopped later is out", async || !is_member(&cluster, 2).await).await;
    assert!(is_member(&cluster, 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_given_up_for_lost_hands_over_the_last_copies() {
    let mut cluster = Cluster::start(5).await;
    let (site, stored) = (cluster.site(), chunks(1, 300));
    let packed: Vec<_> = stored.iter().map(|chunk| (chunk.id(), chunk.pack())).collect();
    cluster.node(4).storage.store().put(&packed, 2).unwrap();
    cluster.stop(4).await;
    site.remove(&cluster.name(4), true, &[]).await.unwrap();
    cluster.settled().await;
    assert_eq!(site.find(&ids(&stored)).await.unwrap(), vec![None; 300]);

    let record = catalog::Node::new(cluster.peer(4), [catalog::Role::Storage]);
    let record = catalog::Node { never_votes: true, ..record };
    site.catalog().put(&record.name, &record).await.unwrap();
    cluster.restart(4).await;
    assert_fully_stored(&cluster, &ids(&stored), 2).await;
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
}

#[tokio::test(flavor = "multi_thread")]
async fn data_follows_an_older_layout_back_after_the_catalog_is_restored() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(1, 600));
    let backup = &site.fresh_layout().await.unwrap().unwrap();
    for _ in 0..3 {
        cluster.add().await;
    }
    cluster.settled().await;
    site.put(stored.clone(), 2).await.unwrap();

    let restore = |tx: catalog::Txn| async move {
        tx.put(crate::Layout::KEY, backup);
        tx.put(catalog::Restored::KEY, &catalog::Restored { number_floor: 1 << 40 });
        Ok::<_, catalog::CatalogError>(())
    };
    site.catalog().transact(restore).await.unwrap();
    assert_fully_stored(&cluster, &ids(&stored), 2).await;
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    site.put(chunks(2, 100), 2).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_is_not_drained_or_removed_while_it_has_its_seat() {
    let cluster = Cluster::start(3).await;
    let (site, voter) = (cluster.site(), &format::Name::new("catalog0").unwrap());
    // It has joined and never started, so it cannot take the seat.
    let peer = rpc::Peer { name: "spare".parse().unwrap(), address: "127.0.0.1:1".into() };
    site.catalog().put("spare", &catalog::Node::new(peer, [catalog::Role::Catalog])).await.unwrap();
    site.drain(voter).await.unwrap();
    assert!(site.health().await.unwrap().rebalancing);
    let refusal = site.remove(voter, false, &[]).await.unwrap_err().to_string();
    assert!(refusal.contains("still votes"), "{refusal}");

    site.remove(voter, true, &[]).await.unwrap();
    let problems = site.health().await.unwrap().problems;
    assert!(
        problems.iter().any(|problem| problem.starts_with("catalog0: removed")),
        "{problems:?}"
    );
}

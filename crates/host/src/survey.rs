//! What is wrong at a site's hosts. A host at which all is well costs the same however many VMs it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Catalog, CatalogError, Node, Role};
use disk::DiskId;
use format::Name;
use futures::future::{join_all, try_join_all};
use rand::seq::IteratorRandom;
use rpc::Router;
use serde::{Deserialize, Serialize};

use crate::client::SHORT_PATIENCE;
use crate::record::{HostFacts, Load};
use crate::wire::LANE;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListStalled;

rpc::method!(ListStalled, "host.stalled.v1" -> Vec<DiskId>);

/// Whether the host serves some VM, and none of its disks is stalled.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsAtWork {
    /// It must also hold its lease on reads. A host that only its neighbours reach does not.
    pub needs_lease: bool,
}

rpc::method!(IsAtWork, "host.at_work.v2" -> bool);

/// Has another node ask, over its own path, whether that host [is at work](IsAtWork).
#[derive(Serialize, Deserialize)]
struct AskAfter(Name);

rpc::method!(AskAfter, "host.ask_after.v1" -> bool);

/// How many other link nodes are asked after a silent host, and how many other hosts.
const WITNESSES_PER_ROLE: usize = 2;

/// For every node.
pub fn answer_for_others(router: &Router, catalog: &Catalog) {
    router.handle_with(catalog, |catalog, _, AskAfter(host)| async move {
        is_at_work(&catalog, &host, &IsAtWork { needs_lease: true }).await
    });
}

async fn is_at_work(catalog: &Catalog, host: &Name, asked: &IsAtWork) -> bool {
    let Some(peer) = catalog.members().borrow().get(host).map(Node::peer) else { return false };
    catalog.endpoint().call_on(LANE, &peer, asked, SHORT_PATIENCE).await.unwrap_or(false)
}

/// The [stalled](disk::Disks::stalled) disks of each host that is up, or `None` if it does not answer.
#[rpc::boxed]
pub async fn stalled_disks(catalog: &Catalog) -> Vec<(Name, Option<Vec<DiskId>>)> {
    let members = catalog.members_loaded().await.borrow().clone();
    let ask = async |host: &Node| {
        let stalled = catalog.endpoint().call_on(LANE, &host.peer(), &ListStalled, PATIENCE).await;
        (host.name.clone(), stalled.ok())
    };
    join_all(Vec::from_iter(members.up_with_role(Role::Host).map(ask))).await
}

/// Whether a host that shows as down is running another release, or is [at work](IsAtWork) as this node or
/// one of a few others finds. Its guests are then only waiting for an upgrade, or are well.
#[rpc::boxed]
pub async fn shows_life(catalog: &Catalog, host: &Name) -> bool {
    let (members, endpoint) = (catalog.members().borrow().clone(), catalog.endpoint());
    let Some(peer) = members.get(host).map(Node::peer) else { return false };
    let others = |role| {
        let others = members.up_with_role(role).filter(|it| it.name != *endpoint.name());
        others.map(Node::peer).sample(&mut rand::rng(), WITNESSES_PER_ROLE)
    };
    let witnesses = BTreeSet::from_iter([Role::Link, Role::Host].into_iter().flat_map(others));
    let request = &AskAfter(host.clone());
    let ask = |witness| endpoint.call_on(LANE, witness, request, SHORT_PATIENCE);
    let (is_at_work, told, other_release) = tokio::join!(
        is_at_work(catalog, host, &IsAtWork { needs_lease: false }),
        join_all(Vec::from_iter(witnesses.iter().map(ask))),
        endpoint.other_protocol(&peer, SHORT_PATIENCE)
    );
    is_at_work || told.contains(&Ok(true)) || other_release.is_some()
}

/// Each host that is down or has been removed and still has VMs, with their flocks.
#[rpc::boxed]
pub async fn lost_hosts(
    catalog: &Catalog,
) -> Result<BTreeMap<Name, BTreeSet<String>>, CatalogError> {
    // These outlast a host's removal.
    let facts = catalog.list::<HostFacts>("").await?;
    let members = catalog.members_loaded().await.borrow().clone();
    let mut hosts = BTreeSet::from_iter(facts.iter().filter_map(|(host, _)| Name::new(host).ok()));
    hosts.extend(members.with_role(Role::Host).map(|host| host.name.clone()));
    hosts.retain(|host| !members.is_running(host));
    let loads = async |host: Name| catalog.list::<Load>(&format!("{host}/")).await;
    let loads = try_join_all(Vec::from_iter(hosts.into_iter().map(loads))).await?;
    let mut lost = BTreeMap::<_, BTreeSet<_>>::new();
    for (_, load) in loads.into_iter().flatten().filter(|it| !crate::is_rehearsal(&it.1.id.flock)) {
        lost.entry(load.host).or_default().insert(load.id.flock);
    }
    Ok(lost)
}

//! What is wrong at a site's hosts. A host at which all is well costs the same however many VMs it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Catalog, CatalogError, Node, Role};
use disk::DiskId;
use format::Name;
use futures::future::{join_all, try_join_all};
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
pub(crate) struct IsAtWork;

rpc::method!(IsAtWork, "host.at_work.v1" -> bool);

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

/// Whether a host that shows as down is running another release, or answers this node and is
/// [at work](IsAtWork). Its guests are then only waiting for an upgrade, or are well.
#[rpc::boxed]
pub async fn shows_life(catalog: &Catalog, host: &Name) -> bool {
    let Some(peer) = catalog.members().borrow().get(host).map(Node::peer) else { return false };
    let endpoint = catalog.endpoint();
    let (is_at_work, other_release) = tokio::join!(
        endpoint.call_on(LANE, &peer, &IsAtWork, SHORT_PATIENCE),
        endpoint.other_protocol(&peer, SHORT_PATIENCE)
    );
    is_at_work.unwrap_or(false) || other_release.is_some()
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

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
use crate::wire::{LANE, Status};

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListStalled;

rpc::method!(ListStalled, "host.stalled.v1" -> Vec<DiskId>);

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

/// Whether a host that shows as down is running another release, or answers this node and has no stalled
/// disk. Its guests are then only waiting for an upgrade, or are well.
#[rpc::boxed]
pub async fn shows_life(catalog: &Catalog, host: &Name) -> bool {
    let Some(peer) = catalog.members().borrow().get(host).map(Node::peer) else { return false };
    let endpoint = catalog.endpoint();
    let (stalled, other_release) = tokio::join!(
        endpoint.call_on(LANE, &peer, &ListStalled, SHORT_PATIENCE),
        endpoint.other_protocol(&peer, SHORT_PATIENCE)
    );
    // A new agent that cannot take its disks up has none that is stalled.
    let serves_any = async || {
        let loads = catalog.list::<Load>(&format!("{host}/")).await.unwrap_or_default();
        let vms = Status(loads.into_iter().map(|(_, load)| load.id).collect());
        let status = endpoint.call_on(LANE, &peer, &vms, SHORT_PATIENCE).await;
        // Only a clear no counts against it.
        !matches!(status, Ok(Ok(all)) if !all.is_empty() && all.iter().all(|it| !it.is_served))
    };
    other_release.is_some() || (stalled.is_ok_and(|disks| disks.is_empty()) && serves_any().await)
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

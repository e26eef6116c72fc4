//! What an operator does to a node.

use std::time::Duration;

use catalog::keys::{KnownKey, Revoked};
use catalog::{CatalogError, Node, NodeState, Role, Txn};
use format::Name;
use futures::future::join_all;
use rpc::Peer;
use tokio::time::timeout;

use crate::layout::{COPIES, Layout};
use crate::{NewerNode, Site, leaving};

const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("the site has no node called {0}; `node ls` lists them")]
    NoSuchNode(Name),
    /// The text gives the reason and the next step.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
}

impl Site {
    /// Starts moving the node's data to the others. It is done when [`crate::Health::rebalancing`] is false.
    #[rpc::boxed]
    pub async fn drain(&self, name: &Name) -> Result<(), AdminError> {
        let overfilled = &self.overfilled_by_draining(name).await?;
        let drain = |tx: Txn| async move {
            let nodes = tx.list::<Node>("").await?;
            let node = record(&tx, name).await?;
            let takes = |node: &Node| {
                node.has(Role::Storage) && node.state != NodeState::Draining && node.weight > 0
            };
            let others =
                nodes.iter().filter(|(_, other)| other.name != *name && takes(other)).count();
            if node.has(Role::Storage) && others < COPIES {
                return Err(AdminError::Refused(format!(
                    "draining {name} would leave {others} storage nodes for {COPIES} copies; join another node first"
                )));
            }
            if !overfilled.is_empty() {
                return Err(AdminError::Refused(format!(
                    "the data of {name} does not fit on {}, beside any room that arriving flocks have reserved; delete snapshots and run `gc`, or join another node first",
                    Vec::from_iter(overfilled.iter().map(Name::as_str)).join(", ")
                )));
            }
            tx.put(name, &Node { state: NodeState::Draining, ..node });
            Ok(())
        };
        self.catalog().transact(drain).await
    }

    /// A move to nodes that have no room would fill them, and never end.
    async fn overfilled_by_draining(&self, name: &Name) -> Result<Vec<Name>, CatalogError> {
        let (layout, nodes) = self.catalog().snapshot2::<Layout, Node>().await?;
        let mut nodes = Vec::from_iter(nodes.into_iter().map(|(_, node)| node));
        let begins = |node: &&mut Node| {
            node.name == *name && node.has(Role::Storage) && node.state != NodeState::Draining
        };
        let Some(((_, layout), node)) = layout.first().zip(nodes.iter_mut().find(begins)) else {
            return Ok(Vec::new());
        };
        node.state = NodeState::Draining;
        Box::pin(self.would_overfill(layout, &nodes)).await
    }

    /// A node in maintenance keeps its data however long it is down. Turning it off also calls off a drain.
    #[rpc::boxed]
    pub async fn set_maintenance(&self, name: &Name, on: bool) -> Result<(), AdminError> {
        let state = if on { NodeState::Maintenance } else { NodeState::Active };
        let set = |tx: Txn| async move {
            let node = record(&tx, name).await?;
            if on && node.state == NodeState::Draining {
                return Err(AdminError::Refused(format!(
                    "{name} is draining, and can be stopped once it is drained; to keep it, call the \
                     drain off first with `maintenance off`"
                )));
            }
            tx.put(name, &Node { state, ..node });
            Ok(())
        };
        self.catalog().transact(set).await
    }

    /// Forgets a node that has been drained, or whose chunks are all found on others.
    /// With `force` it forgets one that still owns
    /// partitions or votes: its copies stop counting at once, and are made again from the others.
    ///
    /// Only a link node can admit a node, so one of `working_links`, which are known to serve as
    /// such, has to stay.
    #[rpc::boxed]
    pub async fn remove(
        &self,
        name: &Name,
        force: bool,
        working_links: &[Name],
    ) -> Result<(), AdminError> {
        self.remove_if(name, force, working_links, |_| std::future::ready(Ok(()))).await
    }

    /// Whether the node may keep data, and is up or answers a call. One that a restored backup lacks
    /// may not have found the catalog.
    #[rpc::boxed]
    pub async fn stores_and_runs(&self, tx: &Txn, name: &Name) -> Result<bool, CatalogError> {
        let (node, newer) = futures::try_join!(tx.get::<Node>(name), tx.get::<NewerNode>(name))?;
        if newer.is_none() && node.as_ref().is_some_and(|it| !it.has(Role::Storage)) {
            return Ok(false);
        }
        let remembered = KnownKey::of(tx, name).await?.into_iter().flat_map(|it| it.addresses);
        let mut places = Vec::from_iter(node.iter().flat_map(Node::whereabouts));
        places.extend(remembered.map(|address| Peer { name: name.clone(), address }));
        let knock = |at| timeout(KNOCK_TIMEOUT, self.catalog().endpoint().connect_to_anyone(at));
        let answers = join_all(Vec::from_iter(places.iter().map(knock))).await;
        let is_up = self.catalog().members_loaded().await.borrow().is_running(name);
        Ok(is_up || answers.iter().any(|it| matches!(it, Ok(Ok(_)))))
    }

    /// As [`Self::remove`], provided that `may_go` succeeds in the transaction that removes the node.
    pub async fn remove_if<F: Future<Output = Result<(), AdminError>>>(
        &self,
        name: &Name,
        force: bool,
        working_links: &[Name],
        may_go: impl Fn(Txn) -> F + Copy,
    ) -> Result<(), AdminError> {
        let remove_unlisted = |tx: Txn| async move {
            may_go(tx.clone()).await?;
            remove_if_left_out(tx, name, force).await
        };
        if self.catalog().transact(remove_unlisted).await? {
            return Ok(());
        }
        let votes =
            !force && self.catalog().ask_voters().await?.iter().any(|one| one.name == *name);
        let needs_search = |tx: Txn| async move {
            let is_out = |layout: Layout| layout.position(name).is_none();
            Ok::<_, AdminError>(
                record(&tx, name).await?.has(Role::Storage)
                    && tx.get(Layout::KEY).await?.is_some_and(is_out)
                    && !leaving::is_drained(&tx, name).await?,
            )
        };
        let found = &match !force && self.catalog().transact(needs_search).await? {
            true => Box::pin(self.find_all_pinned()).await,
            false => None,
        };
        let remove = |tx: Txn| async move {
            let (nodes, layout) =
                futures::try_join!(tx.list::<Node>(""), tx.get::<Layout>(Layout::KEY))?;
            let node = record(&tx, name).await?;
            for role in [Role::Catalog, Role::Storage].into_iter().filter(|&role| node.has(role)) {
                if !nodes.iter().any(|(_, other)| {
                    other.name != *name && (other.has(role) || other.has(Role::Storage))
                }) {
                    let role = format!("{role:?}").to_lowercase();
                    return Err(AdminError::Refused(format!(
                        "{name} is the only {role} node; join another first"
                    )));
                }
            }
            let stays = |other: &Node| other.name != *name && working_links.contains(&other.name);
            if node.has(Role::Link) && !nodes.iter().any(|(_, other)| stays(other)) {
                return Err(AdminError::Refused(format!(
                    "{name} is the only link node that is running, and without one no command \
                     reaches the site; join and start another first"
                )));
            }
            if !force && layout.as_ref().is_some_and(|layout| layout.position(name).is_some()) {
                return Err(AdminError::Refused(format!(
                    "{name} still keeps data; drain it and wait for that to finish, or use --force if it is lost for good"
                )));
            }
            if let Some(layout) = layout.filter(|_| !force && node.has(Role::Storage))
                && !leaving::is_drained(&tx, name).await?
                && (!found.as_ref().is_some_and(|found| found.holds_under(&layout))
                    || leaving::served_open_transfer(&tx, name).await?
                    || crate::loss::may_need_absentees(&tx, &layout).await?)
            {
                return Err(AdminError::Refused(format!(
                    "{name} may have the last copies of some chunks; start or mend it, wait until `status` shows no repair or damage and no flock is arriving, or use --force if it is lost for good"
                )));
            }
            if votes {
                return Err(AdminError::Refused(format!(
                    "{name} still votes in the catalog; drain it and wait for that to finish, or use --force if it is lost for good"
                )));
            }
            may_go(tx.clone()).await?;
            Revoked::record_others(&tx, name).await?;
            crate::loss::note_emptied(&tx, name).await?;
            tx.delete::<leaving::Departure>(name);
            catalog::keepers::forget(&tx, name).await?;
            tx.delete::<NewerNode>(name);
            tx.delete::<Node>(name);
            Ok(())
        };
        self.catalog().transact(remove).await
    }

    /// Succeeds if the site would go on reading and writing, with two copies of everything, were the node stopped now.
    #[rpc::boxed]
    pub async fn ok_to_stop(&self, name: &Name) -> Result<(), AdminError> {
        let (layout, health) = self.survey().await?;
        let find = |name: &Name| health.nodes.iter().find(|node| node.name == *name);
        let node = find(name).ok_or_else(|| AdminError::NoSuchNode(name.clone()))?;
        let refuse = |reason: String| {
            Err(AdminError::Refused(format!("it is not safe to stop {name}: {reason}")))
        };

        let voters = self.catalog().voters().borrow().clone();
        let votes = |voter: &Name| find(voter).is_some_and(|node| node.up && !node.catching_up);
        let left = voters.iter().filter(|voter| voter.name != *name && votes(&voter.name)).count();
        if voters.iter().any(|voter| voter.name == *name) && left * 2 <= voters.len() {
            return refuse(format!(
                "only {left} of {} catalog voters would be up; start or join others",
                voters.len()
            ));
        }

        let Some(layout) = layout else { return Ok(()) };
        self.can_spare(node, &layout, &health).await.or_else(refuse)?;
        let stays = |other: &Name| other != name && find(other).is_some_and(|node| node.up);
        if node.up
            && node.roles.contains(&Role::Storage)
            && !self.catalog().serves_with(stays).await?
        {
            let reason = "too few storage nodes would be up for the catalog to take changes; start \
                          those that are down, or `node remove` those that are drained";
            return refuse(reason.into());
        }
        Ok(())
    }
}

/// Returns whether the site knew the node only as one that its backup lacked.
async fn remove_if_left_out(tx: Txn, name: &Name, force: bool) -> Result<bool, AdminError> {
    let (node, newer) = futures::try_join!(tx.get::<Node>(name), tx.get::<NewerNode>(name))?;
    if newer.is_none() && node.is_none() {
        return Ok(Revoked::record_others(&tx, name).await?);
    }
    if newer.is_none() || node.as_ref().is_some_and(|node| force || node.has(Role::Storage)) {
        return Ok(false);
    }
    if !force {
        return Err(AdminError::Refused(format!(
            "{name} is newer than the backup, and may have the last copies of some chunks; join it again, or use --force if it is lost for good"
        )));
    }
    Revoked::record_others(&tx, name).await?;
    catalog::keepers::forget(&tx, name).await?;
    tx.delete::<NewerNode>(name);
    Ok(true)
}

async fn record(tx: &Txn, name: &Name) -> Result<Node, AdminError> {
    tx.get::<Node>(name).await?.ok_or_else(|| AdminError::NoSuchNode(name.clone()))
}

//! Whether the catalog is at full strength.

use std::collections::BTreeSet;

use format::Name;
use futures::future::join_all;
use rpc::Peer;
use tokio::time::Instant;

use super::Catalog;
use super::route::{DEADLINE, PATIENCE};
use crate::epoch::roster::Vouchers;
use crate::protocol::{CATCH_UP_WAIT, CaughtUp, Find, IsVouchedFor};
use crate::server::seats;
use crate::{CatalogError, Members, Node, NodeState, Role};

impl Catalog {
    /// The voters as the leader gives them now. [`Self::voters`] may be as old as this node's folder.
    pub async fn ask_voters(&self) -> Result<Vec<Peer>, CatalogError> {
        let leader = self.route.current().await;
        let (via, find) = (self.route.detour.via(&leader), &Find { known: None });
        let find = self.route.attempt(&leader, via.as_ref(), find, 2 * CATCH_UP_WAIT);
        let sighting = find.await.map_err(|_| CatalogError::Unavailable)?;
        self.route.saw_voters(sighting.voters.clone());
        Ok(sighting.voters.peers)
    }

    /// Whether enough storage nodes vouch for the catalog after this call began. If so, no restore has
    /// replaced it, and later reads are not stale. It costs the leader a round of calls, and no write.
    pub async fn is_vouched_for_now(&self) -> Result<bool, CatalogError> {
        self.route.send(&IsVouchedFor, PATIENCE, Instant::now() + DEADLINE, &mut false).await
    }

    /// Whether enough of the storage nodes are up for the catalog to take changes.
    pub async fn is_vouched_for(&self, members: &Members) -> Result<bool, CatalogError> {
        self.serves_with(|name| members.is_up(name)).await
    }

    /// Whether it would take changes with only the storage nodes that are `up`.
    pub async fn serves_with(&self, up: impl Fn(&Name) -> bool) -> Result<bool, CatalogError> {
        let vouchers = self.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default();
        Ok(vouchers.rosters().all(|roster| roster.serves_with(&up)))
    }

    /// The nodes that are up and should be keeping the catalog, but are not doing so yet: voters and
    /// a lone voter's copy that lack something committed before this call, spares that are due a free
    /// seat, and storage nodes that do not yet vouch for its epoch.
    pub async fn unready_voters(&self) -> Result<Vec<Name>, CatalogError> {
        let nodes = self.list::<Node>("").await?;
        let request = &CaughtUp(self.route.revision());
        let _or_the_last_known = self.ask_voters().await;
        let voters = self.route.voters.borrow().peers.clone();
        let members = self.members_loaded().await.borrow().clone();

        let is_spare = |node: &Node| {
            node.can_vote()
                && node.state == NodeState::Active
                && members.is_up(&node.name)
                && voters.iter().all(|voter| voter.name != node.name)
        };
        let staying = nodes.iter().map(|(_, node)| node);
        let staying = staying.filter(|node| node.can_vote() && node.state != NodeState::Draining);
        let seats = seats(staying.map(|node| node.has(Role::Catalog)));
        let vouchers = self.get::<Vouchers>(Vouchers::KEY).await?.unwrap_or_default();
        let is_listed = |name| vouchers.rosters().all(|roster| roster.members.contains_key(name));
        let storage = members.up_with_role(Role::Storage).filter(|node| node.can_vote());
        let unlisted = storage.map(|node| &node.name).filter(|&name| !is_listed(name)).cloned();
        let spares = Vec::from_iter(nodes.into_iter().map(|(_, node)| node).filter(is_spare));

        let copies = spares.iter().filter(|_| seats == 1).map(Node::peer);
        let keepers = voters.iter().cloned().chain(copies).filter(|it| members.is_up(&it.name));
        let asks = Vec::from_iter(keepers.map(|keeper| async move {
            let answer = self.endpoint().call(&keeper, request, 2 * CATCH_UP_WAIT).await;
            (!matches!(answer, Ok(true))).then_some(keeper.name)
        }));
        let unlisted = Vec::from_iter(unlisted);
        let lagging = join_all(asks).await.into_iter().flatten();
        let due = spares.into_iter().take(seats.saturating_sub(voters.len())).map(|node| node.name);
        Ok(Vec::from_iter(BTreeSet::from_iter(lagging.chain(due).chain(unlisted))))
    }
}

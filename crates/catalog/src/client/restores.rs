//! The latest restore that a node knows of, and how the news of one spreads.
//!
//! Voters that were given up for lost may return and elect a leader. Its term is below the restore's
//! [`Restored::number_floor`], so a node that knows that number follows no such leader, and is none.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rpc::Router;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Catalog;
use super::route::{FIND_TIMEOUT, Route};
use crate::protocol::{Following, SEEK_PERIOD};
use crate::{CatalogError, Epoch, Members, Node, Restored, Role};

impl Catalog {
    pub async fn epoch(&self) -> Result<Epoch, CatalogError> {
        Ok(Epoch::of(self.get(Restored::KEY).await?.as_ref()))
    }

    /// The [`Restored::number_floor`] of the latest restore that this client has heard of, or 0.
    pub fn latest_restore(&self) -> watch::Receiver<u64> {
        self.route.restore.subscribe()
    }

    /// For how long this client has known of the restore that began `epoch`, if one did.
    pub fn has_known_for(&self, epoch: Epoch) -> Option<Duration> {
        self.note_restore(epoch.0);
        (epoch != Epoch::default()).then(|| self.route.restore_heard_at.lock().elapsed())
    }

    /// From now on this client follows no leader from before that restore.
    pub fn note_restore(&self, number_floor: u64) {
        self.route.saw_restore(number_floor);
    }

    /// Tells nodes that ask which leader this client follows, and the latest restore that it knows of.
    pub(crate) fn tell_who_leads(&self, router: &Router) {
        router.handle_with(&self.route, |route, _, Following| async move {
            (route.sighting(), *route.restore.borrow())
        });
    }

    /// Returns once a leader has served this client, and has said whether its catalog was restored.
    pub(crate) async fn hear_from_leader(&self) {
        if let Ok(Some(last)) = self.wait::<Restored>(Restored::KEY, |_| true).await {
            self.note_restore(last.number_floor);
        }
    }

    /// Asks all these nodes at once. Never returns if one says that this node was removed.
    pub(crate) async fn ask_about_restores(&self, nodes: &[Node]) {
        join_all(Vec::from_iter(nodes.iter().map(|node| ask(&self.route, node)))).await;
        if futures::poll!(pin!(self.endpoint().revoked())).is_ready() {
            std::future::pending().await
        }
    }
}

/// A node that is down here may lead or follow a restored catalog, which overrules this one. It calls
/// nobody here, and nobody looks for another leader while this catalog answers.
pub async fn seek(route: &Route, members: &watch::Sender<Arc<Members>>) {
    for turn in 0.. {
        sleep(SEEK_PERIOD).await;
        let (now, is_led) = (members.borrow().clone(), route.leader.borrow().is_some());
        let down = now.nodes().filter(|node| !is_led || !now.is_up(&node.name));
        let (leaders, followers): (Vec<_>, Vec<_>) = down.partition(|node| node.has(Role::Catalog));
        let in_turn = [leaders, followers].map(|all| all.get(turn % all.len().max(1)).copied());
        join_all(Vec::from_iter(in_turn.into_iter().flatten().map(|node| ask(route, node)))).await;
    }
}

/// Takes up the node's restore and its leader, if they are later ones. If this node has been removed
/// there, the refusal of its call stops it.
async fn ask(route: &Route, node: &Node) {
    let peer = &node.peer();
    let answer = async { Some(route.endpoint.connect(peer).await.ok()?.call(&Following).await) };
    let Ok(Some(answer)) = timeout(FIND_TIMEOUT, answer).await else { return };
    let (sighting, restore) = match (answer, route.witness.get()) {
        (Ok(it), _) if route.may_follow(peer, it.0.highest().max(it.1)).await => it,
        (_, Some(witness)) => {
            witness.look_for_fork(&route.endpoint, peer).await;
            return;
        }
        (_, None) => return,
    };
    if route.saw_restore(restore) {
        tracing::info!(from = %node.name, restore, "heard that the catalog has been restored");
    }
    route.saw_voters(sighting.voters);
    if let Some(leader) = sighting.leader {
        route.saw_leader(leader);
    }
}

//! Whether a site's chunks can spare a node.
//!
//! A partition may have one owner down, which leaves room for a crash. The owners of a partition are
//! in different racks, so all of one rack can be spared.

use std::collections::BTreeSet;
use std::time::Duration;

use format::Name;
use futures::future::join_all;

use crate::layout::{COPIES, Layout, QUORUM};
use crate::wire::IsInStep;
use crate::{Health, NodeHealth, Site, State};

/// Longer than a node waits for its peers before it answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

impl Site {
    /// The error says why not, and what to do.
    pub(crate) async fn can_spare(
        &self,
        node: &NodeHealth,
        layout: &Layout,
        health: &Health,
    ) -> Result<(), String> {
        let held = layout.held_by(&node.name);
        if held.iter().any(|&partition| layout.owners(partition).len() < COPIES) {
            return Err(format!(
                "some chunks have fewer than {COPIES} copies; join more nodes, or wait for repair"
            ));
        }
        let holders = BTreeSet::from_iter(held.iter().flat_map(|&held| layout.holders(held)));
        let is_unknown = |other: &&NodeHealth| {
            other.unreached && (holders.contains(&other.name) || (node.votes && other.votes))
        };
        if let Some(NodeHealth { name, .. }) = health.nodes.iter().find(is_unknown) {
            return Err(format!(
                "{name} is cut off from the link node that was asked, so its copies cannot be \
                 counted; check the routes and firewall between them"
            ));
        }
        let is_fit = async |name: &Name| match health.nodes.iter().find(|n| n.name == *name) {
            Some(_) if *name == node.name && !node.up => true,
            Some(other) if other.up && !other.catching_up => {
                // What others owe a node that is down is no reason to keep it so.
                !node.up
                    || other.repair_chunks + other.repair_partitions == 0
                    || self.is_in_step(name).await
            }
            _ => false,
        };
        let fit = join_all(Vec::from_iter(holders.iter().map(|name| is_fit(name)))).await;
        if let Some((other, _)) = holders.iter().zip(fit).find(|(_, fit)| !fit) {
            return Err(format!(
                "{other}, which keeps some of the same chunks, is down or repairing; wait until `status` is healthy"
            ));
        }
        let has_room = |node: &NodeHealth| node.up && node.partitions > 0 && !node.full;
        let with_room = health.nodes.iter().filter(|other| has_room(other)).count();
        if has_room(node)
            && with_room == QUORUM
            && let Some(full) = health.nodes.iter().find(|other| other.full)
        {
            let full = &full.name;
            return Err(format!("{full} is full, so writes would stop; make room there first"));
        }
        if node.moving_partitions > 0 && health.state == State::AtRisk {
            return Err("it may be standing in for nodes that are down; start those first".into());
        }
        Ok(())
    }

    async fn is_in_step(&self, name: &Name) -> bool {
        let Some(peer) = self.members().get(name).map(catalog::Node::peer) else { return false };
        self.endpoint().call(&peer, &IsInStep, ANSWER_TIMEOUT).await.unwrap_or(false)
    }
}

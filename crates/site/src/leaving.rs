//! Proof that a site can do without a storage node.
//!
//! Either the node has recorded that it holds nothing, or every pinned chunk has been found on the
//! others. Its silence proves nothing.

use std::collections::HashSet;

use catalog::{CatalogError, Dump, Node, NodeState, Record, Role, Txn};
use format::{Fingerprint, Name, Page};
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::records::{HoldRecord, Pin};
use crate::{Damage, Loss, Site};

const PAGES_AT_ONCE: usize = 1024;

/// A storage node that has left the layout, until it returns or is removed. Keyed by its name.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Departure {
    /// The holds of the transfers that were open then.
    transfers: Vec<String>,
    /// The node itself has found that it has no chunk, and no unread stretch.
    pub is_drained: bool,
    /// It had found that by the time of a backup that has been restored.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    was_drained: bool,
}

impl Record for Departure {
    const TABLE: &str = "departure";
}

impl Departure {
    async fn now(tx: &Txn, is_drained: bool) -> Result<Self, CatalogError> {
        let holds = tx.list::<HoldRecord>("").await?.into_iter();
        let transfers = holds.filter(|(_, hold)| !hold.expires()).map(|(id, _)| id).collect();
        Ok(Self { transfers, is_drained, was_drained: false })
    }

    /// Whether the node left before any of these holds' transfers began.
    pub fn precedes(&self, open: &[(String, HoldRecord)]) -> bool {
        !open.iter().any(|(id, _)| self.transfers.contains(id))
    }
}

pub(crate) async fn note_layout(tx: &Txn, old: &Layout, new: &Layout) -> Result<(), CatalogError> {
    for member in new.members.iter().filter(|member| old.position(&member.name).is_none()) {
        tx.delete::<Departure>(&member.name);
    }
    for member in old.members.iter().filter(|member| new.position(&member.name).is_none()) {
        if tx.get::<Node>(&member.name).await?.is_some() {
            tx.put(&member.name, &Departure::now(tx, false).await?);
        }
    }
    Ok(())
}

/// Takes a node's word on whether it was empty under the layout of this version, in which it has no part.
/// One that was may come back with another disk.
pub(crate) async fn note_drained(
    tx: &Txn,
    node: &Name,
    version: u64,
    is_drained: bool,
) -> Result<(), CatalogError> {
    let (layout, record, known) = futures::try_join!(
        tx.get::<Layout>(Layout::KEY),
        tx.get::<Node>(node),
        tx.get::<Departure>(node)
    )?;
    let is_news = known.map_or(is_drained, |it| it.was_drained || it.is_drained != is_drained);
    let is_current = record.is_some() && layout.is_some_and(|layout| layout.version == version);
    if is_current && is_news {
        tx.put(node, &Departure::now(tx, is_drained).await?);
    }
    Ok(())
}

pub(crate) async fn is_drained(tx: &Txn, node: &Name) -> Result<bool, CatalogError> {
    Ok(tx.get::<Departure>(node).await?.is_some_and(|departure| departure.is_drained))
}

/// Whether the node may have taken chunks for a transfer that is still open. No walk can tell those
/// from the ones that have yet to come, and their source may be lost.
pub(crate) async fn served_open_transfer(tx: &Txn, node: &Name) -> Result<bool, CatalogError> {
    let (departure, holds) = futures::try_join!(tx.get::<Departure>(node), tx.list(""))?;
    Ok(departure.is_some_and(|departure| !departure.precedes(&holds)))
}

/// A node may have been taken back since the backup, so each must say again that it is empty.
pub(crate) fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    for (node, departure) in dump.list::<Departure>()? {
        let was_drained = departure.is_drained || departure.was_drained;
        dump.put(&node, &Departure { is_drained: false, was_drained, ..departure });
    }
    Ok(())
}

/// Shows that every pinned chunk was on the members of one layout.
pub(crate) struct AllFound {
    layout: u64,
}

impl AllFound {
    pub fn holds_under(&self, layout: &Layout) -> bool {
        self.layout == layout.version
    }
}

impl Site {
    /// Whether a node that is draining has yet to say that it is empty. One that was given up need not,
    /// unless it may have a chunk that a flock lacks. Nor need one that said it before a restore and is down.
    ///
    /// One that left the layout under release 0.7.0 or earlier has no record, and so has not said it.
    pub(crate) async fn awaits_a_drain(
        &self,
        layout: Option<&Layout>,
        nodes: &[Node],
    ) -> Result<bool, CatalogError> {
        let Some(layout) = layout else { return Ok(false) };
        let is_leaving =
            |node: &&Node| node.has(Role::Storage) && node.state == NodeState::Draining;
        for Node { name, .. } in nodes.iter().filter(is_leaving) {
            let needs_it = |(_, damage): &(String, Damage)| damage.may_be_on.contains_key(name);
            let is_excused = match self.catalog().get::<Departure>(name).await? {
                Some(Departure { is_drained: true, .. }) => continue,
                Some(Departure { was_drained: true, .. }) if !self.members().is_up(name) => {
                    let loss = self.catalog().get::<Loss>(Loss::KEY).await?.unwrap_or_default();
                    loss.surveyed >= loss.floor
                }
                _ => layout.absentees.contains_key(name),
            };
            if !is_excused || self.catalog().list("").await?.iter().any(needs_it) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks for every pinned chunk in the indexes of the layout's members, but for what transfers
    /// bring. None if one is missed, for whatever reason.
    pub(crate) async fn find_all_pinned(&self) -> Option<AllFound> {
        let (site, layout) = (self.bulk().presuming(), self.layout().await.ok()?.version);
        let (mut seen, mut waiting) = (HashSet::new(), Vec::new());
        for (key, pin) in self.catalog().list::<Pin>("").await.ok()? {
            match key.starts_with(Pin::SENT) {
                true => seen.extend(pin.tops()),
                false if key.starts_with(Pin::FORMER) => {}
                false => waiting.extend(pin.tops().map(|top| (top, pin.covered_by.is_some()))),
            }
        }
        waiting.retain(|(top, is_arriving)| !(*is_arriving && seen.contains(top)));
        let mut seen: HashSet<_> = waiting.into_iter().map(|(top, _)| top).collect();
        let mut waiting = Vec::from_iter(seen.iter().copied());
        while !waiting.is_empty() {
            let pages = waiting.split_off(waiting.len().saturating_sub(PAGES_AT_ONCE));
            let mut data = HashSet::<Fingerprint>::new();
            for page in site.search(&pages).await.ok()? {
                for child in Page::decode(&page?).ok()?.children() {
                    match child.is_page() {
                        true => waiting.extend(seen.insert(child).then_some(child)),
                        false => _ = data.insert(child),
                    }
                }
            }
            if site.holds(&Vec::from_iter(data)).await.ok()?.contains(&false) {
                return None;
            }
        }
        Some(AllFound { layout })
    }
}

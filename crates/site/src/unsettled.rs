//! Whether one node that is down may have the only copy of a confirmed chunk that a search can find.
//!
//! A chunk is confirmed on two nodes, of which one may be a stand-in. If the other starts on an empty
//! or older disk, or leaves the layout, no owner need know of the copy that is left. The same holds
//! if a new layout chooses other stand-ins. That ends once every node has passed on all that it has,
//! except to nodes that are full: those need collection most. The record names them until they
//! have had room for what they lack.

use std::time::Duration;

use catalog::{CatalogError, Node, Record, Role, Txn};
use format::Name;
use futures::future::join_all;
use rpc::Backoff;
use serde::{Deserialize, Serialize};

use crate::Site;
use crate::layout::Layout;
use crate::wire::{HasPassedOn, Report};

const KEY: &str = "copies";
const POLL_MIN: Duration = Duration::from_millis(50);
const POLL_MAX: Duration = Duration::from_secs(2);
/// A node with less refuses a whole fetch of repair, though it may not call itself full.
const ROOM_BYTES_MIN: u64 = 9 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Unsettled {
    /// New with each cause, so that a look from before it settles nothing.
    cause: u64,
    is_over: bool,
    /// The nodes that it ended without.
    #[serde(default)]
    full: Vec<Name>,
}

/// Every owner that had room has each chunk that was confirmed before the last cause.
#[derive(PartialEq)]
pub(crate) struct Settlement {
    cause: u64,
    pub full: Vec<Name>,
}

impl Settlement {
    /// None until every copy has reached its owners since a storage node last started, or the layout
    /// last changed.
    pub async fn read(tx: &Txn, layout: &Layout) -> Result<Option<Self>, CatalogError> {
        let Unsettled { cause, is_over, full } =
            tx.get(KEY).await?.unwrap_or(Unsettled { cause: 0, is_over: true, full: Vec::new() });
        // A move that began in an empty site has no record.
        Ok((is_over && !layout.is_moving()).then_some(Self { cause, full }))
    }
}

impl Record for Unsettled {
    const TABLE: &str = "unsettled";
}

/// Takes in that a member of the layout has started, that the layout has changed, or that one rack has
/// confirmed a page for a transfer.
pub(crate) fn note(tx: &Txn) {
    tx.put(KEY, &Unsettled { cause: rand::random(), is_over: false, full: Vec::new() });
}

/// The first live storage node says when it is over. Any other could do so as safely.
pub(crate) async fn run(site: Site, me: Name) {
    let mut records = site.catalog().mirror::<Unsettled>("").await;
    let is_due =
        |record: Option<&Unsettled>| record.is_some_and(|it| !it.is_over || !it.full.is_empty());
    while records.wait_for(|records| is_due(records.get(KEY))).await.is_ok() {
        let mut backoff = Backoff::new(POLL_MIN, POLL_MAX);
        while is_due(records.borrow().get(KEY)) {
            if site.members().up_with_role(Role::Storage).next().is_some_and(|n| n.name == me)
                && let Err(error) = settle(&site).await
            {
                tracing::debug!(%error, "cannot tell if copies are in place; trying again");
            }
            tokio::time::sleep(backoff.next_pause()).await;
        }
    }
}

async fn settle(site: &Site) -> Result<(), CatalogError> {
    let (layouts, records) = site.catalog().snapshot2::<Layout, Unsettled>().await?;
    let Some(((_, layout), (_, seen))) = layouts.into_iter().zip(records).next() else {
        return Ok(());
    };
    let names = || layout.members.iter().map(|member| &member.name);
    if layout.is_moving() || !names().all(|name| site.members().is_up(name)) {
        return Ok(());
    }
    let reports = site.inspect(names(), false).await;
    let is_at_work =
        |Report { work, .. }: &Report| work.repair_partitions + work.outgoing_partitions > 0;
    // Nodes that are full and lack nothing need no excuse.
    let is_any_due = reports.values().any(|it| is_at_work(it) || it.work.repair_chunks > 0);
    let full = reports.iter().filter(|(_, it)| is_any_due && it.free_bytes < ROOM_BYTES_MIN);
    let full = full.map(|(name, _)| name.clone());
    let request = &HasPassedOn { layout: layout.version, full: full.collect() };
    // One that has filled since the site settled has all that it was due then.
    let full = request.full.iter().filter(|name| !seen.is_over || seen.full.contains(name));
    let ended = &Unsettled { cause: seen.cause, is_over: true, full: full.cloned().collect() };
    if seen.is_over && ended.full.len() == seen.full.len() {
        return Ok(());
    }
    // The question costs the nodes calls, so it is not put while they are plainly at work.
    if request.full.is_empty() && reports.values().any(is_at_work) {
        return Ok(());
    }
    let ask = async |name: &Name| {
        let Some(peer) = site.members().get(name).map(Node::peer) else { return false };
        site.endpoint().call(&peer, request, CALL_TIMEOUT).await.unwrap_or(false)
    };
    // Twice, since a chore can move once to a node that has answered from one that has not.
    for _ in 0..2 {
        if join_all(Vec::from_iter(names().map(ask))).await.contains(&false) {
            return Ok(());
        }
    }
    let seen = &seen;
    let end = |tx: Txn| async move {
        if tx.get(KEY).await?.as_ref() == Some(seen) {
            tx.put(KEY, ended);
        }
        Ok(())
    };
    site.catalog().transact(end).await
}

#[cfg(feature = "testing")]
impl Site {
    pub async fn has_settled(&self) -> Result<bool, CatalogError> {
        Ok(self.catalog().get::<Unsettled>(KEY).await?.is_none_or(|record| record.is_over))
    }
}

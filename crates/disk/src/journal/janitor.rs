//! Looks after segments that have gone quiet: deletes orphans, and restores lost copies.
//!
//! A live writer does both for itself. This is for the journal whose host died or whose node was
//! away. A node with no quiet segment makes no requests.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::NodeState;
use format::Name;
use futures::future::join_all;
use site::Site;

use super::chain::{Chain, Segment};
use super::file::{Label, SegmentFile};
use super::nodes::Nodes;
use super::recover::recover;
use super::service::Shelf;
use super::wire::Probe;
use crate::DiskError;
use crate::record::DiskRecord;

const PERIOD: Duration = Duration::from_secs(5);
/// Visits to one segment thin out to this, which bounds what quiet disks cost the catalog.
const GAP_MAX: Duration = Duration::from_secs(60);

struct Visit {
    at: Instant,
    /// The segment's nodes that were up then. Losing one brings the next visit forward.
    up: Vec<Name>,
    gap: Duration,
}

pub(super) async fn run(shelf: Arc<Shelf>, me: Name, site: Site) {
    let nodes = Nodes::new(site);
    let mut visits = HashMap::<u64, Visit>::new();
    loop {
        // Uneven, so that the holders of one segment seldom repair it at the same time.
        tokio::time::sleep(PERIOD.mul_f64(rand::random_range(0.5..1.5))).await;
        let segments = shelf.list();
        visits.retain(|id, _| segments.contains_key(id));
        for (id, file) in segments.into_iter().filter(|(_, file)| file.idle_for() >= PERIOD) {
            let (members, last) = (nodes.members().await, visits.get(&id));
            let is_up = |node: &Name| members.is_up(node);
            if last.is_some_and(|last| last.at.elapsed() < last.gap && last.up.iter().all(is_up)) {
                continue;
            }
            let gap = last.map_or(PERIOD, |last| GAP_MAX.min(2 * last.gap));
            match tend(&nodes, &shelf, &me, id, &file).await {
                Ok(mut up) => {
                    up.retain(is_up);
                    visits.insert(id, Visit { at: Instant::now(), up, gap });
                }
                Err(error) => {
                    tracing::warn!(disk = file.label.disk, %error, "cannot look after a journal");
                }
            }
        }
    }
}

/// Returns the segment's nodes, if it is listed.
async fn tend(
    nodes: &Nodes,
    shelf: &Arc<Shelf>,
    me: &Name,
    id: u64,
    file: &SegmentFile,
) -> Result<Vec<Name>, DiskError> {
    let Label { disk, ticket, .. } = &file.label;
    let chain = nodes.catalog().get::<DiskRecord>(disk).await?.map(|record| record.journal);
    let Some(chain) = chain.filter(|chain| !chain.disowns(id, *ticket)) else {
        let shelf = shelf.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || shelf.delete(id)).await {
            tracing::warn!(disk, %error, "cannot delete an orphaned journal segment");
        }
        return Ok(Vec::new());
    };
    let listed = chain.segments.iter().find(|listed| listed.id == id && listed.nodes.contains(me));
    let Some(segment) = listed.cloned() else { return Ok(Vec::new()) };
    if sound_copies(nodes, &segment).await < nodes.strength().await {
        rewrite(nodes, disk, chain).await?;
    }
    Ok(segment.nodes)
}

/// A copy that its node cannot vouch for may be an old one, so it does not count.
async fn sound_copies(nodes: &Nodes, segment: &Segment) -> usize {
    let (members, probe) = (&nodes.members().await, &Probe { segment: segment.id });
    let mut probes = Vec::new();
    for node in segment.nodes.iter().filter_map(|name| members.get(name)) {
        if members.is_up(&node.name) && node.state != NodeState::Draining {
            probes.push(async move { nodes.call(&node.peer(), probe).await });
        }
    }
    join_all(probes).await.iter().filter(|vouched| matches!(vouched, Ok(true))).count()
}

/// Copies the whole chain into one new segment. The attachment is untouched: a writer that is
/// still alive finds its segment closed and starts another, as after any failure.
async fn rewrite(nodes: &Nodes, disk: &str, chain: Chain) -> Result<(), DiskError> {
    let entries = recover(nodes, disk, &chain).await?;
    let label = Label { disk: disk.to_owned(), ticket: chain.ticket, start: chain.folded };
    let (segment, _) = &nodes.make(label, &entries).await?;
    let swap = |tx| async move {
        let mut record = DiskRecord::require(&tx, disk).await?;
        let before = record.journal.clone();
        if !record.journal.extend(segment.clone(), chain.ticket) {
            return Ok(vec![segment.clone()]);
        }
        record.save(&tx, disk);
        Ok::<_, DiskError>(before.dropped_from(&record.journal).collect())
    };
    nodes.discard(nodes.catalog().transact(swap).await?);
    tracing::info!(disk, "restored the copies of a journal");
    Ok(())
}

//! Looks after segments that have gone quiet: deletes orphans, and restores lost copies.
//!
//! A live writer does both for itself. This is for the journal whose host died or whose node was
//! away. It looks at once when a node comes or goes. A node with no segment makes no requests.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::Txn;
use format::Name;
use site::{Reprieve, Site};

use super::chain::Segment;
use super::file::SegmentFile;
use super::header::Label;
use super::nodes::Nodes;
use super::recover::recover;
use super::room::STEP_BYTES;
use super::service::Shelf;
use super::wire::Refusal;
use crate::DiskError;
use crate::record::DiskRecord;

const PERIOD: Duration = Duration::from_secs(5);
/// Visits to one segment thin out to this, which bounds what quiet disks cost the catalog.
const GAP_MAX: Duration = Duration::from_secs(60);
/// A host that counts as down may only be cut off from the catalog, and a renewal would stop its writes.
const RENEW_AFTER: Duration = Duration::from_secs(60);
const SEGMENTS_PER_READ: usize = 256;

struct Visit {
    at: Instant,
    gap: Duration,
    listed: Option<Segment>,
}

pub(super) async fn run(shelf: Arc<Shelf>, me: Name, site: Site) {
    site.catalog().in_each_epoch(|| look_after(shelf.clone(), me.clone(), site.clone())).await
}

async fn look_after(shelf: Arc<Shelf>, me: Name, site: Site) {
    let mut members = site.catalog().members();
    let nodes = Nodes::new(site);
    let mut visits = HashMap::<u64, Visit>::new();
    let mut looked_for_owners = None::<Instant>;
    loop {
        // Uneven, so that the holders of one segment seldom repair it at the same time.
        let pause = PERIOD.mul_f64(rand::random_range(0.5..1.5));
        let nodes_changed = tokio::select! {
            Ok(()) = members.changed() => true,
            () = tokio::time::sleep(pause) => false,
        };
        if let Err(error) = free_folded(&nodes, &shelf).await {
            tracing::warn!(%error, "cannot free the folded parts of journals");
        }
        if looked_for_owners.is_none_or(|at| at.elapsed() >= GAP_MAX) {
            match delete_nameless_orphans(&nodes, &shelf).await {
                Ok(()) => looked_for_owners = Some(Instant::now()),
                Err(error) => tracing::warn!(%error, "cannot tell whose a damaged journal is"),
            }
        }
        let segments = shelf.list();
        visits.retain(|id, _| segments.contains_key(id));
        let known = |id: &u64| visits.get(id)?.listed.as_ref().filter(|_| nodes_changed);
        let short = short_among(&nodes, segments.keys().filter_map(known).collect()).await;
        let mut due = Vec::new();
        for (id, file) in segments {
            let last = visits.get(&id);
            let is_due =
                file.idle_for() >= PERIOD && last.is_none_or(|last| last.at.elapsed() >= last.gap);
            let may_be_short = nodes_changed && (known(&id).is_none() || short.contains(&id));
            if !is_due && !may_be_short {
                continue;
            }
            let gap = last.filter(|_| is_due).map_or(PERIOD, |last| GAP_MAX.min(2 * last.gap));
            due.push((id, file, gap));
        }
        let mut sound = sound_among(&nodes, &me, &due).await;
        for (id, file, gap) in due {
            let tended = match sound.remove(&id) {
                listed @ Some(_) => Ok(listed),
                None => tend(&nodes, &shelf, &me, id, &file).await,
            };
            match tended {
                Ok(listed) => _ = visits.insert(id, Visit { at: Instant::now(), gap, listed }),
                Err(error) => {
                    visits.remove(&id);
                    tracing::warn!(disk = file.label.disk, %error, "cannot look after a journal");
                }
            }
        }
    }
}

/// On a node that is full, folded entries must not wait for the next segment, which needs their room.
async fn free_folded(nodes: &Nodes, shelf: &Arc<Shelf>) -> Result<(), DiskError> {
    let mut long = Vec::from_iter(shelf.list());
    long.retain(|(_, file)| file.bytes() >= STEP_BYTES);
    if long.is_empty() || shelf.clone().on_disk(Shelf::require_room).await != Err(Refusal::Full) {
        return Ok(());
    }
    for some in long.chunks(SEGMENTS_PER_READ) {
        let records =
            owners(nodes, some.iter().map(|(_, file)| file.label.disk.clone()).collect()).await?;
        for (&(id, _), record) in some.iter().zip(records) {
            let chain = record.map(|it| it.journal).filter(|it| it.lists(id) && !it.from_backup);
            let Some(chain) = chain else { continue };
            let freed = shelf.clone().on_disk(move |shelf| shelf.free_before(id, chain.folded));
            if let Err(error @ (Refusal::Failed(_) | Refusal::Full)) = freed.await {
                tracing::warn!(%error, "cannot free the folded part of a journal");
            }
        }
    }
    Ok(())
}

/// Nothing here says whose these are, so every disk's record is read.
async fn delete_nameless_orphans(nodes: &Nodes, shelf: &Arc<Shelf>) -> Result<(), DiskError> {
    let mut orphans = shelf.nameless();
    if orphans.is_empty() {
        return Ok(());
    }
    let catalog = nodes.catalog();
    if catalog.transact(|tx| async move { Reprieve::holds(&tx).await }).await? {
        return Ok(());
    }
    let disks = catalog.list::<DiskRecord>("").await?;
    orphans.retain(|id| !disks.iter().any(|(_, record)| record.journal.lists(*id)));
    for id in orphans {
        if let Err(error) = shelf.clone().on_disk(move |shelf| Ok(shelf.delete(id)?)).await {
            tracing::warn!(%error, "cannot delete an orphaned journal segment");
        }
    }
    Ok(())
}

async fn owners(nodes: &Nodes, disks: Vec<String>) -> Result<Vec<Option<DiskRecord>>, DiskError> {
    let disks = &disks;
    Ok(nodes.catalog().transact(|tx: Txn| async move { tx.get_many(disks).await }).await?)
}

/// The segments that are listed with all their copies, and whose writers are up. Any other needs a fresh look.
async fn sound_among(
    nodes: &Nodes,
    me: &Name,
    due: &[(u64, Arc<SegmentFile>, Duration)],
) -> HashMap<u64, Segment> {
    let mut written = HashMap::new();
    for some in due.chunks(SEGMENTS_PER_READ) {
        let disks = Vec::from_iter(some.iter().map(|(_, file, _)| file.label.disk.clone()));
        let records = owners(nodes, disks).await.unwrap_or_default();
        let members = nodes.members().await;
        for (&(id, ..), record) in some.iter().zip(records) {
            let Some(DiskRecord { holder: Some(host), journal, .. }) = record else { continue };
            let listed =
                journal.segments.into_iter().find(|it| it.id == id && it.nodes.contains(me));
            written.extend(listed.filter(|_| members.is_running(&host)).map(|it| (id, it)));
        }
    }
    let short = short_among(nodes, written.values().collect()).await;
    written.retain(|id, _| !short.contains(id));
    written
}

/// Returns the segment, if it is listed.
async fn tend(
    nodes: &Nodes,
    shelf: &Arc<Shelf>,
    me: &Name,
    id: u64,
    file: &SegmentFile,
) -> Result<Option<Segment>, DiskError> {
    let Label { disk, ticket, .. } = &file.label;
    let read = |tx: Txn| async move { tokio::try_join!(tx.get(disk), Reprieve::holds(&tx)) };
    let (record, is_reprieved): (Option<DiskRecord>, _) = nodes.catalog().transact(read).await?;
    let Some(record) = record.filter(|record| !record.journal.disowns(id, *ticket)) else {
        if is_reprieved {
            return Ok(None);
        }
        if let Err(error) = shelf.clone().on_disk(move |shelf| Ok(shelf.delete(id)?)).await {
            tracing::warn!(disk, %error, "cannot delete an orphaned journal segment");
        }
        return Ok(None);
    };
    let mut listed = record.journal.segments.iter();
    let listed = listed.find(|listed| listed.id == id && listed.nodes.contains(me)).cloned();
    let members = nodes.members().await;
    let has_writer = record.holder.as_ref().is_some_and(|host| members.is_running(host));
    let rest = if record.holder.is_some() { RENEW_AFTER } else { PERIOD };
    let is_abandoned = !has_writer
        && record.journal.floor.is_some()
        && file.idle_for() >= rest
        && record.journal.segments.last() == listed.as_ref()
        && listed.is_some();
    if let Some(segment) = &listed
        && (!has_writer || file.idle_for() >= PERIOD)
        && is_short(nodes, segment).await
    {
        rewrite(nodes, disk, record).await?;
    }
    if is_abandoned {
        crate::named::renew(nodes, disk).await?;
    }
    Ok(listed)
}

/// Whether a new segment would be safer.
async fn is_short(nodes: &Nodes, segment: &Segment) -> bool {
    !short_among(nodes, vec![segment]).await.is_empty()
}

/// The same for many, with one call to each of their nodes.
async fn short_among(nodes: &Nodes, segments: Vec<&Segment>) -> HashSet<u64> {
    let mut short = HashSet::new();
    for (segment, vouchers) in segments.iter().zip(nodes.vouchers_of(&segments).await) {
        short.extend(nodes.can_improve_on(&vouchers).await.then_some(segment.id));
    }
    short
}

/// Copies the whole chain into one new segment. The attachment is untouched: a writer that is
/// still alive finds its segment closed and starts another, as after any failure.
async fn rewrite(nodes: &Nodes, disk: &str, record: DiskRecord) -> Result<(), DiskError> {
    let recovered = recover(nodes, disk, &record).await;
    // A segment that has been dropped since the record was read is rightly gone from its nodes.
    if recovered.is_err() && !record.is_journal_current(nodes.catalog(), disk).await? {
        return Ok(());
    }
    let mut entries = recovered?;
    if record.journal.from_backup {
        // The new segment is not from the backup, so it must name no chunk that has been collected since.
        entries = Box::pin(crate::named::resolve(nodes.site(), disk, &record, entries)).await?;
    }
    let chain = &record.journal;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_journal_that_was_folded_and_deleted_meanwhile_is_not_called_damaged() {
        let cluster = testing::cluster(3).await;
        let (site, nodes) = (&cluster.site(), &Nodes::new(cluster.site()));
        testing::create(site, "d", "....").await;
        testing::journal(site, "d", [(0, "ab".into())].into_iter()).await;
        let seen: DiskRecord = site.catalog().get("d").await.unwrap().unwrap();
        let files = testing::journal_files(&cluster, "d").await;
        assert_eq!(testing::settled_bytes(site, "d").await, "ab..");
        while files.iter().any(|file| file.exists()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }

        // The steps of `tend` after it has read the record.
        assert!(is_short(nodes, &seen.journal.segments[0]).await);
        assert!(matches!(recover(nodes, "d", &seen).await, Err(DiskError::Damaged(_))));
        assert_eq!(rewrite(nodes, "d", seen.clone()).await, Ok(()));

        site.catalog().put("d", &seen).await.unwrap();
        assert!(matches!(rewrite(nodes, "d", seen).await, Err(DiskError::Damaged(_))));
    }
}

//! Filling holes from whichever paired site has what belongs there, or from this site's own chunks.
//!
//! One link node does this. It needs nothing from its memory, so any other can take over.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use catalog::Txn;
use disk::{DiskError, DiskId};
use format::{Name, Root};
use futures::future::join_all;
use futures::{StreamExt, stream};
use link::PairedSite;
use tokio::time::{Instant, sleep};

use super::stock::{IfAbsent, Stock};
use super::{MayHaveHoles, replace_files};
use crate::records::{Flock, Key};
use crate::{Flocks, Result, mend};

/// This many spans are fetched together, and cost one write to the catalog.
const SPANS_AT_ONCE: usize = 32;
const ROOTS_AT_ONCE: usize = 8;
/// How often the paired sites are asked whether they are back.
const LOOK_PERIOD: Duration = Duration::from_secs(2);
/// While nothing changes, the rest between passes doubles up to this.
const REST_MAX: Duration = Duration::from_secs(600);

/// Where a root is recorded.
enum Place {
    Disk(DiskId),
    /// Among the present state's kernels and other files.
    File,
    /// By its id.
    Snapshot(String),
}

pub async fn run(flocks: &Flocks) {
    let mut noted = flocks.catalog().mirror::<MayHaveHoles>("").await;
    let (mut last, mut rest, mut due) = (None, LOOK_PERIOD, Instant::now());
    while noted.wait_for(|noted| !noted.is_empty()).await.is_ok() {
        if mend::is_mine(flocks) {
            let sites = answering_sites(flocks).await;
            let notes =
                Vec::from_iter(noted.borrow().iter().map(|(path, it)| (path.clone(), it.clone())));
            let now = Some((sites.clone(), notes.clone()));
            if now != last {
                (last, rest, due) = (now, LOOK_PERIOD, Instant::now());
            }
            if due <= Instant::now() {
                for (path, note) in &notes {
                    if let Err(error) = Box::pin(fill_flock(flocks, &sites, path, note)).await {
                        tracing::warn!(flock = path, %error, "could not fill holes; trying again");
                    }
                }
                (due, rest) = (Instant::now() + rest, REST_MAX.min(rest * 2));
            }
        }
        sleep(LOOK_PERIOD).await;
    }
}

async fn answering_sites(flocks: &Flocks) -> Vec<Name> {
    let paired = flocks.catalog().list::<PairedSite>("").await.unwrap_or_default();
    let ask = async |site: Name| flocks.is_answered_by(&site).await.then_some(site);
    let asks = Vec::from_iter(paired.into_iter().map(|(_, site)| ask(site.name)));
    join_all(asks).await.into_iter().flatten().collect()
}

async fn fill_flock(
    flocks: &Flocks,
    sites: &[Name],
    path: &str,
    note: &MayHaveHoles,
) -> Result<()> {
    if let Some(flock) = flocks.catalog().get::<Flock>(path).await? {
        let holed = holed_roots(flocks, &flock).await?;
        let fills = holed
            .into_iter()
            .map(|(place, root)| fill_root(flocks, sites, &flock.key, place, root));
        let filled: Vec<_> =
            stream::iter(Vec::from_iter(fills)).buffer_unordered(ROOTS_AT_ONCE).collect().await;
        if !flocks.shortfalls(&flock).await?.is_empty() {
            return filled.into_iter().collect();
        }
    }
    let forget = |tx: Txn| async move {
        if tx.get::<MayHaveHoles>(path).await?.as_ref() == Some(note) {
            tx.delete::<MayHaveHoles>(path);
        }
        Ok(())
    };
    flocks.transact(forget).await
}

/// The present state's come first. What is still arriving is left until it has.
async fn holed_roots(flocks: &Flocks, flock: &Flock) -> Result<Vec<(Place, Root)>> {
    let mut roots = Vec::new();
    if flock.arriving().is_none() {
        roots.extend(BTreeSet::from_iter(flock.files()).into_iter().map(|it| (Place::File, it)));
        for id in flock.disk_ids() {
            let state = flocks.disk_state(&id).await?.filter(|state| state.arriving.is_none());
            roots.extend(state.map(|state| (Place::Disk(id), state.root)));
        }
    }
    for entry in flock.committed().rev().filter(|entry| entry.missing_bytes > 0) {
        let contents =
            flocks.transact(|tx| async move { flock.contents(&tx, entry).await }).await?;
        let holed = BTreeSet::from_iter(contents.with_holes().into_iter().map(|(_, root)| root));
        roots.extend(holed.into_iter().map(|root| (Place::Snapshot(entry.label.id.clone()), root)));
    }
    roots.retain(|(_, root)| root.holes.is_some());
    Ok(roots)
}

async fn fill_root(
    flocks: &Flocks,
    sites: &[Name],
    key: &Key,
    place: Place,
    mut root: Root,
) -> Result<()> {
    let (spans, place) = (tree::holes::spans(&flocks.site, root).await?, &place);
    for spans in spans.chunks(SPANS_AT_ONCE) {
        let stock = &Stock::open(flocks, IfAbsent::FetchFrom(sites)).await?;
        // After a fold it starts again, but then has all that it needs at this site.
        loop {
            let filled = tree::holes::fill(stock, root, spans).await.map_err(DiskError::from)?;
            if filled == root {
                break;
            }
            let commit = |tx: Txn| async move {
                stock.require(&tx).await?;
                replace(&tx, key, place, root, filled).await
            };
            let Some(now) = flocks.transact(commit).await? else { return Ok(()) };
            root = now;
            if now == filled {
                break;
            }
        }
    }
    Ok(())
}

/// Puts `new` in the place of `old`. Returns what is there now, if that can be told.
async fn replace(tx: &Txn, key: &Key, place: &Place, old: Root, new: Root) -> Result<Option<Root>> {
    let Some(mut flock) = Flock::find(tx, key).await? else { return Ok(None) };
    let change = HashMap::from([(old, new)]);
    match place {
        // The job counts on the roots that it has read to stay pinned.
        Place::Disk(_) | Place::File if flock.busy.is_some() => {
            MayHaveHoles::note(tx, key);
            return Ok(None);
        }
        Place::Disk(id) => {
            let Some(now) = disk::state(tx, id).await? else { return Ok(None) };
            let is_replaced =
                now.root == old && disk::replace_root(tx, id, &now, new, true).await?;
            return Ok(Some(if is_replaced { new } else { now.root }));
        }
        Place::File => {
            let is_there = flock.arriving().is_none() && flock.files().contains(&old);
            let Some(disks) = flock.disks.as_mut().filter(|_| is_there) else { return Ok(None) };
            disks.vms.iter_mut().for_each(|vm| replace_files(vm, &change));
            disks.pin_files(tx);
        }
        Place::Snapshot(id) => {
            let entry = flock.committed().find(|entry| entry.label.id == *id).cloned();
            let Some(entry) = entry else { return Ok(None) };
            let mut contents = flock.contents(tx, &entry).await?;
            if contents.with_holes().iter().all(|(_, root)| *root != old) {
                return Ok(None);
            }
            contents.replace_roots(&change);
            flock.put_snapshot(tx, &entry.label, &contents, None);
        }
    }
    flock.save(tx);
    Ok(Some(new))
}

//! Taking a disk away from its writer, alive or dead, and settling its journal into its root.

use std::sync::Arc;

use format::{Fingerprint, Root};
use futures::FutureExt;
use link::Link;
use site::{Hold, Lookup, Proof, Site};
use tree::{ReadError, Why};

use crate::disks::{Need, Shared};
use crate::draft::Draft;
use crate::entry::Entry;
use crate::error::Backoff;
use crate::fold::Fold;
use crate::journal::{Remains, Unreadable, remains};
use crate::named::resolve;
use crate::read_lease;
use crate::record::{DiskRecord, Lease, close_fold_hold, open_fold_hold};
use crate::runs::Effort;
use crate::{DiskError, DiskState};

/// Enough for the pages of one fold.
const CACHE_BYTES: u64 = 4 << 20;
const ATTEMPTS_MAX: u32 = 4;

/// Stops the disk's writer, also from reading, and returns a root with every write that it acknowledged.
///
/// Any node may call it, any number of times. With `up_to`, a disk whose attachment number has
/// passed that is left alone. A disk that was detached costs one read.
///
/// If a write needs a chunk that is lost, the disk is `Damaged`. Its journal then stays open, and
/// its root gains all the other writes that it can, for whoever gives the journal up. So it is with
/// a disk that is `Doubtful`, whose journal must be kept.
///
/// If the journal itself has lost a write, the disk is `Damaged` too. Its root gains the writes before
/// that one, and so stays a state that the disk had. [`DiskState::past_damage`] gains the rest.
pub async fn fence(
    site: &Site,
    link: &Link,
    id: &str,
    mut up_to: Option<u64>,
) -> Result<DiskState, DiskError> {
    let (mut backoff, mut attempts) = (Backoff::default(), 0);
    loop {
        attempts += 1;
        let settled = match revoke(site, id, up_to).boxed().await {
            Ok((record, None)) => Ok(record.state()),
            Ok((record, Some(hold))) => {
                up_to = Some(record.attachment);
                let shared = Shared::new(site.clone(), link.clone(), CACHE_BYTES);
                let edition = record.edition;
                let settled = settle(&shared, record.lease(id), record, &hold).boxed().await;
                // Whatever failed may only have belonged to the root that was replaced.
                let is_replaced = |now: DiskRecord| now.edition != edition;
                if settled.is_err() && site.catalog().get(id).await?.is_some_and(is_replaced) {
                    continue;
                }
                if let Err(DiskError::Full(_) | DiskError::Damaged(_) | DiskError::Doubtful(_)) =
                    settled
                {
                    _ = site.close_hold(&hold).await;
                    _ = crate::named::renew(&shared.nodes, id).boxed().await;
                }
                settled
            }
            Err(error) => Err(error),
        };
        match settled {
            Err(error @ (DiskError::Unavailable(_) | DiskError::Unfound(_)))
                if attempts < ATTEMPTS_MAX =>
            {
                backoff.after(id, "fencing", &error).await;
            }
            settled => return settled,
        }
    }
}

/// The first half of a [`fence`] that is under way: once this returns `true`, the disk's writer can
/// acknowledge nothing more. It needs no link, and changes nothing while the disk has a holder.
pub async fn is_silenced(site: &Site, link: &Link, id: &str) -> Result<bool, DiskError> {
    let record = site.catalog().get::<DiskRecord>(id).await?;
    let Some(record) = record.filter(|record| record.holder.is_none()) else { return Ok(false) };
    Shared::new(site.clone(), link.clone(), CACHE_BYTES)
        .read_journal(id, &record)
        .await
        .map(|_| true)
}

/// Stops the writer from changing the record, and from answering reads. Returns a hold if it left a journal.
async fn revoke(
    site: &Site,
    id: &str,
    up_to: Option<u64>,
) -> Result<(DiskRecord, Option<Hold>), DiskError> {
    let revoke = |tx| async move {
        let mut record = DiskRecord::require(&tx, id).await?;
        if up_to.is_some_and(|up_to| record.attachment > up_to) {
            return Err(DiskError::Superseded(id.to_owned()));
        }
        let has_journal = !record.journal.segments.is_empty();
        record.tell_holder(&tx, id);
        if let Some(holder) = record.holder.take() {
            record.readers.insert(holder);
            record.journal.ticket = rand::random();
            if !has_journal {
                close_fold_hold(&tx, id);
                record.set_floor(&tx, id, None);
            }
            record.save(&tx, id);
        }
        let hold = if has_journal { Some(open_fold_hold(&tx, id).await?) } else { None };
        Ok((record, hold))
    };
    let catalog = &site.catalog().grouped();
    let (mut record, hold) = catalog.transact(revoke).await?;
    let readers = &std::mem::take(&mut record.readers);
    if !readers.is_empty() {
        read_lease::outlast(catalog, id, readers).boxed().await?;
        read_lease::forget(catalog, &record.lease(id), readers).boxed().await?;
    }
    Ok((record, hold))
}

async fn settle(
    shared: &Shared,
    lease: Lease,
    parent: DiskRecord,
    hold: &Hold,
) -> Result<DiskState, DiskError> {
    let id = lease.disk.as_str();
    let (entries, damage) = match shared.recover(id, &parent).await {
        Err(DiskError::Damaged(problem)) => match remains(&shared.nodes, id, &parent).await? {
            Some(Remains { unbroken, later }) => {
                let begins = unbroken.last().map_or(parent.journal.folded, |last| last.end());
                let entries = resolve(&shared.site, id, &parent, unbroken).boxed().await?;
                (entries, Some(JournalDamage { problem, begins, later }))
            }
            None => return Err(DiskError::Damaged(problem)),
        },
        entries => (entries?, None),
    };
    let Folded { root, end, lack } = fold(shared, id, &parent, parent.root, &entries, hold).await?;
    let past_damage = match damage.as_ref().filter(|it| !it.later.is_empty()) {
        Some(damage) => match fold(shared, id, &parent, root, &damage.later, hold).boxed().await {
            Err(DiskError::Damaged(_) | DiskError::Doubtful(_)) => None,
            folded => Some(folded?.root),
        },
        None => None,
    };

    let (lease, is_whole, damage, parent) = (&lease, lack.is_none(), &damage, &parent);
    let commit = |tx| async move {
        let mut record = DiskRecord::require(&tx, id).await?;
        if record.lease(id) != *lease {
            return Err(DiskError::Superseded(id.to_owned()));
        }
        let before = record.journal.clone();
        // With none left, another caller has settled it first.
        if !before.segments.is_empty() {
            record.require_edition(parent.edition)?;
            record.require_length(root)?;
            if (damage.is_some() || !is_whole) && before.folded != parent.journal.folded {
                return Err(DiskError::Unavailable(format!(
                    "disk {id} changed meanwhile; try again"
                )));
            }
            hold.require(&tx).await?;
            hold.close(&tx);
            (record.root, record.journal.has_left_out) = (root, Some(!is_whole));
            // Unless it is whole, it is replayed over writes of its own, which comes to the same.
            if let Some(JournalDamage { problem, begins, .. }) = damage {
                record.journal.fold_to(if is_whole { *begins } else { before.folded });
                record.journal.past_damage = past_damage.or(record.journal.past_damage);
                tx.put(id, &Unreadable::of(&record.journal, problem));
            } else if is_whole {
                record.journal.fold_to(end);
                record.journal.close(rand::random());
                record.set_floor(&tx, id, None);
            }
            record.save(&tx, id);
        }
        Ok((record.state(), Vec::from_iter(before.dropped_from(&record.journal))))
    };
    let (state, spent) = shared.catalog.transact(commit).await?;
    shared.nodes.discard(spent);
    let damaged = damage.as_ref().map(|it| DiskError::Damaged(it.problem.clone()));
    lack.or(damaged).filter(|_| state.journal_open).map_or(Ok(state), Err)
}

/// Where a journal first lacks an entry, and the sound entries after that.
struct JournalDamage {
    problem: String,
    begins: u64,
    later: Vec<Arc<Entry>>,
}

struct Folded {
    root: Root,
    end: u64,
    /// Why some writes were left out.
    lack: Option<DiskError>,
}

/// Adds the entries to `root`, but for writes to parts of blocks whose chunks cannot be had.
async fn fold(
    shared: &Shared,
    id: &str,
    parent: &DiskRecord,
    root: Root,
    entries: &[Arc<Entry>],
    hold: &Hold,
) -> Result<Folded, DiskError> {
    let reader = &shared.reader(parent.arriving.as_ref(), Need::Ahead);
    let (nearby, sink) = (&shared.nearby(parent.arriving.is_some()), &shared.sink(hold, true));
    let empty = &Draft::new(root, parent.journal.folded);
    let fold = |pending| async move {
        let draft = empty.extend(reader, sink, pending).await?;
        let (end, effort) = (draft.position, Effort::Least);
        let root = Fold { reader, nearby, sink, effort }.root(draft).await?;
        sink.finish().await?;
        Ok((root, end))
    };
    let doubt = || shared.site.doubt(parent.root.top.map(|top| top.page));
    let unfoldable = |holes: &[Lack]| {
        let hole = holes.iter().max_by_key(|hole| matches!(hole, Lack::OutOfReach(_)))?;
        doubt();
        Some(explain(id, hole, !entries.is_empty()))
    };
    let (mut folded, mut holes) = (fold(empty.pending(entries)?).await, Vec::new());
    if let Some(lack) = lack_behind(&shared.site, parent, folded.as_ref().err()).await? {
        holes.push(lack);
        let mut pending = empty.pending(entries)?;
        let unreadable = pending.unreadable(reader).await.into_iter();
        let (blocks, chunks): (Vec<_>, Vec<_>) =
            unreadable.filter_map(|(block, error)| Some((block, error.absent()?))).unzip();
        let lookups = shared.site.look_up(&chunks).await?;
        for ((block, chunk), lookup) in blocks.iter().zip(chunks).zip(lookups) {
            if let Some(lack) = Lack::of(parent, chunk, lookup) {
                pending.leave_out(block);
                holes.push(lack);
            }
        }
        folded = fold(pending).await;
        if let Some(lack) = lack_behind(&shared.site, parent, folded.as_ref().err()).await? {
            holes.push(lack);
            return Err(unfoldable(&holes).expect("there is a hole"));
        }
    }
    if matches!(folded, Err(DiskError::Unfound(_))) && parent.arriving.is_none() {
        doubt();
    }
    let (root, end) = folded?;
    Ok(Folded { root, end, lack: unfoldable(&holes) })
}

/// A chunk that a fence does not wait for.
pub(crate) enum Lack {
    /// The writes that need it may be given up.
    Lost(Proof),
    /// They must be kept.
    OutOfReach(ReadError),
}

impl Lack {
    /// None while a node that was due to have the chunk is away, since the operator can start or remove
    /// that. A disk from a backup does not wait for one that was given up: its chunks may have been collected.
    pub fn of(disk: &DiskRecord, id: Fingerprint, lookup: Lookup) -> Option<Self> {
        match lookup {
            Lookup::Absent(proof) => Some(Self::Lost(proof)),
            Lookup::Present => None,
            Lookup::Unknown(nodes) if nodes.has(Why::OwnerSilent) => None,
            Lookup::Unknown(nodes) if nodes.has(Why::GivenUp) && !disk.may_be_collected => None,
            Lookup::Unknown(unheard) => Some(Self::OutOfReach(ReadError::Unfound { id, unheard })),
        }
    }
}

async fn lack_behind(
    site: &Site,
    disk: &DiskRecord,
    error: Option<&DiskError>,
) -> Result<Option<Lack>, DiskError> {
    let chunk = match error {
        Some(DiskError::Missing(error)) => error.absent(),
        // An arriving disk's source can send it again.
        Some(DiskError::Unfound(error)) if disk.arriving.is_none() => error.absent(),
        _ => None,
    };
    let lookup = site.look_up(chunk.as_slice()).await?.pop();
    Ok(chunk.zip(lookup).and_then(|(chunk, lookup)| Lack::of(disk, chunk, lookup)))
}

fn explain(id: &str, hole: &Lack, has_writes: bool) -> DiskError {
    let over = |what, cause: &ReadError| {
        format!(
            "the last writes to disk {id} lie over data that is {what} ({cause}); `stop` the flock \
             again once that is mended, or `restore` a snapshot"
        )
    };
    match hole {
        Lack::Lost(proof) => DiskError::Damaged(over("lost", &ReadError::Missing(proof.chunk()))),
        Lack::OutOfReach(cause) if has_writes => DiskError::Doubtful(over("out of reach", cause)),
        Lack::OutOfReach(cause) => DiskError::Damaged(over("out of reach", cause)),
    }
}

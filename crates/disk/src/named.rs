//! Reading the large writes that release 0.8.0 stored as chunks, and journalled only by name.
//!
//! No pin reaches such a chunk until a fold does. Meanwhile a hold keeps it, which never expires
//! and whose floor is in the disk's [`Chain`](crate::journal::Chain). The hold ends once a fence has
//! folded the journal, or the next writer has journalled the bytes. Until then anyone may [`renew`] it.
//!
//! See journal/one-path-for-writes.md.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use catalog::Txn;
use format::Fingerprint;
use futures::{StreamExt, stream};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use site::{Generation, Hold, HoldRecord, Site};
use tree::{ChunkSource, ReadError};

use crate::DiskError;
use crate::entry::Entry;
use crate::fence::Lack;
use crate::journal::{Nodes, recover};
use crate::record::DiskRecord;

const READS_AT_ONCE: usize = 16;

/// A write's [`Piece`]s, encoded.
#[derive(Debug)]
pub(crate) struct Named {
    pub list: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Bytes(Bytes),
    Zeros(u32),
    Chunk(Fingerprint),
}

impl Named {
    fn pieces(&self) -> Result<Vec<Piece>, DiskError> {
        postcard::from_bytes(&self.list).map_err(|_| malformed())
    }

    fn names(&self) -> Result<Vec<Fingerprint>, DiskError> {
        let name = |piece| if let Piece::Chunk(id) = piece { Some(id) } else { None };
        Ok(self.pieces()?.into_iter().filter_map(name).collect())
    }

    async fn read(&self, site: &Site, length: u64) -> Result<Bytes, DiskError> {
        let names = self.names()?;
        let chunks: HashMap<_, _> = names.iter().zip(site.get(&names).await?).collect();
        let mut bytes = Vec::new();
        for piece in self.pieces()? {
            match piece {
                Piece::Bytes(part) => bytes.extend_from_slice(&part),
                Piece::Zeros(count) => bytes.resize(bytes.len() + count as usize, 0),
                Piece::Chunk(id) => bytes.extend_from_slice(chunks[&id].bytes()),
            }
        }
        (bytes.len() as u64 == length).then(|| bytes.into()).ok_or_else(malformed)
    }
}

fn malformed() -> DiskError {
    DiskError::Damaged("a journal's list of chunks is malformed".into())
}

/// The entries with their bytes in place of names, at the positions that this gives them. None is
/// before its old one, so a fold of all of them passes the whole of the old journal.
///
/// A lost chunk does not matter if later entries overwrite all of the entry that names it.
pub(crate) async fn resolve(
    site: &Site,
    disk: &str,
    record: &DiskRecord,
    entries: Vec<Arc<Entry>>,
) -> Result<Vec<Arc<Entry>>, DiskError> {
    if entries.iter().all(|entry| entry.named.is_none()) {
        return Ok(entries);
    }
    let read = async |entry: &Arc<Entry>| match &entry.named {
        Some(named) => named.read(site, entry.range.end - entry.range.start).await.map(Some),
        None => Ok(entry.data.clone()),
    };
    let mut reads = stream::iter(Vec::from_iter(entries.iter().map(read))).buffered(READS_AT_ONCE);
    let (mut resolved, mut position) = (Vec::new(), record.journal.folded);
    // The bytes whose last write so far is lost, and the length of the longest journal without any.
    let (mut unknown, mut known_entries, mut loss) = (RangeSet::new(), 0, None);
    while let Some(read) = reads.next().await {
        let range = entries[resolved.len()].range.clone();
        unknown.remove(range.clone());
        let data = match read {
            Ok(data) => data,
            Err(error) => match explain(site, disk, record, error).await? {
                lost @ DiskError::Damaged(_) => {
                    loss = Some(lost);
                    unknown.insert(range.clone());
                    Some(vec![0; (range.end - range.start) as usize].into())
                }
                error => return Err(error),
            },
        };
        let entry = Entry::new(position, range, data);
        position = entry.end();
        resolved.push(Arc::new(entry));
        if unknown.is_empty() {
            (known_entries, loss) = (resolved.len(), None);
        }
    }
    // A stray copy of a deleted segment, which only a backup lists, ends where collection has broken it.
    resolved.truncate(known_entries);
    loss.filter(|_| !record.journal.from_backup).map_or(Ok(resolved), Err)
}

async fn explain(
    site: &Site,
    disk: &str,
    record: &DiskRecord,
    error: DiskError,
) -> Result<DiskError, DiskError> {
    let (DiskError::Missing(cause) | DiskError::Unfound(cause)) = &error else { return Ok(error) };
    let lookup = site.look_up(cause.absent().as_slice()).await?.pop();
    let describe = |state, cause: &ReadError| {
        format!(
            "recent writes to disk {disk} are {state} ({cause}); bring back the nodes that had them, or \
             `stop --force` the flock and `restore` a snapshot"
        )
    };
    Ok(match cause.absent().zip(lookup).and_then(|(id, lookup)| Lack::of(record, id, lookup)) {
        Some(Lack::Lost(_)) => DiskError::Damaged(describe("damaged or gone", cause)),
        Some(Lack::OutOfReach(cause)) => DiskError::Doubtful(describe("out of reach", &cause)),
        None => DiskError::Unavailable(format!(
            "recent writes to disk {disk} cannot be read yet: {cause}"
        )),
    })
}

pub(crate) async fn fresh_floor(tx: &Txn) -> Result<u64, DiskError> {
    Ok(Generation::read(tx).await?.g - 1)
}

pub(crate) fn hold_id(disk: &str) -> String {
    format!("journal/{disk}")
}

impl DiskRecord {
    /// The caller saves the record.
    pub(crate) fn set_floor(&mut self, tx: &Txn, disk: &str, floor: Option<u64>) {
        match floor {
            _ if std::mem::replace(&mut self.journal.floor, floor) == floor => {}
            Some(floor) => tx.put(&hold_id(disk), &HoldRecord::new(floor, Hold::JOURNAL)),
            None => tx.delete::<HoldRecord>(&hold_id(disk)),
        }
    }
}

fn names_in(entries: &[Arc<Entry>]) -> Result<Vec<Fingerprint>, DiskError> {
    let lists = entries.iter().filter_map(|entry| entry.named.as_deref()).map(Named::names);
    Ok(lists.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Keeps a journal that is not being folded from holding collection back.
pub(crate) async fn renew(nodes: &Nodes, disk: &str) -> Result<(), DiskError> {
    let (site, catalog) = (nodes.site(), nodes.site().catalog());
    let look =
        |tx| async move { futures::try_join!(DiskRecord::require(&tx, disk), fresh_floor(&tx)) };
    let (seen, fresh) = &catalog.transact(look).await?;
    if seen.journal.floor.is_none_or(|floor| floor >= *fresh) {
        return Ok(());
    }
    let unfolded = recover(nodes, disk, seen).await;
    if unfolded.is_err() && !seen.is_journal_current(catalog, disk).await? {
        return Ok(());
    }
    let unfolded = unfolded?;
    let end = unfolded.last().map_or(seen.journal.folded, |entry| entry.end());
    if let Some(start) = seen.journal.start().filter(|start| *start < seen.journal.folded) {
        // Only a backup needs the folded entries, so damage among them does not stop the renewal.
        let mut unspent = seen.clone();
        unspent.journal.folded = start;
        match recover(nodes, disk, &unspent).await {
            Err(DiskError::Damaged(_)) => {}
            entries => _ = site.have(&names_in(&entries?)?, *fresh).await?,
        }
    }
    if site.have(&names_in(&unfolded)?, *fresh).await?.contains(&false) {
        return Err(DiskError::Unavailable("a chunk that the journal names was not found".into()));
    }
    let raise = |tx| async move {
        let mut record = DiskRecord::require(&tx, disk).await?;
        if record.journal == seen.journal {
            (record.journal.ticket, record.journal.renewed_to) = (rand::random(), Some(end));
            record.set_floor(&tx, disk, Some(*fresh));
            record.save(&tx, disk);
        }
        Ok(())
    };
    catalog.transact(raise).await
}

//! What a voter keeps on disk: its vote, its log and a checkpoint of the records, in one redb file.
//!
//! Updates are written in the order they were queued, and all that queue up during one fsync
//! share the next. A crash therefore leaves some prefix of them, with every confirmed one in it.
//! After the start, only the pages that an update changes are read.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use files::{is_deleted, is_unreadable};
use redb::{
    Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, WriteTransaction,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::checked::{Checked, FailedRead};
use super::fates::Fates;
use super::format1;
use super::loading::Loading;
use super::mark::Mark;
use super::memo::Memo;
use super::metrics::METRICS;
use super::records::{Key, Stored};
use super::recovery::Position;
use super::types::{Entry, LogId, Membership, Vote, ballot_of, position_of};
use crate::protocol::Ballot;

/// Format 2 differs only in having no compressed rows.
const FORMAT: u32 = 3;
/// In `meta`, while the head and the entries below this index are still in format 1.
const FORMAT_1_BELOW: &str = "format-1-below";
const META: TableDefinition<&str, &[u8]> = TableDefinition::new("meta");
const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const ROWS: TableDefinition<&str, &[u8]> = TableDefinition::new("rows");

const SLOW_SYNC: Duration = Duration::from_secs(1);
const CACHE_BYTES: usize = 4 << 20;
/// Raft waits when this many updates are queued.
const QUEUED_MAX: usize = 4096;

/// The part of a checkpoint that is not rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub applied: Option<LogId>,
    pub membership: Membership,
    pub fates: Fates,
}

/// The whole replicated state at one revision.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub head: Head,
    pub rows: Vec<(Key, Stored)>,
}

#[derive(Default)]
pub struct Contents {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub log: Vec<Entry>,
    pub image: Image,
}

impl Contents {
    pub fn is_empty(&self) -> bool {
        self.image.head.applied.is_none() && self.log.is_empty()
    }

    pub fn last(&self) -> Option<LogId> {
        self.log.last().map(|entry| entry.log_id).max(self.image.head.applied)
    }
}

pub enum Update {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateFrom(u64),
    Purge(LogId),
    /// Brings the last checkpoint forward by the rows that changed.
    Checkpoint(Head, Vec<(Key, Option<Stored>)>),
    Replace(Image),
}

/// The highest vote and the last position that these store.
pub fn reach(updates: &[Update]) -> (Ballot, Position) {
    updates.iter().fold(Default::default(), |(vote, log), update| match update {
        Update::Vote(new) => (vote.max(ballot_of(new)), log),
        Update::Append(new) => (vote, log.max(position_of(new.last().map(|it| &it.log_id)))),
        Update::Replace(image) => (vote, log.max(position_of(image.head.applied.as_ref()))),
        Update::TruncateFrom(_) | Update::Purge(_) | Update::Checkpoint(..) => (vote, log),
    })
}

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error(transparent)]
    Database(redb::Error),
    #[error("a stored value cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
    #[error(
        "it is in format {0} and this release reads up to {FORMAT}; run the release that wrote it"
    )]
    Format(u32),
}

impl DiskError {
    /// A bad sector gives this, and so does a flipped bit on a file system with checksums. So does a
    /// fault that passes.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Database(redb::Error::Io(error)) if is_unreadable(error))
            || self.failed_read().is_some_and(is_unreadable)
    }

    /// Whether the next start may be unable to use the file.
    pub fn endangers_the_file(&self) -> bool {
        self.is_damage()
            || self.failed_read().is_some()
            || matches!(self, Self::Database(redb::Error::Io(error)) if is_deleted(error))
    }

    fn failed_read(&self) -> Option<&io::Error> {
        let Self::Database(redb::Error::Io(error)) = self else { return None };
        error.get_ref()?.downcast_ref().map(|FailedRead(cause)| cause)
    }

    /// Whether the bytes are bad, rather than out of reach or from another release.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Database(redb::Error::Io(error)) => {
                matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
            }
            // redb reads its version before any checksum, and no release wrote an older one.
            Self::Database(error) => {
                matches!(error, redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_))
            }
            Self::Encoding(_) | Self::Format(_) => false,
        }
    }
}

fn failed(error: impl Into<redb::Error>) -> DiskError {
    DiskError::Database(error.into())
}

/// Checks every page, and reads everything.
pub fn open(backend: impl StorageBackend) -> Result<(Database, Contents), DiskError> {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let database = builder.create_with_backend(Checked::new(backend)).map_err(failed)?;
    let contents = read(&database)?;
    Ok((database, contents))
}

fn read(database: &Database) -> Result<Contents, DiskError> {
    let tx = database.begin_read().map_err(failed)?;
    let meta = match tx.open_table(META) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Contents::default()),
        table => table.map_err(failed)?,
    };
    let (head, log) = read_log(&meta, &tx.open_table(LOG).map_err(failed)?)?;
    let (vote, purged) = (meta_value(&meta, "vote")?, meta_value(&meta, "purged")?);
    let mut rows = Loading::default();
    for item in tx.open_table(ROWS).map_err(failed)?.iter().map_err(failed)? {
        let (key, row) = item.map_err(failed)?;
        rows.add(key.value(), row.value())?;
    }
    Ok(Contents { vote, purged, log, image: Image { head, rows: rows.finish()? } })
}

fn read_log(
    meta: &impl ReadableTable<&'static str, &'static [u8]>,
    log: &impl ReadableTable<u64, &'static [u8]>,
) -> Result<(Head, Vec<Entry>), DiskError> {
    let boundary = match meta_value(meta, "format")?.unwrap_or(0) {
        2 | FORMAT => meta_value(meta, FORMAT_1_BELOW)?,
        1 => Some(u64::MAX),
        other => return Err(DiskError::Format(other)),
    };
    let (mut earlier, mut later) = (Vec::new(), Vec::new());
    for item in log.iter().map_err(failed)? {
        let (index, entry) = item.map_err(failed)?;
        match Some(index.value()) < boundary {
            true => earlier.push(entry.value().to_vec()),
            false => later.push(postcard::from_bytes(entry.value())?),
        }
    }
    if boundary.is_none() {
        return Ok((meta_value(meta, "head")?.unwrap_or_default(), later));
    }
    let head = meta.get("head").map_err(failed)?;
    let (head, earlier) = format1::convert(head.as_ref().map(|head| head.value()), &earlier)?;
    Ok((head, [earlier, later].concat()))
}

fn meta_value<T: DeserializeOwned>(
    meta: &impl ReadableTable<&'static str, &'static [u8]>,
    name: &str,
) -> Result<Option<T>, DiskError> {
    Ok(meta
        .get(name)
        .map_err(failed)?
        .map(|value| postcard::from_bytes(value.value()))
        .transpose()?)
}

/// Makes all of the updates durable, or none.
pub fn write(database: &Database, updates: Vec<Update>) -> Result<(), DiskError> {
    let tx = database.begin_write().map_err(failed)?;
    bring_to_format(&tx)?;
    for update in updates {
        stage(&tx, update)?;
    }
    tx.commit().map_err(failed)
}

/// What format 1 stored stays until the next checkpoint, since the disk may have no room for a copy.
fn bring_to_format(tx: &WriteTransaction) -> Result<(), DiskError> {
    match staged_meta(tx, "format")? {
        Some(FORMAT) => return Ok(()),
        Some(1) => put_meta(tx, FORMAT_1_BELOW, &u64::MAX)?,
        Some(_) => {}
        None => {
            tx.open_table(LOG).map_err(failed)?;
            tx.open_table(ROWS).map_err(failed)?;
        }
    }
    put_meta(tx, "format", &FORMAT)
}

/// Entries in format 1 can be read only beside its head, so they go before that does.
fn leave_format_1(tx: &WriteTransaction) -> Result<(), DiskError> {
    if staged_meta::<u64>(tx, FORMAT_1_BELOW)?.is_none() {
        return Ok(());
    }
    let mut meta = tx.open_table(META).map_err(failed)?;
    let (_, log) = read_log(&meta, &tx.open_table(LOG).map_err(failed)?)?;
    meta.remove(FORMAT_1_BELOW).map_err(failed)?;
    drop(meta);
    stage(tx, Update::Append(log))
}

fn staged_meta<T: DeserializeOwned>(
    tx: &WriteTransaction,
    name: &str,
) -> Result<Option<T>, DiskError> {
    meta_value(&tx.open_table(META).map_err(failed)?, name)
}

fn put_meta(tx: &WriteTransaction, name: &str, value: &impl Serialize) -> Result<(), DiskError> {
    tx.open_table(META)
        .map_err(failed)?
        .insert(name, &*postcard::to_stdvec(value)?)
        .map_err(failed)?;
    Ok(())
}

fn stage(tx: &WriteTransaction, update: Update) -> Result<(), DiskError> {
    let log = || tx.open_table(LOG).map_err(failed);
    match update {
        Update::Vote(vote) => put_meta(tx, "vote", &vote),
        Update::Append(entries) => {
            if let Some(first) = entries.first().map(|entry| entry.log_id.index)
                && Some(first) < staged_meta(tx, FORMAT_1_BELOW)?
            {
                put_meta(tx, FORMAT_1_BELOW, &first)?;
            }
            let mut log = log()?;
            for entry in entries {
                log.insert(entry.log_id.index, &*postcard::to_stdvec(&entry)?).map_err(failed)?;
            }
            Ok(())
        }
        Update::TruncateFrom(index) => log()?.retain_in(index.., |_, _| false).map_err(failed),
        Update::Purge(log_id) => {
            log()?.retain_in(..=log_id.index, |_, _| false).map_err(failed)?;
            put_meta(tx, "purged", &log_id)
        }
        Update::Checkpoint(head, changes) => {
            leave_format_1(tx)?;
            let mut rows = tx.open_table(ROWS).map_err(failed)?;
            for (key, row) in changes {
                match row {
                    Some(row) => rows.insert(&*key, &*row.to_file()?).map_err(failed)?,
                    None => rows.remove(&*key).map_err(failed)?,
                };
            }
            put_meta(tx, "head", &head)
        }
        Update::Replace(Image { head, rows }) => {
            tx.delete_table(ROWS).map_err(failed)?;
            stage(
                tx,
                Update::Checkpoint(
                    head,
                    rows.into_iter().map(|(key, row)| (key, Some(row))).collect(),
                ),
            )
        }
    }
}

/// A disk that takes longer over one write has stalled, or is full.
const STALL: Duration = Duration::from_secs(15);
/// An empty write follows this long a rest, so that an idle disk's fault is found too.
const IDLE_MAX: Duration = Duration::from_secs(5);

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The queue of updates.
#[derive(Clone)]
pub struct Disk {
    queue: mpsc::Sender<(Update, Done)>,
    writing_since: watch::Receiver<Option<Instant>>,
}

pub struct Writer {
    database: Database,
    queue: mpsc::Receiver<(Update, Done)>,
    writing_since: watch::Sender<Option<Instant>>,
}

fn stopped() -> io::Error {
    io::Error::other("the catalog's disk writer has stopped")
}

impl Disk {
    pub fn new(database: Database) -> (Self, Writer) {
        let (sender, queue) = mpsc::channel(QUEUED_MAX);
        let (writing_since, since) = watch::channel(None);
        (Self { queue: sender, writing_since: since }, Writer { database, queue, writing_since })
    }

    /// Raft answers from memory meanwhile, so only this shows that a voter stores nothing.
    pub fn has_stalled(&self) -> bool {
        self.writing_since.borrow().is_some_and(|since| since.elapsed() > STALL)
    }

    /// Returns once queued, and calls `done` once durable.
    pub async fn queue(
        &self,
        update: Update,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        self.queue.send((update, Box::new(done))).await.map_err(|_| stopped())
    }

    /// Returns once queued, with a future that is ready once durable.
    pub async fn begin(
        &self,
        update: Update,
    ) -> io::Result<impl Future<Output = io::Result<()>> + use<>> {
        let (sender, receiver) = oneshot::channel();
        self.queue(update, |result| drop(sender.send(result))).await?;
        Ok(async { receiver.await.map_err(|_| stopped())? })
    }

    pub async fn write(&self, update: Update) -> io::Result<()> {
        self.begin(update).await?.await
    }
}

impl Writer {
    /// Writes until `stop` or the first failure, then closes the file. A simulation has no other
    /// threads to block, so it gives the time that a sync should take.
    pub async fn run(
        self,
        simulated_sync: Option<Duration>,
        mut mark: Option<Mark>,
        memo: Arc<Memo>,
        stop: CancellationToken,
    ) -> io::Result<()> {
        let Self { mut database, mut queue, writing_since } = self;
        let (mut batch, inline) = (Vec::new(), simulated_sync.is_some());
        while let Some(Ok(1..) | Err(_)) = stop
            .run_until_cancelled(timeout(IDLE_MAX, queue.recv_many(&mut batch, QUEUED_MAX)))
            .await
        {
            writing_since.send_replace(Some(Instant::now()));
            let (updates, waiting): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            if let Some(time) = simulated_sync {
                tokio::time::sleep(time).await;
            }
            let ((vote, log), memo) = (reach(&updates), memo.clone());
            let result;
            (result, database, mark) = blocking(inline, move || {
                let started = std::time::Instant::now();
                let due = mark.as_mut().and_then(|mark| mark.due_after(&updates));
                let result = write(&database, updates).map_err(io::Error::other).and_then(|()| {
                    mark.as_ref().zip(due).map_or(Ok(()), |(mark, due)| mark.write(due))
                });
                if result.is_ok() {
                    memo.note_stored(vote, log);
                }
                let took = started.elapsed();
                METRICS.sync_seconds.observe(took.as_secs_f64());
                if took > SLOW_SYNC {
                    tracing::warn!(
                        ?took,
                        "the catalog's disk is slow, which delays commits and elections"
                    );
                }
                (result, database, mark)
            })
            .await?;
            // On failure the callbacks are dropped, so nothing is confirmed.
            result?;
            writing_since.send_replace(None);
            waiting.into_iter().for_each(|done| done(Ok(())));
        }
        blocking(inline, move || drop(database)).await
    }
}

async fn blocking<T: Send + 'static>(
    inline: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    if inline { Ok(work()) } else { Ok(rpc::spawn_blocking(work).await?) }
}

#[cfg(test)]
mod tests {
    use redb::BackendError;
    use redb::backends::InMemoryBackend;
    use rustix::io::Errno;

    use super::*;

    /// A file in which the byte at `bad` reads as `damage` leaves it.
    #[derive(Debug)]
    struct Damaged {
        file: std::sync::Arc<InMemoryBackend>,
        bad: u64,
        damage: fn(&mut u8) -> io::Result<()>,
    }

    impl StorageBackend for Damaged {
        fn len(&self) -> Result<u64, BackendError> {
            self.file.len()
        }

        fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
            self.file.read(offset, out)?;
            let byte = self.bad.checked_sub(offset).and_then(|at| out.get_mut(at as usize));
            Ok(byte.map_or(Ok(()), self.damage)?)
        }

        fn set_len(&self, len: u64) -> Result<(), BackendError> {
            self.file.set_len(len)
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
            self.file.write(offset, data)
        }
    }

    #[test]
    fn a_spoilt_version_is_damage_and_an_unreadable_sector_may_not_be() {
        let open_with = |bad, damage| {
            let file = std::sync::Arc::new(InMemoryBackend::new());
            let (database, _) =
                open(Damaged { file: file.clone(), bad: u64::MAX, damage }).unwrap();
            write(&database, vec![Update::TruncateFrom(0)]).unwrap();
            drop(database);
            open(Damaged { file, bad, damage }).map(drop).unwrap_err()
        };
        let unreadable = open_with(9, |_| Err(Errno::IO.into()));
        assert!(unreadable.is_unreadable() && !unreadable.is_damage());
        assert!(unreadable.endangers_the_file());
        assert!(!open_with(9, |_| Err(Errno::NOMEM.into())).is_unreadable());
        let flip: fn(&mut u8) -> _ = |byte| {
            *byte ^= 1;
            Ok(())
        };
        assert!(open_with(64, flip).is_damage());
    }
}

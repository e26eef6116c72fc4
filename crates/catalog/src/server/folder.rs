//! A catalog node's folder: creating a catalog in it, restoring one, and opening it.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use redb::Database;
use rpc::Peer;
use tokio_util::sync::CancellationToken;

use super::disk::{self, Contents, DiskError, Head, Image, Update};
use super::file::{self, DatabaseFile, Reserve};
use super::records::{Fates, Stored};
use super::types::{LogId, Membership, Vote, id_of};
use crate::dump::clock_us;
use crate::{CatalogError, Dump, Restored};

const DATABASE: &str = "catalog.redb";
/// With a number, a file that was set aside.
const UNREADABLE: &str = "catalog.unreadable-";
/// With that number, an empty file: the catalog beside it has yet to catch up with the other voters'.
const AWAITED: &str = "catalog.awaited-";
/// In place of that number, for a catalog that began empty with no file to await.
const NO_FILE: usize = 0;
/// Starts the name of the folder in which [`rewrite`] prepares its file.
const SCRATCH: &str = "catalog.rewrite-";
const READ_RETRIES: usize = 3;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long to wait for a process that is still exiting.
const LOCK_WAIT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0} already holds a catalog; move it away first if you mean to replace it")]
    Exists(PathBuf),
    #[error("another process is using the catalog in {0}; stop it first")]
    InUse(PathBuf),
    #[error("cannot use the catalog in {dir}: {cause}")]
    Storage { dir: PathBuf, cause: String },
    #[error(
        "this machine's clock is behind the backup's last restore; set the clock and try again"
    )]
    ClockBehind,
    #[error(transparent)]
    Backup(#[from] CatalogError),
}

pub fn storage_error(dir: &Path, cause: impl ToString) -> StartError {
    StartError::Storage { dir: dir.to_owned(), cause: cause.to_string() }
}

/// Creates a new site's catalog in `data_dir`, with `first` as its only voter.
pub fn bootstrap(data_dir: &Path, first: Peer, records: Dump) -> Result<(), StartError> {
    create(data_dir, Asides::TakeBack, first_updates(first, &records, 1, Fates::default()))
}

/// Creates a catalog in `data_dir` from a backup, with `first` as its only voter. Start it with
/// only itself as a seed; the other catalog nodes then rejoin, whatever their folders hold.
///
/// `adjust` gets the records and a number above every counter that the lost catalog gave out.
///
/// That number is the time in microseconds, which no counter outruns. The new catalog's term and
/// revision start from it too, so it overrules whatever is left of the old one, and transactions
/// and mirrors that began there start again. If the clock is behind `last_restore`, which is a
/// [`crate::Catalog::latest_restore`], or behind the backup's own last restore, it waits for up to a minute.
/// If that would not do, the number is far above that restore's instead.
pub fn restore(
    data_dir: &Path,
    first: Peer,
    mut backup: Dump,
    last_restore: u64,
    adjust: impl FnOnce(&mut Dump, u64) -> Result<(), CatalogError>,
) -> Result<(), StartError> {
    let in_backup = backup.get::<Restored>(Restored::KEY)?.map_or(0, |it| it.number_floor);
    let last_restore = last_restore.max(in_backup);
    // The revision is ahead of a right clock too, if that of the backup's last restore was.
    if clock_us() <= backup.taken_us.unwrap_or(u64::MAX).min(backup.revision()) {
        return Err(StartError::ClockBehind);
    }
    wait_if_soon_past(last_restore);
    let now = clock_us();
    // The time in milliseconds is more than a counter gains in years, and still orders two restores.
    let floor = if now > last_restore { now } else { last_restore + now / 1000 };
    if floor <= backup.revision() {
        return Err(StartError::ClockBehind);
    }
    backup.put(Restored::KEY, &Restored { number_floor: floor });
    adjust(&mut backup, floor)?;
    let updates = first_updates(first, &backup, floor, Fates::forgotten_before(floor));
    create(data_dir, Asides::Leave, updates)
}

/// Counters that are ahead of the clock overrule each later restore that does not know of them.
fn wait_if_soon_past(last_restore: u64) {
    const WAIT_MAX: Duration = Duration::from_secs(60);
    /// Voters tell a restore from an election by a term that has gained over a second.
    const MARGIN_US: u64 = 2_000_000;
    let wait_us = last_restore.saturating_add(MARGIN_US).saturating_sub(clock_us());
    let wait = Duration::from_micros(wait_us);
    if wait <= WAIT_MAX {
        std::thread::sleep(wait);
    }
}

/// A checkpoint at term and revision `start`, as if all that came before had been purged.
pub fn first_updates(first: Peer, records: &Dump, start: u64, fates: Fates) -> Vec<Update> {
    let id = id_of(&first.name);
    let vote = Vote::new(start, id);
    let log_id = LogId::new(vote.leader_id, start);
    let voters = openraft::Membership::new(
        vec![[id].into()],
        std::collections::BTreeMap::from([(id, first)]),
    );
    let membership = Membership::new(Some(log_id), voters.expect("the voter is among the nodes"));
    let rows =
        records.rows().map(|(key, value)| (key.into(), Stored { version: start, value })).collect();
    let image = Image { head: Head { applied: Some(log_id), membership, fates }, rows };
    vec![Update::Vote(vote), Update::Replace(image), Update::Purge(log_id)]
}

/// What becomes of files that were set aside as unreadable, if the folder has no other catalog.
#[derive(PartialEq)]
enum Asides {
    TakeBack,
    Leave,
}

/// One transaction, so a crash leaves either the whole catalog or none.
fn create(dir: &Path, asides: Asides, updates: Vec<Update>) -> Result<(), StartError> {
    // Already stopped, so that a full disk is an error instead of a wait.
    let stop = CancellationToken::new();
    stop.cancel();
    let (database, contents, _) = open_with(dir, 0, asides, stop)?;
    if !contents.is_empty() {
        return Err(StartError::Exists(dir.to_owned()));
    }
    stop_awaiting(dir).map_err(|error| storage_error(dir, error))?;
    disk::write(&database, updates).map_err(|error| storage_error(dir, error))
}

/// Replaces the folder's catalog in one step.
pub fn rewrite(dir: &Path, updates: Vec<Update>) -> io::Result<()> {
    let scratch = tempfile::TempDir::with_prefix_in(SCRATCH, dir)?;
    create(scratch.path(), Asides::Leave, updates).map_err(io::Error::other)?;
    fs::rename(scratch.path().join(DATABASE), dir.join(DATABASE))?;
    File::open(dir)?.sync_all()
}

/// A damaged or unreadable file is set aside and the node starts empty, which the recovery rule makes
/// safe. A node that has not caught up by a later start takes back one that has become readable.
pub fn open(
    dir: &Path,
    reserve_bytes: u64,
    stop: CancellationToken,
) -> Result<(Database, Contents, Arc<Reserve>), StartError> {
    let opened = open_with(dir, reserve_bytes, Asides::TakeBack, stop)?;
    // With no catalog, an interrupted rewrite may have left the only good copy.
    let is_whole = !opened.1.is_empty() && !opened.1.lacks_a_file;
    for entry in fs::read_dir(dir).into_iter().flatten().flatten().filter(|_| is_whole) {
        if entry.file_name().to_string_lossy().starts_with(SCRATCH)
            && let Err(error) = fs::remove_dir_all(entry.path())
        {
            tracing::warn!(%error, path = ?entry.path(), "cannot delete an unfinished catalog");
        }
    }
    Ok(opened)
}

fn open_with(
    dir: &Path,
    reserve_bytes: u64,
    earlier_files: Asides,
    stop: CancellationToken,
) -> Result<(Database, Contents, Arc<Reserve>), StartError> {
    let io = |error: io::Error| storage_error(dir, error);
    fs::create_dir_all(dir).map_err(io)?;
    let reserve = Arc::new(Reserve::open(&dir.join("reserve"), reserve_bytes, stop).map_err(io)?);
    let path = dir.join(DATABASE);
    let sync = || -> io::Result<()> {
        let dir = dir.canonicalize()?;
        dir.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
    };
    let attempt = |path: &Path| -> Result<Result<_, DiskError>, StartError> {
        let file = file::open(path).map_err(io)?;
        lock(dir, &file)?;
        sync().map_err(io)?;
        let file = DatabaseFile { file, reserve: reserve.clone() };
        file.settle().map_err(io)?;
        Ok(disk::open(file))
    };
    let unreadable = |number: usize| dir.join(format!("{UNREADABLE}{number}"));
    let mut opened = attempt(&path)?;
    for _ in 0..READ_RETRIES {
        if opened.as_ref().is_err_and(DiskError::is_unreadable) {
            std::thread::sleep(READ_RETRY_PAUSE);
            opened = attempt(&path)?;
        }
    }
    if let Err(error) = &opened
        && (error.is_damage() || error.is_unreadable())
    {
        let aside = if error.is_damage() {
            path.with_extension("damaged")
        } else {
            unreadable(numbers(dir, UNREADABLE).map_err(io)?.last().map_or(1, |last| last + 1))
        };
        tracing::error!(%error, ?aside, "setting the catalog's file aside to copy from the others; if none has it, check the disk and restart this node");
        fs::rename(&path, aside).map_err(io)?;
        opened = attempt(&path)?;
    }
    let (mut database, mut contents) = opened.map_err(|error| storage_error(dir, error))?;
    // The fault may have passed, and may have struck every voter. To the recovery rule this is an old disk.
    let mark = |number: usize| {
        file::open(&dir.join(format!("{AWAITED}{number}"))).and_then(|_| sync()).map_err(io)
    };
    let awaited = numbers(dir, AWAITED).map_err(io)?;
    for number in numbers(dir, UNREADABLE).map_err(io)?.into_iter().rev() {
        // An older file must not take the place of one that cannot be read.
        if earlier_files == Asides::Leave || contents.lacks_a_file {
            break;
        }
        if !contents.is_empty() && !awaited.contains(&number) {
            continue;
        }
        let aside = unreadable(number);
        match attempt(&aside)? {
            Ok(earlier) if earlier.1.last() <= contents.last() => {}
            Ok(earlier) => {
                fs::rename(&aside, &path).and_then(|()| sync()).map_err(io)?;
                (database, contents) = earlier;
            }
            Err(_) => {
                mark(number)?;
                contents.lacks_a_file = true;
            }
        }
    }
    contents.refills =
        awaited.contains(&NO_FILE) || (contents.is_empty() && !contents.lacks_a_file);
    if contents.refills {
        mark(NO_FILE)?;
    } else if earlier_files == Asides::TakeBack && !contents.lacks_a_file {
        stop_awaiting(dir).map_err(io)?;
    }
    Ok((database, contents, reserve))
}

/// From now on the folder's catalog stands without the files that were set aside.
pub fn stop_awaiting(dir: &Path) -> io::Result<()> {
    numbers(dir, AWAITED)?.into_iter().try_for_each(|number| {
        fs::remove_file(dir.join(format!("{AWAITED}{number}")))?;
        File::open(dir)?.sync_all()
    })
}

/// An operator may have deleted any of those files.
fn numbers(dir: &Path, prefix: &str) -> io::Result<BTreeSet<usize>> {
    let number =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
    fs::read_dir(dir)?.filter_map(|entry| entry.map(number).transpose()).collect()
}

fn lock(dir: &Path, file: &File) -> Result<(), StartError> {
    let deadline = Instant::now() + LOCK_WAIT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(error)) => return Err(storage_error(dir, error)),
            Err(TryLockError::WouldBlock) if Instant::now() > deadline => {
                return Err(StartError::InUse(dir.to_owned()));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_WAIT / 500),
        }
    }
}

//! A catalog node's folder: creating a catalog in it, restoring one, and opening it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use files::{Anchor, is_unreadable};
use redb::Database;
use rpc::Peer;
use tokio_util::sync::CancellationToken;

use super::disk::{self, Contents, DiskError, Head, Image, Update};
use super::fates::Fates;
use super::file::{self, DatabaseFile, Reserve};
use super::records::Stored;
use super::types::{LogId, Membership, Vote, id_of};
use crate::{CatalogError, Dump, Epoch, Restored, Seen};

const DATABASE: &str = "catalog.redb";
/// A file that this node has done without, because it was damaged or stayed unreadable.
const DAMAGED: &str = "catalog.damaged";
/// A restored or recovered catalog that has yet to take the place of the node's own.
const NEXT: &str = "catalog.next";
/// The file whose place that took.
const REPLACED: &str = "catalog.replaced";
/// Starts the name of the folder in which [`prepare`] makes its file.
const SCRATCH: &str = "catalog.rewrite-";
/// How long to wait for a process that is still exiting.
const LOCK_WAIT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0} already holds a catalog; move it away first if you mean to replace it")]
    Exists(PathBuf),
    #[error("another process is using the catalog in {0}; stop it first")]
    InUse(PathBuf),
    #[error("cannot read the catalog in {dir}: {cause}; check its disk")]
    Unreadable { dir: PathBuf, cause: String },
    #[error("cannot use the catalog in {dir}: {cause}")]
    Storage { dir: PathBuf, cause: String },
    #[error(transparent)]
    Backup(#[from] CatalogError),
}

pub fn storage_error(dir: &Path, cause: impl ToString) -> StartError {
    StartError::Storage { dir: dir.to_owned(), cause: cause.to_string() }
}

/// Creates a new site's catalog in `data_dir`, with `first` as its only voter.
pub fn bootstrap(data_dir: &Path, first: Peer, records: Dump) -> Result<(), StartError> {
    create(data_dir, first_updates(first, &records, 1, Fates::default()))
}

/// Creates a catalog in `data_dir` from a backup, with `first` as its only voter. Start it with
/// only itself as a seed; the other catalog nodes then rejoin, whatever their folders hold.
///
/// The epoch is from [`crate::take_epoch`], and so is above every counter that the lost catalog gave
/// out. `adjust` gets it with the records. The new catalog's term and revision start from it too, so it
/// overrules whatever is left of the old one, and transactions and mirrors that began there start again.
pub fn restore(
    data_dir: &Path,
    first: Peer,
    mut backup: Dump,
    Epoch(floor): Epoch,
    adjust: impl FnOnce(&mut Dump, u64) -> Result<(), CatalogError>,
) -> Result<(), StartError> {
    Seen::in_log(&backup)?.add_to(&mut backup)?;
    backup.put(Restored::KEY, &Restored { number_floor: floor });
    adjust(&mut backup, floor)?;
    let updates = first_updates(first, &backup, floor, Fates::forgotten_before(floor));
    create(data_dir, updates)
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
    let rows = records.rows().map(|(key, value)| (key.into(), Stored::new(start, value))).collect();
    let image = Image { head: Head { applied: Some(log_id), membership, fates }, rows };
    vec![Update::Vote(vote), Update::Replace(image), Update::Purge(log_id)]
}

/// One transaction, so a crash leaves either the whole catalog or none.
fn create(dir: &Path, updates: Vec<Update>) -> Result<(), StartError> {
    let (database, contents) = open_briefly(dir)?;
    if !contents.is_empty() {
        return Err(StartError::Exists(dir.to_owned()));
    }
    disk::write(&database, updates).map_err(|error| storage_error(dir, error))
}

/// Replaces the folder's catalog in one step.
pub fn rewrite(dir: &Path, updates: Vec<Update>) -> Result<(), StartError> {
    // The data folder may only be away, and no other is made in its place.
    fs::metadata(dir.parent().unwrap_or(dir)).map_err(|error| storage_error(dir, error))?;
    prepare(dir, DATABASE, |scratch| create(scratch, updates))
}

/// Leaves the catalog that `make` creates in an empty folder for [`take_next`].
pub fn prepare_next(
    dir: &Path,
    make: impl FnOnce(&Path) -> Result<(), StartError>,
) -> Result<(), StartError> {
    prepare(dir, NEXT, make)
}

fn prepare(
    dir: &Path,
    name: &str,
    make: impl FnOnce(&Path) -> Result<(), StartError>,
) -> Result<(), StartError> {
    let io = |error: io::Error| storage_error(dir, error);
    fs::create_dir_all(dir).map_err(io)?;
    let scratch = tempfile::TempDir::with_prefix_in(SCRATCH, dir).map_err(io)?;
    make(scratch.path())?;
    fs::rename(scratch.path().join(DATABASE), dir.join(name)).and_then(|()| sync(dir)).map_err(io)
}

/// What the catalog holds that waits for [`take_next`].
pub fn read_next(dir: &Path) -> Result<Contents, StartError> {
    let io = |error: io::Error| storage_error(dir, error);
    let scratch = tempfile::TempDir::with_prefix_in(SCRATCH, dir).map_err(io)?;
    fs::copy(dir.join(NEXT), scratch.path().join(DATABASE)).map_err(io)?;
    Ok(open_briefly(scratch.path())?.1)
}

pub fn has_next(dir: &Path) -> bool {
    dir.join(NEXT).exists()
}

/// A crash leaves that file to be taken again.
pub fn take_next(dir: &Path, mark: &Path) -> io::Result<()> {
    super::memo::forget(mark)?;
    unless_missing(fs::remove_file(mark))?;
    for (_, awaited) in former_files(dir)? {
        unless_missing(fs::remove_file(awaited))?;
    }
    unless_missing(set_aside(dir, REPLACED))?;
    fs::rename(dir.join(NEXT), dir.join(DATABASE))?;
    sync(dir)
}

/// True also if that cannot be told.
pub fn may_have_file(dir: &Path) -> bool {
    dir.join(DATABASE).try_exists().unwrap_or(true)
}

/// From now on the node is one with an empty disk.
pub fn give_up_file(dir: &Path) -> io::Result<()> {
    for (file, _) in former_files(dir)? {
        fs::rename(file, dir.join(DAMAGED))?;
    }
    set_aside(dir, DAMAGED)?;
    sync(dir)
}

/// A file whose inode is damaged cannot be renamed, so its folder is. A crash may leave the other
/// files in that, and the node as one with an empty disk.
fn set_aside(dir: &Path, name: &str) -> io::Result<()> {
    match fs::rename(dir.join(DATABASE), dir.join(name)) {
        Err(error) if is_unreadable(&error) => {}
        renamed => return renamed,
    }
    let dir = dir.canonicalize()?;
    let aside = dir.with_extension(format!("damaged-{:08x}", rand::random::<u32>()));
    fs::rename(&dir, &aside)?;
    fs::create_dir(&dir)?;
    for entry in fs::read_dir(&aside)? {
        let name = entry?.file_name();
        if name != DATABASE {
            fs::rename(aside.join(&name), dir.join(&name))?;
        }
    }
    Ok(())
}

/// For a command, to which a full disk is an error instead of a wait.
pub fn open_briefly(dir: &Path) -> Result<(Database, Contents), StartError> {
    let stop = CancellationToken::new();
    stop.cancel();
    open(dir, 0, stop).map(|(database, contents, _)| (database, contents))
}

/// A file that fails its checksums is given up. One that cannot be read stays as it is.
pub fn open(
    dir: &Path,
    reserve_bytes: u64,
    stop: CancellationToken,
) -> Result<(Database, Contents, Arc<Reserve>), StartError> {
    let io = |error: io::Error| storage_error(dir, error);
    let failed = |error: DiskError| match error.is_unreadable() {
        true => StartError::Unreadable { dir: dir.to_owned(), cause: error.to_string() },
        false => storage_error(dir, error),
    };
    fs::create_dir_all(dir).map_err(io)?;
    let reserve = Arc::new(Reserve::open(&dir.join("reserve"), reserve_bytes, stop).map_err(io)?);
    let path = dir.join(DATABASE);
    let attempt = |path: &Path| -> Result<Result<_, DiskError>, StartError> {
        let file = file::open(path).map_err(|error| match is_unreadable(&error) {
            true => StartError::Unreadable { dir: dir.to_owned(), cause: error.to_string() },
            false => io(error),
        })?;
        lock(dir, &file)?;
        sync(dir).map_err(io)?;
        let anchor = Anchor::new(&file, path).map_err(io)?;
        let file = DatabaseFile { file, anchor, reserve: reserve.clone() };
        file.settle().map_err(io)?;
        Ok(disk::open(file))
    };
    let mut opened = attempt(&path)?;
    if let Err(error) = &opened
        && error.is_damage()
    {
        tracing::error!(%error, "the catalog's file is damaged, so this node copies the others'");
        fs::rename(&path, dir.join(DAMAGED)).map_err(io)?;
        opened = attempt(&path)?;
    }
    let (mut database, mut contents) = opened.map_err(failed)?;
    for (file, awaited) in former_files(dir).map_err(io)? {
        if contents.is_empty() || awaited.exists() {
            match attempt(&file)? {
                Ok(former) if former.1.last() > contents.last() => {
                    drop((former, database));
                    fs::rename(&file, &path).and_then(|()| sync(dir)).map_err(io)?;
                    (database, contents) = attempt(&path)?.map_err(failed)?;
                }
                Err(error) if !error.is_damage() => return Err(failed(error)),
                Ok(_) | Err(_) => {}
            }
            unless_missing(fs::remove_file(awaited)).map_err(io)?;
        }
    }
    // With no catalog, an interrupted rewrite may have left the only good copy.
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        if !contents.is_empty()
            && entry.file_name().to_string_lossy().starts_with(SCRATCH)
            && let Err(error) = fs::remove_dir_all(entry.path())
        {
            tracing::warn!(%error, path = ?entry.path(), "cannot delete an unfinished catalog");
        }
    }
    Ok((database, contents, reserve))
}

/// Release 0.7.0 renamed a file that it could not read. These are such files, newest first, each
/// with another that exists if the node never caught up without it.
fn former_files(dir: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let mut files = std::collections::BTreeMap::<usize, _>::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix("catalog.unreadable-"));
        if let Some(Ok(number)) = number.map(str::parse) {
            files.insert(number, (dir.join(&name), dir.join(format!("catalog.awaited-{number}"))));
        }
    }
    Ok(files.into_values().rev().collect())
}

pub fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Makes the names in the folder durable, and its own.
fn sync(dir: &Path) -> io::Result<()> {
    dir.canonicalize()?.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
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

//! The journal service of a storage node: its segment files, and the requests that reach them.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use catalog::Catalog;
use format::Name;
use parking_lot::Mutex;
use rpc::{Method, Router};
use site::Site;
use tokio_util::sync::CancellationToken;

use super::file::{SegmentFile, is_unreadable, sync_parent};
use super::janitor;
use super::wire::{
    Append, Create, CreateInTerm, Delete, Fence, Probe, Refusal, Salvage, Sync, SyncedTo,
};

/// New segments are refused below this much free space, which is left for folds and collection.
const FREE_BYTES_MIN: u64 = 64 << 20;
/// Copying this much to the page cache is quicker than waking another thread to do it.
const INLINE_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Shelf {
    dir: PathBuf,
    segments: Mutex<HashMap<u64, Arc<SegmentFile>>>,
    /// Files whose headers gave an I/O error. That may pass, so each is tried again whenever it is
    /// asked for, and never called absent.
    unread: Mutex<HashSet<u64>>,
}

/// Starts the journal service of the storage node `me`. It owns the folder `dir`.
pub fn serve(
    dir: &Path,
    me: Name,
    site: Site,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<()> {
    let shelf = Arc::new(Shelf::open(dir)?);
    let state = (shelf.clone(), site.catalog().clone());
    router.handle_with(&state, |(shelf, catalog), _, CreateInTerm { segment, label, term }| {
        blocking(move || {
            admit(&catalog, term).and_then(|()| shelf.create(Create { segment, label }))
        })
    });
    router.handle_with(&state, |(shelf, catalog), _, Append { segment, position, bytes, term }| {
        let file = shelf.get(segment);
        async move {
            let (file, is_small) = (file?, bytes.len() <= INLINE_BYTES_MAX);
            file.await_turn(position).await;
            let append = move || in_term(&file, &catalog, term, || file.append(position, &bytes));
            if is_small { append() } else { blocking(append).await }
        }
    });
    router.handle_with(&state, |(shelf, catalog), _, Sync { segment, term }| {
        blocking(move || {
            let file = shelf.get(segment)?;
            in_term(&file, &catalog, term, || file.sync())
        })
    });
    route(router, &shelf, |shelf, Fence { segment, position }| {
        shelf.get(segment)?.fence_and_read(position)
    });
    route(router, &shelf, |shelf, Salvage { segment, position }| {
        shelf.get(segment)?.fence_and_salvage(position)
    });
    route(router, &shelf, |shelf, SyncedTo { segment }| shelf.get(segment)?.synced_to());
    route(router, &shelf, |shelf, Probe { segment }| Ok(shelf.get(segment)?.is_vouched()));
    route(router, &shelf, |shelf, Delete { segment }| Ok(shelf.delete(segment)?));
    tokio::spawn(stop.run_until_cancelled_owned(janitor::run(shelf, me, site)));
    Ok(())
}

fn admit(catalog: &Catalog, term: u64) -> Result<(), Refusal> {
    if term >= *catalog.latest_restore().borrow() { Ok(()) } else { Err(Refusal::Closed) }
}

/// Checks afterwards too, so that what is confirmed was done before this node promised a later epoch.
fn in_term(
    file: &SegmentFile,
    catalog: &Catalog,
    term: u64,
    work: impl FnOnce() -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    admit(catalog, term).inspect_err(|_| file.fence())?;
    work()?;
    admit(catalog, term)
}

/// Answers `M` on a thread that may block.
fn route<M, T>(router: &Router, shelf: &Arc<Shelf>, work: fn(&Shelf, M) -> Result<T, Refusal>)
where
    M: Method<Reply = Result<T, Refusal>> + Send + 'static,
    T: Send + 'static,
{
    router.handle_with(shelf, move |shelf, _, request| blocking(move || work(&shelf, request)));
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    let done = rpc::spawn_blocking(work).await;
    done.unwrap_or_else(|error| Err(Refusal::Failed(error.to_string())))
}

impl Shelf {
    fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        sync_parent(&std::path::absolute(dir)?)?;
        let shelf = Self { dir: dir.to_owned(), ..Self::default() };
        for found in fs::read_dir(dir)? {
            let path = found?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".segment"));
            let Some(id) = name.and_then(|name| u64::from_str_radix(name, 16).ok()) else {
                continue;
            };
            match shelf.take_up(id) {
                Err(error) if is_unreadable(&error) => {
                    tracing::error!(?path, %error, "cannot read a journal segment");
                    shelf.unread.lock().insert(id);
                }
                taken => taken?,
            }
        }
        Ok(shelf)
    }

    /// Opens a file that an earlier process made.
    fn take_up(&self, id: u64) -> io::Result<()> {
        let path = self.path(id);
        let Some(file) = SegmentFile::open(path.clone())? else {
            tracing::warn!(?path, "deleting a journal segment with a torn header");
            return fs::remove_file(path);
        };
        self.segments.lock().insert(id, Arc::new(file));
        Ok(())
    }

    fn path(&self, id: u64) -> PathBuf {
        self.dir.join(format!("{id:016x}.segment"))
    }

    fn create(&self, Create { segment, label }: Create) -> Result<(), Refusal> {
        let space = rustix::fs::statvfs(&self.dir).map_err(io::Error::from)?;
        if space.f_bavail.saturating_mul(space.f_frsize) < FREE_BYTES_MIN {
            return Err(Refusal::Full);
        }
        let file = SegmentFile::create(self.path(segment), label)?;
        self.segments.lock().insert(segment, Arc::new(file));
        Ok(())
    }

    fn get(&self, id: u64) -> Result<Arc<SegmentFile>, Refusal> {
        if self.unread.lock().contains(&id) {
            let path = self.path(id);
            if let Err(error) = self.take_up(id)
                && error.kind() != io::ErrorKind::NotFound
            {
                let advice = "delete it if it will never read again";
                return Err(Refusal::Failed(format!("{}: {error}; {advice}", path.display())));
            }
            self.unread.lock().remove(&id);
        }
        self.segments.lock().get(&id).cloned().ok_or(Refusal::Unknown)
    }

    pub fn list(&self) -> HashMap<u64, Arc<SegmentFile>> {
        self.segments.lock().clone()
    }

    pub fn delete(&self, id: u64) -> io::Result<()> {
        if self.unread.lock().remove(&id) {
            return fs::remove_file(self.path(id));
        }
        let removed = self.segments.lock().remove(&id);
        removed.map_or(Ok(()), |file| file.delete())
    }
}

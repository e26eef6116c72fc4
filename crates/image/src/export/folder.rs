//! The folder of an export. It holds one whole export, or no flock file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::TempPath;

use super::FLOCK_FILE;
use crate::Error;

const LOCK_FILE: &str = ".partial-lock";
const WRITERS_FILE: &str = ".partial-writers";
const PARTIAL_PREFIX: &str = ".partial-";
const PARTIAL_RANDOM_CHARS: usize = 6;

pub struct Folder {
    path: PathBuf,
    pub images: Vec<PathBuf>,
    pub flock_file: PathBuf,
    /// Every folder that gains an entry.
    changed: BTreeSet<PathBuf>,
    overwrite: bool,
    _writer: Option<Writer>,
}

impl Folder {
    /// Refuses at once if a file is in the way, which saves fetching everything first.
    pub fn new<'a>(
        path: &Path,
        images: impl Iterator<Item = &'a Path>,
        overwrite: bool,
    ) -> Result<Self, Error> {
        let path = std::path::absolute(path).map_err(Error::writing(path.display()))?;
        let images = Vec::from_iter(images.map(|image| path.join(image)));
        let flock_file = path.join(FLOCK_FILE);
        let existing = path.ancestors().find(|folder| folder.exists()).unwrap_or(&path);
        let above = images.iter().chain([&flock_file]).flat_map(|file| file.ancestors().skip(1));
        let changed = above.filter(|it| it.starts_with(existing)).map(Path::to_owned).collect();
        let folder = Self { path, images, flock_file, changed, overwrite, _writer: None };
        folder.require_room()?;
        // Tidying is not worth failing for.
        let writer = Writer::enter(&folder.path, || folder.delete_partials());
        Ok(Self { _writer: writer.ok(), ..folder })
    }

    /// Deletes what killed exports have left where this one writes. Other folders below may
    /// belong to other exports.
    fn delete_partials(&self) {
        for folder in self.changed.iter().filter(|folder| folder.starts_with(&self.path)) {
            // Listed first, so that none is of an export that begins meanwhile.
            let files = fs::read_dir(folder).into_iter().flatten().flatten();
            let partials = Vec::from_iter(files.filter(is_partial));
            // An export also writes one level below its folder.
            if !folder.ancestors().take(2).any(|top| top != self.path && Writer::is_in(top)) {
                partials.iter().for_each(|file| drop(fs::remove_file(file.path())));
            }
        }
    }

    fn require_room(&self) -> Result<(), Error> {
        self.images.iter().chain([&self.flock_file]).try_for_each(|file| self.require_free(file))
    }

    fn require_free(&self, file: &Path) -> Result<(), Error> {
        if self.overwrite || file.symlink_metadata().is_err() {
            return Ok(());
        }
        let file = file.display();
        Err(Error::Invalid(format!("{file} exists; name another folder, or add --force")))
    }

    /// Gives whole, synced files their names. It blocks.
    pub fn publish(&self, images: Vec<TempPath>, flock_file: TempPath) -> Result<(), Error> {
        let failed = || Error::writing(self.path.display());
        let folder = File::open(&self.path).map_err(failed())?;
        // Two exports that took turns at renaming would mix their images.
        let lock = self.path.join(LOCK_FILE);
        let _lock = Lock::take(&lock).map_err(Error::writing(lock.display()))?;
        self.require_room()?;
        if self.overwrite && self.flock_file.symlink_metadata().is_ok() {
            fs::remove_file(&self.flock_file).and_then(|()| folder.sync_all()).map_err(failed())?;
        }
        // A crash from here to the last rename leaves images, but nothing that imports them.
        images.into_iter().zip(&self.images).try_for_each(|(whole, to)| self.rename(whole, to))?;
        let sync = |changed: &PathBuf| match File::open(changed) {
            // A folder that may be written but not listed can be synced only with its whole file system.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Ok(rustix::fs::syncfs(&folder)?)
            }
            opened => opened?.sync_all(),
        };
        self.changed.iter().try_for_each(sync).map_err(failed())?;
        self.rename(flock_file, &self.flock_file)?;
        folder.sync_all().map_err(failed())
    }

    /// Some shares cannot rename without replacing, so there only the look protects a file.
    fn rename(&self, whole: TempPath, to: &Path) -> Result<(), Error> {
        let Err(failure) = whole.persist_noclobber(to) else { return Ok(()) };
        self.require_free(to)?;
        failure.path.persist(to).map_err(io::Error::from).map_err(Error::writing(to.display()))
    }
}

fn is_partial(file: &fs::DirEntry) -> bool {
    let name = file.file_name();
    let random = name.to_str().and_then(|name| name.strip_prefix(PARTIAL_PREFIX));
    random.is_some_and(|random| random.len() == PARTIAL_RANDOM_CHARS)
}

/// A lock on a file that exists only meanwhile. The folder itself is its user's to lock.
struct Lock<'a> {
    path: &'a Path,
    _file: File,
}

impl<'a> Lock<'a> {
    fn take(path: &'a Path) -> io::Result<Self> {
        loop {
            let file = File::options().append(true).create(true).open(path)?;
            file.lock()?;
            if is_named(&file, path)? {
                return Ok(Self { path, _file: file });
            }
        }
    }
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        // One that stays is in nobody's way.
        let _ = fs::remove_file(self.path);
    }
}

/// A lock that all running exports to a folder share. The last one deletes its file.
struct Writer {
    path: PathBuf,
    file: File,
}

impl Writer {
    fn is_in(folder: &Path) -> bool {
        let file = File::options().read(true).append(true).open(folder.join(WRITERS_FILE));
        file.is_ok_and(|file| file.try_lock().is_err())
    }

    /// Calls `if_alone` first if no other export is running, and keeps any from starting meanwhile.
    fn enter(folder: &Path, if_alone: impl Fn()) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(WRITERS_FILE);
        loop {
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            if file.try_lock().is_ok() && is_named(&file, &path)? {
                if_alone();
            }
            file.unlock().and_then(|()| file.lock_shared())?;
            if is_named(&file, &path)? {
                return Ok(Self { path, file });
            }
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let is_last = self.file.unlock().is_ok() && self.file.try_lock().is_ok();
        if is_last && is_named(&self.file, &self.path).unwrap_or(false) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// False if the last holder of a lock has deleted its file since it was opened.
fn is_named(file: &File, path: &Path) -> io::Result<bool> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        named => Ok(named?.ino() == file.metadata()?.ino()),
    }
}

/// A file that only its owner can read, and that is deleted unless it is published.
pub fn create_beside(path: &Path) -> Result<(File, TempPath), Error> {
    let folder = path.parent().expect("the path is absolute");
    fs::create_dir_all(folder)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix(PARTIAL_PREFIX)
                .rand_bytes(PARTIAL_RANDOM_CHARS)
                .tempfile_in(folder)
        })
        .map(tempfile::NamedTempFile::into_parts)
        .map_err(Error::writing(path.display()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// An export of two images, whose every file holds `text`, up to the moment of publishing.
    fn written(at: &Path, text: &str, overwrite: bool) -> (Folder, Vec<TempPath>, TempPath) {
        let names = ["a/d.raw", "b/d.raw"].map(Path::new);
        let folder = Folder::new(at, names.into_iter(), overwrite).unwrap();
        let write = |path: &PathBuf| {
            let (mut file, partial) = create_beside(path).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            partial
        };
        let (images, listing) =
            (folder.images.iter().map(write).collect(), write(&folder.flock_file));
        (folder, images, listing)
    }

    fn publish((folder, images, listing): (Folder, Vec<TempPath>, TempPath)) -> Result<(), Error> {
        folder.publish(images, listing)
    }

    fn held(at: &Path) -> [String; 3] {
        ["a/d.raw", "b/d.raw", FLOCK_FILE]
            .map(|it| fs::read_to_string(at.join(it)).unwrap_or_default())
    }

    #[test]
    fn a_file_that_appears_during_an_export_is_not_replaced() {
        let at = tempfile::tempdir().unwrap();
        let slow = written(at.path(), "slow", false);
        publish(written(at.path(), "quick", false)).unwrap();
        assert!(publish(slow).unwrap_err().to_string().contains("--force"));
        assert_eq!(held(at.path()), ["quick"; 3]);
    }

    #[test]
    fn forced_exports_that_overlap_leave_one_whole_export_and_nothing_else() {
        let at = tempfile::tempdir().unwrap();
        for _ in 0..20 {
            let exports = ["1", "2", "3", "4"].map(|text| written(at.path(), text, true));
            std::thread::scope(|scope| {
                for export in exports {
                    scope.spawn(|| publish(export).unwrap());
                }
            });
            let [a, b, listing] = held(at.path());
            assert_eq!((&a, &b), (&listing, &listing));
            assert_eq!(fs::read_dir(at.path()).unwrap().count(), 3);
        }
    }

    #[test]
    fn an_export_deletes_what_a_killed_one_left_and_nothing_of_one_that_runs() {
        let at = tempfile::tempdir().unwrap();
        let (killed, images, listing) = written(at.path(), "killed", true);
        let left = Vec::from_iter(images.into_iter().chain([listing]).map(|it| it.keep().unwrap()));
        drop(killed);
        let running = written(at.path(), "running", true);
        assert!(!left.iter().any(|file| file.exists()));
        for _ in 0..2 {
            publish(written(at.path(), "quick", true)).unwrap();
        }
        publish(running).unwrap();
        assert_eq!(held(at.path()), ["running"; 3]);
    }

    #[test]
    fn a_forced_export_that_stops_half_way_leaves_no_flock_file() {
        let at = tempfile::tempdir().unwrap();
        publish(written(at.path(), "monday", false)).unwrap();
        let tuesday = written(at.path(), "tuesday", true);
        fs::remove_file(&tuesday.1[1]).unwrap();
        publish(tuesday).unwrap_err();
        assert_eq!(held(at.path()), ["tuesday", "monday", ""]);
    }
}

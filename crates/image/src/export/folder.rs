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

pub struct Folder {
    path: PathBuf,
    pub images: Vec<PathBuf>,
    pub flock_file: PathBuf,
    /// Every folder that gains an entry.
    changed: BTreeSet<PathBuf>,
    overwrite: bool,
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
        let folder = Self { path, images, flock_file, changed, overwrite };
        folder.require_room().map(|()| folder)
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
            // A folder that may be written but not listed cannot be synced.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            opened => opened?.sync_all(),
        };
        self.changed.iter().try_for_each(sync).map_err(failed())?;
        self.rename(flock_file, &self.flock_file)?;
        folder.sync_all().map_err(failed())
    }

    /// Some shares cannot rename without replacing, so this looks first.
    fn rename(&self, whole: TempPath, to: &Path) -> Result<(), Error> {
        self.require_free(to)?;
        whole.persist(to).map_err(io::Error::from).map_err(Error::writing(to.display()))
    }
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
            // The last holder has deleted the file that it locked.
            match path.metadata() {
                Ok(named) if named.ino() == file.metadata()?.ino() => {
                    return Ok(Self { path, _file: file });
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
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

/// A file that only its owner can read, and that is deleted unless it is published.
pub fn create_beside(path: &Path) -> Result<(File, TempPath), Error> {
    let folder = path.parent().expect("the path is absolute");
    fs::create_dir_all(folder)
        .and_then(|()| tempfile::Builder::new().prefix(".partial-").tempfile_in(folder))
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
    fn a_forced_export_that_stops_half_way_leaves_no_flock_file() {
        let at = tempfile::tempdir().unwrap();
        publish(written(at.path(), "monday", false)).unwrap();
        let tuesday = written(at.path(), "tuesday", true);
        fs::remove_file(&tuesday.1[1]).unwrap();
        publish(tuesday).unwrap_err();
        assert_eq!(held(at.path()), ["tuesday", "monday", ""]);
    }
}

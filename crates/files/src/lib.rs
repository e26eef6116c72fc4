//! What a node may conclude about its own files.
//!
//! A node confirms only into files that its next start will read. A file that has been deleted, moved
//! or replaced takes writes and syncs well, and is gone with the process. So journals, the flush log,
//! packs and the catalog each keep an [`Anchor`], and check it after a write and before they confirm that.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::io::Errno;

/// Whether a bad sector or a damaged inode may have given this. It says nothing about the file's bytes.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// A file or folder, and the path at which the next start will look for it.
#[derive(Clone, Debug)]
pub struct Anchor {
    path: PathBuf,
    identity: Identity,
}

/// The device, the inode and its birth, since the number of a deleted inode is soon used again.
type Identity = (u64, u64, Option<SystemTime>);

fn identity(found: &Metadata) -> Identity {
    (found.dev(), found.ino(), found.created().ok())
}

#[derive(Debug, thiserror::Error)]
#[error("{path} was deleted, moved or replaced under the running node")]
struct Displaced {
    path: PathBuf,
    is_nameless: bool,
}

fn displaced(error: &io::Error) -> Option<&Displaced> {
    error.get_ref()?.downcast_ref()
}

/// Whether [`Anchor::sync`] has found its file to have no name left. One that was only moved can be put back.
pub fn is_deleted(error: &io::Error) -> bool {
    displaced(error).is_some_and(|it| it.is_nameless)
}

impl Anchor {
    pub fn new(file: &File, path: impl Into<PathBuf>) -> io::Result<Self> {
        Ok(Self { path: path.into(), identity: identity(&file.metadata()?) })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Succeeds only if the path is known to lead to the file.
    pub fn check(&self) -> io::Result<()> {
        use io::ErrorKind::{NotADirectory, NotFound};
        match self.path.metadata() {
            Ok(found) if identity(&found) == self.identity => Ok(()),
            Err(error) if !matches!(error.kind(), NotFound | NotADirectory) => Err(error),
            _ => Err(io::Error::other(Displaced { path: self.path.clone(), is_nameless: false })),
        }
    }

    /// Whether the path is known to lead to another file, or to none.
    pub fn has_left(&self) -> bool {
        self.check().is_err_and(|error| displaced(&error).is_some())
    }

    /// Makes the file's bytes durable where the next start will read them.
    pub fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        self.check().map_err(|error| match file.metadata() {
            Ok(found) if found.nlink() == 0 => {
                io::Error::other(Displaced { path: self.path.clone(), is_nameless: true })
            }
            _ => error,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_the_file_that_a_start_would_find_is_synced() {
        let home = tempfile::tempdir().unwrap();
        let (dir, away) = (home.path().join("dir"), home.path().join("away"));
        let path = &dir.join("file");
        fs::create_dir(&dir).unwrap();
        let file = File::create(path).unwrap();
        let anchor = Anchor::new(&file, path).unwrap();
        let is_refused = || anchor.has_left() && anchor.sync(&file).is_err();
        let is_gone = || anchor.sync(&file).is_err_and(|error| is_deleted(&error));
        anchor.sync(&file).unwrap();

        fs::rename(&dir, &away).unwrap();
        assert!(is_refused() && !is_gone());
        fs::create_dir(&dir).unwrap();
        fs::copy(away.join("file"), path).unwrap();
        assert!(is_refused());
        fs::rename(away.join("file"), path).unwrap();
        anchor.sync(&file).unwrap();
        fs::remove_file(path).unwrap();
        assert!(is_refused() && is_gone());
    }
}

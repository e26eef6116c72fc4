//! What a node keeps of epochs, in the folder that holds its key. An emptied data folder forgets
//! none of it, and a node that has lost this folder is a new member.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::roster::{Roster, Version};

const PROMISE: &str = "restored.json";
const ROSTER: &str = "roster.json";
/// `site recover` writes here while the node runs.
const LOCK: &str = "epoch.lock";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pledge {
    /// The node vouches for no epoch below this.
    pub promise: u64,
    /// The newest that it has seen.
    pub roster: Option<Roster>,
}

impl Pledge {
    pub fn read(dir: &Path) -> io::Result<Self> {
        let roster: Option<Roster> = read(&dir.join(ROSTER))?;
        let listed = roster.as_ref().map(|roster| roster.version.epoch);
        Ok(Self { promise: read(&dir.join(PROMISE))?.max(listed).unwrap_or(0), roster })
    }

    /// Stores whichever of the two is news, and returns what the folder then holds.
    pub fn raise(dir: &Path, epoch: u64, roster: Option<Roster>) -> io::Result<Self> {
        let version = roster.as_ref().map(|roster| roster.version);
        let known = Self::read(dir)?;
        if epoch <= known.promise && version <= known.version() {
            return Ok(known);
        }
        let lock = File::create(dir.join(LOCK))?;
        lock.lock()?;
        let known = Self::read(dir)?;
        if epoch > known.promise {
            write(&dir.join(PROMISE), &epoch)?;
        }
        if version > known.version() {
            write(&dir.join(ROSTER), &roster)?;
        }
        Self::read(dir)
    }

    fn version(&self) -> Option<Version> {
        self.roster.as_ref().map(|roster| roster.version)
    }
}

/// For a folder that passes to a node of another site.
pub fn forget_epochs(dir: &Path) -> io::Result<()> {
    [PROMISE, ROSTER].iter().try_for_each(|file| remove(&dir.join(file)))
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| naming(path, error)),
    }
}

/// A crash leaves the old file or the new one.
fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let replace = || {
        let mut file = tempfile::NamedTempFile::new_in(folder_of(path))?;
        file.write_all(&serde_json::to_vec(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder_of(path))?.sync_all()
    };
    replace().map_err(|error| naming(path, error))
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path).and_then(|()| File::open(folder_of(path))?.sync_all()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(|error| naming(path, error)),
    }
}

fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name(".")
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

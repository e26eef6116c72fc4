//! What a voter has promised, kept in the machine's memory so that it outlasts the process.
//!
//! No disk that goes back takes this with it. A voter whose disk still has all that its memo says has
//! forgotten nothing, and may go on as if it had been paused. After a boot there is no memo.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::folder::unless_missing;
use super::recovery::{Gate, Position};
use crate::protocol::Ballot;

const MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// The file is this (postcard) and its XXH3.
#[derive(Serialize, Deserialize)]
struct Promises {
    /// The path of the node's mark.
    owner: PathBuf,
    vote: Ballot,
    log: Position,
    gate: Gate,
}

/// The default keeps nothing, and so does one that could not be written.
#[derive(Default)]
pub struct Memo(Mutex<Option<(PathBuf, File, Promises)>>);

impl Memo {
    /// Starts the memo of the node that has this `mark`, and has `vote` and `log` on its disk. If
    /// its last run had no more, `gate` takes over from that run's.
    pub fn open(mark: &Path, vote: Ballot, log: Position, gate: &mut Gate) -> io::Result<Self> {
        let Some(path) = path_for(mark) else { return Ok(Self::default()) };
        if let Some(last) = read(&path).filter(|last| (last.vote, last.log) != Default::default())
            && last.vote <= vote
            && last.log <= log
        {
            gate.take_over(last.gate, log);
        }
        unless_missing(fs::remove_file(&path))?;
        delete_orphans(&path);
        let promises = Promises { owner: mark.canonicalize()?, vote, log, gate: gate.clone() };
        let memo = Self(Mutex::new(File::create(&path).ok().map(|file| (path, file, promises))));
        memo.change(|_| {});
        Ok(memo)
    }

    /// Call this under the gate's lock, after each change.
    pub fn note_gate(&self, gate: &Gate) {
        self.change(|promises| promises.gate = gate.clone());
    }

    /// Call this once they are durable, and before anyone is told of them.
    pub fn note_stored(&self, vote: Ballot, log: Position) {
        self.change(|it| (it.vote, it.log) = (it.vote.max(vote), it.log.max(log)));
    }

    fn change(&self, change: impl FnOnce(&mut Promises)) {
        let mut kept = self.0.lock();
        let Some((path, file, promises)) = &mut *kept else { return };
        change(promises);
        let written = postcard::to_stdvec(promises).map_err(io::Error::other).and_then(|bytes| {
            file.write_all_at(&[&bytes[..], &xxh3_64(&bytes).to_le_bytes()].concat(), 0)
        });
        if let Err(error) = written {
            tracing::warn!(%error, ?path, "after a restart this voter will need more answers");
            unless_missing(fs::remove_file(path)).expect("an outdated memo must not be left");
            *kept = None;
        }
    }
}

pub fn forget(mark: &Path) -> io::Result<()> {
    path_for(mark).map_or(Ok(()), |path| unless_missing(fs::remove_file(path)))
}

/// `None` unless this user has a folder of its own in memory.
fn path_for(mark: &Path) -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = Path::new(MEMORY).join(format!("flockshift-voters-{user}"));
    let _or_it_exists = fs::DirBuilder::new().mode(0o700).create(&folder);
    let found = folder.symlink_metadata().ok()?;
    let is_own = found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0;
    let is_memory = rustix::fs::statfs(&folder).ok()?.f_type as u64 == TMPFS_MAGIC;
    let name = xxh3_128(mark.canonicalize().ok()?.as_os_str().as_bytes());
    (is_own && is_memory).then(|| folder.join(format!("{name:032x}")))
}

fn read(path: &Path) -> Option<Promises> {
    let bytes = fs::read(path).ok()?;
    let (promises, rest) = postcard::take_from_bytes(&bytes).ok()?;
    let sum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&sum.to_le_bytes()).then_some(promises)
}

/// Those of nodes whose folders have been deleted, as a local cluster's are.
fn delete_orphans(beside: &Path) {
    for entry in beside.parent().into_iter().flat_map(fs::read_dir).flatten().flatten() {
        if read(&entry.path()).is_some_and(|it| it.owner.try_exists().is_ok_and(|is| !is)) {
            let _or_another_has = fs::remove_file(entry.path());
        }
    }
}

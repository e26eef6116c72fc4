//! What answers at the socket of a launch that has ended.
//!
//! A client that dials again looks like one that dials for the first time, so each launch has its
//! own socket. Its path then becomes a link to one that has no disks behind it, and says so.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nbd::{Errno, Piece};
use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio_util::sync::CancellationToken;

use crate::paths::RunDir;
use crate::process::Process;
use crate::qemu;

const SOCKET: &str = "ended.sock";
const REFUSAL: &str = "this socket belongs to a launch that has ended, and each launch has its own; \
                       `show` gives the present URI, and `libvirt` the present XML";
/// Beyond this, the oldest paths lead nowhere.
const LINKS_MAX: usize = 4096;

pub fn listen(run_dir: &RunDir, stop: &CancellationToken) -> io::Result<()> {
    let (listener, refused) =
        (crate::bind_for_group(&run_dir.path().join(SOCKET))?, Arc::default());
    let caller = move |stream: &_| {
        Some(Caller { process: Process::behind(stream), refused: Arc::clone(&refused) })
    };
    tokio::spawn(super::export::accept(listener, stop.clone(), stop.clone(), caller));
    Ok(())
}

/// Does nothing while there is a socket at that path.
pub fn retire(socket: &Path) {
    let _or_it_leads_nowhere = std::os::unix::fs::symlink(SOCKET, socket);
}

/// Retires the sockets that an earlier agent has left, but for those that will be served again.
pub async fn retire_all_but(run_dir: &RunDir, kept: &BTreeSet<PathBuf>) {
    for entry in run_dir.path().read_dir().into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_type().is_ok_and(|it| it.is_socket())
            && !kept.contains(&path)
            && UnixStream::connect(&path).await.is_err_and(|it| qemu::is_nobody_there(&it))
            && std::fs::remove_file(&path).is_ok()
        {
            retire(&path);
        }
    }
}

pub fn forget_oldest(run_dir: &RunDir) {
    let entries = run_dir.path().read_dir().into_iter().flatten().flatten();
    let links = entries.filter(|it| it.path().read_link().is_ok_and(|to| to == Path::new(SOCKET)));
    let mut links = Vec::from_iter(
        links.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it.path()))),
    );
    links.sort();
    for (_, path) in links.iter().rev().skip(LINKS_MAX) {
        let _or_the_next_sweep_does = std::fs::remove_file(path);
    }
}

struct Caller {
    process: Option<Process>,
    /// The QEMUs that have been told.
    refused: Arc<Mutex<Vec<Process>>>,
}

impl nbd::Exports for Caller {
    type Export = Broken;

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    /// A QEMU that is starting gives the refusal as its error. One that has lost its connection
    /// would dial for ever, and its guest hang, so at its second attempt it gets I/O errors.
    fn open(&self, _: &str) -> Result<Broken, String> {
        let qemu = self.process.filter(|it| it.counts_sectors).ok_or(REFUSAL)?;
        let mut refused = self.refused.lock();
        if refused.contains(&qemu) {
            return Ok(Broken);
        }
        refused.retain(|process| !process.has_ended());
        refused.push(qemu);
        Err(REFUSAL.into())
    }
}

/// Writable, since QEMU would otherwise hang up and dial again.
struct Broken;

impl nbd::Export for Broken {
    /// More than any disk, since QEMU takes what lies past the end for zeros.
    fn size(&self) -> u64 {
        1 << 60
    }

    async fn read(&self, _: u64, _: u32) -> Result<Vec<Piece>, Errno> {
        Err(Errno::IO)
    }

    async fn flush(&self) -> Result<(), Errno> {
        Err(Errno::IO)
    }
}

//! Learns what a libvirt guest writes as it shuts down.
//!
//! libvirt ends QEMU as soon as its guest is off, and the bitmaps go with it. So for that time QEMU mirrors each
//! write to this process before the guest hears that it is done. Only places and digests are kept. A mirror that fails is
//! dropped by QEMU, and the guest goes on. See `journal/following-running-vms.md`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::SPAN_BYTES;
use nbd::{Errno, Piece};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::UnixListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_128;

use super::monitor::Monitor;
use super::tap::Tap;
use crate::{Source, blocking};

/// No longer than the name of libvirt's own socket, so its path fits too.
const SOCKET: &str = "follow.sock";
/// QEMU has ended by then, so only what it has already sent is awaited.
const PARTING_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Witness {
    /// By the drive's place, for those that take writes.
    logs: BTreeMap<usize, Log>,
    socket: PathBuf,
    _server: AbortOnDropHandle<()>,
}

/// A disk that keeps only where it was written to.
#[derive(Clone)]
struct Log {
    size: u64,
    writes: Arc<Mutex<Writes>>,
    /// QEMU has said that nothing more will come.
    parted: CancellationToken,
}

/// The spans that were written, each with the place and digest of the last data that still lies there.
#[derive(Clone, Default)]
pub struct Writes(BTreeMap<u64, Option<(Range<u64>, u128)>>);

struct Logs(BTreeMap<String, Log>);

impl Witness {
    /// If this fails, some of the tap's jobs may be running.
    pub async fn start(monitor: &mut Monitor, tap: &Tap) -> io::Result<Self> {
        let written = tap.drives.iter().enumerate().filter(|(_, drive)| drive.is_writable);
        let log = |size| Log { size, writes: Arc::default(), parted: CancellationToken::new() };
        let logs = BTreeMap::from_iter(written.map(|(index, drive)| (index, log(drive.size))));
        let name = |index: &usize| format!("{}mirror-{index}", tap.tag);
        let named = Logs(logs.iter().map(|(index, log)| (name(index), log.clone())).collect());

        let socket = own_folder(monitor).await?.join(SOCKET);
        let server = AbortOnDropHandle::new(tokio::spawn(serve(listen(&socket)?, named.into())));
        let witness = Self { logs, socket, _server: server };
        for index in witness.logs.keys() {
            let server = json!({ "type": "unix", "path": witness.socket });
            let file = json!({ "driver": "nbd", "server": server, "export": name(index) });
            let mirror = json!({
                "job-id": name(index), "device": tap.drives[*index].node,
                "target": format!("json:{}", json!({ "file": file })), "format": "raw",
                "mode": "existing", "sync": "none", "copy-mode": "write-blocking",
            });
            monitor.call("drive-mirror", mirror).await?;
        }
        Ok(witness)
    }

    pub fn has_parted(&self) -> bool {
        self.logs.values().any(|log| log.parted.is_cancelled())
    }

    /// What was written, by drive, once QEMU has ended. `None` unless it closed every mirror in order.
    pub async fn conclude(self) -> Option<BTreeMap<usize, Writes>> {
        let parted = futures::future::join_all(self.logs.values().map(|it| it.parted.cancelled()));
        tokio::time::timeout(PARTING_TIMEOUT, parted).await.ok()?;
        Some(self.logs.iter().map(|(index, log)| (*index, log.writes.lock().clone())).collect())
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.socket);
    }
}

/// The one that libvirt has made for this QEMU, which may reach no other.
async fn own_folder(monitor: &mut Monitor) -> io::Result<PathBuf> {
    let devices = monitor.list("query-chardev").await?;
    let own = devices.iter().find(|device| device["label"] == "charmonitor");
    let address = own.and_then(|device| device["filename"].as_str()?.strip_prefix("unix:"));
    let folder = address.and_then(|it| Path::new(it.rsplit_once(",server")?.0).parent());
    folder
        .map(Path::to_owned)
        .ok_or_else(|| io::Error::other("libvirt's monitor socket is not found"))
}

/// Listens for the owner of the socket's folder alone.
fn listen(socket: &Path) -> io::Result<UnixListener> {
    let folder = socket.parent().unwrap_or(socket).metadata()?;
    if folder.permissions().mode() & 0o007 != 0 {
        return Err(io::Error::other(format!(
            "others can enter the folder of {}",
            socket.display()
        )));
    }
    _ = std::fs::remove_file(socket);
    let listener = UnixListener::bind(socket)?;
    std::os::unix::fs::lchown(socket, Some(folder.uid()), None)?;
    Ok(listener)
}

async fn serve(listener: UnixListener, logs: Arc<Logs>) {
    let mut clients = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        let logs = logs.clone();
        clients.spawn(async move { _ = nbd::serve(stream, &*logs).await });
    }
}

impl nbd::Exports for Logs {
    type Export = Log;

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    fn open(&self, name: &str) -> Result<Log, String> {
        self.0.get(name).cloned().ok_or_else(|| "no such mirror".into())
    }
}

impl Writes {
    /// `data` is `None` for zeros, which may be a discard that the disk ignores.
    fn note(&mut self, place: Range<u64>, data: Option<&[u8]>) {
        for span in place.start / SPAN_BYTES..place.end.div_ceil(SPAN_BYTES) {
            let part = place.start.max(span * SPAN_BYTES)..place.end.min((span + 1) * SPAN_BYTES);
            let within = (part.start - place.start) as usize..(part.end - place.start) as usize;
            let last = self.0.entry(span).or_default();
            match data {
                Some(data) => *last = Some((part, xxh3_128(&data[within]))),
                None => _ = last.take_if(|(old, _)| old.start < part.end && part.start < old.end),
            }
        }
    }

    pub fn spans(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    /// False too if it cannot be read.
    pub async fn are_on(&self, disk: Arc<dyn Source>) -> bool {
        let last = Vec::from_iter(self.0.values().flatten().cloned());
        let is_there = move |(place, digest): (Range<u64>, u128)| {
            disk.read(place).is_ok_and(|bytes| xxh3_128(&bytes) == digest)
        };
        blocking(move || last.into_iter().all(is_there)).await
    }
}

impl nbd::Export for Log {
    fn size(&self) -> u64 {
        self.size
    }

    fn disconnected(&self) {
        self.parted.cancel();
    }

    /// QEMU reads only to fill out a write.
    async fn read(&self, _: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        Ok(vec![Piece::Zeros(len)])
    }

    async fn write(&self, offset: u64, data: Bytes, _: bool) -> Result<(), Errno> {
        self.writes.lock().note(offset..offset + data.len() as u64, Some(&data));
        Ok(())
    }

    async fn zero(&self, offset: u64, len: u32, _: bool) -> Result<(), Errno> {
        self.writes.lock().note(offset..offset + u64::from(len), None);
        Ok(())
    }

    async fn has_room(&self) -> bool {
        true
    }
}

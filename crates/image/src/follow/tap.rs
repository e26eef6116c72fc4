//! What the follower puts into a running QEMU: a read-only export and a dirty bitmap for each disk.
//!
//! Neither is on the path of the guest's writes or in its files, so a follower that dies costs the guest nothing.
//! Each is named after its follower, which therefore fails if another has swept them away.

use std::io;
use std::ops::Range;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use format::SPAN_BYTES;
use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::time::{Instant, timeout};

use super::drives::{self, Drive, Wanted};
use super::monitor::Monitor;
use crate::Source;
use crate::source::{Remote, private_folder};

/// Begins the name of all that any follower adds to a QEMU.
const PREFIX: &str = "flockshift-";
const NBD_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const RETRY_TIME_MAX: Duration = Duration::from_secs(30);

pub struct Tap {
    /// Begins the name of all that this one adds.
    pub tag: String,
    pub drives: Vec<Drive>,
    images: Vec<Wanted>,
    /// Numbers the bitmaps that are recording.
    round: u64,
    socket: PathBuf,
    _folder: tempfile::TempDir,
}

impl Tap {
    /// Returns the disks too. Every write that a read of them may miss is among the next changes.
    pub async fn open(
        monitor: &mut Monitor,
        images: &[Wanted],
    ) -> io::Result<(Self, Vec<Arc<dyn Source>>)> {
        sweep(monitor, PREFIX, false).await?;
        let drives = drives::find(&monitor.list("query-block").await?, images)?;
        let (folder, tag) = (private_folder()?, format!("{PREFIX}{:08x}-", rand::random::<u32>()));
        let socket = folder.path().join("nbd");
        // QEMU is handed the socket, since it may be another user's, and confined.
        let listener = UnixListener::bind(&socket)?;
        monitor.call_with("getfd", json!({ "fdname": tag }), Some(listener.into())).await?;
        let address = json!({ "addr": { "type": "fd", "data": { "str": tag } } });
        if let Err(error) = monitor.call("nbd-server-start", address).await {
            _ = monitor.call("closefd", json!({ "fdname": tag })).await;
            return Err(io::Error::other(format!(
                "{error}; let any backup or migration end, or else send it nbd-server-stop"
            )));
        }
        let tap = Self { tag, drives, images: images.into(), round: 0, socket, _folder: folder };
        match tap.export_disks(monitor).await {
            Ok(sources) => Ok((tap, sources)),
            Err(error) => {
                _ = sweep(monitor, &tap.tag, true).await;
                Err(error)
            }
        }
    }

    async fn export_disks(&self, monitor: &mut Monitor) -> io::Result<Vec<Arc<dyn Source>>> {
        let actions =
            Vec::from_iter(self.drives.iter().map(|it| self.start_bitmap(it, self.round)));
        monitor.call("transaction", json!({ "actions": actions })).await?;
        let nodes = monitor.list("query-named-block-nodes").await?;
        let stacks = monitor.list("query-blockstats").await?;
        let mut sources: Vec<Arc<dyn Source>> = Vec::new();
        for (index, drive) in self.drives.iter().enumerate() {
            let id = format!("{}disk-{index}", self.tag);
            let node = drives::node_to_read(drive, &stacks, &nodes);
            let export = json!({ "type": "nbd", "id": id, "name": id, "node-name": node });
            monitor.call("block-export-add", export).await?;
            let connect = nbd::Client::over(UnixStream::connect(&self.socket).await?, &id);
            let client = timeout(NBD_TIMEOUT, connect).await??;
            if client.size() != drive.size {
                return Err(changed(&drive.file));
            }
            sources.push(Arc::new(Remote::new(drive.file.clone(), client)));
        }
        Ok(sources)
    }

    fn bitmap(&self, round: u64) -> String {
        format!("{}{round}", self.tag)
    }

    fn start_bitmap(&self, drive: &Drive, round: u64) -> Value {
        let data =
            json!({ "node": drive.node, "name": self.bitmap(round), "granularity": SPAN_BYTES });
        json!({ "type": "block-dirty-bitmap-add", "data": data })
    }

    fn act_on_bitmap(&self, verb: &str, drive: &Drive, round: u64) -> Value {
        let data = json!({ "node": drive.node, "name": self.bitmap(round) });
        json!({ "type": format!("block-dirty-bitmap-{verb}"), "data": data })
    }

    /// What each disk's bitmap of that round covers. Fails if the guest may be writing past the bitmaps, as it
    /// would under a new overlay.
    async fn counts(&self, monitor: &mut Monitor, round: u64) -> io::Result<Vec<u64>> {
        let blocks = monitor.list("query-block").await?;
        let count = |(drive, now): (&Drive, Drive)| {
            let bitmap = |round| {
                let name = self.bitmap(round);
                drives::bitmaps(&blocks).find(|it| it.0 == drive.node && it.1["name"] == *name)
            };
            let is_watched = bitmap(self.round).is_some_and(|it| it.1["recording"] == true);
            let count = bitmap(round).and_then(|it| it.1["count"].as_u64());
            count.filter(|_| is_watched && *drive == now).ok_or_else(|| changed(&drive.file))
        };
        self.drives.iter().zip(drives::find(&blocks, &self.images)?).map(count).collect()
    }

    /// How much has been written since the changes were last taken, in whole spans.
    pub async fn dirty_bytes(&self, monitor: &mut Monitor) -> io::Result<u64> {
        Ok(self.counts(monitor, self.round).await?.into_iter().sum())
    }

    /// Each disk's changes since the last call. If this fails or is dropped, they are lost.
    pub async fn take_changes(
        &mut self,
        monitor: &mut Monitor,
    ) -> io::Result<Vec<Vec<Range<u64>>>> {
        if self.dirty_bytes(monitor).await? == 0 {
            return Ok(vec![Vec::new(); self.drives.len()]);
        }
        let (old, new) = (self.round, self.round + 1);
        // One transaction, so that each write is in the old bitmap or the new one.
        let swap = |it| [self.start_bitmap(it, new), self.act_on_bitmap("disable", it, old)];
        let actions = Vec::from_iter(self.drives.iter().flat_map(swap));
        monitor.call("transaction", json!({ "actions": actions })).await?;
        self.round = new;

        let (counts, mut changes) = (self.counts(monitor, old).await?, Vec::new());
        for (index, (drive, count)) in self.drives.iter().zip(counts).enumerate() {
            if count == 0 {
                changes.push(Vec::new());
                continue;
            }
            let (id, bitmap) = (format!("{}changes-{old}-{index}", self.tag), self.bitmap(old));
            let export = json!({
                "type": "nbd", "id": id, "name": id, "node-name": drive.node, "bitmaps": [bitmap],
            });
            monitor.call("block-export-add", export).await?;
            let stream = UnixStream::connect(&self.socket).await?;
            changes
                .push(timeout(NBD_TIMEOUT, nbd::Client::read_bitmap(stream, &id, &bitmap)).await??);
            monitor.call("block-export-del", json!({ "id": id, "mode": "hard" })).await?;
        }
        let actions = self.drives.iter().map(|drive| self.act_on_bitmap("remove", drive, old));
        insist(monitor, "transaction", json!({ "actions": Vec::from_iter(actions) })).await?;
        Ok(changes)
    }

    pub async fn close(self, monitor: &mut Monitor) -> io::Result<()> {
        sweep(monitor, &self.tag, false).await
    }
}

fn changed(file: &str) -> io::Error {
    io::Error::other(format!(
        "its writes to {file} can no longer be followed, as after a restart, a snapshot or a resize"
    ))
}

/// Repeats a command while QEMU finishes what an earlier one has begun.
pub async fn insist(monitor: &mut Monitor, command: &str, arguments: Value) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match monitor.call(command, arguments.clone()).await {
            Err(_) if began.elapsed() < RETRY_TIME_MAX && monitor.status().await.is_ok() => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            answer => return answer.map(drop),
        }
    }
}

fn is_named(name: &Value, prefix: &str) -> bool {
    name.as_str().is_some_and(|name| name.starts_with(prefix))
}

/// Ends the block jobs whose names begin with `prefix`, and waits until they are gone.
pub async fn end_jobs(monitor: &mut Monitor, prefix: &str) -> io::Result<()> {
    let began = Instant::now();
    while began.elapsed() < RETRY_TIME_MAX {
        let mut jobs = monitor.list("query-jobs").await?;
        jobs.retain(|job| is_named(&job["id"], prefix));
        if jobs.is_empty() {
            return Ok(());
        }
        for job in jobs {
            // It may be ending already.
            _ = monitor.call("job-cancel", json!({ "id": job["id"] })).await;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    Err(io::Error::other(format!("QEMU's jobs named {prefix}* do not end")))
}

/// Removes all whose name begins with `prefix`. The NBD server is stopped if it served only those.
async fn sweep(monitor: &mut Monitor, prefix: &str, owns_server: bool) -> io::Result<()> {
    end_jobs(monitor, prefix).await?;
    let exports = monitor.list("query-block-exports").await?;
    let (own, others): (Vec<_>, Vec<_>) =
        exports.iter().partition(|it| is_named(&it["id"], prefix));
    if others.is_empty() && (owns_server || !own.is_empty()) {
        monitor.query("nbd-server-stop").await?;
    } else {
        for export in own {
            monitor.call("block-export-del", json!({ "id": export["id"], "mode": "hard" })).await?;
        }
    }
    // Among all nodes, since an overlay may have been put on a drive's.
    for node in monitor.list("query-named-block-nodes").await? {
        let bitmaps = node["dirty-bitmaps"].as_array().into_iter().flatten();
        for bitmap in bitmaps.filter(|bitmap| is_named(&bitmap["name"], prefix)) {
            let which = json!({ "node": node["node-name"], "name": bitmap["name"] });
            insist(monitor, "block-dirty-bitmap-remove", which).await?;
        }
    }
    Ok(())
}

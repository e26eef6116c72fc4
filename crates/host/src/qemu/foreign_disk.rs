//! Finds a hooked guest's writable disks that are not the flock's, such as a local file, or an overlay that
//! `virsh snapshot-create-as` has put on top. No cut or move would take what the guest writes there.
//!
//! QEMU announces no such change, and is gone soon after its guest. So the last finding is kept in the
//! launch's folder. See `journal/foreign-disks.md`.

use std::io;
use std::time::Duration;

use serde_json::{Value, json};

use super::qmp::Qmp;
use super::storage::{self, Ask};
use super::{Guest, flash};
use crate::ForeignDisk;
use crate::paths::LaunchDir;

pub(super) const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Guest {
    /// As of now. Nobody but the agent has the monitor of a guest that is not hooked.
    pub async fn foreign_disk(&self) -> io::Result<Option<ForeignDisk>> {
        if !self.is_hooked {
            return Ok(None);
        }
        let drives = self.execute("query-block", json!({})).await?;
        let found = find_any(&mut Asked(self), &drives, &self.dir).await?;
        let last = last_foreign_disk(&self.dir);
        let is_stale = found.is_none()
            && last.is_some()
            && is_closing(&drives, &self.execute("query-status", json!({})).await?);
        Ok(if is_stale { last } else { found })
    }
}

struct Asked<'a>(&'a Guest);

impl Ask for Asked<'_> {
    async fn ask(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.0.execute(command, arguments).await
    }
}

/// Brings the [last finding](last_foreign_disk) up to date. A look that is not `thorough` takes one call
/// while all is well, and finds no device that bypasses QEMU's drives.
pub(super) async fn note(qmp: &mut Qmp, dir: &LaunchDir, is_thorough: bool) -> io::Result<()> {
    let Ok(drives) = qmp.call("query-block", json!({})).await? else { return Ok(()) };
    let (mut found, last) = (find(&drives, dir), last_foreign_disk(dir));
    if is_thorough || last.is_some() {
        // A device may have been unplugged between two calls.
        let Ok(any) = find_any(qmp, &drives, dir).await else { return Ok(()) };
        found = any;
    }
    if found != last
        && (found.is_some() || !is_closing(&drives, &qmp.execute("query-status").await?))
    {
        note_foreign_disk(dir, found.as_ref());
    }
    Ok(())
}

/// Replaces the [last finding](last_foreign_disk).
pub fn note_foreign_disk(dir: &LaunchDir, found: Option<&ForeignDisk>) {
    let file = dir.foreign_disk_file();
    let noted = match found {
        _ if found == last_foreign_disk(dir).as_ref() => Ok(()),
        Some(disk) => crate::paths::create_private(&dir.0)
            .and_then(|()| std::fs::write(file, json!(disk).to_string())),
        None => std::fs::remove_file(file),
    };
    _ = noted.inspect_err(|error| tracing::warn!(%error, "cannot note where a guest writes"));
}

async fn find_any(
    qemu: &mut impl Ask,
    drives: &Value,
    dir: &LaunchDir,
) -> io::Result<Option<ForeignDisk>> {
    if let found @ Some(_) = find(drives, dir) {
        return Ok(found);
    }
    let unseen = storage::unseen(qemu, drives.as_array().map_or(&[], Vec::as_slice)).await?;
    Ok(unseen.first().map(|(device, bypass)| ForeignDisk {
        device: device_name(device.name()),
        place: bypass.what().into(),
    }))
}

/// A QEMU that is ending closes its disks, and still answers. That an overlay is gone then proves nothing.
fn is_closing(drives: &Value, later_status: &Value) -> bool {
    let mut drives = drives.as_array().into_iter().flatten();
    later_status["status"] == "shutdown" || drives.all(|drive| drive.get("inserted").is_none())
}

pub fn last_foreign_disk(dir: &LaunchDir) -> Option<ForeignDisk> {
    let file = Some(dir.foreign_disk_file()).filter(|file| file.exists())?;
    let known = std::fs::read(file).ok().and_then(|it| serde_json::from_slice(&it).ok());
    // A full folder leaves the file empty.
    Some(known.unwrap_or(ForeignDisk { device: "DISK".into(), place: "a local file".into() }))
}

/// UEFI variables may stay in a file, since a live move carries them along with the memory.
fn find(drives: &Value, dir: &LaunchDir) -> Option<ForeignDisk> {
    // A hook may reach the run folder by another path.
    let own_socket = format!("/{}/{}", dir.name(), dir.disk_socket().file_name()?.display());
    drives.as_array()?.iter().find_map(|drive| {
        let (device, medium) = (drive["qdev"].as_str()?, drive.get("inserted")?);
        let place = place_of(medium["file"].as_str().unwrap_or_default());
        let is_own = place.starts_with("nbd+unix:") && place.ends_with(&own_socket);
        let keeps_nothing = place.starts_with("null-co://") || place.starts_with("null-aio://");
        (!is_own && !keeps_nothing && medium["ro"] != true && device != flash::DEVICE)
            .then(|| ForeignDisk { device: device_name(device), place })
    })
}

/// Where the writes to a node with this file name end up. QEMU describes a stack of nodes in JSON if
/// it has a filter or options, and each passes its writes to its `file`, never to its `backing`.
fn place_of(file_name: &str) -> String {
    let stack = file_name.strip_prefix("json:").and_then(|it| serde_json::from_str(it).ok());
    let Some::<Value>(stack) = stack else { return file_name.into() };
    let mut node = &stack;
    while let Some(below) = ["data-file", "file", "image"].iter().find_map(|child| node.get(child))
    {
        node = below;
    }
    let socket = node["server"]["path"].as_str().or(node["server.path"].as_str());
    match (node["driver"].as_str(), socket, node["filename"].as_str()) {
        (Some("nbd"), Some(socket), _) => format!("nbd+unix://?socket={socket}"),
        (_, _, Some(file)) => file.into(),
        (driver, ..) => format!("{}://", driver.unwrap_or_default()),
    }
}

/// libvirt gives QEMU the id `virtio-disk1` for the disk that `virsh` knows as `vdb`.
fn device_name(path: &str) -> String {
    let id = path.trim_start_matches("/machine/peripheral/").trim_end_matches("/virtio-backend");
    let letter = id.strip_prefix("virtio-disk").and_then(|it| ('a'..='z').nth(it.parse().ok()?));
    letter.map_or(id.into(), |letter| format!("vd{letter}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(device: &str, is_read_only: bool, file: &str) -> Option<(String, String)> {
        let drives = json!([
            {"device": "handle", "inserted": {"ro": false, "file": "null-co://"}},
            {"qdev": "empty-tray"},
            {"qdev": device, "inserted": {"ro": is_read_only, "file": file}},
        ]);
        find(&drives, &LaunchDir("/run/f/launches/a1".into())).map(|it| (it.device, it.place))
    }

    #[test]
    fn a_device_is_foreign_unless_its_writes_end_at_the_launchs_socket() {
        let vdb = "/machine/peripheral/virtio-disk1/virtio-backend";
        let own = json!({"driver": "nbd", "server": {"path": "/run/f/launches/a1/disk.sock"}});
        let local = json!({"driver": "file", "filename": "/b.qcow2"});
        let throttled = json!({"driver": "throttle", "file": {"driver": "raw", "file": own}});
        assert_eq!(found(vdb, false, "nbd+unix:///d?socket=/run/f/launches/a1/disk.sock"), None);
        assert_eq!(found(vdb, false, &format!("json:{throttled}")), None);
        let faulty = json!({"driver": "blkdebug", "image": {"driver": "null-co"}});
        assert_eq!(found(vdb, false, &format!("json:{faulty}")), None);
        assert_eq!(found("ide0-0-0", true, "/install.iso"), None);
        assert_eq!(found(flash::DEVICE, false, "/vars.fd"), None);

        let overlay = json!({"driver": "qcow2", "backing": own, "file": local});
        let split = json!({"driver": "qcow2", "file": own, "data-file": local});
        for file in ["/b.qcow2".into(), format!("json:{overlay}"), format!("json:{split}")] {
            assert_eq!(found(vdb, false, &file), Some(("vdb".into(), "/b.qcow2".into())));
        }
        let anothers = "nbd+unix:///d?socket=/run/f/launches/b2/disk.sock";
        assert_eq!(found("sata0", false, anothers), Some(("sata0".into(), anothers.into())));
    }
}

//! Makes QEMU refuse to run a guest that another host may run, whoever asks, as `virsh resume` does.
//!
//! A QEMU that has sent its guest, or is taking one in, has let go of its disks, and `cont` fails unless
//! it can take them all back. The latch is an empty disk that needs to write to a read-only one.
//! It lives in QEMU, so it holds while no agent does. See `journal/live-libvirt.md`.

use std::io;

use serde_json::{Value, json};

use super::Guest;
use super::qmp::Qmp;

const LATCH: &str = "flockshift-latch";
const CATCH: &str = "flockshift-catch";
const HANDLE: &str = "flockshift-handle";

impl Guest {
    /// Before the guest's memory leaves. A disk that is added after that was never let go of.
    pub(super) async fn fit_latch(&self) -> io::Result<()> {
        if self.is_hooked {
            // They are there already if an earlier move failed.
            _ = self.execute("blockdev-add", catch(false)).await;
            _ = self.execute("blockdev-add", latch()).await;
            self.fit_handle().await;
            self.execute("blockdev-reopen", json!({"options": [catch(false)]})).await?;
        }
        Ok(())
    }

    /// Before a guest's memory arrives.
    pub(super) async fn fit_closed_latch(&self) -> io::Result<()> {
        if self.is_hooked {
            self.execute("blockdev-add", catch(true)).await?;
            self.execute("blockdev-add", latch()).await?;
            self.fit_handle().await;
        }
        Ok(())
    }

    /// Gives the latch a drive, which no device uses, so that it cannot be deleted as a stray node. Where
    /// a disk was given by `-drive`, QEMU 10.0 would also skip it. QMP has no command for that.
    async fn fit_handle(&self) {
        let drive = format!("if=none,id={HANDLE},driver=blkdebug,image={LATCH},readonly=on");
        _ = self.human(&format!("drive_add 0 {drive}")).await;
    }

    /// Once the stream has ended. Fails if the guest has run since, and the stream is then of no use.
    pub async fn close_latch(&self) -> io::Result<()> {
        if !self.is_hooked {
            return Ok(());
        }
        let closed = self.execute("blockdev-reopen", json!({"options": [catch(true)]})).await;
        match self.execute("query-status", json!({})).await?["status"] == "postmigrate" {
            true => closed.map(drop),
            false => Err(io::Error::other("it was resumed during its pause, so it stays here")),
        }
    }
}

/// Whether a disk error has stopped a guest whose memory is leaving. Its latch is open, and has yet to close.
pub(super) async fn is_needed(qmp: &mut Qmp) -> io::Result<bool> {
    let migration = qmp.execute("query-migrate").await?;
    Ok(matches!(migration["status"].as_str(), Some("setup" | "active"))
        && qmp.execute("query-status").await?["status"] == "io-error")
}

/// Does nothing if there is no latch.
pub(super) async fn remove(qmp: &mut Qmp) -> io::Result<()> {
    let delete = json!({"command-line": format!("drive_del {HANDLE}")});
    _ = qmp.call("human-monitor-command", delete).await?;
    for node in [LATCH, CATCH] {
        _ = qmp.call("blockdev-del", json!({"node-name": node})).await?;
    }
    Ok(())
}

fn latch() -> Value {
    json!({"driver": "copy-on-read", "node-name": LATCH, "file": CATCH})
}

fn catch(is_closed: bool) -> Value {
    json!({"driver": "null-co", "node-name": CATCH, "read-only": is_closed})
}

//! Showing a running guest new disks, and new lengths. Nothing is remembered between calls, so one
//! that an agent's death cut short is finished by the next.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::sync::watch;

use super::Guest;
use super::command::{disk_device, nbd_node};
use crate::VmSpec;
use crate::paths::LaunchDir;

/// The agent lets go of a cancelled move's stream once it has heard from the catalog.
const MOVE_END_WAIT: Duration = Duration::from_secs(60);
const DRAIN_WAIT: Duration = Duration::from_millis(500);

struct Recall<'a> {
    guest: &'a Guest,
    recall: &'a watch::Sender<bool>,
}

impl Drop for Recall<'_> {
    fn drop(&mut self) {
        self.recall.send_replace(false);
        self.guest.is_held.store(false, SeqCst);
        self.guest.wish.send_modify(|_| {});
    }
}

impl Guest {
    /// The disks must be served already.
    pub async fn fit(
        &self,
        spec: &VmSpec,
        dir: &LaunchDir,
        recall: &watch::Sender<bool>,
    ) -> io::Result<()> {
        if self.is_hooked {
            return Err(io::Error::other("the QEMU hook built its machine"));
        }
        // QEMU takes no device while it is sending the guest.
        let _or_qemu_refuses = tokio::time::timeout(MOVE_END_WAIT, self.earlier_move_ended()).await;
        let drives = self.execute("query-block", json!({})).await?;
        for (i, disk) in spec.disks.iter().enumerate() {
            let (first, node) = (format!("disk{i}"), &format!("disk{i}-{}", disk.size));
            let drive = drives.as_array().into_iter().flatten().find_map(|drive| {
                let name = drive["inserted"]["node-name"].as_str()?;
                let size = drive["inserted"]["image"]["virtual-size"].as_u64()?;
                (name.split('-').next() == Some(&first)).then_some((&drive["qdev"], name, size))
            });
            let resize =
                || self.execute("block_resize", json!({"node-name": node, "size": disk.size}));
            match drive {
                None => {
                    self.connect(nbd_node(dir, node, &disk.name)).await?;
                    self.execute("device_add", disk_device(spec, i, node)).await?;
                }
                // An NBD connection keeps its length, so the device is given a new one.
                Some((device, old, size)) if size < disk.size => {
                    self.connect(nbd_node(dir, node, &disk.name)).await?;
                    // QEMU skips the flush of a node that has not been changed, though the guest's
                    // next flush must cover its writes to the old one.
                    resize().await?;
                    let swap = json!({"path": device, "property": "drive", "value": node});
                    let swap = async {
                        self.execute("qom-set", swap).await?;
                        // This tells the guest.
                        resize().await
                    };
                    self.drained(swap, recall).await?;
                    self.execute("blockdev-del", json!({"node-name": old})).await?;
                }
                Some((_, name, _)) if name == node => self.drained(resize(), recall).await?,
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// QEMU does such `work` only once no request is under way, and the whole guest stands still until then.
    /// So if that takes long, the waiting requests are failed by `recall`, and repeated when the guest goes on.
    async fn drained(
        &self,
        work: impl Future<Output = io::Result<Value>>,
        recall: &watch::Sender<bool>,
    ) -> io::Result<()> {
        let mut work = std::pin::pin!(work);
        if let Ok(done) = tokio::time::timeout(DRAIN_WAIT, &mut work).await {
            return done.map(drop);
        }
        self.is_held.store(true, SeqCst);
        recall.send_replace(true);
        let _ends = Recall { guest: self, recall };
        let done = work.await;
        // A failed request pauses the guest, which waits for all others in its turn.
        self.execute("stop", json!({})).await.and(done).map(drop)
    }

    async fn connect(&self, node: Value) -> io::Result<()> {
        let _unless_left_over =
            self.execute("blockdev-del", json!({"node-name": node["node-name"]})).await;
        self.execute("blockdev-add", node).await.map(drop)
    }
}

//! Cuts of 60 VMs on 6 hosts, through the real binary.

mod faults;
mod timing;

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use lab::harness::{Lab, nbd_uris, text};
use nbd::Client;

const VMS: u64 = 60;
const BLOCK: u64 = 4096;

async fn six_hosts() -> anyhow::Result<Lab> {
    Lab::up(env!("CARGO_BIN_EXE_flockshift"), &["--nodes", "5", "--hosts", "6", "--cache", "64MiB"])
        .await
}

/// Serves 60 copies of `image` at east as VMs `vm00` to `vm59`, and returns their disks in order.
async fn serve(lab: &Lab, flock: &str, image: &Path) -> anyhow::Result<Vec<Disk>> {
    let vm = |i| {
        format!(
            "[[vm]]\nname = 'vm{i:02}'\ndisks = [{{ name = 'd', image = '{}' }}]\n",
            text(image)
        )
    };
    let file = lab.dir().join("flock.toml");
    std::fs::write(&file, format!("name = '{flock}'\n{}", (0..VMS).map(vm).collect::<String>()))?;
    lab.json(&["import", text(&file), "east", "--snapshot", "imported"]).await?;
    let launched = lab.json(&["launch", &format!("east:{flock}"), "--disks-only"]).await?;
    let vms = launched["vms"].as_array().into_iter().flatten();
    let hosts: std::collections::BTreeSet<_> = vms.map(|vm| vm["host"].to_string()).collect();
    assert_eq!(hosts.len(), 6, "{hosts:?}");
    Ok(nbd_uris(&launched)?.into_iter().map(|uri| Disk { uri, client: None }).collect())
}

#[derive(Clone)]
struct Disk {
    uri: String,
    client: Option<Client>,
}

impl Disk {
    /// As QEMU does: reconnects and sends the write again until it is answered.
    async fn write(&mut self, offset: u64, data: Bytes) {
        loop {
            match &self.client {
                Some(client) => match client.write(offset, data.clone(), false).await {
                    Ok(()) => return,
                    Err(nbd::ClientError::Refused(errno)) => {
                        panic!("{} refused a write: {errno}", self.uri)
                    }
                    Err(_) => self.client = None,
                },
                None => match Client::connect(&self.uri).await {
                    Ok(client) => self.client = Some(client),
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                },
            }
        }
    }
}

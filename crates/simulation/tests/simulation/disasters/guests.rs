//! A guest on every disk that any host serves, whatever its site says of the flock.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nbd::{Address, Client, Uri};
use tokio::time::interval;

use super::ledger::{Ledger, SiteName};
use crate::datacenter::Datacenter;
use crate::world::Stage;

const BLOCK: usize = 4096;
const WRITE_PERIOD: Duration = Duration::from_millis(500);

pub fn block(write: usize) -> Bytes {
    (write as u64).to_le_bytes().repeat(BLOCK / 8).into()
}

/// The write that a disk which starts with these bytes has last taken.
pub fn write_in(disk: &[u8]) -> Result<usize> {
    let write = u64::from_le_bytes(disk[..8].try_into()?) as usize;
    ensure!(disk[..BLOCK] == block(write), "a disk's first block is no write's");
    Ok(write)
}

/// Fails as soon as two sites confirm writes of one flock.
pub async fn run(
    stage: &Stage,
    sites: &[Datacenter],
    ledger: &RefCell<Ledger>,
) -> Result<Infallible> {
    let (mut guests, mut in_use) = (FuturesUnordered::new(), BTreeSet::new());
    let mut looks = interval(WRITE_PERIOD);
    loop {
        tokio::select! {
            Some((socket, ended)) = guests.next() => {
                in_use.remove(&socket);
                ended?;
            }
            _ = looks.tick() => for (site, socket) in sockets(sites) {
                if in_use.insert(socket.clone()) {
                    guests.push(async move { (socket.clone(), write(stage, site, socket, ledger).await) });
                }
            },
        }
    }
}

fn sockets(sites: &[Datacenter]) -> BTreeSet<(SiteName, PathBuf)> {
    let mut found = BTreeSet::new();
    for site in sites {
        let folders = site.machines.iter().filter_map(|it| it.run_dir().read_dir().ok());
        let files = folders.flatten().flatten().map(|file| (site.name, file.path()));
        found.extend(files.filter(|(_, file)| file.extension().is_some_and(|it| it == "sock")));
    }
    found
}

/// Writes until its connection fails.
async fn write(
    stage: &Stage,
    site: SiteName,
    socket: PathBuf,
    ledger: &RefCell<Ledger>,
) -> Result<()> {
    let uri = Uri { address: Address::Unix(socket), export: "root".into() };
    let Ok(disk) = Client::connect(&uri.to_string()).await else { return Ok(()) };
    let Ok(first) = disk.read(0, BLOCK).await else { return Ok(()) };
    let (found, mut last) = (write_in(&first)?, None);
    let flock = ledger.borrow().flock_of(found).context("a disk has a write that nobody made")?;
    loop {
        let write = ledger.borrow_mut().issue(site, last.unwrap_or(found));
        if disk.write(0, block(write), true).await.is_err() {
            return Ok(());
        }
        tracing::trace!(site, flock, write, "confirmed");
        stage.note("writes", (site, write));
        if ledger.borrow_mut().confirm(write, last.replace(write))? {
            stage.note("excused second writers", ());
        }
        tokio::time::sleep(WRITE_PERIOD).await;
    }
}

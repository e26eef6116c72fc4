//! The estate's flocks, of very uneven size, and their guests' uneven writes.

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use api::Client;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::PATIENCE;
use super::guest::{DISK_BYTES, Guest, base_image};
use crate::harness::{Lab, nbd_uris, text};
use crate::synthetic::{rng, uneven};

/// Of each 20 flocks, how many have what multiple of the mean size.
const SIZES: [(usize, f64); 5] = [(6, 0.05), (6, 0.25), (5, 1.0), (2, 3.4), (1, 6.4)];
const LAUNCHES_AT_ONCE: usize = 16;
const BOOTS_AT_ONCE: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Flock {
    pub name: String,
    guests: Vec<Arc<Mutex<Guest>>>,
}

impl Flock {
    pub async fn post(&self, site: &Client, action: &str, body: Value) -> anyhow::Result<Value> {
        Ok(site.change(&format!("/v1/flocks/{}/{action}", self.name), &body).await?)
    }

    pub async fn show(&self, site: &Client) -> anyhow::Result<Value> {
        Ok(site.get(&format!("/v1/flocks/{}", self.name)).await?)
    }

    /// Waits until the site serves every disk, and returns where.
    pub async fn served(&self, site: &Client) -> anyhow::Result<Vec<String>> {
        let began = Instant::now();
        loop {
            let view = self.show(site).await?;
            let mut vms = view["vms"].as_array().into_iter().flatten();
            if vms.all(|vm| vm["state"] == "serving") {
                return nbd_uris(&view);
            }
            ensure!(began.elapsed() < PATIENCE, "{} is not served: {view}", self.name);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Returns when the oldest write was flushed that a disk lacks, if any.
    pub async fn boot(&self, site: &Client) -> anyhow::Result<Option<Instant>> {
        let uris = self.served(site).await?;
        ensure!(uris.len() == self.guests.len(), "{} has {} disks", self.name, uris.len());
        let boots = self.guests.iter().cloned().zip(uris).map(async |(guest, uri)| {
            tokio::spawn(async move { guest.lock().await.boot(uri).await }).await?
        });
        let lost: Vec<_> =
            stream::iter(boots).buffer_unordered(BOOTS_AT_ONCE).try_collect().await?;
        Ok(lost.into_iter().flatten().min())
    }

    /// Has the guests go on writing where their disks now are.
    pub async fn follow(&self, site: &Client) -> anyhow::Result<()> {
        for (guest, uri) in self.guests.iter().zip(self.served(site).await?) {
            guest.lock().await.uri = Some(uri);
        }
        Ok(())
    }
}

/// Launches and boots `count` flocks at east, with `vms` VMs on average.
pub async fn launch(
    lab: &Lab,
    east: &Client,
    (count, vms): (usize, usize),
    seed: u64,
) -> anyhow::Result<Vec<Flock>> {
    let mut kinds = Vec::new();
    for (kind, (times, multiple)) in (0..).zip(SIZES) {
        let (base, vms) = (!(seed ^ kind), (vms as f64 * multiple).round().max(1.0) as u64);
        import_original(lab, &format!("original{kind}"), base, vms).await?;
        kinds.extend(std::iter::repeat_n((kind, base, vms), times));
    }
    let launches = (0..count as u64).map(async |number| {
        // Seven is prime to the count of kinds, which it shuffles.
        let (kind, base, vms) = kinds[number as usize * 7 % kinds.len()];
        let guest = |vm| Arc::new(Mutex::new(Guest::new(seed ^ (number << 16 | vm), base)));
        let flock = Flock { name: format!("f{number:04}"), guests: (0..vms).map(guest).collect() };
        let request = json!({ "snapshot": "base", "as": flock.name, "disks_only": true });
        east.change::<Value>(&format!("/v1/flocks/original{kind}/launch"), &request).await?;
        flock.boot(east).await.map(|_| flock)
    });
    stream::iter(launches).buffer_unordered(LAUNCHES_AT_ONCE).try_collect().await
}

async fn import_original(lab: &Lab, name: &str, base: u64, vms: u64) -> anyhow::Result<()> {
    let [image, file] = ["raw", "toml"].map(|kind| lab.dir().join(name).with_extension(kind));
    let mut raw = File::create(&image)?;
    raw.write_all(&base_image(base))?;
    raw.set_len(DISK_BYTES)?;
    let vm =
        |vm| json!({ "name": format!("vm{vm:03}"), "disks": [{ "name": "root", "image": image }] });
    let flock = json!({ "name": name, "vm": Vec::from_iter((0..vms).map(vm)) });
    std::fs::write(&file, toml::to_string(&flock)?)?;
    lab.json(&["import", text(&file), "east", "--snapshot", "base"]).await.map(drop)
}

/// Begins `per_s` flushed writes a second, in the `n`th flock and its `n`th guest with odds `1 / n`.
/// A guest that is busy or off skips its turn. `times` gets how long each write took.
pub async fn keep_writing(
    flocks: Arc<[Flock]>,
    (per_s, seed): (u32, u64),
    times: Arc<parking_lot::Mutex<Vec<f64>>>,
) -> Infallible {
    let (mut rng, mut ticks) =
        (rng(&[seed]), tokio::time::interval(Duration::from_secs(1) / per_s));
    loop {
        ticks.tick().await;
        let Flock { guests, .. } = &flocks[uneven(&mut rng, flocks.len() as u64) as usize];
        let guest = guests[uneven(&mut rng, guests.len() as u64) as usize].clone();
        let (Ok(mut guest), times) = (guest.try_lock_owned(), times.clone()) else { continue };
        tokio::spawn(async move {
            let began = Instant::now();
            if guest.write().await.is_ok() {
                times.lock().push(began.elapsed().as_secs_f64());
            }
        });
    }
}

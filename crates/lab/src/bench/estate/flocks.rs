//! The estate's flocks, of very uneven size, and their guests' uneven writes.

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use api::Client;
use futures::{StreamExt, TryStreamExt, stream};
use nbd::ClientError;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::ground::Ground;
use super::guest::{DISK_BYTES, Guest, base_image};
use super::relay::Place;
use super::{Options, PATIENCE};
use crate::emulator::Side;
use crate::harness::{nbd_uris, text};
use crate::synthetic::{rng, uneven};

/// Of each 20 flocks, how many have what multiple of the mean size.
const SIZES: [(usize, f64); 5] = [(6, 0.05), (6, 0.25), (5, 1.0), (2, 3.4), (1, 6.4)];
const LAUNCHES_AT_ONCE: usize = 16;
const BOOTS_AT_ONCE: usize = 16;
const CHECKS_AT_ONCE: usize = 4;
const REDIAL_TIME_MAX: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Flock {
    pub name: String,
    /// It is of the tenth that `--urgent-every` puts first.
    pub is_urgent: bool,
    pub booted: parking_lot::Mutex<Instant>,
    guests: Vec<Arc<Mutex<Guest>>>,
}

/// How long the guests' writes took.
#[derive(Default)]
pub struct WriteTimes {
    pub each: Vec<Duration>,
    /// With the time to open the disk.
    pub slowest: Duration,
}

impl Flock {
    pub async fn post(&self, site: &Client, action: &str, body: Value) -> anyhow::Result<Value> {
        Ok(site.change(&format!("/v1/flocks/{}/{action}", self.name), &body).await?)
    }

    pub async fn show(&self, site: &Client) -> anyhow::Result<Value> {
        Ok(site.get(&format!("/v1/flocks/{}", self.name)).await?)
    }

    /// Waits until the site serves every disk, and returns where.
    pub async fn served(&self, ground: &Ground, site: Side) -> anyhow::Result<Vec<Place>> {
        let began = Instant::now();
        loop {
            let view = self.show(ground.site(site)).await?;
            let vms = view["vms"].as_array().context("no VMs")?;
            if vms.iter().all(|vm| vm["state"] == "serving") {
                let places = vms.iter().zip(nbd_uris(&view)?).map(|(vm, uri)| {
                    Ok(Place { uri, relay: ground.relay(vm["host"].as_str().context("no host")?)? })
                });
                return places.collect();
            }
            ensure!(began.elapsed() < PATIENCE, "{} is not served: {view}", self.name);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Returns when the oldest write was flushed that a disk lacks, if any.
    pub async fn boot(&self, places: Vec<Place>) -> anyhow::Result<Option<Instant>> {
        ensure!(places.len() == self.guests.len(), "{} has {} disks", self.name, places.len());
        let boots = self.guests.iter().cloned().zip(places);
        let boots = boots.map(async |(guest, place)| tokio::spawn(boot(guest, place)).await?);
        let lost: Vec<_> =
            stream::iter(boots).buffer_unordered(BOOTS_AT_ONCE).try_collect().await?;
        *self.booted.lock() = Instant::now();
        Ok(lost.into_iter().flatten().min())
    }

    /// Reads back all that the guests have written, and returns its bytes.
    pub async fn check(&self) -> anyhow::Result<u64> {
        let checks = self.guests.iter().map(async |it| tokio::spawn(check(it.clone())).await?);
        let checks = stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE);
        checks.try_fold(0, async |sum, bytes| Ok(sum + bytes)).await
    }
}

async fn boot(guest: Arc<Mutex<Guest>>, place: Place) -> anyhow::Result<Option<Instant>> {
    let (mut guest, began) = (guest.lock().await, Instant::now());
    while let Err(error) = guest.boot(place.clone()).await {
        await_redial(error, began).await?;
    }
    Ok(guest.lost.take())
}

async fn check(guest: Arc<Mutex<Guest>>) -> anyhow::Result<u64> {
    let (guest, began) = (guest.lock().await, Instant::now());
    loop {
        match guest.check().await {
            Err(error) => await_redial(error, began).await?,
            checked => return checked,
        }
    }
}

/// Gives `error` back unless only the connection failed, as when the host is away or this machine
/// is out of ports.
async fn await_redial(error: anyhow::Error, began: Instant) -> anyhow::Result<()> {
    let cause = error.downcast_ref();
    let is_away = matches!(cause, Some(ClientError::Connect { .. } | ClientError::Lost(_)));
    if !is_away || began.elapsed() > REDIAL_TIME_MAX {
        return Err(error);
    }
    tokio::time::sleep(LOOK_EVERY).await;
    Ok(())
}

/// Launches and boots the flocks at east.
pub async fn launch(ground: &Ground, options: &Options) -> anyhow::Result<Vec<Flock>> {
    let (east, &Options { flocks: count, vms, seed, body, .. }) =
        (ground.site(Side::East), options);
    let mut kinds = Vec::new();
    for (kind, (times, multiple)) in (0..).zip(SIZES) {
        let (base, vms) = (!(seed ^ kind), (vms as f64 * multiple).round().max(1.0) as u64);
        import_original(ground, &format!("original{kind}"), base, vms).await?;
        kinds.extend(std::iter::repeat_n((kind, base, vms), times));
    }
    let launches = (0..count as u64).map(async |number| {
        // Seven is prime to the count of kinds, which it shuffles.
        let (kind, base, vms) = kinds[number as usize * 7 % kinds.len()];
        let guest = |vm| Arc::new(Mutex::new(Guest::new(seed ^ (number << 16 | vm), base, body)));
        let flock = Flock {
            name: format!("f{number:04}"),
            // Over each 200 flocks, a tenth of every kind.
            is_urgent: (number + number / kinds.len() as u64).is_multiple_of(10),
            booted: Instant::now().into(),
            guests: (0..vms).map(guest).collect(),
        };
        let request = json!({ "snapshot": "base", "as": flock.name, "disks_only": true });
        east.change::<Value>(&format!("/v1/flocks/original{kind}/launch"), &request).await?;
        flock.boot(flock.served(ground, Side::East).await?).await.map(|_| flock)
    });
    let launches = stream::iter(launches).buffer_unordered(LAUNCHES_AT_ONCE);
    let mut flocks: Vec<Flock> = launches.try_collect().await?;
    flocks.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(flocks)
}

async fn import_original(ground: &Ground, name: &str, base: u64, vms: u64) -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let [image, file] = ["raw", "toml"].map(|kind| dir.path().join(name).with_extension(kind));
    let mut raw = File::create(&image)?;
    raw.write_all(&base_image(base))?;
    raw.set_len(DISK_BYTES)?;
    let vm =
        |vm| json!({ "name": format!("vm{vm:03}"), "disks": [{ "name": "root", "image": image }] });
    let flock = json!({ "name": name, "vm": Vec::from_iter((0..vms).map(vm)) });
    std::fs::write(&file, toml::to_string(&flock)?)?;
    ground.cli.json(&["import", text(&file), "east", "--snapshot", "base"]).await.map(drop)
}

/// Begins `per_s` flushed writes a second, in the `n`th flock and its `n`th guest with odds `1 / n`.
/// A guest that is busy or off skips its turn.
pub async fn keep_writing(
    flocks: Arc<[Flock]>,
    (per_s, seed): (u32, u64),
    times: Arc<parking_lot::Mutex<WriteTimes>>,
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
            if let Ok(took) = guest.write().await {
                let mut times = times.lock();
                times.each.push(took);
                times.slowest = times.slowest.max(began.elapsed());
            }
        });
    }
}

//! Snapshots and repeat moves of old flocks that are being written, on a local cluster of any build.
//! `bench/busy.sh` has the usual settings.

mod counts;
mod disk;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use clap::Parser;
use flock::{Description, Image, Vm};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use host::{DiskSpec, VmSpec};
use image::{Begun, Import, Upload};
use lab::harness::{Lab, nbd_uris, text};
use nbd::Client;
use serde_json::Value;
use tokio::net::UnixListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::counts::Counts;
use self::disk::{BLOCK, Base, Model};

const BOOT_READS: u64 = 20;

#[derive(Parser)]
struct Options {
    binary: PathBuf,
    #[arg(long, default_value_t = 1)]
    flocks: u64,
    #[arg(long, default_value_t = 40)]
    vms: u64,
    #[arg(long, default_value = "1GiB")]
    size: ByteSize,
    /// How many nights of 3% the disks have had, in writes of two blocks
    #[arg(long, default_value_t = 0)]
    age: u64,
    /// The share of each disk that is written at once, after the last copy
    #[arg(long, default_value_t = 0.0)]
    change: f64,
    /// The blocks in each of those writes
    #[arg(long, default_value_t = 1)]
    run: u64,
    /// Each guest's writes a second, from then until its move stops it
    #[arg(long, default_value_t = 0.0)]
    rate: f64,
    /// How many snapshots are timed before the moves
    #[arg(long, default_value_t = 0)]
    snapshots: u64,
    /// Seconds of writing before each snapshot, and before the moves
    #[arg(long, default_value_t = 0)]
    gap: u64,
    /// First time a snapshot and a move of one more flock, which is not written
    #[arg(long)]
    idle: bool,
    /// Make no move, and check the disks where they are
    #[arg(long)]
    stay: bool,
    /// Beyond this much in all, only the written blocks and their neighbours are checked
    #[arg(long, default_value = "256GiB")]
    checked: ByteSize,
    /// Say when the moves begin and end, for a profiler, and list what every counter rose by
    #[arg(long)]
    verbose: bool,
}

struct Flock {
    name: String,
    disks: Vec<(Model, String)>,
}

impl Flock {
    /// Runs a task for each disk, over a connection of its own.
    async fn each<F>(&mut self, work: impl Fn(Model, Client) -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<Model>> + Send + 'static,
    {
        let mut tasks = Vec::new();
        for (model, uri) in &self.disks {
            tasks.push(tokio::spawn(work(model.clone(), Client::connect(uri).await?)));
        }
        for ((model, _), task) in self.disks.iter_mut().zip(tasks) {
            *model = task.await??;
        }
        Ok(())
    }

    async fn change(&mut self, share: f64, run: u64) -> anyhow::Result<()> {
        self.each(
            |mut model, disk| async move { model.change(&disk, share, run).await.map(|()| model) },
        )
        .await
    }

    async fn boot(&mut self, launched: &Value, boot: u64) -> anyhow::Result<()> {
        self.disks.iter_mut().zip(nbd_uris(launched)?).for_each(|(disk, uri)| disk.1 = uri);
        let boots = self.disks.iter().map(async |(model, uri)| {
            let disk = Client::connect(uri).await?;
            for blocks in model.boot_reads(BOOT_READS, boot) {
                model.check(&disk, blocks).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(boots).await.map(drop)
    }

    async fn keep_writing(&mut self, rate: f64, stop: &CancellationToken) -> anyhow::Result<()> {
        let write = |mut model: Model, disk| {
            let stop = stop.clone();
            async move {
                if rate > 0.0 {
                    stop.run_until_cancelled(model.keep_writing(&disk, rate)).await;
                }
                Ok(model)
            }
        };
        self.each(write).await
    }

    fn at(&self, site: &str) -> String {
        format!("{site}:{}", self.name)
    }
}

/// A flock of this age, which west holds too.
async fn original(lab: &Lab, options: &Options) -> anyhow::Result<Flock> {
    let socket = lab.dir().join("base");
    let (listener, base) = (UnixListener::bind(&socket)?, Base(options.size.0));
    let mut server = JoinSet::new();
    server.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move { nbd::serve(stream, &base).await });
        }
    });
    // One upload serves for every VM.
    let client = api::Config::load(Some(&lab.plan().config()))?.client("east")?;
    let Begun::Open(import) = Import::begin(&client, &"base".parse()?, &Default::default()).await?
    else {
        bail!("the import was done before it began")
    };
    let source = image::open(
        lab.dir(),
        &format!("nbd+unix:///?socket={}", text(&socket)),
        &image::ImageOptions::default(),
    )
    .await?;
    let uploaded = import.upload(Upload { source, disk: None }).await?;
    let vm = |number| {
        let disk = DiskSpec { name: "root".parse()?, size: options.size.0 };
        let spec = VmSpec::new(format!("vm{number}").parse()?, vec![disk]);
        anyhow::Ok(Vm { spec, disks: vec![Image { root: uploaded.root(), profile: None }] })
    };
    let vms = (0..options.vms).map(vm).collect::<Result<_, _>>()?;
    import.commit(Description { vms }, &[uploaded]).await?;

    let uris = nbd_uris(&lab.json(&["launch", "east:base", "--disks-only"]).await?)?;
    let models = (0..options.vms).map(|vm| Model::new(options.size.0, vm));
    let mut flock = Flock { name: "base".into(), disks: models.zip(uris).collect() };
    for _ in 0..options.age {
        flock.change(0.03, 2).await?;
        lab.json(&["snapshot", "east:base"]).await?;
    }
    lab.json(&["stop", "east:base"]).await?;
    lab.json(&["copy", "east:base", "west"]).await?;
    Ok(flock)
}

/// A running clone that has booted, and has been copied to west.
async fn clone(lab: &Lab, original: &Flock, number: u64) -> anyhow::Result<Flock> {
    let mut flock = Flock { name: format!("flock{number}"), disks: original.disks.clone() };
    for (model, _) in &mut flock.disks {
        (model.seed, model.written_blocks) = (model.seed + ((number + 1) << 32), 0);
    }
    let launched = lab.json(&["launch", "east:base", "--as", &flock.name, "--disks-only"]).await?;
    flock.boot(&launched, 1).await?;
    lab.json(&["copy", &flock.at("east"), "west"]).await?;
    Ok(flock)
}

async fn stored_bytes(lab: &Lab) -> anyhow::Result<f64> {
    lab.json(&["status", "east"]).await?["stored_bytes"].as_f64().context("no stored_bytes")
}

async fn time_snapshot(lab: &Lab, flock: &str) -> anyhow::Result<f64> {
    let began = Instant::now();
    lab.json(&["snapshot", flock]).await?;
    Ok(began.elapsed().as_secs_f64())
}

/// Seconds from `began` until a flock is launched and has booted, and of its outage.
async fn move_one(
    lab: &Lab,
    flock: &mut Flock,
    rate: f64,
    go: &CancellationToken,
) -> anyhow::Result<[f64; 3]> {
    let (left, from) = (CancellationToken::new(), flock.at("east"));
    let moving = async {
        go.cancelled().await;
        let (began, _stop) = (Instant::now(), left.drop_guard_ref());
        let reply = lab.json(&["move", &from, "west", "--disks-only", "--force"]).await?;
        Ok((reply, began, began.elapsed().as_secs_f64()))
    };
    let ((reply, began, launched), ()) = tokio::try_join!(moving, flock.keep_writing(rate, &left))?;
    flock.boot(&reply, 2).await?;
    let running = began.elapsed().as_secs_f64();
    let job = lab.json(&["job", "wait", reply["job"].as_str().context("no job")?]).await?;
    Ok([launched, running, job["downtime_s"].as_f64().context("no downtime")? + running - launched])
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = &Options::parse();
    let lab = &Lab::up(&options.binary, &["--nodes", "6", "--hosts", "4"]).await?;
    let original = &original(lab, options).await?;
    let clones = stream::iter(0..options.flocks).map(|number| clone(lab, original, number));
    let mut flocks: Vec<_> = clones.buffered(8).try_collect().await?;
    if options.idle {
        let (mut idle, now) =
            (clone(lab, original, options.flocks).await?, CancellationToken::new());
        let snapshot = time_snapshot(lab, &idle.at("east")).await?;
        now.cancel();
        let [launch, ..] = move_one(lab, &mut idle, 0.0, &now).await?;
        print!("idle: snapshot {snapshot:.2}, launch {launch:.2} s; ");
    }
    let names = Vec::from_iter(flocks.iter().map(|flock| flock.at("east")));

    let (stored_before, morning) = (stored_bytes(lab).await?, Counts::read(lab).await?);
    let changes = flocks.iter_mut().map(|flock| flock.change(options.change, options.run));
    stream::iter(changes).buffer_unordered(8).try_collect::<()>().await?;
    let (go, gap) = (&CancellationToken::new(), Duration::from_secs(options.gap));
    let evening = async {
        let mut snapshots = Vec::new();
        for _ in 0..options.snapshots {
            tokio::time::sleep(gap).await;
            snapshots.push(time_snapshot(lab, &names[0]).await?);
        }
        tokio::time::sleep(gap).await;
        if options.verbose {
            eprintln!("moving");
        }
        let before = (snapshots, lab.link_bytes().await?, Counts::read(lab).await?, Instant::now());
        go.cancel();
        Ok(before)
    };
    let moves = try_join_all(flocks.iter_mut().map(async |flock| match options.stay {
        true => flock.keep_writing(options.rate, go).await.map(|()| [0.0; 3]),
        false => move_one(lab, flock, options.rate, go).await,
    }));
    let ((snapshots, link_before, dusk, began), moved) = tokio::try_join!(evening, moves)?;
    let (seconds, night) = (began.elapsed().as_secs_f64(), Counts::read(lab).await?.since(&dusk));
    let day = dusk.since(&morning);
    if options.verbose {
        eprintln!("moved");
        for (part, counts) in [("day", &day), ("night", &night)] {
            counts.0.iter().for_each(|(name, rise)| eprintln!("{part} {name} {rise:.1}"));
        }
    }
    let link_bytes = (lab.link_bytes().await? - link_before) as f64;
    let stored = stored_bytes(lab).await? - stored_before;

    lab.cut().await?;
    let whole = options.flocks * options.vms * options.size.0 <= options.checked.0;
    for flock in &mut flocks {
        flock
            .each(|model, disk| async move { model.check_all(&disk, whole).await.map(|()| model) })
            .await?;
    }
    let models = flocks.iter().flat_map(|flock| &flock.disks);
    let written = (models.map(|(model, _)| model.written_blocks).sum::<u64>() * BLOCK) as f64;
    let worst = |column: usize| moved.iter().map(|row| row[column]).fold(0.0, f64::max);
    println!(
        "snapshots {snapshots:.2?} s; worst launch {:.2}, running {:.2}, outage {:.2}, complete {seconds:.2} s; \
         {:.0} flocks an hour; processor {:.0} s writing, {:.1} s moving; \
         the moves made {:.0} reads of {:.0} MB and {:.0} calls; written {:.0} MB; \
         over its compressed size: stored {:.2}, link {:.3}; checked {}",
        worst(0),
        worst(1),
        worst(2),
        options.flocks as f64 * 3600.0 / seconds,
        day.of("processor_seconds"),
        night.of("processor_seconds"),
        night.of("site_served_chunks_total"),
        night.of("site_served_bytes_total") / 1e6,
        night.of("rpc_requests_total"),
        written / 1e6,
        stored / 3.0 / (written / 2.0),
        link_bytes / (written / 2.0),
        if whole { "every byte" } else { "around every write" },
    );
    Ok(())
}

//! The `synth` commands: synthetic flocks for sites that span many machines.
//!
//! Every machine works out the same bytes from the same options, so they share no images.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use bytes::Bytes;
use bytesize::ByteSize;
use format::SPAN_BYTES;
use image::{Begun, Import, Upload, Uploaded};
use serde_json::{Value, json};

use crate::synthetic::{Image, Read, World};
use crate::workload::{Flock, writer};

/// Import, boot, write to and check synthetic flocks on real sites. Prints JSON
#[derive(Debug, clap::Args)]
pub struct Synth {
    #[command(flatten)]
    world: WorldOptions,
    /// Which night's bytes the disks hold
    #[arg(long, default_value_t = 1)]
    night: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Clone, clap::Args)]
pub struct WorldOptions {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The data on each VM's disk
    #[arg(long, default_value = "256MB")]
    data: ByteSize,
    /// How many base images there are
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    bases: u64,
    /// The share of a disk that is packages, which other disks hold at other offsets
    #[arg(long, default_value_t = 0.2)]
    packages: f64,
    /// The share of a disk that no other has
    #[arg(long, default_value_t = 0.12)]
    own: f64,
    /// The share of a disk that each night changes
    #[arg(long, default_value_t = 0.03)]
    change: f64,
    /// The reads in each VM's boot
    #[arg(long, default_value_t = 200)]
    boot_reads: usize,
    /// Each step makes the data compress about twice as well, so that a larger flock fits
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=5))]
    squeeze: u8,
}

impl WorldOptions {
    pub fn world(&self) -> World {
        let Self { seed, data, bases, packages, own, change, boot_reads, squeeze } = *self;
        World { seed, data_bytes: data.0, bases, packages, own, change, boot_reads, squeeze }
    }
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Import a flock, or upload one part of it
    Import {
        site: String,
        /// `bases`, or `flock` and a number
        flock: String,
        #[arg(long, default_value_t = 20)]
        vms: u64,
        /// Upload only the VMs whose number leaves this remainder, and print their receipts
        #[arg(long, requires = "parts", conflicts_with = "receipts")]
        part: Option<usize>,
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
        parts: Option<u64>,
        /// Commit the parts, given a file of all that they printed
        #[arg(long)]
        receipts: Option<PathBuf>,
    },
    /// Replay a boot as dependent reads, and check each
    Boot {
        #[command(flatten)]
        disk: Disk,
        #[command(flatten)]
        boot: BootOptions,
        /// Also time the same boot from a plain file in this folder
        #[arg(long, value_name = "DIR")]
        local: Option<PathBuf>,
    },
    /// Write what changed since the night before
    Write(Disk),
    /// Write single blocks all over a disk until it refuses, sparing those that a boot reads
    Scatter {
        #[command(flatten)]
        disk: Disk,
        #[command(flatten)]
        boot: BootOptions,
        /// Writes a second
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        rate: u32,
        /// Write nothing, and count how many of those writes the disk holds
        #[arg(long)]
        count: bool,
    },
    /// Read and check every byte
    Check {
        #[command(flatten)]
        disk: Disk,
        #[command(flatten)]
        share: Share,
    },
    /// Import one slice of every base, as a flock of its own
    ///
    /// Machines that upload clones of a base that the site lacks would each send all of it.
    Bases {
        site: String,
        #[command(flatten)]
        share: Share,
    },
}

#[derive(Debug, clap::Args)]
struct BootOptions {
    /// Boot 0 is the usual one. Any other differs from it by a tenth
    #[arg(long, default_value_t = 0)]
    number: u64,
    /// Make the reads of a recorded boot instead, such as those in bench/traces
    #[arg(long, value_name = "FILE", conflicts_with = "number")]
    trace: Option<PathBuf>,
}

impl BootOptions {
    fn reads(&self, image: &Image) -> anyhow::Result<Vec<Read>> {
        let Some(file) = &self.trace else { return Ok(image.boot(self.number)) };
        let parse = || anyhow::Ok(Read::parse_trace(&std::fs::read_to_string(file)?)?);
        let trace = parse().with_context(|| format!("cannot read {}", file.display()))?;
        Ok(image.recorded_boot(&trace))
    }
}

/// One of several equal parts, for work that machines share.
#[derive(Debug, Clone, Copy, clap::Args)]
struct Share {
    /// Which part to take, counted from 0
    #[arg(long, default_value_t = 0)]
    part: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    parts: u64,
}

impl Share {
    /// This part of `0..length`. Parts meet where spans do, so each is cut as the whole would be.
    fn of(self, length: u64) -> Range<u64> {
        let spans = length.div_ceil(SPAN_BYTES);
        let edge = |part| length.min(spans * part / self.parts * SPAN_BYTES);
        edge(self.part)..edge(self.part + 1)
    }
}

/// The arguments that a host gives its start hook.
#[derive(Debug, clap::Args)]
struct Disk {
    /// Ends in the flock's number
    flock: String,
    /// Ends in the VM's number
    vm: String,
    nbd_uri: String,
}

impl Disk {
    fn on(&self, world: World, night: u64) -> anyhow::Result<Flock> {
        let image = world.vm(number(&self.flock)?, number(&self.vm)?, night);
        Ok(Flock { name: self.flock.clone(), images: vec![image.into()] })
    }

    fn uris(&self) -> &[String] {
        std::slice::from_ref(&self.nbd_uri)
    }
}

fn number(name: &str) -> anyhow::Result<u64> {
    let digits = &name[name.trim_end_matches(|c: char| c.is_ascii_digit()).len()..];
    digits.parse().with_context(|| format!("{name:?} does not end in a number"))
}

fn unix_seconds(ago: Duration) -> f64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() - ago).as_secs_f64()
}

impl Synth {
    /// Only the imports need the client's configuration.
    pub async fn run(self, config: anyhow::Result<api::Config>) -> anyhow::Result<()> {
        let (world, night) = (self.world.world(), self.night);
        let started = unix_seconds(Duration::ZERO);
        let mut report = match self.command {
            Command::Import { site, flock, vms, part, parts, receipts } => {
                let flock = match flock.as_str() {
                    "bases" => world.base_flock(),
                    _ => Flock {
                        images: world.flock(number(&flock)?, vms, night).images,
                        name: flock,
                    },
                };
                let import = begin(&config?.client(&site)?, &flock).await?;
                match (part.zip(parts), receipts) {
                    (Some((part, parts)), _) => {
                        json!({ "receipts": upload(&import, &flock, part, parts as usize).await? })
                    }
                    (None, Some(file)) => commit(&import, &flock, read_receipts(&file)?).await?,
                    _ => commit(&import, &flock, upload(&import, &flock, 0, 1).await?).await?,
                }
            }
            Command::Boot { disk, boot: options, local } => {
                let flock = disk.on(world, night)?;
                let reads = options.reads(&flock.images[0])?;
                let (boot, replayed) = flock.boot_at_once(|_| reads.clone(), disk.uris()).await?;
                let local = local.map(|dir| boot.replay_locally(&dir)).transpose()?;
                // The reads that the usual boot does not make, by their place in `latencies_us`.
                let unusual = options.trace.is_none().then(|| {
                    let usual = flock.images[0].boot(0);
                    Vec::from_iter((0..reads.len()).filter(|at| !usual.contains(&reads[*at])))
                });
                json!({
                    "flock": disk.flock,
                    "vm": disk.vm,
                    "running_at": unix_seconds(replayed.ended.elapsed()),
                    "local_boot_s": local.map(|time| time.as_secs_f64()),
                    "latencies_us": Vec::from_iter(replayed.latencies.iter().map(Duration::as_micros)),
                    "unusual": unusual,
                })
            }
            Command::Scatter { disk, boot, rate, count } => {
                let image = &disk.on(world, night)?.images[0];
                let writes = image.scattered_writes(&boot.reads(image)?);
                let client = nbd::Client::connect(&disk.nbd_uri).await?;
                let writes = if count {
                    writer::count_kept(&client, writes).await?
                } else {
                    writer::write_until_refused(&client, writes, rate).await
                };
                client.disconnect().await;
                json!({ "flock": disk.flock, "vm": disk.vm, "writes": writes })
            }
            Command::Write(disk) => {
                let earlier = disk.on(world, night.saturating_sub(1))?;
                disk.on(world, night)?.write_changes(&earlier, disk.uris()).await?;
                json!({ "flock": disk.flock, "vm": disk.vm })
            }
            Command::Check { disk, share } => {
                let flock = disk.on(world, night)?;
                // Data and free space are shared out apart, since zeros take no time.
                let (data, size) = (flock.images[0].data_bytes(), flock.images[0].size());
                let (used, free) = (share.of(data), share.of(size - data));
                let mut bytes = 0;
                for range in [used, data + free.start..data + free.end] {
                    flock.check_range(disk.uris(), |_| range.clone()).await?;
                    bytes += range.end - range.start;
                }
                json!({ "flock": disk.flock, "vm": disk.vm, "checked_bytes": bytes })
            }
            Command::Bases { site, share } => {
                let name = format!("bases{}-{}", world.seed, share.part);
                let flock = Flock { name, ..world.base_flock() };
                let import = begin(&config?.client(&site)?, &flock).await?;
                let slices = flock.images.iter().map(|image| Slice {
                    image: image.clone(),
                    data: share.of(image.data_bytes()),
                });
                let uploaded = import.upload_all(slices.map(Slice::upload).collect()).await?;
                commit(&import, &flock, uploaded.into_iter().enumerate().collect()).await?
            }
        };
        report["started_at"] = started.into();
        report["ended_at"] = unix_seconds(Duration::ZERO).into();
        println!("{report}");
        Ok(())
    }
}

/// Receipts by VM number.
type Receipts = Vec<(usize, Uploaded)>;

/// The request id makes every machine's call join one import.
async fn begin(client: &api::Client, flock: &Flock) -> anyhow::Result<Import> {
    let client = client
        .clone()
        .with_all_nodes()
        .await?
        .with_request_id(Some(format!("synth-{}", flock.name)));
    match Import::begin(&client, &flock.name.parse()?, &Default::default()).await? {
        Begun::Open(import) => Ok(import),
        Begun::Done(_) => bail!("{} has been imported already; choose another name", flock.name),
    }
}

async fn upload(
    import: &Import,
    flock: &Flock,
    part: usize,
    parts: usize,
) -> anyhow::Result<Receipts> {
    let vms = (part..flock.images.len()).step_by(parts);
    let whole = |image: &Arc<Image>| Slice { image: image.clone(), data: 0..image.data_bytes() };
    let uploads = vms.clone().map(|vm| whole(&flock.images[vm]).upload()).collect();
    Ok(vms.zip(import.upload_all(uploads).await?).collect())
}

fn read_receipts(file: &Path) -> anyhow::Result<Receipts> {
    let text = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let mut receipts = Receipts::new();
    for part in serde_json::Deserializer::from_slice(&text).into_iter::<Value>() {
        receipts.extend(serde_json::from_value::<Receipts>(part?["receipts"].take())?);
    }
    Ok(receipts)
}

async fn commit(import: &Import, flock: &Flock, receipts: Receipts) -> anyhow::Result<Value> {
    let disks = (0..flock.images.len()).map(|vm| {
        let found = receipts.iter().find(|(number, _)| *number == vm);
        found.map(|(_, disk)| *disk).with_context(|| format!("no part has uploaded vm{vm}"))
    });
    commit_vms(import, &disks.collect::<anyhow::Result<Vec<_>>>()?).await
}

/// Commits the VMs `vm0`, `vm1` and so on, each with one of these as its disk `root`.
pub(crate) async fn commit_vms(import: &Import, uploaded: &[Uploaded]) -> anyhow::Result<Value> {
    let mut vms = Vec::new();
    for (vm, disk) in uploaded.iter().enumerate() {
        let root = host::DiskSpec { name: "root".parse()?, size: disk.size };
        let spec = host::VmSpec::new(format!("vm{vm}").parse()?, vec![root]);
        let disks = vec![flock::Image { root: disk.root(), profile: None }];
        vms.push(flock::Vm { spec, disks });
    }
    Ok(json!(import.commit(flock::Description { vms }, uploaded).await?))
}

/// An image with holes outside `data`, whose edges are those of spans or of the image's data.
struct Slice {
    image: Arc<Image>,
    data: Range<u64>,
}

impl Slice {
    fn upload(self) -> Upload {
        Upload { source: Arc::new(self), disk: None }
    }
}

impl image::Source for Slice {
    fn name(&self) -> String {
        "a synthetic image".into()
    }

    fn size(&self) -> u64 {
        self.image.size()
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        Ok(Some(offset.max(self.data.start)..self.data.end).filter(|data| !data.is_empty()))
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.image.read(range).into())
    }
}

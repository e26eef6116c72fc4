//! Fills one store's index to the given sizes, and measures it at each.
//!
//! `cargo run --release -p flockshift-store --example density -- DIR 3 30 300`
//!
//! Chunks are one byte long and old packs are turned into holes, so that the disk goes to the index.
//! Each fill and each measurement is its own process, which ends without closing the store.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use format::{Fingerprint, Packed};
use rustix::fs::{Advice, FallocateFlags};
use store::{Options, Store};

const BATCH: u64 = 2048;
/// One entry in this many is left unmarked, and so swept.
const GARBAGE_EVERY: u64 = 32;
/// One entry in this many is a page, as with 32 KiB chunks.
const PAGE_EVERY: u64 = 128;
const RANGES: u64 = 4096;

#[derive(Parser)]
struct Args {
    /// An empty folder, with 80 bytes of room per entry.
    dir: PathBuf,
    /// Ascending sizes, in millions of entries.
    #[arg(required = true)]
    millions: Vec<u64>,
    #[arg(long, default_value_t = 8)]
    threads: u64,
    /// Run one step, from the first size to the second, in this process.
    #[arg(long, hide = true)]
    step: Option<String>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(step) = &args.step {
        let numbers = args.millions[0] * 1_000_000..args.millions[1] * 1_000_000;
        let options = Options { scrub_delay: Duration::from_secs(1 << 20), ..Options::default() };
        let started = Instant::now();
        let store = Store::open(&args.dir, options)?;
        if step == "fill" {
            fill(&args, &store, numbers)?;
        } else {
            println!("  restart: {:.2?}, {}", started.elapsed(), memory()?);
            look_up(&args, &store, numbers.end)?;
            collect(&store, numbers)?;
        }
        std::process::exit(0);
    }
    let mut from = 0;
    for &to in &args.millions {
        println!("{to} million entries");
        for step in ["fill", "measure"] {
            let mut child = Command::new(std::env::current_exe()?);
            child.arg(&args.dir).args([from.to_string(), to.to_string()]);
            child.args(["--step", step, "--threads", &args.threads.to_string()]);
            ensure!(child.status()?.success(), "the {step} step failed");
        }
        from = to;
    }
    Ok(())
}

/// A hash of the number, whose leading bits are set so that each range's numbers can be listed.
fn id(number: u64) -> Fingerprint {
    let mut bytes = *Fingerprint::of_data(&number.to_le_bytes()).as_bytes();
    let range = (number / PAGE_EVERY % RANGES) as u16;
    let leading = range << 4 | u16::from(bytes[1] & 15);
    bytes[..2].copy_from_slice(&leading.to_be_bytes());
    bytes[31] |= u8::from(number % PAGE_EVERY == 1);
    Fingerprint::from_bytes(bytes)
}

fn memory() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    let mib = |field| {
        let kib = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        kib.and_then(|kib| kib.trim().parse::<u64>().ok()).unwrap_or(0) / 1024
    };
    Ok(format!("RSS {} MiB, peak {} MiB", mib("VmRSS:"), mib("VmHWM:")))
}

/// Runs `work` on batches of `numbers`, and returns the numbers done per second.
fn rate(
    threads: u64,
    numbers: Range<u64>,
    work: impl Fn(Range<u64>) -> Result<()> + Sync,
) -> Result<u64> {
    let (next, started) = (AtomicU64::new(numbers.start), Instant::now());
    let worker = || {
        let starts = std::iter::repeat_with(|| next.fetch_add(BATCH, Relaxed));
        let mut starts = starts.take_while(|&start| start < numbers.end);
        starts.try_for_each(|start| work(start..numbers.end.min(start + BATCH)))
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    })?;
    Ok(((numbers.end - numbers.start) as f64 / started.elapsed().as_secs_f64()) as u64)
}

/// Adds nine tenths range by range, as a node that is catching up does, and the rest in no order.
fn fill(args: &Args, store: &Store, numbers: Range<u64>) -> Result<()> {
    let (started, tenth) = (Instant::now(), (numbers.end - numbers.start) / 10);
    let (ordered, rest) = (numbers.start..numbers.end - tenth, numbers.end - tenth);
    let body = Packed::from_bytes(vec![0].into());
    let put = |ids: Vec<Fingerprint>| {
        store.put(&ids.into_iter().map(|id| (id, body.clone())).collect::<Vec<_>>(), 0)?;
        hollow_old_packs(&args.dir)
    };
    rate(args.threads.min(3), 0..RANGES * BATCH, |batch| {
        let groups = (batch.start / BATCH..=ordered.end / PAGE_EVERY).step_by(RANGES as usize);
        let all = groups.flat_map(|group| group * PAGE_EVERY..(group + 1) * PAGE_EVERY);
        let mut ids: Vec<_> = all.filter(|number| ordered.contains(number)).map(id).collect();
        ids.sort_unstable();
        put(ids)
    })?;
    println!("  inserts in order: {:.0}/s", (9 * tenth) as f64 / started.elapsed().as_secs_f64());
    // A stride that is coprime to the count visits every number once, far from the one before.
    let shuffled = |batch: Range<u64>| batch.map(|n| id(rest + n * 1_000_003 % tenth)).collect();
    let random = rate(args.threads, 0..tenth, |batch| put(shuffled(batch)))?;
    let usage = store.usage();
    ensure!(usage.chunks + numbers.start / GARBAGE_EVERY == numbers.end, "wrong count: {usage:?}");
    println!("  inserts in no order: {random}/s, {}", memory()?);
    println!("  index: {:.1} bytes per entry", usage.index_bytes as f64 / usage.chunks as f64);
    Ok(())
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(dir)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// The two newest packs stay whole, because a restart replays them.
fn hollow_old_packs(dir: &Path) -> Result<()> {
    let packs = files(&dir.join("packs"))?.into_iter().rev().skip(2).take(2);
    for file in packs.filter_map(|path| File::options().write(true).open(path).ok()) {
        rustix::fs::fallocate(
            file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            0,
            1 << 32,
        )?;
    }
    Ok(())
}

fn look_up(args: &Args, store: &Store, entries: u64) -> Result<()> {
    // Odd numbers are never garbage.
    let held = || id(rand::random_range(0..entries) | 1);
    let absent = || id(rand::random_range(entries..u64::MAX));
    let measure = |threads, count, pick: &(dyn Fn() -> Fingerprint + Sync), floor, expected| {
        rate(threads, 0..count, |batch| {
            let answers = store.have(&batch.map(|_| pick()).collect::<Vec<_>>(), floor)?;
            ensure!(answers.iter().all(|&answer| answer == expected), "a wrong answer");
            Ok(())
        })
    };
    let tables = || {
        let paths = files(&args.dir.join("index/tables"))?;
        anyhow::Ok(paths.into_iter().filter_map(|path| File::open(path).ok()))
    };
    let evict = || {
        tables()?
            .try_for_each(|file| anyhow::Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?))
    };
    evict()?;
    let hits = measure(args.threads, 16 * BATCH, &held, 0, true)?;
    evict()?;
    let misses = measure(args.threads, 16 * BATCH, &absent, 0, false)?;
    println!(
        "  from a cold page cache, {} threads: {hits} hits/s, {misses} misses/s",
        args.threads
    );
    tables()?.try_for_each(|mut file| std::io::copy(&mut file, &mut std::io::empty()).map(drop))?;
    for threads in [1, args.threads] {
        let hits = measure(threads, threads * 100 * BATCH, &held, 0, true)?;
        let misses = measure(threads, threads * 100 * BATCH, &absent, 0, false)?;
        println!("  warm, {threads} threads: {hits} hits/s, {misses} misses/s");
    }
    let raises = measure(args.threads, 100 * BATCH, &held, entries, true)?;
    println!("  warm, {} threads: {raises} durable raises/s, {}", args.threads, memory()?);
    Ok(())
}

fn collect(store: &Store, added: Range<u64>) -> Result<()> {
    let cycle = added.end;
    let mut marking = store.marking(cycle, &[])?;
    let mut adding = Duration::ZERO;
    for start in (0..added.end).step_by(BATCH as usize) {
        let live = (start..added.end.min(start + BATCH)).filter(|n| n % GARBAGE_EVERY != 0);
        let (pages, data): (Vec<_>, Vec<_>) = live.map(id).partition(Fingerprint::is_page);
        let data: Vec<_> = data.iter().map(Fingerprint::prefix).collect();
        let started = Instant::now();
        marking.add(&data, &pages)?;
        adding += started.elapsed();
    }
    let started = Instant::now();
    let marked = marking.finish(&[0..=u64::MAX])?;
    ensure!(marked.missing.count == 0, "marked chunks are missing");
    let finishing = started.elapsed();
    marked.reseal(cycle)?;
    let resealing = started.elapsed() - finishing;
    let freed = store.sweep(1, &[cycle])?;
    let sweeping = started.elapsed() - finishing - resealing;
    ensure!(freed.chunks == (added.end - added.start) / GARBAGE_EVERY, "swept {freed:?}");
    println!(
        "  cycle: gather marks {adding:.1?}, save and check them {finishing:.1?}, \
         reseal {resealing:.1?}, sweep {} entries {sweeping:.1?}, {}",
        freed.chunks,
        memory()?
    );
    Ok(())
}

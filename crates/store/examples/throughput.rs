//! Times durable puts and reads of 16 KiB packed chunks, and checks every byte.
//!
//! `cargo run --release -p flockshift-store --example throughput -- DIR`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use format::{Fingerprint, Packed};
use store::{Options, Store};

const CHUNK_BYTES: usize = 16 << 10;

type Call<'a> = dyn Fn(&[(Fingerprint, Packed)]) -> Result<()> + Sync + 'a;

fn chunk(number: u64) -> (Fingerprint, Packed) {
    let name = number.to_le_bytes();
    (Fingerprint::of_data(&name), Packed::from_bytes(name.repeat(CHUNK_BYTES / 8).into()))
}

fn main() -> Result<()> {
    let parent = std::env::args().nth(1).context("name a folder on the disk to be measured")?;
    for (threads, batch, calls) in [(1, 1, 1000), (16, 1, 1000), (1, 64, 500), (8, 64, 100)] {
        let dir = tempfile::tempdir_in(&parent)?;
        let store = Store::open(dir.path(), Options::default())?;
        let time = |what: &str, call: &Call| {
            let caller = |thread: u64| -> Result<Vec<Duration>> {
                let firsts = (thread * calls..(thread + 1) * calls).map(|call| call * batch);
                let batches = firsts.map(|first| Vec::from_iter((first..first + batch).map(chunk)));
                let timed = batches.map(|chunks| (Instant::now(), chunks));
                timed.map(|(began, chunks)| call(&chunks).map(|()| began.elapsed())).collect()
            };
            let began = Instant::now();
            let times = std::thread::scope(|scope| {
                let callers = Vec::from_iter((0..threads).map(|t| scope.spawn(move || caller(t))));
                let joined = callers.into_iter().map(|c| c.join().expect("a caller panicked"));
                joined.collect::<Result<Vec<_>>>()
            });
            let (mut times, took) = (times?.concat(), began.elapsed().as_secs_f64());
            times.sort();
            let megabytes = (threads * calls * batch) as f64 * CHUNK_BYTES as f64 / 1e6;
            let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
            let rate = megabytes / took;
            println!(
                "{what}, {threads} threads x {batch} chunks: {rate:.0} MB/s, median {median:.1?}, p99 {p99:.1?}"
            );
            anyhow::Ok(())
        };
        time("put", &|chunks| Ok(store.put(chunks, 1)?))?;
        time("get", &|chunks| {
            let read = store.get(&Vec::from_iter(chunks.iter().map(|(id, _)| *id)))?;
            ensure!(
                read.iter().map(Option::as_ref).eq(chunks.iter().map(|(_, c)| Some(c))),
                "wrong bytes"
            );
            Ok(())
        })?;
    }
    Ok(())
}

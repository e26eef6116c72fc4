//! What a transfer of many slightly changed disks costs, in convoys and one by one.
//!
//! `cargo run --release --example convoy -- STORAGE_NODES DISKS`. Both sites run in this process, and
//! every block is read back. Each disk gets one new block and one that has changed in a few bytes.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use link::testing::{Options, Pair};
use link::{Link, Progress, Tuning};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ONE_BY_ONE: Tuning = Tuning { convoy_disks: (usize::MAX, 1), ..Tuning::USUAL };

/// Calls to storage nodes, requests for pieces, all calls, and processor milliseconds.
fn counts() -> [f64; 4] {
    let metrics = rpc::metrics::encode();
    let calls = |method: &str| {
        let lines = metrics.lines().filter(|it| it.contains("rpc_answered") && it.contains(method));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    };
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
    let millis = ticks.map(|ticks| ticks.parse::<f64>().unwrap() * 10.0).sum();
    [calls("site.ask"), calls("link.wan.ask"), calls(""), millis]
}

#[tokio::main]
async fn main() {
    let number = |at| std::env::args().nth(at).and_then(|it| it.parse().ok()).expect("two numbers");
    let (storage_nodes, disks): (usize, usize) = (number(1), number(2));
    let Pair { east, west, wire } =
        Pair::with_options(Options { storage_nodes, ..Options::default() }).await;
    let mut herd = common::herd::Herd::new(&east, 0..disks as u64).await;
    common::pull(&west, &west.transfer_from(&east, "first").await, &herd.wanted()).await;
    wire.shape(Duration::from_millis(80), 10e9);
    let ways = [("in convoys", &Tuning::USUAL), ("one by one", &ONE_BY_ONE)];
    for (round, (name, tuning)) in ways.into_iter().cycle().take(6).enumerate() {
        herd.change_all().await;
        let transfer = west.transfer_from(&east, &format!("job{round}")).await;
        let (link, progress) = (Link::tuned(west.site(), tuning), Progress::default());
        let (before, bytes, began) = (counts(), wire.bytes(), Instant::now());
        link.pull(&transfer, &herd.wanted(), tokio::sync::watch::channel(progress).0)
            .await
            .unwrap();
        let (took, after, bytes) =
            (began.elapsed(), counts(), (wire.bytes() - bytes) / disks as u64);
        let [storage, pieces, all, ms] =
            std::array::from_fn(|at| (after[at] - before[at]) / disks as f64);
        println!(
            "{name}: {took:.2?}; for each disk {storage:.2} calls to storage, {pieces:.2} pieces, \
             {all:.2} calls in all, {ms:.2} ms, {bytes} link bytes"
        );
        herd.assert_at(&west, 1).await;
    }
}

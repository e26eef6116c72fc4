//! How much five voters can take, and what they do with three times that:
//! `busy RECORDS THREADS [peak] [flood] [large] [watch] [restart]`.
//!
//! The voters share THREADS threads. Sixteen hosts have threads of their own.

mod flood;
mod site;

use std::time::{Duration, Instant};

use catalog::testing::Cluster;
use futures::future::join_all;
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

use self::site::{Count, Site, key};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const VOTERS: usize = 5;
const SPELL: Duration = Duration::from_secs(4);

fn runtime(name: &str, threads: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).thread_keep_alive(Duration::from_secs(3600));
    builder.worker_threads(threads).enable_all().build().unwrap()
}

/// The processor time of the voters' threads so far.
fn voters_time() -> Duration {
    let each = std::fs::read_dir("/proc/self/task").unwrap().filter_map(|task| {
        let read = |name| std::fs::read_to_string(task.as_ref().ok()?.path().join(name)).ok();
        read("comm").filter(|name| name.trim() == "voters")?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    });
    each.sum()
}

/// Has each of the `callers` repeat `work` for a while. Returns how many were done a second.
async fn repeat<F>(
    what: &str,
    callers: usize,
    work: impl Fn(usize) -> F + Copy + Send + 'static,
) -> f64
where
    F: Future<Output = bool> + Send,
{
    let (until, before) = (Instant::now() + SPELL, voters_time());
    let caller = |number| {
        tokio::spawn(async move {
            let mut done = 0;
            while Instant::now() < until {
                done += u32::from(work(number).await && Instant::now() < until);
            }
            done
        })
    };
    let done: u32 = join_all((0..callers).map(caller)).await.into_iter().map(Result::unwrap).sum();
    let (rate, each) = (f64::from(done) / SPELL.as_secs_f64(), (voters_time() - before) / done);
    println!("{what}: {rate:.0} a second, {each:.0?} of the voters' time each");
    rate
}

async fn watch(site: &'static Site) {
    const WATCHERS: usize = 30_000;
    let wait = |at| {
        let gone = async move { site.host(at).wait::<Count>(&key(at), |it| it.is_none()).await };
        tokio::spawn(gone)
    };
    let watchers = Vec::from_iter((0..WATCHERS).map(wait));
    sleep(Duration::from_secs(5)).await;
    let before = voters_time();
    sleep(Duration::from_secs(15)).await;
    println!(
        "{WATCHERS} idle watchers: {:.3} cores",
        (voters_time() - before).as_secs_f64() / 15.0
    );
    watchers.iter().for_each(tokio::task::JoinHandle::abort);
}

async fn restart(cluster: &mut Cluster, site: &Site) {
    let (leader, started) = (cluster.leader().await, Instant::now());
    tokio::join!(cluster.stop(leader), async {
        site.host(0).tick().await.unwrap();
        println!("leader killed, until the next write: {:.2?}", started.elapsed());
    });
    let started = Instant::now();
    cluster.restart(leader).await;
    println!("a voter's start: {:.2?}", started.elapsed());
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [records, threads] = [0, 1].map(|at| words[at].parse::<usize>().unwrap());
    let wants = |part: &str| words.len() == 2 || words.iter().any(|word| word == part);
    let log = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(log).init();
    let (voters, hosts) = (runtime("voters", threads), runtime("hosts", 8));
    let mut cluster = voters.block_on(Cluster::start(VOTERS));
    let site: &Site = Box::leak(Box::new(hosts.block_on(Site::fill(&cluster, records))));
    hosts.block_on(async {
        let small = move |caller| site.small(site.host(caller));
        if wants("peak") {
            repeat("one caller's transactions", 1, small).await;
            repeat("reads", 2048, move |caller| site.read(caller)).await;
        }
        let peak = repeat("transactions", 2048, small).await;
        if wants("large") {
            repeat("transactions of 300 records", 64, move |caller| site.large(caller)).await;
        }
        if wants("flood") {
            flood::run(site, peak).await;
        }
        if wants("watch") {
            watch(site).await;
        }
    });
    if wants("restart") {
        voters.block_on(restart(&mut cluster, site));
    }
    hosts.block_on(site.check());
    hosts.shutdown_background();
}

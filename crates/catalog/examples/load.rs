//! Times five voters under a crowd of nodes, all in this process: `load [NODES [STORAGE NODES]]`.

use std::time::{Duration, Instant};

use catalog::testing::Cluster;
use catalog::{Catalog, CatalogError, Node, Record, Role};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Serialize, Deserialize)]
struct Vm {
    launches: u64,
    spec: String,
}

impl Record for Vm {
    const TABLE: &'static str = "vm";
}

/// Reads the records and writes each back with one more launch.
async fn launch(catalog: &Catalog, keys: &[String]) -> u64 {
    let launched = catalog.transact(|tx| async move {
        let mut launches = 0;
        for (key, vm) in keys.iter().zip(tx.get_many::<Vm>(keys).await?) {
            launches = vm.map_or(1, |vm| vm.launches + 1);
            tx.put(key, &Vm { launches, spec: "x".repeat(500) });
        }
        Ok::<_, CatalogError>(launches)
    });
    launched.await.unwrap()
}

async fn time(what: &str, runs: usize, mut work: impl AsyncFnMut(u64)) {
    let mut times = Vec::new();
    for run in 1..=runs as u64 {
        let started = Instant::now();
        work(run).await;
        times.push(started.elapsed());
    }
    times.sort();
    println!("{what}: median {:.1?}, worst {:.1?} of {runs}", times[runs / 2], times[runs - 1]);
}

fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[tokio::main]
async fn main() {
    let count =
        |at, usual| std::env::args().nth(at).map_or(usual, |it| it.parse::<usize>().unwrap());
    let (nodes, stores, home) = (count(1, 500), count(2, 300), tempfile::tempdir().unwrap());
    let log = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(log).init();
    let mut cluster = Cluster::start(5).await;
    let catalog = &cluster.catalog();
    let mut members = catalog.members();

    let started = Instant::now();
    let join = async |host: usize| {
        let (endpoint, router, peer) = cluster.listen(&format!("host{host}")).await;
        let catalog = Catalog::connect(endpoint, cluster.seeds());
        let roles = [Role::Host].into_iter().chain((host < stores).then_some(Role::Storage));
        catalog.put(&peer.name, &Node::new(peer.clone(), roles)).await.unwrap();
        let dir = tempfile::tempdir_in(&home).unwrap().keep();
        catalog.witness(&dir, peer.clone(), &router, CancellationToken::new()).unwrap();
        catalog.heartbeat(peer.name, CancellationToken::new());
        catalog.mirror::<Vm>(&format!("host{host}/")).await
    };
    // The crowd has threads of its own, as it would have machines of its own.
    let crowd =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let mut mirrors =
        tokio::task::block_in_place(|| crowd.block_on(join_all((0..nodes).map(join))));
    members.wait_for(|all| all.up_with_role(Role::Host).count() == nodes).await.unwrap();
    println!("{nodes} nodes joined and up: {:.1?}", started.elapsed());

    tokio::time::sleep(Duration::from_secs(3)).await;
    let before = cpu();
    tokio::time::sleep(Duration::from_secs(15)).await;
    println!("idle, voters and nodes together: {:.3} cores", (cpu() - before).as_secs_f64() / 15.0);

    let one = ["one".to_owned()];
    time("read and write 1 record", 200, async |run| assert_eq!(launch(catalog, &one).await, run))
        .await;
    time("read 1 record", 200, async |_| {
        assert!(catalog.get::<Vm>("one").await.unwrap().is_some())
    })
    .await;
    let flock: Vec<String> =
        (0..300).map(|record| format!("host{}/{record}", record % nodes.min(60))).collect();
    time("read and write 300 records, until 60 hosts' mirrors have them", 100, async |run| {
        assert_eq!(launch(catalog, &flock).await, run);
        for mirror in mirrors.iter_mut().take(60) {
            mirror
                .wait_for(|vms| !vms.is_empty() && vms.values().all(|vm| vm.launches == run))
                .await
                .unwrap();
        }
    })
    .await;

    let started = Instant::now();
    let writer = async |writer: usize| {
        let key = [format!("writer{writer}")];
        for run in 1..=100 {
            assert_eq!(launch(catalog, &key).await, run);
        }
    };
    join_all((0..200).map(writer)).await;
    println!("200 writers: {:.0} transactions/s", 20_000.0 / started.elapsed().as_secs_f64());

    for _ in 0..5 {
        let leader = cluster.leader().await;
        let started = Instant::now();
        tokio::join!(cluster.stop(leader), async {
            launch(catalog, &one).await;
            print!("leader killed: next write after {:.1?}", started.elapsed());
        });
        let wrong = members.wait_for(|all| all.up_with_role(Role::Host).count() < nodes);
        let wrong = tokio::time::timeout(Duration::from_secs(5), wrong).await.is_ok();
        println!(", a live node reported down: {wrong}");
        cluster.restart(leader).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    crowd.shutdown_background();
}

//! Agents in a real site, with NBD clients and real guests.

mod foreign;
mod guests;
mod hooked;
mod hooks;
mod job;
mod records;
mod sockets;

use std::time::{Duration, Instant};

use bytes::Bytes;
use catalog::Txn;
use format::Root;
use host::testing::Cluster;
use host::{Assignment, DiskSpec, Mode, Power, VmSpec, VmState, VmStatus, Want};

use self::job::AsJob;

const DEADLINE: Duration = Duration::from_secs(120);

fn spec(name: &str, size: u64) -> VmSpec {
    VmSpec::new(name.parse().unwrap(), vec![DiskSpec { name: "root".parse().unwrap(), size }])
}

async fn store(cluster: &Cluster, bytes: impl Into<Bytes>) -> Root {
    let hold = cluster.site().open_hold("test", "import").await.unwrap();
    tree::write_blob(&cluster.site().writer(&hold), bytes.into()).await.unwrap()
}

/// Assigns a VM to a node. With a `root`, its disk is first made anew.
async fn assign(
    cluster: &Cluster,
    node: usize,
    spec: VmSpec,
    mode: Mode,
    root: Option<Root>,
) -> Assignment {
    let vm = &Assignment {
        flock: format!("project/{}", "é".repeat(64)),
        launch: rand::random::<u64>().to_string(),
        host: cluster.name(node),
        disks: vec![spec.name.to_string()],
        spec,
        mode,
        arriving: None,
        sockets: Default::default(),
        guest: None,
        revision: 0,
        wave: 0,
        leaders: Default::default(),
        want: Want { power: Power::Wait, ..Want::default() },
        late_for: None,
        power_off: None,
        foreign_disk: None,
        is_arrival: false,
    };
    let record = |tx: Txn| async move {
        if let Some(root) = root {
            disk::create(&tx, &vm.disks[0], root, None, None).await?;
        }
        host::assign(&tx, vm.clone()).await
    };
    cluster.site().catalog().transact(record).await.unwrap()
}

/// The disk of a VM that has been released.
async fn contents(cluster: &Cluster, vm: &Assignment) -> Bytes {
    let read = |tx: Txn| async move { disk::state(&tx, &vm.disks[0]).await };
    let state = cluster.site().catalog().transact(read).await.unwrap().unwrap();
    assert!(state.holder.is_none() && !state.journal_open);
    tree::read_blob(&cluster.site(), state.root).await.unwrap()
}

fn uri(status: &VmStatus) -> &str {
    status.disks[0].nbd_uri.as_ref().unwrap()
}

async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(began.elapsed() < DEADLINE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

async fn reach(cluster: &Cluster, vm: &Assignment, state: VmState) -> VmStatus {
    let look = async || {
        cluster.hosts().status(std::slice::from_ref(vm)).await.pop().filter(|vm| vm.state == state)
    };
    eventually(state.as_str(), look).await
}

//! When a VM keeps its socket, and who gets in by one that is retired.

use host::Config;
use nbd::Client;

use super::foreign::{SIZE, blank, connect};
use super::*;

struct Launch {
    vm: [Assignment; 1],
    status: VmStatus,
}

async fn serve(cluster: &Cluster, vm: Assignment) -> Launch {
    let vm = [vm];
    let status = eventually("a start", async || cluster.hosts().start(&vm).await.ok()).await;
    Launch { vm, status: status[0].clone() }
}

async fn first(cluster: &Cluster) -> Launch {
    serve(cluster, blank(cluster, 0, spec("vm", SIZE)).await).await
}

async fn next(cluster: &Cluster) -> Launch {
    serve(cluster, assign(cluster, 0, spec("vm", SIZE), Mode::DisksOnly, None).await).await
}

async fn force(cluster: &Cluster, launch: &Launch) {
    cluster.hosts().release(&launch.vm).await.unwrap();
}

async fn assert_retired(launch: &Launch) {
    let Err(refusal) = Client::connect(uri(&launch.status)).await else {
        panic!("the socket of an ended launch let a client in")
    };
    assert!(refusal.to_string().contains("`show` gives the present URI"), "{refusal}");
}

#[tokio::test]
async fn any_client_that_was_forced_off_under_a_dead_agent_stays_out() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let old = first(&cluster).await;
    let forgotten = connect(&old.status).await;
    forgotten.write(0, "first".into(), false).await.unwrap();
    cluster.wipe(0).await;
    force(&cluster, &old).await;
    cluster.restart(0).await;
    let new = next(&cluster).await;
    assert_retired(&old).await;
    assert_eq!(connect(&new.status).await.read(0, 5).await.unwrap(), "first");
}

#[tokio::test]
async fn a_client_that_gave_up_on_a_frozen_agent_stays_out() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let old = first(&cluster).await;
    let forgotten = connect(&old.status).await;
    cluster.pause(0).await;
    force(&cluster, &old).await;
    drop(forgotten);
    cluster.resume(0);
    let socket = std::path::Path::new(uri(&old.status).split_once("socket=").unwrap().1);
    eventually("the launch's end", async || (!socket.exists()).then_some(())).await;
    next(&cluster).await;
    assert_retired(&old).await;
}

#[tokio::test]
async fn a_client_that_has_yet_to_return_to_a_new_agent_stays_out() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let old = first(&cluster).await;
    let _forgotten = connect(&old.status).await;
    cluster.stop(0).await;
    cluster.kill_guests(0).await;
    cluster.restart(0).await;
    reach(&cluster, &old.vm[0], VmState::Serving).await;
    force(&cluster, &old).await;
    next(&cluster).await;
    assert_retired(&old).await;
}

#[tokio::test]
async fn a_socket_stays_until_it_is_taken_from_under_a_client() {
    let cluster = Cluster::start(3, Config::default()).await;
    let mut launch = first(&cluster).await;
    let mut retired = Vec::new();
    for _ in 0..3 {
        let socket = uri(&launch.status).to_owned();
        force(&cluster, &launch).await;
        launch = next(&cluster).await;
        assert_eq!(uri(&launch.status), socket);

        drop(connect(&launch.status).await);
        cluster.hosts().shut_down(&launch.vm, DEADLINE).await.unwrap();
        force(&cluster, &launch).await;
        launch = next(&cluster).await;
        assert_eq!(uri(&launch.status), socket);

        // As when a move fails after the shut-down.
        cluster.hosts().shut_down(&launch.vm, DEADLINE).await.unwrap();
        cluster.hosts().start(&launch.vm).await.unwrap();
        let client = connect(&launch.status).await;
        force(&cluster, &launch).await;
        drop(client);
        retired.push(std::mem::replace(&mut launch, next(&cluster).await));
        for old in &retired {
            assert_retired(old).await;
        }
    }
}

#[tokio::test]
async fn a_new_qemu_gets_in_by_no_retired_socket() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let mut launches = vec![first(&cluster).await];
    for _ in 0..2 {
        let last = launches.last().unwrap();
        let _forgotten = connect(&last.status).await;
        force(&cluster, last).await;
        launches.push(next(&cluster).await);
    }
    for (pattern, launch) in (1..).zip(&launches) {
        let mut qemu = tokio::process::Command::new("qemu-io");
        qemu.args(["-f", "raw", "-c", &format!("write -P {pattern} 0 512"), uri(&launch.status)]);
        let output = qemu.output().await.unwrap();
        assert_eq!(output.status.success(), pattern == 3, "{output:?}");
        cluster.stop(0).await;
        cluster.restart(0).await;
        let read = connect(&launches[2].status).await.read(0, 1).await.unwrap()[0];
        assert_eq!(read, if pattern == 3 { 3 } else { 0 });
    }
}

#[tokio::test]
async fn a_restored_catalog_retires_every_socket_once() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Restores(u64);
    impl catalog::Record for Restores {
        const TABLE: &str = "host_restores";
    }

    let cluster = Cluster::start(3, Config::default()).await;
    let (site, old) = (cluster.site(), first(&cluster).await);
    force(&cluster, &old).await;
    let mut backup = site.catalog().backup().await.unwrap();
    host::after_restore(&mut backup).unwrap();
    for (key, restores) in backup.list::<Restores>().unwrap() {
        site.catalog().put(&key, &restores).await.unwrap();
    }
    let new = next(&cluster).await;
    assert_retired(&old).await;
    force(&cluster, &new).await;
    assert_eq!(uri(&next(&cluster).await.status), uri(&new.status));
}

//! When a VM keeps its socket, and who gets in by one that is retired.

use std::process::Stdio;

use host::Config;
use nbd::Client;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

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

/// Stops the launch without force, and says whether the next one has its socket.
async fn stays(cluster: &Cluster, launch: &mut Launch) -> bool {
    cluster.hosts().shut_down(&launch.vm, DEADLINE).await.unwrap();
    force(cluster, launch).await;
    let old = std::mem::replace(launch, next(cluster).await);
    let stays = uri(&old.status) == uri(&launch.status);
    if !stays {
        assert_retired(&old).await;
    }
    stays
}

/// A connection on which nothing asks to disconnect.
async fn dial(launch: &Launch) -> UnixStream {
    let socket = uri(&launch.status).split_once("socket=").unwrap().1;
    let mut stream = UnixStream::connect(socket).await.unwrap();
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04root").await.unwrap();
    stream.read_exact(&mut [0; 18 + 10]).await.unwrap();
    stream
}

/// A QEMU that has the disk open and is idle.
async fn idle_qemu(launch: &Launch) -> tokio::process::Child {
    let mut qemu = tokio::process::Command::new("qemu-io");
    qemu.args(["-f", "raw", uri(&launch.status)]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut qemu = qemu.kill_on_drop(true).spawn().unwrap();
    qemu.stdout.as_mut().unwrap().read_u8().await.expect("its prompt");
    qemu
}

#[tokio::test]
async fn force_retires_a_socket_whose_clients_have_all_gone() {
    let cluster = Cluster::start(3, Config::default()).await;
    let old = first(&cluster).await;
    drop(connect(&old.status).await);
    cluster.hosts().check_shut_down(&old.vm).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    force(&cluster, &old).await;
    next(&cluster).await;
    assert_retired(&old).await;
}

#[tokio::test]
async fn a_stop_retires_the_socket_of_a_client_that_may_only_have_lost_its_connection() {
    let cluster = Cluster::start(3, Config::default()).await;
    let launch = &mut first(&cluster).await;
    idle_qemu(launch).await.kill().await.unwrap();
    assert!(stays(&cluster, launch).await, "a QEMU that has ended cannot come back");
    drop(dial(launch).await);
    drop(connect(&launch.status).await);
    assert!(!stays(&cluster, launch).await);
    assert!(stays(&cluster, launch).await);
}

#[tokio::test]
async fn only_the_client_that_an_agent_hung_up_on_counts_as_having_come_back() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let launch = &mut first(&cluster).await;
    for is_absent in [false, true] {
        let (_own, mut qemu) = (dial(launch).await, idle_qemu(launch).await);
        cluster.stop(0).await;
        cluster.restart(0).await;
        if !is_absent {
            qemu.kill().await.unwrap();
        }
        drop(connect(&launch.status).await);
        assert_eq!(stays(&cluster, launch).await, !is_absent);
    }
}

#[tokio::test]
async fn a_machine_that_joins_afresh_gives_a_vm_none_of_its_former_sockets() {
    let cluster = Cluster::start(3, Config::default()).await;
    let mut names = std::collections::BTreeSet::new();
    for node in 0..3 {
        let launch = serve(&cluster, blank(&cluster, node, spec("vm", SIZE)).await).await;
        names.insert(uri(&launch.status).rsplit_once('/').unwrap().1.to_owned());
        force(&cluster, &launch).await;
    }
    assert_eq!(names.len(), 3, "hosts that share a run folder would share a socket");
}

#[tokio::test]
async fn a_client_that_cannot_be_recorded_is_served_and_its_socket_is_retired() {
    let cluster = Cluster::start(3, Config::default()).await;
    let launch = &mut first(&cluster).await;
    let inside = |dir: std::path::PathBuf| dir.read_dir().unwrap().map(|it| it.unwrap().path());
    let files = inside(cluster.dir(0).with_extension("run").join("launches")).flat_map(inside);
    files.filter(|path| path.is_dir()).for_each(|tickets| std::fs::remove_dir(tickets).unwrap());
    let client = Client::connect(uri(&launch.status)).await.unwrap();
    client.write(0, "served".into(), true).await.unwrap();
    drop(client);
    cluster.hosts().start(&launch.vm).await.unwrap();
    assert!(!stays(&cluster, launch).await);
}

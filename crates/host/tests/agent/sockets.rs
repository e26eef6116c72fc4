//! Who gets in by the socket of a launch that has ended, and what its clients prove with no hook.

use std::process::Stdio;

use host::{Config, Doubt, HostError};
use nbd::Client;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::foreign::{SIZE, blank, connect};
use super::*;

const OPEN_ROOT: &[u8] = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04root";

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
    eventually("the launch's end", async || socket.is_symlink().then_some(())).await;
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
async fn no_launch_gets_an_earlier_ones_socket() {
    let cluster = Cluster::start(3, Config::default()).await;
    let mut launch = first(&cluster).await;
    let mut retired = Vec::new();
    for (is_used, is_asked) in [(false, false), (false, true), (true, false), (true, true)] {
        if is_used {
            connect(&launch.status).await.disconnect().await;
        }
        if is_asked {
            assert_eq!(doubt(&cluster, &launch).await, None);
        }
        force(&cluster, &launch).await;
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
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("present URI"), pattern != 3);
        cluster.stop(0).await;
        cluster.restart(0).await;
        let read = connect(&launches[2].status).await.read(0, 1).await.unwrap()[0];
        assert_eq!(read, if pattern == 3 { 3 } else { 0 });
    }
}

/// Why the launch cannot be shut down, unless it can.
async fn doubt(cluster: &Cluster, launch: &Launch) -> Option<Doubt> {
    reach(cluster, &launch.vm[0], VmState::Serving).await;
    cluster.hosts().shut_down(&launch.vm, DEADLINE).await.err().map(|error| match error {
        HostError::InUse { doubt, .. } => doubt,
        error => panic!("{error}"),
    })
}

/// A connection on which nothing asks to disconnect.
async fn dial(launch: &Launch) -> UnixStream {
    let socket = uri(&launch.status).split_once("socket=").unwrap().1;
    let mut stream = UnixStream::connect(socket).await.unwrap();
    stream.write_all(OPEN_ROOT).await.unwrap();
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
async fn a_client_that_hangs_up_counts_until_it_is_known_to_have_gone() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let launch = &first(&cluster).await;
    drop(dial(launch).await);
    let hung_up = Some(Doubt::HungUp(std::process::id().try_into().unwrap()));
    assert_eq!(doubt(&cluster, launch).await, hung_up);
    idle_qemu(launch).await.wait().await.unwrap();
    cluster.stop(0).await;
    cluster.restart(0).await;
    assert_eq!(doubt(&cluster, launch).await, hung_up, "another client's leaving proves nothing");

    // This process is not known to be an end user.
    connect(&launch.status).await.disconnect().await;
    for _ in ["the agent that saw it", "the next"] {
        assert_eq!(doubt(&cluster, launch).await, Some(Doubt::Untraceable));
        cluster.stop(0).await;
        cluster.restart(0).await;
    }

    force(&cluster, launch).await;
    let launch = &next(&cluster).await;
    let mut qemu = idle_qemu(launch).await;
    cluster.stop(0).await;
    cluster.restart(0).await;
    assert_eq!(doubt(&cluster, launch).await, Some(Doubt::Connected));
    qemu.kill().await.unwrap();
    assert_eq!(doubt(&cluster, launch).await, None);
}

#[tokio::test]
async fn the_end_of_a_relay_proves_nothing() {
    let cluster = Cluster::start(3, Config::default()).await;
    let launch = &first(&cluster).await;
    let socket = uri(&launch.status).split_once("socket=").unwrap().1;
    let mut relay = tokio::process::Command::new("socat");
    relay.args(["-", &format!("unix:{socket}")]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut relay = relay.spawn().unwrap();
    relay.stdin.as_mut().unwrap().write_all(OPEN_ROOT).await.unwrap();
    relay.stdout.as_mut().unwrap().read_exact(&mut [0; 18 + 10]).await.unwrap();
    relay.kill().await.unwrap();
    assert_eq!(doubt(&cluster, launch).await, Some(Doubt::Untraceable));
}

#[tokio::test]
async fn a_run_folder_that_was_emptied_proves_nothing() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let launch = &first(&cluster).await;
    let _idle = idle_qemu(launch).await;
    cluster.wipe(0).await;
    std::fs::remove_dir_all(cluster.dir(0).with_extension("run")).unwrap();
    cluster.restart(0).await;
    assert_eq!(doubt(&cluster, launch).await, Some(Doubt::Untraceable));
    force(&cluster, launch).await;
    assert_eq!(doubt(&cluster, &next(&cluster).await).await, None);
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
async fn a_client_that_cannot_be_recorded_is_served_and_the_next_agent_knows_of_it() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let launch = &first(&cluster).await;
    let inside = |dir: std::path::PathBuf| dir.read_dir().unwrap().map(|it| it.unwrap().path());
    let files = inside(cluster.dir(0).with_extension("run").join("launches")).flat_map(inside);
    files.filter(|path| path.is_dir()).for_each(|tickets| std::fs::remove_dir(tickets).unwrap());
    let client = Client::connect(uri(&launch.status)).await.unwrap();
    client.write(0, "served".into(), true).await.unwrap();
    cluster.stop(0).await;
    cluster.restart(0).await;
    assert_eq!(doubt(&cluster, launch).await, Some(Doubt::Untraceable));
}

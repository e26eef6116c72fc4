//! Disks served for someone else's hypervisor.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use host::{Config, HostError};
use nbd::{Client, ClientError};
use tokio::io::AsyncWriteExt;

use super::*;

pub const SIZE: u64 = 1 << 20;

pub async fn blank(cluster: &Cluster, node: usize, spec: VmSpec) -> Assignment {
    assign(cluster, node, spec, Mode::DisksOnly, Some(Root::new(SIZE, None))).await
}

pub async fn connect(status: &VmStatus) -> Client {
    eventually("the socket", async || Client::connect(uri(status)).await.ok()).await
}

#[tokio::test]
async fn a_connected_client_blocks_a_shut_down_but_not_force() {
    let cluster = Cluster::start(3, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [
        blank(&cluster, 0, spec("busy", SIZE)).await,
        blank(&cluster, 1, spec("idle", SIZE)).await,
    ];
    let started = hosts.start(&vms).await.unwrap();
    let client = connect(&started[0]).await;
    client.write(5, "kept".into(), false).await.unwrap();

    assert!(matches!(hosts.shut_down(&vms, DEADLINE).await, Err(HostError::InUse { .. })));
    client.write(9, " too".into(), false).await.unwrap();
    Client::connect(uri(&started[1])).await.unwrap();

    hosts.release(&vms).await.unwrap();
    assert!(matches!(client.write(0, "late".into(), false).await, Err(ClientError::Refused(_))));
    assert_eq!(contents(&cluster, &vms[0]).await[..13], *b"\0\0\0\0\0kept too");
    assert!(matches!(hosts.start(&vms).await, Err(HostError::NotAssigned { .. })));

    let again = [assign(&cluster, 0, spec("busy", SIZE), Mode::DisksOnly, None).await];
    let next = hosts.start(&again).await.unwrap().remove(0);
    assert!(client.write(0, "stale".into(), false).await.is_err());
    assert!(matches!(hosts.release(&vms).await, Err(HostError::NotAssigned { .. })));
    hosts.shut_down(&again, DEADLINE).await.unwrap();
    assert!(Client::connect(uri(&next)).await.is_err());
    hosts.start(&again).await.unwrap();
    assert_eq!(connect(&next).await.read(5, 4).await.unwrap(), "kept");
}

#[tokio::test]
async fn a_qemu_that_was_dialling_a_dead_agent_stays_out_of_a_later_launch() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [blank(&cluster, 0, spec("vm", SIZE)).await];
    let started = hosts.start(&vms).await.unwrap().remove(0);
    let socket = uri(&started).split_once("socket=").unwrap().1;
    let disk =
        format!("driver=nbd,export=root,reconnect-delay=600,server.type=unix,server.path={socket}");
    let mut qemu = tokio::process::Command::new("qemu-io");
    qemu.args(["--image-opts", &disk]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut qemu = qemu.kill_on_drop(true).spawn().unwrap();
    let mut commands = qemu.stdin.take().unwrap();
    commands.write_all(b"write -P 1 0 512\n").await.unwrap();
    let onlooker = connect(&started).await;
    eventually("a write", async || (onlooker.read(0, 1).await.unwrap()[0] == 1).then_some(()))
        .await;
    onlooker.flush().await.unwrap();

    cluster.stop(0).await;
    commands.write_all(b"write -P 2 0 512\n").await.unwrap();
    drop(commands);
    hosts.release(&vms).await.unwrap();
    let again = assign(&cluster, 0, spec("vm", SIZE), Mode::DisksOnly, None).await;
    cluster.restart(0).await;
    let printed = String::from_utf8(qemu.wait_with_output().await.unwrap().stdout).unwrap();
    assert!(printed.contains("write failed"), "{printed}");
    let next = reach(&cluster, &again, VmState::Serving).await;
    assert_eq!(connect(&next).await.read(0, 1).await.unwrap()[0], 1);
}

#[tokio::test]
async fn a_wiped_agent_serves_the_same_socket_and_expects_its_client_back() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [blank(&cluster, 0, spec("vm", SIZE)).await];
    let started = hosts.start(&vms).await.unwrap().remove(0);
    let client = connect(&started).await;
    client.write(0, "not flushed".into(), false).await.unwrap();

    cluster.wipe(0).await;
    assert_eq!(uri(&reach(&cluster, &vms[0], VmState::Unknown).await), uri(&started));
    cluster.restart(0).await;
    reach(&cluster, &vms[0], VmState::Serving).await;
    let slow_return = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        connect(&started).await
    };
    let (refused, client) = tokio::join!(hosts.shut_down(&vms, DEADLINE), slow_return);
    assert!(matches!(refused, Err(HostError::InUse { .. })), "{refused:?}");
    assert_eq!(client.read(0, 11).await.unwrap(), "not flushed");
}

#[tokio::test]
async fn a_paused_host_fails_a_cut_and_is_fenced_by_force() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let (hosts, site) = (cluster.hosts(), cluster.site());
    let vms =
        [blank(&cluster, 0, spec("a", SIZE)).await, blank(&cluster, 1, spec("b", SIZE)).await];
    let started = hosts.start(&vms).await.unwrap();
    let (a, b) = (connect(&started[0]).await, connect(&started[1]).await);
    a.write(0, "one".into(), false).await.unwrap();
    b.write(0, "two".into(), false).await.unwrap();
    let hold = site.open_hold("cut", "snapshot").await.unwrap();
    let cut = hosts.cut(&vms, &hold).await.unwrap();
    b.write(0, "new".into(), false).await.unwrap();
    assert_eq!(tree::read(&site, cut["a"].root, 0..3).await.unwrap(), "one");
    assert_eq!(tree::read(&site, cut["b"].root, 0..3).await.unwrap(), "two");

    cluster.pause(1).await;
    let (cut, write) = tokio::join!(hosts.cut(&vms, &hold), a.write(0, "on".into(), true));
    assert!(cut.unwrap_err().is_transient() && write.is_ok());
    hosts.release(&vms).await.unwrap();
    cluster.resume(1);
    assert!(b.write(0, "bad".into(), false).await.is_err());
    assert_eq!(contents(&cluster, &vms[1]).await[..3], *b"new");
}

#[tokio::test]
async fn hooks_run_in_order_and_a_failure_restarts_the_rest() {
    let dir = tempfile::tempdir().unwrap();
    let hook = |name: &str, more: &str| {
        let path = dir.path().join(name);
        let script = format!(
            "#!/bin/sh\ncd '{}'\n{more}\necho {name} \"$2\" \"${{3%%:*}}\" >> log\n",
            dir.path().display()
        );
        std::fs::write(&path, script).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o700)).unwrap();
        Some(path)
    };
    let stubborn_once = "if [ \"$2\" = db ] && mkdir refused; then echo not now >&2; exit 1; fi";
    let config = Config {
        start_hook: hook("start", "touch $2.on"),
        stop_hook: hook("stop", &format!("{stubborn_once}; rm $2.on")),
        status_hook: hook("status", "[ -e $2.on ] && echo on || echo off; exit"),
        ..Config::default()
    };
    let cluster = Cluster::start(3, config).await;
    let hosts = cluster.hosts();
    let web = VmSpec { after: vec!["db".parse().unwrap()], ..spec("web", SIZE) };
    let vms = [blank(&cluster, 0, web).await, blank(&cluster, 1, spec("db", SIZE)).await];

    hosts.start(&vms).await.unwrap();
    let refusal = hosts.shut_down(&vms, DEADLINE).await.unwrap_err();
    assert!(refusal.to_string().contains("not now"), "{refusal}");
    hosts.shut_down(&vms, DEADLINE).await.unwrap();
    let expected = ["start db", "start web", "stop web", "start web", "stop web", "stop db"];
    let log = std::fs::read_to_string(dir.path().join("log")).unwrap();
    assert_eq!(log, expected.map(|line| format!("{line} nbd+unix\n")).concat());
}

#[tokio::test]
async fn new_vms_avoid_loaded_hosts() {
    // An empty host that measures under half of a loaded one's speed would rightly be passed over.
    let cluster = Cluster::start(3, Config { measures_speed: false, ..Config::default() }).await;
    for node in [0, 2] {
        blank(&cluster, node, spec(&format!("old{node}"), SIZE)).await;
    }
    let chosen = cluster
        .hosts()
        .placing("new")
        .choose(&[spec("new", SIZE)], &BTreeMap::new())
        .await
        .unwrap();
    assert_eq!(chosen["new"], cluster.name(1));
}

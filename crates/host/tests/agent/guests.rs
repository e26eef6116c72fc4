//! The tiny Linux guest under the agent's QEMU.

use host::{Config, HostError};

use super::*;

async fn tiny(cluster: &Cluster, name: &str, words: &str) -> Assignment {
    let dir = host::testing::tiny_guest();
    let blob = async |file| store(cluster, std::fs::read(dir.join(file)).unwrap()).await;
    let root = blob("root.raw").await;
    let spec = VmSpec {
        memory_bytes: 128 << 20,
        kernel: Some(blob("vmlinuz").await),
        initrd: Some(blob("initrd.img").await),
        cmdline: Some(format!("console=ttyS0 quiet no_timer_check a,b=c {words}")),
        ..spec(name, root.size)
    };
    assign(cluster, 0, spec, Mode::Qemu { network: true }, Some(root)).await
}

fn console(status: &VmStatus) -> String {
    std::fs::read_to_string(status.console.as_ref().unwrap()).unwrap_or_default()
}

async fn prints(status: &VmStatus, text: &str) {
    eventually(text, async || console(status).contains(text).then_some(())).await;
}

fn last_written(status: &VmStatus) -> usize {
    let numbers = console(status);
    numbers
        .lines()
        .filter_map(|line| line.strip_prefix("FLOCK-WROTE ")?.trim().parse().ok())
        .max()
        .unwrap_or(0)
}

#[tokio::test]
async fn a_guest_outlives_its_agent_and_is_rebooted_with_its_host() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [tiny(&cluster, "vm", "flock=write").await];
    let started = hosts.start(&vms).await.unwrap().remove(0);
    assert_eq!(started.state, VmState::Running);
    prints(&started, "FLOCK-WROTE 3").await;
    let onlooker = nbd::Client::connect(uri(&started)).await.unwrap();
    assert!(
        onlooker.read(0, 1).await.is_ok() && onlooker.write(0, "x".into(), false).await.is_err()
    );

    cluster.restart(0).await;
    prints(&started, &format!("FLOCK-WROTE {}", last_written(&started) + 5)).await;
    reach(&cluster, &vms[0], VmState::Running).await;
    assert!(console(&started).contains("FLOCK-READY boot 1"));

    cluster.stop(0).await;
    cluster.kill_guests(0).await;
    let confirmed = last_written(&started);
    cluster.restart(0).await;
    prints(&started, "FLOCK-READY boot 2").await;
    prints(&started, "FLOCK-WROTE").await;
    hosts.shut_down(&vms, DEADLINE).await.unwrap();
    let console = console(&started);
    let resumed_at =
        console.split("FLOCK-WROTE ").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(
        resumed_at.parse::<usize>().unwrap() > confirmed && console.contains("FLOCK-OFF"),
        "{console}"
    );
    hosts.release(&vms).await.unwrap();
}

#[tokio::test]
async fn a_deaf_guest_fails_a_shut_down_and_the_others_run_again() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [
        tiny(&cluster, "deaf", "flock=deaf").await,
        tiny(&cluster, "polite", "").await,
        tiny(&cluster, "once", "flock=once").await,
    ];
    let started = hosts.start(&vms).await.unwrap();
    prints(&started[0], "FLOCK-READY").await;
    prints(&started[1], "FLOCK-READY").await;
    assert_eq!(reach(&cluster, &vms[2], VmState::Off).await.error, None);

    let refusal = hosts.shut_down(&vms, Duration::from_secs(2)).await.unwrap_err();
    assert!(matches!(&refusal, HostError::StillRunning { vm, .. } if &**vm == "deaf"), "{refusal}");
    prints(&started[1], "FLOCK-READY boot 2").await;
    let states: Vec<_> = hosts.status(&vms).await.iter().map(|vm| vm.state).collect();
    assert_eq!(states, [VmState::Running, VmState::Running, VmState::Off]);

    // Forced off while the agent is away: the next agent must not leave the guests behind.
    let launches = cluster.dir(0).with_extension("run").join("launches");
    let pids: Vec<_> = launches
        .read_dir()
        .unwrap()
        .filter_map(|dir| std::fs::read_to_string(dir.unwrap().path().join("qemu.pid")).ok())
        .collect();
    // Another process may have been given the number of the guest that powered off.
    let is_guest = |pid: &&String| {
        let words = std::fs::read_to_string(format!("/proc/{}/cmdline", pid.trim()));
        words.is_ok_and(|words| words.contains(launches.to_str().unwrap()))
    };
    let alive = || pids.iter().filter(is_guest).count();
    cluster.stop(0).await;
    hosts.release(&vms).await.unwrap();
    assert_eq!(alive(), 2);
    cluster.restart(0).await;
    eventually("the guests to be killed", async || (alive() == 0).then_some(())).await;
}

#[tokio::test]
async fn a_failed_shut_down_boots_what_an_earlier_attempt_shut_down() {
    let mut cluster = Cluster::start(4, Config::default()).await;
    let hosts = cluster.hosts();
    let vms = [tiny(&cluster, "deaf", "flock=deaf").await, tiny(&cluster, "polite", "").await];
    let started = hosts.start(&vms).await.unwrap();
    prints(&started[1], "FLOCK-READY").await;
    hosts.shut_down(&vms[1..], DEADLINE).await.unwrap();
    cluster.restart(0).await;
    reach(&cluster, &vms[0], VmState::Running).await;

    assert!(hosts.powered_off(&vms).await.is_empty());
    hosts.shut_down(&vms, Duration::from_secs(1)).await.unwrap_err();
    prints(&started[1], "FLOCK-READY boot 2").await;
}

#[tokio::test]
async fn a_qemu_that_cannot_start_says_why() {
    let cluster = Cluster::start(3, Config::default()).await;
    let root = store(&cluster, vec![1; 4096]).await;
    let spec = VmSpec { cpus: 5000, ..spec("vm", root.size) };
    let vms = [assign(&cluster, 0, spec, Mode::Qemu { network: false }, Some(root)).await];
    let error = cluster.hosts().start(&vms).await.unwrap_err();
    assert!(
        matches!(&error, HostError::DidNotStart { cause, .. } if cause.contains("5000")),
        "{error}"
    );
}

#[tokio::test]
async fn what_the_firmware_writes_to_its_variables_is_kept() {
    let cluster = Cluster::start(3, Config::default()).await;
    let blank = std::fs::read("/usr/share/OVMF/OVMF_VARS_4M.fd").expect("install ovmf");
    let root = store(&cluster, blank.clone()).await;
    let spec = VmSpec {
        firmware_vars: "root".parse().ok(),
        memory_bytes: 128 << 20,
        ..spec("vm", root.size)
    };
    let vms = [assign(&cluster, 0, spec, Mode::Qemu { network: false }, Some(root)).await];
    let started = cluster.hosts().start(&vms).await.unwrap();
    prints(&started[0], "BdsDxe").await;
    cluster.hosts().release(&vms).await.unwrap();
    let boot_order: Vec<_> = "BootOrder".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let has_boot_order =
        |vars: &[u8]| vars.windows(boot_order.len()).any(|name| name == boot_order);
    assert!(!has_boot_order(&blank) && has_boot_order(&contents(&cluster, &vms[0]).await));
}

#[tokio::test]
async fn a_console_outlives_its_guest_but_not_its_disks() {
    let mut cluster = Cluster::start(3, Config::default()).await;
    let vms = [tiny(&cluster, "deleted", "").await, tiny(&cluster, "stopped", "").await];
    let started = cluster.hosts().start(&vms).await.unwrap();
    let [deleted, stopped] = [0, 1].map(|vm| started[vm].console.clone().unwrap());
    let (deleted, stopped) = (std::path::Path::new(&deleted), std::path::Path::new(&stopped));
    assert!(deleted.exists());
    cluster.hosts().release(&vms).await.unwrap();
    let remove = |tx: Txn| async move { disk::remove(&tx, "deleted").await };
    cluster.site().catalog().transact(remove).await.unwrap();

    cluster.restart(0).await;
    eventually("the sweep", async || (!deleted.exists()).then_some(())).await;
    assert!(stopped.exists());
}

#[tokio::test]
async fn a_monitor_that_closes_as_it_is_dialled_fails_no_kill() {
    let dir = tempfile::tempdir().unwrap();
    let launch = dir.path().join("run/launches/dying");
    let mut folders = std::fs::DirBuilder::new();
    std::os::unix::fs::DirBuilderExt::mode(folders.recursive(true), 0o700).create(&launch).unwrap();
    let monitor = std::os::unix::net::UnixListener::bind(launch.join("qmp.sock")).unwrap();
    let config = Config { run_dir: Some(dir.path().join("run")), ..Config::default() };
    let (killed, ()) =
        tokio::join!(host::kill_guests(&config, dir.path()), async { drop(monitor) });
    killed.unwrap();
}

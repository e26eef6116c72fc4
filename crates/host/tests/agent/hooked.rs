//! What the agent remembers of a guest that hooks start and stop.

use host::HostError;
use link::Link;
use nbd::Client;
use tempfile::TempDir;

use super::foreign::connect;
use super::hooks::hooked;
use super::*;

/// A launched VM whose guest is a file, and ignores the stop hook.
struct Hooked {
    cluster: Cluster,
    vm: [Assignment; 1],
    dir: TempDir,
}

impl Hooked {
    async fn launch() -> Self {
        let (start, status) = ("echo >> start.runs; touch on", "[ -e on ] && echo on || echo off");
        let (cluster, vm, dir) = hooked(start, "true", status).await;
        cluster.hosts().start(&vm).await.unwrap();
        Self { cluster, vm, dir }
    }

    fn starts(&self) -> usize {
        std::fs::read(self.dir.path().join("start.runs")).unwrap().len()
    }

    async fn started(&self, times: usize) {
        eventually("the start hook", async || (self.starts() >= times).then_some(())).await;
    }

    fn power_off(&self) {
        std::fs::remove_file(self.dir.path().join("on")).unwrap();
    }

    async fn status(&self) -> VmStatus {
        reach(&self.cluster, &self.vm[0], VmState::Serving).await
    }

    async fn writer(&self) -> Client {
        let client = connect(&self.status().await).await;
        client.write(0, "data".into(), true).await.unwrap();
        client
    }

    async fn fence(&self) {
        let (site, starts) = (self.cluster.site(), self.starts());
        disk::fence(&site, &Link::connect(site.clone()), "vm", None).await.unwrap();
        let read = |tx: Txn| async move { disk::state(&tx, "vm").await };
        let holder = async || site.catalog().transact(read).await.unwrap()?.holder;
        eventually("the disk to be attached again", holder).await;
        self.started(starts + 1).await;
    }

    async fn restart(&mut self) {
        self.cluster.stop(0).await;
        self.cluster.restart(0).await;
        self.status().await;
    }

    async fn fail_to_stop(&self) {
        let stopped = self.cluster.hosts().shut_down(&self.vm, Duration::from_secs(3)).await;
        assert!(matches!(stopped, Err(HostError::StillRunning { .. })), "{stopped:?}");
    }
}

#[tokio::test]
async fn a_guest_that_has_yet_to_dial_is_still_awaited_after_a_fence() {
    let mut hooked = Hooked::launch().await;
    let _guest = hooked.writer().await;
    hooked.restart().await;
    hooked.fence().await;
    assert_eq!(hooked.status().await.error, None);
    hooked.fail_to_stop().await;
}

#[tokio::test]
async fn a_cut_off_client_is_reported_across_a_restart_until_its_guest_is_launched_again() {
    let mut hooked = Hooked::launch().await;
    let _guest = hooked.writer().await;
    hooked.fence().await;
    hooked.restart().await;
    let mut onlooker = tokio::process::Command::new("qemu-io");
    onlooker.args(["-f", "raw", "-c", "write 512 512", uri(&hooked.status().await)]);
    assert!(onlooker.output().await.unwrap().status.success());
    assert!(hooked.status().await.error.is_some_and(|error| error.contains("destroy")));
    hooked.power_off();
    hooked.cluster.hosts().start(&hooked.vm).await.unwrap();
    assert_eq!(hooked.status().await.error, None);
}

#[tokio::test]
async fn a_cut_off_client_that_leaves_says_nothing_of_its_successor() {
    let mut hooked = Hooked::launch().await;
    let cut_off = hooked.writer().await;
    hooked.fence().await;
    let _successor = hooked.writer().await;
    drop(cut_off);
    // Nothing shows when the agent has noticed.
    tokio::time::sleep(Duration::from_millis(500)).await;
    hooked.restart().await;
    hooked.fail_to_stop().await;
}

#[tokio::test]
async fn a_guest_that_obeyed_late_is_started_once_and_only_when_it_is_off() {
    let mut hooked = Hooked::launch().await;
    let guest = hooked.writer().await;
    hooked.fail_to_stop().await;
    guest.disconnect().await;
    hooked.restart().await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(hooked.starts(), 1, "its hypervisor still lists it");
    hooked.power_off();
    hooked.started(2).await;
    eventually("the guest", async || hooked.dir.path().join("on").exists().then_some(())).await;
    hooked.power_off();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(hooked.starts(), 2);
}

#[tokio::test]
async fn a_start_that_a_shut_down_has_overtaken_boots_nothing() {
    let status = "[ -e on ] && echo on || echo off";
    let (mut cluster, stale, dir) = hooked("touch on", "rm on", status).await;
    cluster.hosts().start(&stale).await.unwrap();
    let stale = &job::assignments(&cluster.hosts(), &stale).await;
    cluster.hosts().shut_down(stale, DEADLINE).await.unwrap();
    for _ in ["the agent that shut it down", "the next"] {
        let late = job::start_late(&cluster.hosts(), stale).await;
        assert!(matches!(late, Err(HostError::NotAssigned { .. })), "{late:?}");
        cluster.stop(0).await;
        cluster.restart(0).await;
        reach(&cluster, &stale[0], VmState::Off).await;
        assert!(!dir.path().join("on").exists());
    }
    eventually("a start", async || cluster.hosts().start(stale).await.ok()).await;
    assert!(dir.path().join("on").exists());
}

//! What the agent remembers of a guest that hooks start and stop.

use std::os::unix::fs::PermissionsExt;

use host::{Config, HostError};
use link::Link;
use nbd::Client;
use tempfile::TempDir;

use super::foreign::{SIZE, blank, connect};
use super::*;

/// A launched VM whose hooks start and stop nothing.
struct Hooked {
    cluster: Cluster,
    vm: [Assignment; 1],
    dir: TempDir,
}

impl Hooked {
    async fn launch() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let hook = dir.path().join("start");
        std::fs::write(&hook, "#!/bin/sh\necho >> \"$0.runs\"\n").unwrap();
        std::fs::set_permissions(&hook, PermissionsExt::from_mode(0o700)).unwrap();
        let config =
            Config { start_hook: Some(hook), stop_hook: Some("true".into()), ..Config::default() };
        let cluster = Cluster::start(4, config).await;
        let vm = [blank(&cluster, 0, spec("vm", SIZE)).await];
        cluster.hosts().start(&vm).await.unwrap();
        Self { cluster, vm, dir }
    }

    fn starts(&self) -> usize {
        std::fs::read(self.dir.path().join("start.runs")).unwrap().len()
    }

    async fn started(&self, times: usize) {
        eventually("the start hook", async || (self.starts() >= times).then_some(())).await;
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
async fn a_cut_off_client_is_reported_across_a_restart_until_another_writes() {
    let mut hooked = Hooked::launch().await;
    let _guest = hooked.writer().await;
    hooked.fence().await;
    hooked.restart().await;
    connect(&hooked.status().await).await.read(0, 1).await.unwrap();
    assert!(hooked.status().await.error.is_some_and(|error| error.contains("destroy")));
    let _successor = hooked.writer().await;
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
async fn the_start_hook_is_repeated_until_a_guest_that_obeyed_late_is_back() {
    let mut hooked = Hooked::launch().await;
    let guest = hooked.writer().await;
    hooked.fail_to_stop().await;
    drop(guest);
    hooked.started(2).await;
    hooked.restart().await;
    hooked.started(4).await;
}

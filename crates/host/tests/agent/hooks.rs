//! What the start, stop and status hooks prove, and how they take turns.

use std::os::unix::fs::PermissionsExt;

use host::{Config, Doubt, HostError};
use tempfile::TempDir;

use super::foreign::{SIZE, blank};
use super::*;

/// A VM whose hooks run these scripts in the folder. An empty one is a hook that the host lacks.
pub async fn hooked(start: &str, stop: &str, status: &str) -> (Cluster, [Assignment; 1], TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let hook = |name: &str, script: &str| {
        let path = dir.path().join(name);
        std::fs::write(&path, format!("#!/bin/sh\ncd '{}'\n{script}\n", dir.path().display()))
            .unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o700)).unwrap();
        Some(path).filter(|_| !script.is_empty())
    };
    let config = Config {
        start_hook: hook("start", start),
        stop_hook: hook("stop", stop),
        status_hook: hook("status", status),
        ..Config::default()
    };
    let cluster = Cluster::start(4, config).await;
    let vms = [blank(&cluster, 0, spec("vm", SIZE)).await];
    (cluster, vms, dir)
}

#[tokio::test]
async fn with_no_status_hook_a_started_guest_is_not_asked_and_the_setting_is_named() {
    let (cluster, vms, dir) = hooked("true", "touch asked", "").await;
    let started = cluster.hosts().start(&vms).await.unwrap().remove(0);
    assert!(started.error.unwrap().contains("`status_hook`"));
    let refusal = cluster.hosts().shut_down(&vms, DEADLINE).await.unwrap_err();
    assert!(matches!(refusal, HostError::InUse { doubt: Doubt::NoStatusHook, .. }), "{refusal}");
    assert!(!dir.path().join("asked").exists());
}

#[tokio::test]
async fn only_a_status_hook_that_prints_off_and_succeeds_is_proof() {
    let (cluster, vms, dir) = hooked("", "touch asked", ". ./answer").await;
    let answer = |script| std::fs::write(dir.path().join("answer"), script).unwrap();
    cluster.hosts().start(&vms).await.unwrap();
    for script in
        ["true", "echo offline", "echo off; exit 1", "echo off; kill -9 $$", "echo off; sleep 99"]
    {
        answer(script);
        let refusal = cluster.hosts().shut_down(&vms, DEADLINE).await.unwrap_err();
        assert!(matches!(refusal, HostError::InUse { doubt: Doubt::Status(_), .. }), "{script}");
    }
    assert!(!dir.path().join("asked").exists());
    answer("echo on");
    let late = cluster.hosts().shut_down(&vms, Duration::from_secs(1)).await;
    assert!(matches!(late, Err(HostError::StillRunning { .. })), "{late:?}");
    answer("echo off");
    cluster.hosts().shut_down(&vms, DEADLINE).await.unwrap();
}

#[tokio::test]
async fn a_vms_hooks_take_turns() {
    let alone = |then| format!("mkdir busy || touch overlap; sleep 0.1; rmdir busy; {then}");
    let status = alone("[ -e on ] && echo on || echo off");
    let (cluster, vms, dir) = hooked(&alone("touch on"), &alone("rm on"), &status).await;
    let hosts = cluster.hosts();
    let look = || futures::future::join_all([0; 4].map(|_| hosts.powered_off(&vms)));
    for _ in 0..3 {
        tokio::join!(hosts.start(&vms), look()).0.unwrap();
        tokio::join!(hosts.shut_down(&vms, DEADLINE), look()).0.unwrap();
    }
    assert!(!dir.path().join("overlap").exists());
}

#[tokio::test]
async fn a_stop_hook_may_leave_the_asking_to_a_child() {
    let status = "[ -e on ] && echo on || echo off";
    let (cluster, vms, dir) = hooked("touch on", "(sleep 1; rm on) &", status).await;
    cluster.hosts().start(&vms).await.unwrap();
    cluster.hosts().shut_down(&vms, DEADLINE).await.unwrap();
    assert!(!dir.path().join("on").exists());
}

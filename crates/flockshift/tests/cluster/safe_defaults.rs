//! Ordinary commands keep the only copy of writes, and say what is so.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab::harness::PATIENCE;
use lab::wait::until;

use crate::flock_support::*;
use crate::user::{MIB, first_disk, flock_file, flock_of, noise, says, small_lab};

#[tokio::test]
async fn an_update_discards_nothing_unasked_and_prune_keeps_what_it_saved() -> Result<()> {
    let lab = &small_lab().await?;
    flock_of(lab.dir(), "small", &noise(1, MIB))?;
    flock_of(lab.dir(), "large", &noise(2, 2 * MIB))?;
    lab.json(&["import", &flock_file(lab.dir(), "f", &["large.raw", "large.raw"])?, "east"])
        .await?;
    let uris = served(lab, "launch east:f --disks-only").await?;
    nbd::Client::connect(&uris[0]).await?.write(0, "kept".into(), true).await?;
    run(lab, "stop east:f --force").await?;

    let less = &flock_file(lab.dir(), "f", &["small.raw"])?;
    let refusal = lab.fails(&["import", less, "east", "--update"]).await?;
    says(&refusal, &["shrink disk vm/d0", "remove disk vm/d1", "--discard"]);
    lab.json(&["import", less, "east", "--update", "--discard", "--snapshot", "new"]).await?;
    run(lab, "prune east:f --keep-last 1").await?;
    let left = snapshots(lab, "east:f").await?;
    assert!(left.len() == 2 && left[0].starts_with("before-import-"), "{left:?}");
    assert!(first_disk(lab, lab.dir(), &format!("east:f@{}", left[0])).await?.starts_with(b"kept"));
    Ok(())
}

#[tokio::test]
async fn a_host_with_vms_may_restart_but_not_stop_or_leave() -> Result<()> {
    let lab = &cluster(&[]).await?;
    serve_at_east(lab, &sample(1, 1, 1)).await?;
    let host = field(&run(lab, "show east:flock1").await?["vms"][0], "host");
    refused(lab, format!("node ok-to-stop east {host}"), "--restart").await?;
    run(lab, format!("node ok-to-stop east {host} --restart")).await?;
    refused(lab, format!("node drain east {host} --wait"), "still serves").await?;
    refused(lab, format!("node remove east {host}"), "serves").await?;
    run(lab, "stop east:flock1").await?;
    run(lab, format!("node drain east {host} --wait")).await?;
    run(lab, format!("node remove east {host}")).await.map(drop)
}

#[tokio::test]
async fn an_arriving_flock_is_cut_at_the_request_and_its_stall_shows() -> Result<()> {
    let lab = &small_lab().await?;
    lab.json(&["import", &flock_of(lab.dir(), "f", &noise(1, 32 * MIB))?, "east"]).await?;
    run(lab, "link cap east west 500kbit").await?;
    run(lab, "launch east:f --disks-only").await?;
    // With no --disks-only, since that is how it runs.
    let moved = run(lab, "move east:f west").await?;
    assert_eq!(moved["vms"][0]["state"], "serving");
    let disk = nbd::Client::connect(&lab::harness::nbd_uris(&moved)?[0]).await?;
    disk.write(0, vec![1; 4096].into(), true).await?;

    let later = async {
        until("the cut", PATIENCE, async || {
            ensure!(run(lab, "show west:f").await?["arriving"].to_string().contains("before"));
            Ok(())
        })
        .await?;
        disk.write(0, vec![2; 4096].into(), true).await?;
        lab.cut().await?;
        until("the stall", PATIENCE, async || {
            let status = run(lab, "status west").await?;
            ensure!(status["state"] == "degraded", "it is {status}");
            says(&status["problems"].to_string(), &["VMs of default/f wait"]);
            Ok(())
        })
        .await?;
        lab.heal().await?;
        run(lab, "link cap east west off").await
    };
    tokio::try_join!(run(lab, "snapshot west:f@before"), later)?;
    assert_eq!(first_disk(lab, lab.dir(), "west:f@before").await?[..4096], [1; 4096]);
    Ok(())
}

#[tokio::test]
async fn a_move_that_fails_at_its_source_has_failed_at_both_sites() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let uris = serve_at_east(lab, &sample(1, 1, 1)).await?;
    let _in_use = nbd::Client::connect(&uris[0]).await?;
    refused(lab, "move east:flock1 west --live --dry-run", "another hypervisor").await?;
    let job = detach(lab, "move east:flock1 west --timeout 3").await?;
    refused(lab, "move east:flock1 west --dry-run", "already moving").await?;
    for site in ["east", "west"] {
        let ended = job_when(lab, site, &job, |job| !job["ended"].is_null()).await?;
        assert_eq!(ended["state"], "failed", "{ended}");
    }
    Ok(())
}

#[tokio::test]
async fn a_backup_from_before_the_pairing_revives_no_flock_that_has_left() -> Result<()> {
    restore_from_before_the_pairing(true).await
}

#[tokio::test]
async fn other_nodes_recall_a_pairing_that_the_restoring_node_never_saw() -> Result<()> {
    restore_from_before_the_pairing(false).await
}

async fn restore_from_before_the_pairing(node_saw_it: bool) -> Result<()> {
    let lab =
        &lab::harness::Lab::up(crate::user::BINARY, &["--nodes", "1", "--hosts", "1"]).await?;
    sample(1, 1, 1).import(lab, "east", &[]).await?;
    let backup = lab.dir().join("backup.json");
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    let mut records: serde_json::Value = east.get("/v1/backup?plain=true").await?;
    assert!(records["tables"].as_object_mut().and_then(|tables| tables.remove("pair")).is_some());
    std::fs::write(&backup, records.to_string())?;
    finish(lab, &field(&run(lab, "move east:flock1 west --disks-only").await?, "job")).await?;

    lab.kill("east-1")?;
    std::fs::remove_dir_all(lab.node("east-1")?.data_dir.join("catalog"))?;
    let folder = lab.dir().join("east-1/node");
    if !node_saw_it {
        std::fs::remove_file(folder.join("paired-sites.json"))?;
    }
    run(lab, format!("site restore {} --dir {}", backup.display(), folder.display())).await?;
    lab.start("east-1").await?;
    until("the doubt", PATIENCE, async || {
        ensure!(run(lab, "job ls east").await?.to_string().contains("site pair east west"));
        Ok(())
    })
    .await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    refused(lab, "launch east:flock1 --disks-only", "restored from a backup").await?;
    run(lab, "site pair east west").await?;
    flock_when(lab, "east:flock1", "copy").await?;
    assert_eq!(state(lab, "west:flock1").await?, "running");
    Ok(())
}

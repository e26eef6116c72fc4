//! Jobs, their queue and their cancellation, through the real binary.

use crate::flock_support::*;
use anyhow::Result;
use futures::future::try_join_all;
use lab::harness::{PATIENCE, nbd_uris};
use lab::wait::until;
use serde_json::Value;

#[tokio::test]
async fn a_cancelled_job_leaves_the_flock_running_and_nothing_half_made() -> Result<()> {
    let lab = &cluster(&["--link", "2mbit"]).await?;
    let flock = sample(1, 32, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    for command in ["copy east:flock1@s1 west", "move east:flock1 west --force --when complete"] {
        let job = detach(lab, command).await?;
        job_when(lab, "west", &job, |job| number(job, "link_bytes") > 0).await?;
        refused(lab, format!("job wait {job} --timeout 0.2"), "still running").await?;
        assert_eq!(run(lab, format!("job cancel {job}")).await?["state"], "cancelled");
        refused(lab, format!("job wait {job}"), "cancelled").await?;
        job_when(lab, "west", &job, |job| job["state"] == "cancelled").await?;
        assert!(flock_names(lab, "west").await?.is_empty());
        assert!(guest.is_writing());
    }
    refused(lab, "job show east-none", "no job").await?;

    lab.set_rate("10gbit").await?;
    lab.cut().await?;
    let job = detach(lab, "move east:flock1 west --force").await?;
    job_when(lab, "east", &job, |job| job["state"] == "stalled").await?;
    refused(lab, "move east:flock1 west --force", "already moving").await?;
    assert_eq!(run(lab, format!("job cancel {job}")).await?["state"], "cancelled");
    lab.heal().await?;
    job_when(lab, "west", &job, |job| job["state"] == "cancelled").await?;
    assert!(guest.is_writing());
    collect(lab, "west").await?;
    let status = run(lab, "status west").await?;
    assert_eq!(
        status["stored_bytes"],
        0,
        "{status}; one more cycle: {}",
        run(lab, "gc west").await?
    );
    Ok(())
}

#[tokio::test]
async fn a_cancel_after_the_hand_over_needs_the_destinations_refusal() -> Result<()> {
    let lab = &cluster(&["--link", "2mbit", "--rtt", "600ms"]).await?;
    let flock = sample(1, 16, 1);
    serve_at_east(lab, &flock).await?;
    let job = detach(lab, "move east:flock1 west --disks-only").await?;
    job_when(lab, "west", &job, |job| job["launched"] == true).await?;
    refused(lab, format!("job cancel {job}"), "depend").await?;
    assert_eq!(state(lab, "east:flock1").await?, "copy");

    // With the moved flock deleted, nothing depends on the rest. The source does not resume.
    run(lab, "stop west:flock1").await?;
    run(lab, "rm west:flock1 --yes").await?;
    job_when(lab, "east", &job, |job| job["state"] == "cancelled").await?;
    assert_eq!(state(lab, "east:flock1").await?, "copy");
    Ok(())
}

#[tokio::test]
async fn queued_moves_keep_their_guests_running_and_wait_for_no_bulk() -> Result<()> {
    let lab = &cluster(&["--link", "4mbit"]).await?;
    let flocks = [1, 2, 3].map(|number| sample(number, 32, 1));
    let (mut guests, mut jobs) = (Vec::new(), Vec::new());
    run(lab, "job limits east --moves 0").await?;
    run(lab, "job limits west --copies 0").await?;
    for flock in &flocks {
        guests.push(Counter::start(&serve_at_east(lab, flock).await?[0]).await?);
        let job =
            detach(lab, format!("move {} west --force --disks-only", flock.at("east"))).await?;
        job_when(lab, "east", &job, |job| job["step"] == "waiting for earlier jobs").await?;
        jobs.push(job);
    }
    let copy = detach(lab, "copy east:flock1@s1 west").await?;
    job_when(lab, "east", &copy, |job| job["state"] == "queued").await?;
    assert!(guests.iter().all(Counter::is_writing));

    run(lab, "job limits east --moves 1").await?;
    job_when(lab, "east", &jobs[2], |job| job["launched"] == true).await?;
    assert_eq!(run(lab, format!("job show {}", jobs[0])).await?["depends_on_source"], true);
    assert_eq!(run(lab, format!("job show {copy}")).await?["state"], "queued");
    lab.set_rate("10gbit").await?;
    run(lab, "job limits west --copies 1").await?;
    finish(lab, &copy).await?;
    for ((flock, guest), job) in flocks.iter().zip(guests).zip(&jobs) {
        let uris = nbd_uris(&finish(lab, job).await?)?;
        guest.check_fenced(&uris[0]).await?;
        check_others(flock, &uris).await?;
    }
    Ok(())
}

#[tokio::test]
async fn twenty_moves_begin_at_once() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flocks: Vec<_> = (0..20).map(|number| sample(number, 2, 1)).collect();
    try_join_all(flocks.iter().map(|flock| serve_at_east(lab, flock))).await?;
    lab.cut().await?;
    let start = |flock: &lab::workload::Flock| {
        detach(lab, format!("move {} west --disks-only", flock.at("east")))
    };
    let jobs = try_join_all(flocks.iter().map(start)).await?;
    // None can end while the link is cut, so none was let in by another's end.
    for job in &jobs {
        job_when(lab, "east", job, |job| job["step"] == "sending the boot set").await?;
    }
    lab.heal().await?;
    for (flock, job) in flocks.iter().zip(&jobs) {
        flock.check(&nbd_uris(&finish(lab, job).await?)?).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_move_that_outlives_both_sites_is_never_reported_as_failed() -> Result<()> {
    let lab = &cluster(&["--hosts", "1"]).await?;
    let flocks = [sample(1, 1, 1), sample(2, 1, 1)];
    for flock in &flocks {
        flock.import(lab, "east", &[]).await?;
    }
    lab.cut().await?;
    let outage = async {
        until("both jobs", PATIENCE, async || {
            let listed = run(lab, "job ls east").await?;
            anyhow::ensure!(listed["jobs"].as_array().is_some_and(|jobs| jobs.len() == 2));
            Ok(())
        })
        .await?;
        lab.dev(&["down"]).await
    };
    let (detached, followed, _) = tokio::try_join!(
        lab.output(&["move", "east:flock1", "west", "--disks-only", "--json", "--detach"]),
        lab.output(&["move", "east:flock2", "west", "--disks-only", "--json"]),
        outage,
    )?;
    let followed: Value = serde_json::from_slice(&followed.stdout)?;
    assert_eq!(followed["code"], "unavailable", "{followed}");
    // The outage may also have taken the reply that the job was queued.
    let said: Value = serde_json::from_slice(&detached.stdout)?;
    let unsure = said["code"] == "unavailable" && said.to_string().contains("--request-id");
    assert!(detached.status.success() || unsure, "{said}");

    lab.dev(&["up"]).await?;
    until("the detached move", PATIENCE, async || {
        flocks[0].check(&served(lab, "show west:flock1").await?).await
    })
    .await
}

//! Schedules, through the real binary.

use anyhow::{Result, ensure};
use jiff::Timestamp;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use serde_json::Value;

use crate::flock_support::*;

async fn protection(lab: &Lab, flock: &str) -> Result<Value> {
    Ok(run(lab, format!("show {flock}")).await?["protection"].take())
}

/// Waits until the standby has a scheduled snapshot that was begun after this call, and names it.
async fn next_copy(lab: &Lab, home: &str) -> Result<String> {
    let mut known = snapshots(lab, home).await?;
    // The first new one may have been under way.
    let first = until("a snapshot", PATIENCE, async || {
        let mut now = snapshots(lab, home).await?;
        now.retain(|name| name.starts_with("auto-") && !known.contains(name));
        ensure!(!now.is_empty(), "there is no new one");
        Ok(now)
    });
    let first = first.await?;
    known.extend(first);
    until("a copy", PATIENCE, async || {
        let now = protection(lab, home).await?;
        let name = now["snapshot"].as_str().unwrap_or_default().to_owned();
        let newest = known.iter().filter(|name| name.starts_with("auto-")).max();
        ensure!(name.starts_with("auto-") && Some(&name) > newest, "it is {now}");
        Ok(name)
    })
    .await
}

async fn pruned_to(lab: &Lab, flock: &str, count: usize) -> Result<Vec<String>> {
    until("pruning", PATIENCE, async || {
        let names = snapshots(lab, flock).await?;
        let scheduled = names.iter().filter(|name| name.starts_with("auto-")).count();
        ensure!(scheduled <= count, "{flock} has {names:?}");
        Ok(names)
    })
    .await
}

#[tokio::test]
async fn a_schedule_outlives_a_restart_and_follows_its_flock() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two, three] = [1, 2, 3].map(|night| sample(1, 8, night));
    let home = serve_at_east(lab, &one).await?;
    refused(lab, "protect east:flock1 north --every 1s", "north").await?;
    refused(lab, "protect east:flock1 west --every 1s --keep-last 0", "must keep").await?;
    let set = run(lab, "protect east:flock1 west --every 2s --keep-last 2").await?;
    assert_eq!(
        (&set["protection"]["site"], &set["protection"]["age_s"]),
        (&"west".into(), &Value::Null)
    );
    two.write_changes(&one, &home).await?;
    next_copy(lab, "east:flock1").await?;

    for node in ["east-1", "east-2", "east-3"] {
        lab.kill(node)?;
    }
    for node in ["east-1", "east-2", "east-3"] {
        lab.start(node).await?;
    }
    next_copy(lab, "east:flock1").await?;
    assert_eq!(pruned_to(lab, "east:flock1", 2).await?[0], "s1");
    pruned_to(lab, "west:flock1", 2).await?;
    refused(lab, "protect west:flock1 --off", "lives at site east").await?;

    let away = served(lab, "move east:flock1 west --disks-only").await?;
    three.write_changes(&two, &away).await?;
    next_copy(lab, "west:flock1").await?;
    for flock in ["east:flock1", "west:flock1"] {
        let shown = protection(lab, flock).await?;
        assert!(shown["site"] == "east" && shown["age_s"].is_f64(), "{flock}: {shown}");
    }

    run(lab, "protect west:flock1 --off").await?;
    until("the standby to hear", PATIENCE, async || {
        ensure!(protection(lab, "east:flock1").await?.is_null());
        Ok(())
    })
    .await?;
    let copies = snapshots(lab, "east:flock1").await?;
    check_snapshot(lab, "east", &copies[copies.len() - 1], &three).await
}

#[tokio::test]
async fn the_last_copy_outlasts_a_cut_link_and_is_what_promote_takes() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two] = [1, 2].map(|night| sample(1, 8, night));
    let home = serve_at_east(lab, &one).await?;
    run(lab, "protect east:flock1 west --every 1s --keep-last 1").await?;
    next_copy(lab, "east:flock1").await?;
    lab.cut().await?;
    let stalled = until("the copy to stall", PATIENCE, async || {
        let shown = protection(lab, "east:flock1").await?;
        ensure!(shown["error"].as_str().is_some_and(|error| error.contains("unreachable")));
        Ok(shown)
    });
    let last = field(&stalled.await?, "snapshot");
    two.write_changes(&one, &home).await?;

    // Snapshots go on, and are pruned to that one, the one on its way and the newest.
    let before = snapshots(lab, "east:flock1").await?;
    until("a later snapshot", PATIENCE, async || {
        ensure!(snapshots(lab, "east:flock1").await?.last() != before.last());
        Ok(())
    })
    .await?;
    pruned_to(lab, "east:flock1", 3).await?;
    run(lab, "prune east:flock1 --keep-last 1").await?;
    assert!(snapshots(lab, "east:flock1").await?.contains(&last));
    let config = api::Config::load(Some(&lab.dir().join("config.toml")))?;
    for site in ["east", "west"] {
        let metrics = config.client(site)?.get_bytes("/metrics").await?;
        let age = r#"flockshift_status_protection_age_seconds{project="default",flock="flock1"} "#;
        let age = str::from_utf8(&metrics)?.lines().find_map(|line| line.strip_prefix(age));
        assert!(age.unwrap_or_default().parse::<u64>()? >= 2, "{site}: {age:?}");
    }

    let promoted = field(&run(lab, "promote west:flock1 --force").await?, "snapshot");
    assert!(promoted >= last, "{promoted} is older than {last}");
    one.check(&served(lab, "launch west:flock1 --disks-only").await?).await?;
    lab.heal().await?;
    flock_when(lab, "east:flock1", "copy").await?;
    next_copy(lab, "west:flock1").await?;
    let kept = snapshots(lab, "east:flock1").await?;
    let fenced = kept.iter().find(|name| name.starts_with("fenced-"));
    check_snapshot(lab, "east", fenced.expect("the writes made at east"), &two).await
}

#[tokio::test]
async fn a_copy_ends_with_its_schedule_and_brings_no_deleted_flock_back() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let names = ["flock1", "flock2"];
    for (number, name) in (1..).zip(names) {
        sample(number, 8, 1).import(lab, "east", &[]).await?;
        run(lab, format!("protect east:{name} west --every 1s")).await?;
        next_copy(lab, &format!("east:{name}")).await?;
    }
    lab.cut().await?;
    let unheard = until("two offers that west has not heard", PATIENCE, async || {
        let (east, west) = (run(lab, "job ls east").await?, run(lab, "job ls west").await?);
        let stalled = east["jobs"].as_array().into_iter().flatten();
        let stalled = stalled.filter(|job| job["state"] == "stalled").map(|job| field(job, "job"));
        let stalled = Vec::from_iter(stalled);
        ensure!(stalled.len() == 2, "it is {east}");
        Ok(stalled.into_iter().filter(move |job| !west.to_string().contains(job)))
    });
    let unheard = Vec::from_iter(unheard.await?);

    run(lab, "protect east:flock1 --off").await?;
    for flock in ["east:flock2", "west:flock1", "west:flock2"] {
        run(lab, format!("rm {flock} --yes")).await?;
    }
    lab.heal().await?;
    for job in unheard {
        job_when(lab, "west", &job, |job| !job["ended"].is_null()).await?;
    }
    assert_eq!(flock_names(lab, "west").await?, [""; 0]);
    assert_eq!(flock_names(lab, "east").await?, ["flock1"]);
    Ok(())
}

#[tokio::test]
async fn each_site_hears_of_a_deletion_at_the_other() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let shows = async |flock: &str, holds: fn(&Value) -> bool| {
        until("the flock's protection", PATIENCE, async || {
            let shown = protection(lab, flock).await?;
            ensure!(holds(&shown), "{flock} has {shown}");
            Ok(())
        })
        .await
    };
    for number in [1, 2] {
        sample(number, 1, 1).import(lab, "east", &[]).await?;
        run(lab, format!("protect east:flock{number} west --every 8000h")).await?;
        shows(&format!("east:flock{number}"), |it| it["snapshot"].is_string()).await?;
    }
    lab.cut().await?;
    run(lab, "rm west:flock1 --yes").await?;
    run(lab, "rm east:flock2 --yes").await?;
    lab.heal().await?;
    shows("east:flock1", |it| it["site"] == "west" && it["snapshot"].is_null()).await?;
    shows("west:flock2", Value::is_null).await?;
    run(lab, "promote west:flock2 --force").await?;
    shows("west:flock2", |it| it["site"] == "east" && it["snapshot"].is_string()).await
}

/// The age of a copy is counted from its date, so no write from before that may be missing.
#[tokio::test]
async fn a_snapshot_has_every_write_from_before_its_date() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let disk = nbd::Client::connect(&serve_at_east(lab, &sample(1, 8, 1)).await?[0]).await?;
    let mut answered = Vec::new();
    let mut write = async || {
        disk.write(0, answered.len().to_le_bytes().to_vec().into(), false).await?;
        answered.push(Timestamp::now());
        anyhow::Ok(())
    };
    write().await?;
    let mut names = Vec::new();
    for command in ["snapshot east:flock1", "copy east:flock1 west"] {
        let mut made = Box::pin(futures::future::maybe_done(run(lab, command)));
        while futures::poll!(&mut made).is_pending() {
            write().await?;
        }
        names.push(field(&made.as_mut().take_output().expect("it is done")?, "snapshot"));
    }
    write().await?;

    let shown = run(lab, "show east:flock1").await?;
    for (number, name) in names.iter().enumerate() {
        let mut listed = shown["snapshots"].as_array().into_iter().flatten();
        let listed = listed.find(|snapshot| snapshot["name"] == *name).expect("it is listed");
        let clone = format!("launch east:flock1@{name} --as clone{number} --disks-only");
        let last = nbd::Client::connect(&served(lab, clone).await?[0]).await?.read(0, 8).await?;
        let first_missing = answered[usize::from_le_bytes(last[..].try_into()?) + 1];
        let created: Timestamp = field(listed, "created").parse()?;
        assert!(created <= first_missing, "{name} of {created} lacks a write of {first_missing}");
    }
    Ok(())
}

#[tokio::test]
async fn a_standby_hears_how_its_flock_runs_with_no_new_copy() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let heard = async |pointer: &str, wanted: Value| {
        until(pointer, PATIENCE, async || {
            let copy = run(lab, "ls west").await?["flocks"][0].clone();
            ensure!(copy.pointer(pointer) == Some(&wanted), "it is {copy}");
            Ok(copy)
        })
        .await
    };
    serve_at_east(lab, &sample(1, 8, 1)).await?;
    run(lab, "protect east:flock1 west --every 300d --priority high").await?;
    let copy = heard("/snapshot_count", 1.into()).await?;
    assert!(copy["priority"] == "high" && copy["copy_age_s"].is_number(), "{copy}");
    assert!(copy["at_home"]["running"] == true && copy["at_home"]["disks_only"] == true, "{copy}");

    lab.cut().await?;
    run(lab, "stop east:flock1 --force").await?;
    until("the standby to name the link", PATIENCE, async || {
        let status = run(lab, "status west").await?;
        ensure!(
            status["state"] != "ok" && status.to_string().contains("site east does not answer"),
            "it is {status}"
        );
        Ok(())
    })
    .await?;
    lab.heal().await?;
    heard("/at_home/running", false.into()).await?;

    // With no schedule there is no check of the copy, so only a notice can bring this.
    run(lab, "protect east:flock1 --off").await?;
    run(lab, "launch east:flock1 --disks-only").await?;
    assert_eq!(heard("/at_home/running", true.into()).await?["snapshot_count"], 1);
    Ok(())
}

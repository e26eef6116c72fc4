//! Schedules, through the real binary.

use anyhow::{Result, ensure};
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

//! Disks that are added and grown under a writer, while snapshots, moves and failures go on.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;

use crate::flock_support::*;
use crate::user::{MIB, flock_of, noise};

const BLOCK: u64 = 4096;

/// Where each disk is served, by name.
async fn uris(lab: &Lab, site: &str) -> Result<BTreeMap<String, String>> {
    let shown = run(lab, format!("show {site}:shop")).await?;
    let disks = shown["vms"][0]["disks"].as_array().context("no disks")?.iter();
    Ok(disks
        .filter_map(|disk| Some((field(disk, "name"), disk["nbd_uri"].as_str()?.into())))
        .collect())
}

/// Writes each block once, from the end of whatever disks it finds. Returns those acknowledged.
async fn write_until(lab: &Lab, is_over: &AtomicBool) -> Vec<(String, u64)> {
    let (mut tried, mut acknowledged) = (BTreeMap::new(), Vec::new());
    for site in ["east", "west"].into_iter().cycle().take_while(|_| !is_over.load(SeqCst)) {
        for (name, uri) in uris(lab, site).await.unwrap_or_default() {
            let Ok(disk) = nbd::Client::connect(&uri).await else { continue };
            let next = tried.entry((name.clone(), disk.size())).or_insert(disk.size());
            for _ in 0..32.min((*next - disk.size() / 2) / BLOCK) {
                *next -= BLOCK;
                if disk.write(*next, noise(*next, BLOCK as usize).into(), false).await.is_err() {
                    break;
                }
                acknowledged.push((name.clone(), *next));
            }
        }
    }
    acknowledged
}

/// Runs a command at whichever site has the flock, until it is confirmed.
async fn insist(lab: &Lab, command: &str) -> Result<()> {
    until(command, PATIENCE, async || {
        let at = |site| run(lab, command.replace("SITE", site));
        match at("east").await {
            Ok(_) => Ok(()),
            Err(first) => at("west").await.map(drop).context(first),
        }
    })
    .await
}

async fn restart(lab: &Lab, node: &str) -> Result<()> {
    lab.kill(node)?;
    lab.start(node).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_race_with_a_change_loses_an_acknowledged_write() -> Result<()> {
    let (lab, first) = (&cluster(&["--hosts", "1", "--rtt", "2ms"]).await?, noise(1, MIB));
    lab.json(&["import", &flock_of(lab.dir(), "shop", &first)?, "east"]).await?;
    run(lab, "launch east:shop --disks-only").await?;
    let (host, voters) =
        (&lab.nodes(Side::East, Role::Host)[0], lab.nodes(Side::East, Role::Catalog));
    let upset = async |round: usize| match round {
        0..3 => insist(lab, "snapshot SITE:shop").await,
        3..6 => restart(lab, host).await,
        // Each voter dies in turn, and so at some time the leader does. They also run the commands.
        6..9 => restart(lab, &voters[round - 6]).await.and(lab.healthy(Side::East).await),
        9 => insist(lab, "stop east:shop --force")
            .await
            .and(insist(lab, "launch east:shop --disks-only").await),
        _ => {
            let [from, to] =
                if round.is_multiple_of(2) { ["east", "west"] } else { ["west", "east"] };
            finish(lab, &detach(lab, format!("move {from}:shop {to} --force")).await?)
                .await
                .map(drop)
        }
    };
    let (is_over, rounds) = (&AtomicBool::new(false), 14);
    // From one span to three levels of branches.
    let size = |round: usize| (2 * MIB as u64) << (round * 3 / 2);
    let story = async {
        for round in 0..rounds {
            let grow = format!("disk resize SITE:shop vm d0 {}", size(round));
            let add =
                format!("disk add SITE:shop vm r{round} --size 64MiB --request-id add{round}");
            let upsetting = async {
                tokio::time::sleep(Duration::from_millis(round as u64 % 3 * 30)).await;
                upset(round).await
            };
            tokio::try_join!(insist(lab, &grow), insist(lab, &add), upsetting)?;
            insist(lab, &format!("snapshot SITE:shop@s{round} --request-id cut{round}")).await?;
        }
        Ok::<_, anyhow::Error>(())
    };
    let ending = async { (story.await, is_over.store(true, SeqCst)).0 };
    let (told, acknowledged) = tokio::join!(ending, write_until(lab, is_over));
    told?;

    run(lab, "stop east:shop --force").await?;
    collect(lab, "east").await?;
    run(lab, "launch east:shop --disks-only").await?;
    let mut disks = BTreeMap::new();
    for (name, uri) in uris(lab, "east").await? {
        disks.insert(name, nbd::Client::connect(&uri).await?);
    }
    assert_eq!((disks.len(), disks["d0"].size()), (rounds + 1, size(rounds - 1)));
    assert!(disks["d0"].read(0, MIB / 2).await? == first[..MIB / 2]);
    for (name, at) in &acknowledged {
        let found = disks[name].read(*at, BLOCK as usize).await?;
        ensure!(found == noise(*at, BLOCK as usize), "{name} has lost the write at {at}");
    }
    let is_new_room = |(name, at): &(String, u64)| name == "d0" && *at > size(rounds / 2);
    assert!(
        acknowledged.iter().any(is_new_room) && acknowledged.iter().any(|write| write.0 == "r6")
    );
    // A snapshot that follows a confirmed change has it, and is whole.
    for round in 0..10 {
        let shown = run(lab, format!("show east:shop@s{round}")).await?;
        let disks = shown["vms"][0]["disks"].as_array().context("no disks")?;
        assert_eq!((disks.len(), number(&disks[0], "size")), (round + 2, size(round)));
    }
    for snapshot in snapshots(lab, "east:shop").await? {
        run(lab, format!("verify east:shop@{snapshot}")).await?;
    }
    Ok(())
}

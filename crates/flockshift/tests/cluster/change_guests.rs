//! Changing the disks of real Linux guests while they run.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;

use crate::flock_support::*;
use crate::guest_move::{describe_tiny, writes};
use crate::user::{MIB, export, small_lab};

const LIVE: &str = "--live --max-pause 30s";

/// Waits until the first VM has said all of `wanted` at this site, and has written since.
async fn hear(lab: &Lab, site: &str, wanted: &[&str]) -> Result<String> {
    let path = field(&run(lab, format!("show {site}:tiny")).await?["vms"][0], "console");
    let mut then = None;
    until("the guest", PATIENCE, async || {
        let console = fs::read_to_string(&path)?;
        ensure!(wanted.iter().all(|line| console.contains(line)), "{console}");
        let last = writes(&console).next_back().context("nothing is written")?;
        ensure!(last > *then.get_or_insert(last) + 1, "it has stopped writing: {console}");
        Ok(console)
    })
    .await
}

#[tokio::test]
async fn a_guest_sees_added_and_grown_disks_and_then_moves_live_beside_a_stopped_vm() -> Result<()>
{
    let lab = &small_lab().await?;
    let one = describe_tiny(lab, "flock=write flock=disks")?;
    let other = one[one.find("[[vm]]").context("no VM")?..].replace("\"tiny\"", "\"idle\"");
    let file = lab.dir().join("flock.toml");
    fs::write(&file, one + &other)?;
    lab.json(&["import", text(&file), "east"]).await?;
    run(lab, "launch east:tiny --vm tiny").await?;
    hear(lab, "east", &["FLOCK-DISK root 131072"]).await?;

    run(lab, "disk add east:tiny tiny data --size 1MiB").await?;
    hear(lab, "east", &["FLOCK-DISK data 2048"]).await?;
    run(lab, "disk resize east:tiny tiny root 2GiB").await?;
    run(lab, "disk resize east:tiny tiny data 8MiB").await?;
    hear(lab, "east", &["FLOCK-DISK root 4194304", "FLOCK-DISK data 16384"]).await?;

    // The command gives up on a host that is away, and the next agent finishes the change.
    let host = field(&run(lab, "show east:tiny").await?["vms"][0], "host");
    lab.kill(&host)?;
    let mut adding = lab.command(&["disk", "add", "east:tiny", "tiny", "late", "--size", "2MiB"]);
    let mut adding = adding.kill_on_drop(true).spawn()?;
    until("the disk to be listed", PATIENCE, async || {
        ensure!(run(lab, "show east:tiny").await?["vms"][0]["disks"][2]["name"] == "late");
        Ok(())
    })
    .await?;
    adding.kill().await?;
    lab.start(&host).await?;
    let at_east = hear(lab, "east", &["FLOCK-DISK late 4096"]).await?;
    assert_eq!(at_east.matches("FLOCK-READY").count(), 1);

    finish(lab, &detach(lab, format!("move east:tiny west {LIVE}")).await?).await?;
    run(lab, "disk resize west:tiny tiny late 3MiB").await?;
    run(lab, "disk add west:tiny tiny last --size 4MiB").await?;
    let at_west = hear(lab, "west", &["FLOCK-DISK late 6144", "FLOCK-DISK last 8192"]).await?;
    assert!(!at_west.contains("FLOCK-READY"), "{at_west}");
    finish(lab, &detach(lab, format!("move west:tiny east {LIVE}")).await?).await?;
    hear(lab, "east", &[]).await?;
    assert_eq!(run(lab, "show east:tiny").await?["vms"][1]["state"], "stopped");

    let out = lab.dir().join("out");
    lab.json(&["export", "east:tiny", text(&out), "--vm", "tiny"]).await?;
    for (disk, mib) in [("data", 1), ("data", 8), ("late", 2), ("late", 3), ("last", 4)] {
        let bytes = fs::read(out.join(format!("tiny/{disk}.raw")))?;
        let stamp = format!("FLOCK-DISK {disk} {}\n", mib * 2048);
        assert!(bytes[mib * MIB - 512..].starts_with(stamp.as_bytes()), "{stamp}");
    }
    let idle = fs::read(export(lab, lab.dir(), "east:tiny").await?.join("idle/root.raw"))?;
    assert!(idle == fs::read(lab.dir().join("root.raw"))?);

    run(lab, "stop east:tiny --vm tiny").await?;
    run(lab, "disk rm east:tiny tiny late --yes").await?;
    run(lab, "launch east:tiny").await?;
    let seen = ["FLOCK-READY boot 2", "FLOCK-DISK data 16384", "FLOCK-DISK last 8192"];
    hear(lab, "east", &seen).await.map(drop)
}

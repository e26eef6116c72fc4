//! What the fixtures hold from 0.8.0 on: a lock, plans, holes, bundles, a flush log, unfolded large writes and
//! an encrypted backup. From 0.9.0 on, nodes have enrolled keys and the flush log has a summary.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;

use crate::flock_support::{number, refused, run, served};
use crate::user::{MIB, first_disk, flock_of, noise};

const BLOCK: usize = 4096;
const BUSY_BYTES: usize = 16 * MIB;

type Writes = Vec<(usize, Bytes)>;

/// Distinct blocks that take little room in an archive.
fn blocks(seed: usize, count: usize) -> Bytes {
    let block = |at| noise((seed * BUSY_BYTES + at) as u64, 16).repeat(BLOCK / 16);
    (0..count).flat_map(block).collect()
}

fn scattered(seed: usize) -> Writes {
    (0..64).map(|at| ((at * 7 + seed) * BLOCK, blocks(seed * 100 + at, 1))).collect()
}

fn large() -> Writes {
    (8..16).map(|mib| (mib * MIB, blocks(mib, MIB / BLOCK))).collect()
}

fn image(writes: &[Writes]) -> Vec<u8> {
    let mut image = vec![0; BUSY_BYTES];
    for (offset, bytes) in writes.iter().flatten() {
        image[*offset..][..bytes.len()].copy_from_slice(bytes);
    }
    image
}

fn holed() -> Vec<u8> {
    noise(1, 256 << 10)
}

fn encrypted_backup(lab: &Lab) -> PathBuf {
    lab.dir().join("west.age")
}

pub fn are_in(lab: &Lab) -> bool {
    encrypted_backup(lab).exists()
}

async fn flush_each(disk: &nbd::Client, writes: Writes) -> Result<()> {
    for (offset, bytes) in writes {
        disk.write(offset as u64, bytes, true).await?;
    }
    Ok(())
}

/// Leaves the link cut, since the holes would fill otherwise.
pub async fn write(lab: &Lab) -> Result<()> {
    for (name, bytes) in [("busy", image(&[])), ("holed", holed())] {
        lab.json(&["import", &flock_of(lab.dir(), name, &bytes)?, "east"]).await?;
        fs::remove_file(lab.dir().join(format!("{name}.raw")))?;
    }
    let uris = served(lab, "launch east:busy --disks-only").await?;
    let disk = &nbd::Client::connect(&uris[0]).await?;
    flush_each(disk, scattered(1)).await?;
    run(lab, "snapshot east:busy@bundled").await?;

    let plan = lab.dir().join("plan.toml");
    let steps = "from = 'east'\nto = 'west'\n[[copy]]\nflock = 'busy'\nsnapshot = 'bundled'\n";
    fs::write(&plan, steps)?;
    lab.json(&["plan", "run", text(&plan)]).await?;
    lab.json(&["plan", "run", text(&plan), "--at", "2100-01-01T00:00Z", "--detach"]).await?;
    run(lab, "lock west:busy@bundled --until 90d").await?;

    lab.json(&["site", "backup", "west", text(&encrypted_backup(lab))]).await?;

    run(lab, "link cap east west 1kbit").await?;
    run(lab, "move east:holed west --disks-only").await?;
    lab.cut().await?;
    run(lab, "salvage west:holed --force").await?;
    ensure!(number(&run(lab, "show west:holed").await?, "missing_bytes") > 0);

    flush_each(disk, scattered(2)).await?;
    let writes = large().into_iter().map(|(offset, bytes)| disk.write(offset as u64, bytes, false));
    try_join_all(writes).await?;
    Ok(disk.flush().await?)
}

/// Call it before anything else has collected or folded.
pub async fn check(lab: &Lab) -> Result<()> {
    lab.heal().await?;
    let present = image(&[scattered(1), scattered(2), large()]);
    until("the unfolded writes", PATIENCE, async || {
        let disk = nbd::Client::connect(&served(lab, "show east:busy").await?[0]).await?;
        ensure!(disk.read(0, BUSY_BYTES).await? == present);
        disk.disconnect().await;
        Ok(())
    })
    .await?;
    ensure!(first_disk(lab, lab.dir(), "east:busy").await? == present);
    check_locked_copy(lab).await?;

    let jobs = run(lab, "job ls east").await?;
    let plans = jobs["jobs"].as_array().into_iter().flatten().filter(|job| job["kind"] == "plan");
    let (done, waiting): (Vec<_>, Vec<_>) = plans.partition(|job| job["state"] == "done");
    ensure!((done.len(), waiting.len()) == (1, 1) && waiting[0]["ended"].is_null(), "{jobs}");

    run(lab, "link cap east west off").await?;
    let filled = async || first_disk(lab, lab.dir(), "west:holed").await;
    until("the holes to fill", PATIENCE, async || {
        ensure!(number(&run(lab, "show west:holed").await?, "missing_bytes") == 0);
        ensure!(filled().await? == holed());
        Ok(())
    })
    .await
}

async fn check_locked_copy(lab: &Lab) -> Result<()> {
    ensure!(first_disk(lab, lab.dir(), "west:busy@bundled").await? == image(&[scattered(1)]));
    refused(lab, "rm west:busy@bundled --yes", "locked").await
}

/// Sets west back to its encrypted backup.
pub async fn check_restore(lab: &Lab) -> Result<()> {
    let (backup, node) = (encrypted_backup(lab), lab.dir().join("west-1/node"));
    lab.kill("west-1")?;
    lab.json(&["site", "restore", text(&backup), "--force", "--dir", text(&node)]).await?;
    lab.start("west-1").await?;
    check_locked_copy(lab).await
}

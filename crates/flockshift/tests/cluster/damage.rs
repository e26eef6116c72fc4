//! Chunks and journals that are damaged in every copy.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lab::Role;
use lab::emulator::Side;
use lab::harness::{Lab, PATIENCE};
use lab::wait::until;
use serde_json::Value;

use crate::flock_support::{field, refused, run, served};
use crate::user::{MIB, first_disk, flock_of, noise, says, small_lab};

/// Spoils `bytes` wherever they are in the files of `folder`, and counts the places.
fn rot(folder: &Path, bytes: &[u8]) -> Result<usize> {
    let mut places = 0;
    for file in fs::read_dir(folder)? {
        let path = file?.path();
        if let Some(at) = fs::read(&path)?.windows(bytes.len()).position(|part| part == bytes) {
            fs::File::options().write(true).open(path)?.write_all_at(&[!bytes[0]], at as u64)?;
            places += 1;
        }
    }
    Ok(places)
}

async fn rot_every_copy(lab: &Lab, site: Side, bytes: &[u8]) -> Result<()> {
    lab.healthy(site).await?;
    for node in lab.nodes(site, Role::Storage) {
        ensure!(rot(&lab.node(&node)?.data_dir.join("store/packs"), bytes)? == 1);
    }
    Ok(())
}

async fn is_whole(lab: &Lab, snapshot: &str) -> Result<bool> {
    Ok(lab.output(&["verify", snapshot]).await?.status.success())
}

async fn status_when(lab: &Lab, site: &str, problem: &str) -> Result<Value> {
    until("a problem to show", PATIENCE, async || {
        let status: Value =
            serde_json::from_slice(&lab.output(&["status", site, "--json"]).await?.stdout)?;
        ensure!(status["problems"].to_string().contains(problem), "it is {status}");
        Ok(status)
    })
    .await
}

#[tokio::test]
async fn a_rotten_chunk_is_named_and_an_import_mends_it() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, 9 * MIB));
    for name in ["one", "twin"] {
        lab.json(&["import", &flock_of(lab.dir(), name, &disk)?, "east", "--snapshot", "s"])
            .await?;
    }
    rot_every_copy(lab, Side::East, &disk[5 * MIB..][..64]).await?;
    assert!(!is_whole(lab, "east:one@s").await?);
    let status = status_when(lab, "east", "twin@s").await?;
    assert_eq!((&status["healthy"], &status["state"]), (&false.into(), &"at_risk".into()));
    says(&status["problems"].to_string(), &["one@s", "damaged"]);

    lab.json(&["import", &flock_of(lab.dir(), "fresh", &disk)?, "east"]).await?;
    for flock in ["east:fresh", "east:one@s"] {
        assert!(first_disk(lab, lab.dir(), flock).await? == disk);
    }
    lab.healthy(Side::East).await
}

#[tokio::test]
async fn a_new_snapshot_of_a_damaged_state_never_passes_for_sound() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, 9 * MIB));
    lab.json(&["import", &flock_of(lab.dir(), "f", &disk)?, "east", "--snapshot", "s"]).await?;
    rot_every_copy(lab, Side::East, &disk[5 * MIB..][..64]).await?;
    assert!(!is_whole(lab, "east:f@s").await?);
    let problems =
        async || anyhow::Ok(status_when(lab, "east", "default/f:").await?["problems"].to_string());
    let is_surveyed = async || {
        ensure!(!problems().await?.contains("are checked"));
        Ok(())
    };
    until("the survey to end", PATIENCE, is_surveyed).await?;

    for _ in 0..3 {
        let saved = run(lab, "restore east:f@s").await?;
        let (name, problems) = (field(&saved, "saved_as"), problems().await?);
        assert!(problems.contains(&name) || problems.contains("are checked"), "{problems}");
        status_when(lab, "east", &name).await?;
    }
    run(lab, "rm east:f --yes").await?;
    lab.healthy(Side::East).await
}

#[tokio::test]
async fn a_site_mends_itself_from_its_pair() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, 9 * MIB));
    lab.json(&["import", &flock_of(lab.dir(), "f", &disk)?, "east", "--snapshot", "s"]).await?;
    run(lab, "copy east:f@s west").await?;
    rot_every_copy(lab, Side::West, &disk[5 * MIB..][..64]).await?;
    assert!(!is_whole(lab, "west:f@s").await?);
    lab.healthy(Side::West).await?;
    assert!(first_disk(lab, lab.dir(), "west:f@s").await? == disk);
    Ok(())
}

#[tokio::test]
async fn a_move_onto_nodes_that_came_back_empty_brings_everything() -> Result<()> {
    let lab =
        &Lab::up(crate::user::BINARY, &["--nodes", "6", "--hosts", "1", "--rtt", "2ms"]).await?;
    let disk = noise(1, 9 * MIB);
    lab.json(&["import", &flock_of(lab.dir(), "f", &disk)?, "east", "--snapshot", "s"]).await?;
    run(lab, "copy east:f@s west").await?;
    // Most seals survive on the other nodes, over chunks that do not.
    let emptied = &lab.nodes(Side::West, Role::Storage)[2..];
    emptied.iter().try_for_each(|node| lab.kill(node))?;
    for node in emptied {
        fs::remove_dir_all(lab.node(node)?.data_dir.join("store"))?;
    }
    try_join_all(emptied.iter().map(|node| lab.start(node))).await?;
    let uris = served(lab, "move east:f west --when complete --disks-only").await?;
    lab.cut().await?;
    assert!(nbd::Client::connect(&uris[0]).await?.read(0, disk.len()).await? == disk);
    Ok(())
}

/// A site that was killed, and restarted with a different one of `writes` spoilt on each node, and
/// the write to the flock `last` on all. Returns the URI of the disk that took `writes`.
///
/// `None` if a slow node made a host replace a segment, so that the writes are not where they went.
async fn spoilt_journals(writes: &[Vec<u8>; 3]) -> Result<Option<(Lab, String)>> {
    let owned = small_lab().await?;
    let lab = &owned;
    let (hosts, storage) =
        (lab.nodes(Side::East, Role::Host), lab.nodes(Side::East, Role::Storage));
    let mut uris = Vec::new();
    for (name, writes) in [("spread", &writes[..]), ("last", &[noise(4, 4096)])] {
        lab.json(&["import", &flock_of(lab.dir(), name, &noise(9, MIB))?, "east"]).await?;
        uris.extend(served(lab, format!("launch east:{name} --disks-only")).await?);
        let disk = nbd::Client::connect(&uris[uris.len() - 1]).await?;
        for (at, write) in (0..).step_by(4096).zip(writes) {
            disk.write(at, write.clone().into(), true).await?;
        }
    }
    hosts.iter().chain(&storage).try_for_each(|node| lab.kill(node))?;
    for (node, write) in storage.iter().zip(writes) {
        let journal = lab.node(node)?.data_dir.join("journal");
        if (rot(&journal, write)?, rot(&journal, &noise(4, 4096))?) != (1, 1) {
            return Ok(None);
        }
    }
    try_join_all(storage.iter().chain(&hosts).map(|node| lab.start(node))).await?;
    Ok(Some((owned, uris.swap_remove(0))))
}

#[tokio::test]
async fn a_journal_is_pieced_together_or_else_refused() -> Result<()> {
    let writes = [1, 2, 3].map(|seed| noise(seed, 4096));
    let mut staged = None;
    for _ in 0..5 {
        staged = spoilt_journals(&writes).await?;
        if staged.is_some() {
            break;
        }
    }
    let (lab, uri) = &staged.expect("a run in which each node holds each write once");
    let connect = async || Ok(nbd::Client::connect(uri).await?);
    let disk = until("the disk", PATIENCE, connect).await?;
    assert!(disk.read(0, 3 * 4096).await? == writes.concat());
    refused(lab, "stop east:last --force", "damaged or gone").await?;
    let status = status_when(lab, "east", "damaged or gone").await?;
    assert_eq!(status["state"], "at_risk");
    says(&status["problems"].to_string(), &["default/last/vm/d0"]);
    Ok(())
}

/// No node is empty or finds a bad copy, and nobody reads.
#[tokio::test]
async fn what_is_lost_when_every_store_goes_back_is_named_or_mended() -> Result<()> {
    let lab = &small_lab().await?;
    lab.json(&["import", &flock_of(lab.dir(), "old", &noise(1, MIB))?, "east"]).await?;
    let nodes = &lab.nodes(Side::East, Role::Storage);
    let with_nodes_down = async |script: &str| {
        lab.healthy(Side::East).await?;
        nodes.iter().try_for_each(|node| lab.kill(node))?;
        for node in nodes {
            let mut shell = std::process::Command::new("sh");
            ensure!(
                shell
                    .args(["-ec", script])
                    .current_dir(lab.node(node)?.data_dir)
                    .status()?
                    .success()
            );
        }
        try_join_all(nodes.iter().map(|node| lab.start(node))).await.map(drop)
    };
    with_nodes_down("cp -a store ../older").await?;
    lab.healthy(Side::East).await?;
    lab.json(&["import", &flock_of(lab.dir(), "f", &noise(2, MIB))?, "east", "--snapshot", "s"])
        .await?;
    with_nodes_down("rm -r store; cp -a ../older store").await?;
    status_when(lab, "east", "f@s").await?;
    refused(lab, format!("export east:f@s {}", lab.dir().join("out").display()), "no good copy")
        .await?;
    for command in ["copy east:f@s west", "copy east:f west --dry-run", "move east:f west"] {
        refused(lab, command, "is damaged").await?;
    }
    run(lab, "rm east:f --yes").await?;

    lab.json(&["import", &flock_of(lab.dir(), "g", &noise(3, MIB))?, "east", "--snapshot", "s"])
        .await?;
    run(lab, "copy east:g@s west").await?;
    with_nodes_down("rm -r store; cp -a ../older store").await?;
    lab.healthy(Side::East).await?;
    assert!(is_whole(lab, "east:g@s").await?);
    let uris = served(lab, "launch east:g --disks-only").await?;
    assert!(nbd::Client::connect(&uris[0]).await?.read(0, MIB).await? == noise(3, MIB));
    Ok(())
}

#[tokio::test]
async fn a_damaged_map_stops_collection_until_it_is_mended_or_deleted() -> Result<()> {
    let lab = &small_lab().await?;
    for (seed, is_mended) in [(1, true), (2, false)] {
        let disk = noise(seed, 9 * MIB);
        lab.json(&["import", &flock_of(lab.dir(), "f", &disk)?, "east", "--snapshot", "s"]).await?;
        let leaf = format::Leaf::cut(disk[..4 * MIB].to_vec().into()).0.encode().expect("data").1;
        rot_every_copy(lab, Side::East, &leaf.pack().bytes()[100..164]).await?;
        refused(lab, "gc east", "damaged").await?;
        let status = status_when(lab, "east", "f@s").await?;
        says(&status["collection"]["error"].to_string(), &["damaged"]);

        if is_mended {
            lab.json(&["import", &flock_of(lab.dir(), "fresh", &disk)?, "east"]).await?;
            run(lab, "rm east:fresh --yes").await?;
            for _ in 0..2 {
                run(lab, "gc east").await?;
            }
            assert!(first_disk(lab, lab.dir(), "east:f@s").await? == disk);
        }
        run(lab, "rm east:f --yes").await?;
        for _ in 0..2 {
            run(lab, "gc east").await?;
        }
        lab.healthy(Side::East).await?;
        assert_eq!(run(lab, "status east").await?["stored_bytes"], 0);
    }
    Ok(())
}

/// Imports `disk` as `f@monday` at east, and then with one block changed as `f@tuesday`.
async fn updated(lab: &Lab, disk: &mut [u8], block: &[u8]) -> Result<()> {
    lab.json(&["import", &flock_of(lab.dir(), "f", disk)?, "east", "--snapshot", "monday"]).await?;
    disk[5 * MIB..][..4096].copy_from_slice(block);
    let file = flock_of(lab.dir(), "f", disk)?;
    lab.json(&["import", &file, "east", "--update", "--snapshot", "tuesday"]).await.map(drop)
}

#[tokio::test]
async fn a_lost_chunk_comes_from_a_pair_that_has_it_under_another_map() -> Result<()> {
    let (lab, mut disk) = (&small_lab().await?, noise(1, 9 * MIB));
    updated(lab, &mut disk, &noise(2, 4096)).await?;
    run(lab, "copy east:f@monday west").await?;
    run(lab, "rm east:f@monday --yes").await?;
    rot_every_copy(lab, Side::East, &disk[6 * MIB..][..64]).await?;
    assert!(!is_whole(lab, "east:f@tuesday").await?);
    lab.healthy(Side::East).await?;
    assert!(first_disk(lab, lab.dir(), "east:f@tuesday").await? == disk);
    Ok(())
}

#[tokio::test]
async fn a_clone_of_damage_is_named_and_a_fresh_import_mends_an_update() -> Result<()> {
    let (lab, mut disk, block) = (&small_lab().await?, noise(1, 9 * MIB), noise(2, 4096));
    updated(lab, &mut disk, &block).await?;
    rot_every_copy(lab, Side::East, &block[..64]).await?;
    assert!(!is_whole(lab, "east:f@tuesday").await?);
    until("the survey's end", PATIENCE, async || {
        ensure!(!status_when(lab, "east", "f@tuesday").await?.to_string().contains("are checked"));
        Ok(())
    })
    .await?;
    run(lab, "launch east:f@tuesday --as twin --disks-only").await?;
    run(lab, "stop east:twin").await?;
    run(lab, "rm east:f --yes").await?;
    status_when(lab, "east", "twin").await?;

    lab.json(&["import", &flock_of(lab.dir(), "fresh", &disk)?, "east"]).await?;
    lab.healthy(Side::East).await?;
    assert!(first_disk(lab, lab.dir(), "east:twin").await? == disk);
    Ok(())
}

#[tokio::test]
async fn what_is_made_from_a_damaged_snapshot_cannot_be_sent() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, 9 * MIB));
    lab.json(&["import", &flock_of(lab.dir(), "f", &disk)?, "east", "--snapshot", "bad"]).await?;
    lab.json(&["import", &flock_of(lab.dir(), "f", &noise(2, 9 * MIB))?, "east", "--update"])
        .await?;
    rot_every_copy(lab, Side::East, &disk[5 * MIB..][..64]).await?;
    assert!(!is_whole(lab, "east:f@bad").await?);
    until("the survey's end", PATIENCE, async || {
        ensure!(!status_when(lab, "east", "f@bad").await?.to_string().contains("are checked"));
        Ok(())
    })
    .await?;
    run(lab, "restore east:f@bad").await?;
    run(lab, "snapshot east:f@later").await?;
    for command in ["move east:f west --disks-only --detach", "copy east:f@later west --detach"] {
        refused(lab, command, "is damaged").await?;
    }
    Ok(())
}

//! Flocks whose last writes cannot be folded, for a while or for good.

use anyhow::Result;
use futures::future::try_join_all;
use lab::Role;
use lab::emulator::Side;
use lab::harness::nbd_uris;

use crate::flock_support::*;

#[tokio::test]
async fn an_arriving_flock_stops_and_launches_with_the_link_cut_and_keeps_its_writes() -> Result<()>
{
    let lab = &cluster(&["--link", "1mbit"]).await?;
    sample(1, 32, 1).import(lab, "east", &[]).await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    lab.cut().await?;
    let uri = &nbd_uris(&moved)?[0];
    // Half a block, so that a fold needs the other half from the source.
    let (offset, written) = (20 << 20, bytes::Bytes::from(vec![1; 2048]));
    let disk = nbd::Client::connect(uri).await?;
    let half_blocks = (0..8).map(|step| disk.write(offset + (step << 20), written.clone(), true));
    try_join_all(half_blocks).await?;

    let launch_and_read = async || {
        let uris = served(lab, "launch west:flock1 --disks-only").await?;
        anyhow::Ok(nbd::Client::connect(&uris[0]).await?.read(offset, 2048).await?)
    };

    let stopped = run(lab, "stop west:flock1 --force").await?;
    assert!(stopped["finishing_job"].is_string(), "{stopped}");
    assert!(disk.write(offset, vec![2; 2048].into(), true).await.is_err());
    assert_eq!(launch_and_read().await?, written);

    let job = field(&run(lab, "stop west:flock1").await?, "finishing_job");
    lab.set_rate("10gbit").await?;
    lab.heal().await?;
    finish(lab, &job).await?;
    assert_eq!(state(lab, "west:flock1").await?, "stopped");
    assert_eq!(launch_and_read().await?, written);
    Ok(())
}

#[tokio::test]
async fn a_flock_whose_journal_is_lost_can_be_restored() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = sample(1, 4, 1);
    let disk = nbd::Client::connect(&serve_at_east(lab, &flock).await?[0]).await?;
    disk.write(0, "lost".into(), true).await?;
    refused(lab, "restore east:flock1@s1", "is running").await?;

    let (hosts, storage) =
        (lab.nodes(Side::East, Role::Host), lab.nodes(Side::East, Role::Storage));
    hosts.iter().chain(&storage).try_for_each(|node| lab.kill(node))?;
    for node in &storage {
        std::fs::remove_dir_all(lab.node(node)?.data_dir.join("journal"))?;
    }
    try_join_all(storage.iter().chain(&hosts).map(|node| lab.start(node))).await?;
    refused(lab, "stop east:flock1 --force", "`restore` a snapshot").await?;
    let status = serde_json::from_slice::<serde_json::Value>(
        &lab.output(&["status", "east", "--json"]).await?.stdout,
    )?;
    assert_eq!((&status["healthy"], &status["state"]), (&false.into(), &"at_risk".into()));

    let restored = run(lab, "restore east:flock1@s1").await?;
    assert!(field(&restored, "saved_as").starts_with("salvaged-"), "{restored}");
    flock.check(&served(lab, "launch east:flock1 --disks-only").await?).await?;
    lab.healthy(Side::East).await
}

//! Copies, moves and promotions, through the real binary.

use std::path::Path;

use crate::flock_support::*;
use anyhow::{Result, ensure};
use lab::harness::{Lab, PATIENCE, nbd_uris, text};
use lab::wait::until;
use serde_json::Value;

#[tokio::test]
async fn a_flock_moves_there_and_back_on_only_its_changes() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let [one, two, three] = [1, 2, 3].map(|night| sample(1, 32, night));
    let home = serve_at_east(lab, &one).await?;
    two.write_changes(&one, &home).await?;
    let estimate = number(&run(lab, "move east:flock1 west --dry-run").await?, "link_bytes");
    assert!(flock_names(lab, "west").await?.is_empty());

    let start = lab.link_bytes().await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    let away = nbd_uris(&moved)?;
    two.check(&away).await?;
    let done = finish(lab, &field(&moved, "job")).await?;
    let there = lab.link_bytes().await? - start;
    assert!(
        (there / 2..there * 2).contains(&estimate),
        "{estimate} was estimated, and {there} sent"
    );
    assert!((there / 2..=there).contains(&number(&done, "link_bytes")), "{there}: {done}");
    assert_eq!((number(&done, "bytes_remaining"), &done["depends_on_source"]), (0, &false.into()));
    assert!(done["downtime_s"].as_f64().is_some_and(|seconds| seconds > 0.0), "{done}");
    assert_eq!(snapshots(lab, "west:flock1").await?, [field(&moved, "snapshot")]);
    assert_eq!(snapshots(lab, "east:flock1").await?, ["s1".into(), field(&moved, "snapshot")]);
    for command in
        ["launch east:flock1 --disks-only", "snapshot east:flock1", "move east:flock1 west"]
    {
        refused(lab, command, "lives at site west").await?;
    }

    three.write_changes(&two, &away).await?;
    let start = lab.link_bytes().await?;
    let moved = run(lab, "move west:flock1 east --disks-only").await?;
    three.check(&nbd_uris(&moved)?).await?;
    for old in &home {
        assert!(nbd::Client::connect(old).await.is_err(), "an ended launch's socket has a disk");
    }
    finish(lab, &field(&moved, "job")).await?;
    let back = lab.link_bytes().await? - start;
    assert!(back < there / 5, "{there} bytes there and {back} back");
    Ok(())
}

#[tokio::test]
async fn a_snapshot_that_the_destination_holds_costs_under_100_kb() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = lab::synthetic::World::new(1, 1 << 20).flock(1, 60, 1);
    flock.import(lab, "east", &["--snapshot", "s1"]).await?;
    crate::link_bytes::after_handshakes(lab).await?;
    run(lab, "copy east:flock1@s1 west").await?;
    run(lab, "snapshot east:flock1@s2").await?;
    for command in [
        "copy east:flock1@s1 west",
        "copy east:flock1@s2 west",
        "move east:flock1 west --disks-only",
    ] {
        let start = lab.link_bytes().await?;
        let done = finish(lab, &field(&run(lab, command).await?, "job")).await?;
        let bytes = lab.link_bytes().await? - start;
        println!("{command}: {bytes} bytes");
        assert!(
            bytes < 100_000 && number(&done, "chunks_sent") == 0,
            "{command}: {bytes} bytes, {done}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_move_that_copies_first_ends_independent_of_its_source() -> Result<()> {
    let lab = &cluster(&["--link", "50mbit"]).await?;
    let flock = sample(1, 8, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    let moved = run(lab, "move east:flock1 west --disks-only --force --when complete").await?;
    assert_eq!(moved["depends_on_source"], false);
    finish(lab, &field(&moved, "job")).await?;
    check_without_link(lab, &moved, guest, &flock).await?;
    assert_eq!(snapshots(lab, "west:flock1").await?, [field(&moved, "snapshot")]);
    Ok(())
}

#[tokio::test]
async fn a_destination_that_cannot_take_the_flock_leaves_it_running() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let guest = Counter::start(&serve_at_east(lab, &sample(1, 4, 1)).await?[0]).await?;
    sample(1, 4, 2).import(lab, "west", &["--snapshot", "theirs"]).await?;
    for command in [
        "copy east:flock1@s1 west",
        "move east:flock1 west --force",
        "move east:flock1 west --dry-run",
    ] {
        refused(lab, command, "a different flock").await?;
    }
    refused(lab, "move east:flock1 north --force", "not paired").await?;
    assert_eq!(snapshots(lab, "west:flock1").await?, ["theirs"]);

    run(lab, "rm west:flock1 --yes").await?;
    lab.cut().await?;
    refused(lab, "move east:flock1 west --force", "unreachable").await?;
    assert!(guest.is_writing());
    assert_eq!(snapshots(lab, "east:flock1").await?, ["s1"]);
    lab.heal().await?;
    guest.check_fenced(&served(lab, "move east:flock1 west --force --disks-only").await?[0]).await
}

#[tokio::test]
async fn a_full_destination_fails_a_copy_and_keeps_nothing_of_it() -> Result<()> {
    let lab = &cluster(&["--capacity", "48MiB"]).await?;
    let mut filler = 2;
    while sample(filler, 8, 1).import(lab, "west", &[]).await.is_ok() {
        filler += 1;
    }
    let guest = Counter::start(&serve_at_east(lab, &sample(1, 16, 1)).await?[0]).await?;
    refused(lab, "copy east:flock1@s1 west", "full").await?;
    refused(lab, "move east:flock1 west --force --disks-only", "full").await?;
    assert!(guest.is_writing());
    assert!(!flock_names(lab, "west").await?.contains(&"flock1".into()));
    Ok(())
}

#[tokio::test]
async fn a_copy_can_be_launched_while_it_arrives() -> Result<()> {
    let lab = &cluster(&["--link", "2mbit"]).await?;
    let flock = sample(1, 32, 1);
    flock.import(lab, "east", &["--snapshot", "s1"]).await?;
    let job = detach(lab, "copy east:flock1@s1 west").await?;
    job_when(lab, "west", &job, |_| true).await?;
    refused(lab, "launch west:flock1@s1 --disks-only", "--as").await?;
    let launched = run(lab, "launch west:flock1@s1 --as early --disks-only").await?;
    assert_eq!(launched["depends_on_source"], true);
    assert!(snapshots(lab, "west:flock1").await?.is_empty());
    refused(lab, format!("job cancel {job}"), "depend").await?;
    refused(lab, "promote west:flock1@s1 --force", "still arriving").await?;

    // The clone alone keeps the transfer going.
    run(lab, "rm west:flock1 --yes").await?;
    let faster = async {
        until("a queued snapshot", PATIENCE, async || {
            let jobs = run(lab, "job ls west").await?.to_string();
            ensure!(jobs.contains(&format!("waiting for the rest of job {job}")));
            Ok(())
        })
        .await?;
        lab.set_rate("10gbit").await
    };
    tokio::try_join!(run(lab, "snapshot west:early@whole"), faster)?;
    finish(lab, &job).await?;
    lab.cut().await?;
    assert_eq!(flock_names(lab, "west").await?, ["early"]);
    assert_eq!(run(lab, "verify west:early@whole").await?["ok"], true);
    flock.check(&nbd_uris(&launched)?).await
}

#[tokio::test]
async fn a_flock_that_runs_while_it_arrives_is_cloned_without_waiting_for_the_rest() -> Result<()> {
    let lab = &cluster(&["--link", "1mbit"]).await?;
    let flock = sample(1, 32, 1);
    flock.import(lab, "east", &[]).await?;
    let moved = run(lab, "move east:flock1 west --disks-only").await?;
    let (written, original) = (vec![7; 4096], nbd::Client::connect(&nbd_uris(&moved)?[0]).await?);
    original.write(0, written.clone().into(), true).await?;

    let launched = run(lab, "launch west:flock1 --as early --disks-only").await?;
    assert_eq!(launched["depends_on_source"], true);
    let uris = nbd_uris(&launched)?;
    let clone = nbd::Client::connect(&uris[0]).await?;
    original.write(0, vec![8; 4096].into(), true).await?;
    let far = 16 << 20;
    assert_eq!(clone.read(far, 4096).await?, flock.images[0].read(far..far + 4096));

    lab.set_rate("10gbit").await?;
    finish(lab, &field(&moved, "job")).await?;
    lab.cut().await?;
    run(lab, "stop west:flock1 --force").await?;
    run(lab, "rm west:flock1 --yes").await?;
    collect(lab, "west").await?;
    run(lab, "snapshot west:early@whole").await?;
    assert_eq!(run(lab, "verify west:early@whole").await?["ok"], true);
    assert_eq!(clone.read(0, 4096).await?, written);
    check_others(&flock, &uris).await
}

#[tokio::test]
async fn a_home_that_returns_after_a_promotion_is_fenced_and_keeps_its_writes() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = sample(1, 8, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    run(lab, "copy east:flock1@s1 west").await?;
    refused(lab, "promote east:flock1@s1 --force", "already lives").await?;
    lab.cut().await?;
    run(lab, "promote west:flock1@s1 --force").await?;
    flock.check(&served(lab, "launch west:flock1 --disks-only").await?).await?;
    assert!(guest.is_writing());

    lab.heal().await?;
    flock_when(lab, "east:flock1", "copy").await?;
    refused(lab, "launch east:flock1 --disks-only", "lives at site west").await?;
    let [_, later] = snapshots(lab, "east:flock1").await?.try_into().unwrap();
    let kept = served(lab, format!("launch east:flock1@{later} --as kept --disks-only")).await?;
    guest.check_fenced(&kept[0]).await?;
    flock.check(&served(lab, "move west:flock1 east --disks-only").await?).await
}

/// Imports the tiny Linux guest. A flock named `kernel` gets an empty disk.
async fn import_guest(lab: &Lab, site: &str, name: &str, words: &str) -> Result<()> {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/tiny-guest.sh");
    let guest = String::from_utf8(std::process::Command::new(script).output()?.stdout)?;
    let (guest, file) = (guest.trim(), lab.dir().join("guest.toml"));
    std::fs::write(lab.dir().join("empty.raw"), [0; 512])?;
    let root = if name == "kernel" { "empty.raw".into() } else { format!("{guest}/root.raw") };
    let flock = format!(
        "name = '{name}'
        [[vm]]
        name = 'vm'
        memory = '128MiB'
        kernel = '{guest}/vmlinuz'
        initrd = '{guest}/initrd.img'
        cmdline = 'console=ttyS0 quiet no_timer_check {words}'
        disks = [{{ name = 'root', image = '{root}' }}]"
    );
    std::fs::write(&file, flock)?;
    lab.json(&["import", text(&file), site]).await.map(drop)
}

async fn console_shows(vms: &Value, text: &str) -> Result<String> {
    until(text, PATIENCE, async || {
        let printed =
            String::from_utf8_lossy(&std::fs::read(field(&vms["vms"][0], "console"))?).into_owned();
        ensure!(printed.contains(text), "the console has: {printed}");
        Ok(printed)
    })
    .await
}

#[tokio::test]
async fn a_linux_guest_boots_at_the_destination_before_its_disk_has_arrived() -> Result<()> {
    let lab = &cluster(&[]).await?;
    // Its kernel is at west already, so that the link can be slow and the test short.
    import_guest(lab, "west", "kernel", "").await?;
    import_guest(lab, "east", "tiny", "").await?;
    console_shows(&run(lab, "launch east:tiny").await?, "FLOCK-READY boot 1").await?;

    lab.set_rate("1mbit").await?;
    let moved = run(lab, "move east:tiny west").await?;
    console_shows(&moved, "FLOCK-READY boot 2").await?;
    let job = field(&moved, "job");
    assert_eq!(run(lab, format!("job show {job}")).await?["depends_on_source"], true);
    lab.set_rate("10gbit").await?;
    finish(lab, &job).await?;
    run(lab, "stop west:tiny").await?;
    console_shows(&moved, "FLOCK-OFF").await.map(drop)
}

#[tokio::test]
async fn a_guest_that_will_not_shut_down_moves_only_by_force() -> Result<()> {
    let lab = &cluster(&[]).await?;
    import_guest(lab, "east", "deaf", "flock=deaf").await?;
    console_shows(&run(lab, "launch east:deaf").await?, "FLOCK-READY boot 1").await?;
    refused(lab, "move east:deaf west --timeout 2", "did not shut down").await?;
    assert_eq!(run(lab, "show east:deaf").await?["vms"][0]["state"], "running");
    console_shows(&run(lab, "move east:deaf west --force").await?, "FLOCK-READY boot 2")
        .await
        .map(drop)
}

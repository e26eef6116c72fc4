//! Deleted data goes within two cycles, and no open job or import loses any to that.

use std::sync::Arc;

use anyhow::Result;
use flock::ImportRequest;
use format::Name;
use image::{Import, Upload};
use lab::emulator::Side;
use lab::harness::{Lab, nbd_uris};
use serde_json::json;

use crate::flock_support::*;
use crate::user::{MIB, credential, first_disk, flock_of, noise, small_lab};

async fn import(lab: &Lab, site: &str, name: &str, bytes: &[u8]) -> Result<()> {
    let file = flock_of(lab.dir(), name, bytes)?;
    lab.json(&["import", &file, site, "--snapshot", "s"]).await.map(drop)
}

/// Stores a flock, has a cycle mark it, deletes it, and expects its space back from two more.
async fn deleted_data_goes(lab: &Lab, side: Side, seed: u64) -> Result<()> {
    let site = side.name();
    let gc = async || run(lab, format!("gc {site}")).await;
    import(lab, site, "old", &noise(seed, 8 * MIB)).await?;
    lab.healthy(side).await?;
    gc().await?;
    run(lab, format!("rm {site}:old --yes")).await?;
    let freed = number(&gc().await?, "bytes_freed") + number(&gc().await?, "bytes_freed");
    assert!(freed >= 3 * 8 * MIB as u64, "only {freed} bytes were freed");
    Ok(())
}

#[tokio::test]
async fn a_stalled_move_keeps_its_own_data_and_its_guests_writes_but_nothing_else() -> Result<()> {
    let lab = &cluster(&["--link", "8mbit", "--rtt", "2ms"]).await?;
    let mut disk = noise(1, 24 * MIB);
    import(lab, "east", "shop", &disk).await?;
    // The move finds a third of the disk at the destination, in a flock that is then deleted.
    import(lab, "west", "base", &disk[..8 * MIB]).await?;
    let moved = run(lab, "move east:shop west --disks-only").await?;
    let (job, guest) = (field(&moved, "job"), nbd::Client::connect(&nbd_uris(&moved)?[0]).await?);
    let written = noise(2, MIB);
    disk[20 * MIB..][..MIB].copy_from_slice(&written);
    guest.write(20 << 20, written.into(), true).await?;
    drop(guest);
    // This folds the write, so that only the site's chunks hold it.
    run(lab, "stop west:shop --force").await?;
    lab.cut().await?;
    run(lab, "rm west:base --yes").await?;
    for seed in [3, 4] {
        deleted_data_goes(lab, Side::West, seed).await?;
    }
    assert_ne!(run(lab, format!("job show {job}")).await?["state"], "done");

    lab.set_rate("1gbit").await?;
    lab.heal().await?;
    let done = finish(lab, &job).await?;
    assert!(number(&done, "link_bytes") < 20 * MIB as u64, "the base was sent: {done}");
    assert!(first_disk(lab, lab.dir(), "west:shop").await? == disk);
    run(lab, "verify west:shop").await.map(drop)
}

#[tokio::test]
async fn a_copy_ends_though_cycles_never_rest() -> Result<()> {
    let lab = &cluster(&["--link", "40mbit"]).await?;
    let disk = noise(1, 32 * MIB);
    import(lab, "east", "shop", &disk).await?;
    let collecting = async {
        loop {
            run(lab, "gc west").await?;
        }
    };
    let job = detach(lab, "copy east:shop@s west").await?;
    let done = tokio::select! {
        done = finish(lab, &job) => done?,
        failed = collecting => return failed,
    };
    assert!(number(&done, "link_bytes") < 34 * MIB as u64, "chunks were sent twice: {done}");
    assert!(first_disk(lab, lab.dir(), "west:shop@s").await? == disk);
    Ok(())
}

#[tokio::test]
async fn an_idle_import_keeps_what_it_has_stored_but_nothing_else() -> Result<()> {
    let lab = &small_lab().await?;
    let client = api::Config::load(Some(&lab.dir().join("config.toml")))?.client("east")?;
    // The second disk repeats the first's chunks in other spans, for which the client has vouchers.
    let first = noise(1, 12 * MIB);
    let second = [&noise(2, MIB), &first[..]].concat();
    import(lab, "east", "base", &first[..4 * MIB]).await?;
    let base: api::wire::ExportBegun =
        client.post("/v1/flocks/base/export", &api::Which::default()).await?;

    let open = Import::begin(&client, &Name::new("shop")?, &ImportRequest::default()).await?;
    let image::Begun::Open(open) = open else { panic!("it was never committed") };
    let upload = async |bytes: &[u8]| {
        let source = Arc::new(bytes::Bytes::copy_from_slice(bytes));
        open.upload(Upload { source, disk: None }).await
    };
    let mut uploaded = vec![upload(&first).await?];
    run(lab, "rm east:base --yes").await?;
    deleted_data_goes(lab, Side::East, 3).await?;
    uploaded.push(upload(&second).await?);
    deleted_data_goes(lab, Side::East, 4).await?;

    let mut description = base.description;
    let mut other = description.vms[0].clone();
    other.spec.name = Name::new("other")?;
    description.vms.push(other);
    for (vm, disk) in description.vms.iter_mut().zip(&uploaded) {
        (vm.disks[0].root, vm.spec.disks[0].size) = (disk.root(), disk.size);
    }
    open.commit(description, &uploaded).await?;
    let out = crate::user::export(lab, lab.dir(), "east:shop").await?;
    assert!(std::fs::read(out.join("vm/d0.raw"))? == first);
    assert!(std::fs::read(out.join("other/d0.raw"))? == second);
    Ok(())
}

#[tokio::test]
async fn an_import_ends_though_cycles_never_rest() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, 160 * MIB));
    let collecting = async {
        loop {
            run(lab, "gc east").await?;
        }
    };
    tokio::select! {
        imported = import(lab, "east", "shop", &disk) => imported?,
        failed = collecting => return failed,
    }
    assert!(first_disk(lab, lab.dir(), "east:shop@s").await? == disk);
    Ok(())
}

#[tokio::test]
async fn an_admin_sees_a_projects_killed_import_and_ends_it() -> Result<()> {
    let lab = &small_lab().await?;
    let acme = credential(lab, "acme", &["--role", "operator", "--project", "acme"]).await?;
    let client = acme.1.client("east")?;
    for end in ["rm east:shop --imports --project acme", "rm east:shop --yes --project acme"] {
        let open = Import::begin(&client, &Name::new("shop")?, &ImportRequest::default()).await?;
        let image::Begun::Open(open) = open else { panic!("it was never committed") };
        let source = Arc::new(bytes::Bytes::from(noise(1, MIB)));
        open.upload(Upload { source, disk: None }).await?;
        lab.healthy(Side::East).await?;
        let listed = &run(lab, "status east").await?["imports"][0];
        assert_eq!([field(listed, "project"), field(listed, "flock")], ["acme", "shop"]);

        run(lab, end).await?;
        for _ in 0..2 {
            run(lab, "gc east").await?;
        }
        let status = run(lab, "status east").await?;
        assert_eq!((number(&status, "stored_bytes"), &status["imports"]), (0, &json!([])));
    }
    Ok(())
}

#[tokio::test]
async fn room_that_a_move_has_reserved_goes_to_nobody_else() -> Result<()> {
    let lab = &cluster(&["--capacity", "96MiB", "--link", "8mbit", "--rtt", "2ms"]).await?;
    import(lab, "west", "old", &noise(1, 44 * MIB)).await?;
    let disks = [2, 3].map(|seed| noise(seed, 28 * MIB));
    import(lab, "east", "a", &disks[0]).await?;
    import(lab, "east", "b", &disks[1]).await?;
    // It is larger than the room, but shares all of that with `old`.
    import(lab, "east", "twin", &noise(1, 44 * MIB)[..16 * MIB].repeat(3)).await?;

    let job = field(&run(lab, "move east:a west --disks-only").await?, "job");
    for command in ["move east:b west --dry-run", "move east:b west", "copy east:b@s west"] {
        refused(lab, command, "have reserved").await?;
    }
    assert_ne!(run(lab, format!("job show {job}")).await?["state"], "done");
    run(lab, "copy east:twin@s west").await?;

    run(lab, "rm west:old --yes").await?;
    for _ in 0..2 {
        run(lab, "gc west").await?;
    }
    lab.set_rate("1gbit").await?;
    run(lab, "copy east:b@s west").await?;
    finish(lab, &job).await?;
    assert!(first_disk(lab, lab.dir(), "west:a").await? == disks[0]);
    Ok(())
}

#[tokio::test]
async fn a_repeat_copy_needs_room_for_its_changes_and_no_more() -> Result<()> {
    let lab = &cluster(&["--capacity", "96MiB", "--rtt", "2ms"]).await?;
    import(lab, "west", "old", &noise(1, 44 * MIB)).await?;
    import(lab, "east", "shop", &noise(2, 26 * MIB)).await?;
    run(lab, "copy east:shop west").await?;
    let guest =
        nbd::Client::connect(&served(lab, "launch east:shop --disks-only").await?[0]).await?;
    guest.write(0, noise(3, MIB).into(), true).await?;
    run(lab, "copy east:shop west").await?;

    for at in 0..26 {
        guest.write(at << 20, noise(10 + at, MIB).into(), true).await?;
    }
    refused(lab, "copy east:shop west", "too full").await
}

#[tokio::test]
async fn a_move_whose_destination_fills_goes_on_once_something_is_deleted() -> Result<()> {
    let lab = &cluster(&["--capacity", "96MiB", "--link", "8mbit", "--rtt", "2ms"]).await?;
    let disk = noise(1, 32 * MIB);
    import(lab, "east", "shop", &disk).await?;
    import(lab, "west", "old", &noise(2, 36 * MIB)).await?;
    let greedy = &flock_of(lab.dir(), "greedy", &vec![0; 32 * MIB])?;
    lab.json(&["import", greedy, "west"]).await?;
    run(lab, "gc west").await?;
    let job = field(&run(lab, "move east:shop west --disks-only").await?, "job");

    // Guests' writes take no notice of reservations.
    let uri = &served(lab, "launch west:greedy --disks-only").await?[0];
    let guest = nbd::Client::connect(uri).await?;
    for at in 0..28 {
        guest.write(at << 20, noise(10 + at, MIB).into(), true).await?;
    }
    drop(guest);
    run(lab, "stop west:greedy --force").await?;
    lab.set_rate("1gbit").await?;
    job_when(lab, "west", &job, |view| view["state"] == "stalled").await?;

    run(lab, "rm west:old --yes").await?;
    for _ in 0..2 {
        run(lab, "gc west").await?;
    }
    finish(lab, &job).await?;
    assert!(first_disk(lab, lab.dir(), "west:shop").await? == disk);
    Ok(())
}

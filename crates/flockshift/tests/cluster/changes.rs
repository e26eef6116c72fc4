//! Changing a flock's disks and VMs in place.

use std::fs;

use anyhow::Result;
use lab::harness::{Lab, text};

use crate::flock_support::*;
use crate::user::{MIB, export, first_disk, flock_of, noise, small_lab};

/// More than a few pages and a job's letters, and less than any disk of these tests.
const SMALL: u64 = MIB as u64 / 8;

async fn copied_bytes(lab: &Lab, flock: &str) -> Result<u64> {
    let job = field(&run(lab, format!("copy east:{flock} west")).await?, "job");
    Ok(number(&finish(lab, &job).await?, "link_bytes"))
}

#[tokio::test]
async fn a_clone_that_grew_while_it_ran_still_finds_its_base() -> Result<()> {
    let (lab, mut disk) = (&small_lab().await?, noise(1, 24 * MIB));
    lab.json(&["import", &flock_of(lab.dir(), "golden", &disk)?, "east"]).await?;
    assert!(copied_bytes(lab, "golden").await? > 24 * MIB as u64);
    let uri = &served(lab, "launch east:golden --as shop --disks-only").await?[0];
    let early = nbd::Client::connect(uri).await?;
    early.write(4096, vec![1; 4096].into(), true).await?;
    run(lab, "disk resize east:shop vm d0 2TiB").await?;
    run(lab, "disk add east:shop vm empty --size 1TiB").await?;
    let image = lab.dir().join("golden.raw");
    lab.json(&["disk", "add", "east:shop", "vm", "again", "--image", text(&image)]).await?;
    early.write(8192, vec![1; 4096].into(), true).await?;
    let late = nbd::Client::connect(uri).await?;
    assert_eq!((early.size(), late.size()), (24 * MIB as u64, 2 << 40));
    late.write((2 << 40) - 4096, vec![2; 4096].into(), true).await?;
    drop((early, late));

    let moved = run(lab, "move east:shop west").await?;
    let done = finish(lab, &field(&moved, "job")).await?;
    assert!(number(&done, "link_bytes") < SMALL, "{done}");
    let uris = lab::harness::nbd_uris(&moved)?;
    assert!(nbd::Client::connect(&uris[2]).await?.read(0, disk.len()).await? == disk);
    let grown = nbd::Client::connect(&uris[0]).await?;
    disk[4096..12288].fill(1);
    disk.resize(25 * MIB, 0);
    assert!(grown.read(0, disk.len()).await? == disk);
    assert_eq!(grown.read((2 << 40) - 4096, 4096).await?, vec![2; 4096]);
    Ok(())
}

/// Each VM's name and state.
async fn states(lab: &Lab, flock: &str) -> Result<String> {
    let shown = run(lab, format!("show {flock}")).await?;
    let vms = shown["vms"].as_array().into_iter().flatten();
    Ok(Vec::from_iter(vms.map(|vm| field(vm, "name") + "=" + &field(vm, "state"))).join(" "))
}

#[tokio::test]
async fn one_vm_is_stopped_changed_and_restored_while_another_writes() -> Result<()> {
    let (lab, disk) = (&small_lab().await?, noise(1, MIB));
    let (dir, more) = (lab.dir(), lab.dir().join("more.toml"));
    lab.json(&["import", &flock_of(dir, "shop", &disk)?, "east"]).await?;
    let writer = Counter::start(&served(lab, "launch east:shop --disks-only").await?[0]).await?;
    fs::write(&more, "[[vm]]\nname = 'web'\ndisks = [{ name = 'd0', image = 'shop.raw' }]")?;
    lab.json(&["vm", "add", "east:shop", text(&more)]).await?;
    assert_eq!(states(lab, "east:shop").await?, "vm=serving web=stopped");
    run(lab, "snapshot east:shop@added").await?;
    let web = async |snapshot: &str| -> Result<_> {
        Ok(fs::read(export(lab, dir, snapshot).await?.join("web/d0.raw"))?)
    };

    let guest = nbd::Client::connect(&served(lab, "launch east:shop --vm web").await?[0]).await?;
    guest.write(0, vec![7; 4096].into(), false).await?;
    let written = [&[7; 4096], &disk[4096..]].concat();
    let before = snapshots(lab, "east:shop").await?;
    for command in [
        "vm set east:shop web --cpus 2",
        "disk rm east:shop web d0 --yes",
        "restore east:shop@added --vm web",
        "vm rm east:shop web --yes",
    ] {
        refused(lab, command, "`stop --vm web`").await?;
    }
    assert_eq!(snapshots(lab, "east:shop").await?, before);
    refused(lab, "stop east:shop --vm nobody", "no VM named").await?;
    refused(lab, "launch east:shop --vm nobody", "no VM named").await?;
    run(lab, "stop east:shop --vm web --force").await?;
    assert!(guest.write(0, vec![8; 4096].into(), true).await.is_err());
    drop(guest);
    run(lab, "vm set east:shop web --cpus 2").await?;
    assert!(copied_bytes(lab, "shop").await? > 0 && web("west:shop").await? == written);

    let saved = field(&run(lab, "restore east:shop@added --vm web").await?, "saved_as");
    assert!(saved.starts_with("before-restore-"), "`prune` would delete {saved}");
    assert!(web("east:shop").await? == disk);
    run(lab, format!("restore east:shop@{saved} --vm web")).await?;
    assert!(writer.is_writing());
    let moved = run(lab, "move east:shop west --force").await?;
    writer.check_fenced(&lab::harness::nbd_uris(&moved)?[0]).await?;
    finish(lab, &field(&moved, "job")).await?;
    assert_eq!(states(lab, "west:shop").await?, "vm=serving web=stopped");
    assert!(web("west:shop").await? == written);

    run(lab, "stop west:shop --vm vm").await?;
    assert_eq!(state(lab, "west:shop").await?, "stopped");
    run(lab, "launch west:shop --vm web --disks-only").await?;
    assert_eq!(states(lab, "west:shop").await?, "vm=stopped web=serving");
    assert_eq!(served(lab, "launch west:shop --disks-only").await?.len(), 2);
    run(lab, "vm rm west:shop vm --yes").await?;
    assert_eq!(states(lab, "west:shop").await?, "web=serving");
    Ok(())
}

#[tokio::test]
async fn a_grown_disk_keeps_its_bytes_and_sends_none_of_them_again() -> Result<()> {
    let (lab, mut disk) = (&small_lab().await?, noise(1, 3 * MIB + 100));
    lab.json(&["import", &flock_of(lab.dir(), "shop", &disk)?, "east"]).await?;
    run(lab, "copy east:shop west").await?;
    let unasked = lab.output(&["disk", "resize", "east:shop", "vm", "d0", "1MiB"]).await?;
    assert!(unasked.status.code() == Some(2) && str::from_utf8(&unasked.stderr)?.contains("--yes"));
    // These add one, no and two levels to the map, the last under scattered writes.
    for (round, size) in [64u64 << 20, 1 << 30, 1 << 40].into_iter().enumerate() {
        run(lab, format!("disk resize east:shop vm d0 {size}")).await?;
        let uri = &served(lab, "launch east:shop --disks-only").await?[0];
        refused(lab, "disk resize east:shop vm d0 1MiB --yes", "`stop --vm vm`").await?;
        let guest = nbd::Client::connect(uri).await?;
        disk.resize(64 * MIB, 0);
        assert_eq!(guest.read(size - 4096, 4096).await?, vec![0; 4096]);
        for at in (round * 4096..64 * MIB).step_by(4 * MIB) {
            disk[at..][..4096].copy_from_slice(&noise(at as u64 + 2, 4096));
            guest.write(at as u64, disk[at..][..4096].to_vec().into(), true).await?;
        }
        drop(guest);
        run(lab, "stop east:shop --force").await?;
        let job = field(&run(lab, "copy east:shop west").await?, "job");
        let done = finish(lab, &job).await?;
        assert!(number(&done, "link_bytes") < MIB as u64 / 2, "{done}");
    }
    collect(lab, "east").await?;
    for launch in ["launch east:shop --disks-only", "launch west:shop --as copy --disks-only"] {
        let guest = nbd::Client::connect(&served(lab, launch).await?[0]).await?;
        for (at, part) in (0..).step_by(4 * MIB).zip(disk.chunks(4 * MIB)) {
            assert!(guest.read(at, 4 << 20).await? == part, "{launch}: bytes at {at} differ");
        }
    }

    run(lab, "stop east:shop").await?;
    for size in [40 * MIB + 100, 3 * MIB + 1] {
        run(lab, format!("disk resize east:shop vm d0 {size} --yes")).await?;
        disk.truncate(size);
        // What was cut off must not come back.
        disk.resize(size + MIB, 0);
        run(lab, format!("disk resize east:shop vm d0 {}", disk.len())).await?;
        assert!(copied_bytes(lab, "shop").await? < SMALL);
        assert!(first_disk(lab, lab.dir(), "west:shop").await? == disk);
    }
    Ok(())
}

#[tokio::test]
async fn disks_and_vms_come_and_go_and_the_rest_keeps_its_writes() -> Result<()> {
    let (lab, mut disk, extra) = (&small_lab().await?, noise(1, MIB), noise(2, 5 * MIB));
    let dir = lab.dir();
    lab.json(&["import", &flock_of(dir, "shop", &disk)?, "east"]).await?;
    let guest =
        nbd::Client::connect(&served(lab, "launch east:shop --disks-only").await?[0]).await?;
    disk[..4096].fill(7);
    guest.write(0, vec![7; 4096].into(), true).await?;
    run(lab, "stop east:shop --force").await?;

    fs::write(dir.join("extra.raw"), &extra)?;
    let more = "name = 'any'\n[[vm]]\nname = 'web'\nafter = ['vm']\n\
                disks = [{ name = 'root', image = 'extra.raw' }, { name = 'tmp', size = '2MiB' }]";
    fs::write(dir.join("more.toml"), more)?;
    let (image, more) = (dir.join("extra.raw"), dir.join("more.toml"));
    lab.json(&["disk", "add", "east:shop", "vm", "logs", "--image", text(&image)]).await?;
    lab.json(&["vm", "add", "east:shop", text(&more)]).await?;
    assert!(lab.fails(&["vm", "add", "east:shop", text(&more)]).await?.contains("named web"));
    run(lab, "disk add east:shop vm swap --size 3MiB").await?;
    refused(lab, "disk add east:shop vm swap --size 1MiB", "named swap").await?;
    refused(lab, "disk add east:shop nobody swap --size 1MiB", "no VM named").await?;
    refused(lab, "disk add east:nothing vm swap --size 1MiB", "in project default").await?;
    // As `qemu-img resize` spells a change of size.
    let relative = lab.output(&["disk", "resize", "east:shop", "vm", "d0", "+4096", "-y"]).await?;
    assert_eq!(relative.status.code(), Some(2));
    run(lab, "vm set east:shop web --cpus 3 --memory 2GiB").await?;
    run(lab, "snapshot east:shop@all").await?;
    let out = export(lab, dir, "east:shop").await?;
    for (file, bytes) in [
        ("vm/d0.raw", &disk),
        ("vm/logs.raw", &extra),
        ("vm/swap.raw", &vec![0; 3 * MIB]),
        ("web/root.raw", &extra),
        ("web/tmp.raw", &vec![0; 2 * MIB]),
    ] {
        assert!(fs::read(out.join(file))? == *bytes, "{file} differs");
    }

    assert!(!lab.output(&["vm", "rm", "east:shop", "web"]).await?.status.success());
    run(lab, "vm rm east:shop web --yes").await?;
    refused(lab, "vm rm east:shop vm --yes", "only VM").await?;
    run(lab, "disk rm east:shop vm logs --yes").await?;
    run(lab, "restore east:shop@all --vm web").await?;
    assert_eq!(served(lab, "launch east:shop --disks-only").await?.len(), 4);
    let only = dir.join("only");
    let exported = lab.json(&["export", "east:shop", text(&only), "--vm", "web"]).await?;
    assert_eq!(exported["logical_bytes"], extra.len());
    assert!(fs::read(only.join("web/root.raw"))? == extra && !only.join("vm").exists());
    let written = image::FlockFile::read(&only.join("flock.toml"))?;
    assert_eq!((written.vms[0].cpus, &written.vms[0].after[..]), (Some(3), &[][..]));
    Ok(())
}

#[tokio::test]
async fn an_import_that_could_not_be_committed_uploads_nothing() -> Result<()> {
    let lab = &small_lab().await?;
    let dir = lab.dir();
    lab.json(&["import", &flock_of(dir, "shop", &vec![1; 16 * MIB])?, "east"]).await?;
    run(lab, "project set east default --disk 20MiB").await?;
    let smaller = flock_of(dir, "shop", &noise(1, 8 * MIB))?;
    let image = dir.join("shop.raw").display().to_string();
    refused(lab, format!("import {smaller} east --update"), "--discard").await?;
    refused(lab, format!("disk add east:shop nobody d1 --image {image}"), "no VM named").await?;
    refused(lab, format!("disk add east:shop vm d0 --image {image}"), "named d0").await?;
    refused(lab, format!("disk add east:shop vm d1 --image {image}"), "disk size").await?;
    assert!(number(&run(lab, "status east").await?, "stored_bytes") < MIB as u64);

    for _ in 0..2 {
        run(lab, "disk add east:shop vm d1 --size 4MiB --request-id one").await?;
    }
    refused(lab, "disk add east:shop vm d2 --size 0 --request-id one", "different request").await
}

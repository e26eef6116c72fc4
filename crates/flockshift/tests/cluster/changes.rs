//! Changing a flock's disks and VMs in place.

use std::fs;

use anyhow::Result;
use lab::harness::text;

use crate::flock_support::*;
use crate::user::{MIB, export, flock_of, noise, small_lab};

#[tokio::test]
async fn a_grown_disk_keeps_its_bytes_and_sends_none_of_them_again() -> Result<()> {
    let (lab, mut disk) = (&small_lab().await?, noise(1, 3 * MIB + 100));
    lab.json(&["import", &flock_of(lab.dir(), "shop", &disk)?, "east"]).await?;
    run(lab, "copy east:shop west").await?;
    refused(lab, "disk resize east:shop vm d0 1MiB", "only grow").await?;
    // These add one, no and two levels to the map, the last under scattered writes.
    for (round, size) in [64u64 << 20, 1 << 30, 1 << 40].into_iter().enumerate() {
        run(lab, format!("disk resize east:shop vm d0 {size}")).await?;
        let uri = &served(lab, "launch east:shop --disks-only").await?[0];
        refused(lab, "disk resize east:shop vm d0 2TiB", "`stop` it").await?;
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
    for _ in 0..3 {
        run(lab, "gc east").await?;
    }
    for launch in ["launch east:shop --disks-only", "launch west:shop --as copy --disks-only"] {
        let guest = nbd::Client::connect(&served(lab, launch).await?[0]).await?;
        for (at, part) in (0..).step_by(4 * MIB).zip(disk.chunks(4 * MIB)) {
            assert!(guest.read(at, 4 << 20).await? == part, "{launch}: bytes at {at} differ");
        }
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
    refused(lab, "vm rm east:shop vm --yes", "1 to").await?;
    run(lab, "disk rm east:shop vm logs --yes").await?;
    run(lab, "restore east:shop@all --vm web").await?;
    assert_eq!(served(lab, "launch east:shop --disks-only").await?.len(), 4);
    let only = dir.join("only");
    lab.json(&["export", "east:shop", text(&only), "--vm", "web"]).await?;
    assert!(fs::read(only.join("web/root.raw"))? == extra && !only.join("vm").exists());
    let written = image::FlockFile::read(&only.join("flock.toml"))?;
    assert_eq!((written.vms[0].cpus, &written.vms[0].after[..]), (Some(3), &[][..]));
    Ok(())
}

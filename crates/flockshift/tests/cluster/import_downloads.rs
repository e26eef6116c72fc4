//! An image imports as the disk that a guest would see, or is refused with its cause.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::user::{MIB, export, first_disk, flock_file, flock_of, noise, says, small_lab};

fn shell(dir: &Path, script: &str) -> Result<()> {
    let done =
        std::process::Command::new("bash").args(["-ec", script]).current_dir(dir).output()?;
    ensure!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    Ok(())
}

#[tokio::test]
async fn downloads_and_other_hypervisors_disks_import_exactly() -> Result<()> {
    let lab = small_lab().await?;
    let (dir, disk) = (lab.dir(), [noise(1, MIB), vec![0; 2 * MIB], noise(2, MIB)].concat());
    fs::write(dir.join("d.raw"), &disk)?;
    shell(
        dir,
        r#"
        to() { qemu-img convert -f raw -O "$1" -o "$2" d.raw "$3"; }
        to qcow2 compat=1.1 d.qcow2; to vdi static=off d.vdi
        to vpc force_size,subformat=fixed fixed.vhd; to vpc force_size dynamic.VHD
        to vmdk subformat=streamOptimized s.vmdk; to vmdk subformat=monolithicFlat f.vmdk
        qemu-img create -f qcow2 -b dynamic.VHD -F vpc over.qcow2
        mkdir apart; (cd apart; qemu-img convert -f raw -O qcow2 -o data_file=data ../d.raw d.qcow2)
        xz -0 <d.qcow2 >d.qcow2.xz; bzip2 <d.raw >d.img.bz2; zstd <d.raw >d.raw.zst
        (head -c 1M d.raw | gzip; tail -c +1048577 d.raw | gzip) >two-members.img.gz
        echo '<Envelope/>' >a.ovf; gzip -k s.vmdk; tar -cf a.ova a.ovf s.vmdk.gz
        cp --sparse=always d.raw disk.raw; tar -Sczf sparse.tar.gz disk.raw
        tar -cJf flat.txz f.vmdk f-flat.vmdk; python3 -m zipfile -c d.zip d.vdi
        qemu-img snapshot -c monday d.qcow2"#,
    )?;
    let images = [
        "d.vdi",
        "fixed.vhd",
        "dynamic.VHD",
        "over.qcow2",
        "apart/d.qcow2",
        "d.qcow2.xz",
        "d.img.bz2",
        "d.raw.zst",
        "two-members.img.gz",
        "a.ova",
        "sparse.tar.gz",
        "flat.txz",
        "d.zip",
        "d.qcow2",
    ];
    let imported = lab.output(&["import", &flock_file(dir, "f", &images)?, "east"]).await?;
    says(&String::from_utf8(imported.stderr)?, &["internal snapshots (monday)"]);
    let out = export(&lab, dir, "east:f").await?;
    for (n, image) in images.iter().enumerate() {
        assert!(fs::read(out.join(format!("vm/d{n}.raw")))? == disk, "{image}");
    }
    Ok(())
}

#[tokio::test]
async fn what_is_cut_short_or_is_no_disk_is_refused_with_its_cause() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    fs::write(dir.join("d.raw"), noise(1, 4 * MIB))?;
    shell(
        dir,
        r#"
        to() { qemu-img convert -f raw -O "$1" -o "$2" d.raw "$3"; }
        to qcow2 compat=1.1 half.qcow2; to qcow2 compat=1.1 tail.qcow2; to vdi static=off half.vdi
        to vmdk subformat=monolithicSparse tail.vmdk; to vmdk subformat=monolithicFlat f.vmdk
        to vpc force_size half.vhd; to vpc force_size,subformat=fixed fixed.img
        to qcow2 data_file=half.data apart.qcow2; to vhdx subformat=dynamic half.vhdx
        gzip <d.raw >half.raw.gz; gzip <d.raw >unnamed.img; tar -cf half.tar d.raw
        truncate -s 2M half.* f-flat.vmdk; truncate -s -1000 tail.*
        cp d.raw e.raw; tar -cf two.tar d.raw e.raw
        qemu-img create -f qcow2 -b "$PWD/d.raw" -F raw outside.qcow2; gzip outside.qcow2
        qemu-img create --object secret,id=k,data=k -f qcow2 -o encrypt.format=aes,encrypt.key-secret=k secret.qcow2 1M"#,
    )?;
    let short = "half.qcow2 tail.qcow2 half.vdi tail.vmdk f.vmdk half.vhd half.vhdx apart.qcow2 half.raw.gz half.tar";
    let others = [
        ("f-flat.vmdk", "descriptor"),
        ("fixed.img", "format = \"vhd\""),
        ("unnamed.img", ".gz"),
        ("two.tar", "more than one disk"),
        ("outside.qcow2.gz", "did not come with it"),
        ("secret.qcow2", "encrypted"),
    ];
    for (image, cause) in short.split(' ').map(|image| (image, "cut short")).chain(others) {
        says(
            &lab.fails(&["import", &flock_file(dir, "f", &[image])?, "east"]).await?,
            &[image, cause],
        );
    }
    Ok(())
}

#[tokio::test]
async fn large_sectors_must_be_stated_and_are_exported() -> Result<()> {
    let lab = small_lab().await?;
    let mut disk = vec![0; MIB];
    disk[4096..4104].copy_from_slice(b"EFI PART");
    let file = flock_of(lab.dir(), "f", &disk)?;
    says(&lab.fails(&["import", &file, "east"]).await?, &["sector_size = 4096"]);
    fs::write(&file, fs::read_to_string(&file)?.replace(" },", ", sector_size = 4096 },"))?;
    lab.json(&["import", &file, "east"]).await?;
    assert!(first_disk(&lab, lab.dir(), "east:f").await? == disk);
    let exported =
        lab.json(&["export", "east:f", lab::harness::text(&lab.dir().join("out"))]).await?;
    let again = fs::read_to_string(exported["flock_file"].as_str().unwrap_or_default())?;
    says(&again, &["sector_size = 4096"]);
    Ok(())
}

#[tokio::test]
async fn an_export_imports_again_whatever_its_names_and_sectors() -> Result<()> {
    let lab = small_lab().await?;
    let mut disk = vec![0; MIB];
    disk[4096..4104].copy_from_slice(b"EFI PART");
    let file = flock_of(lab.dir(), "f", &disk)?;
    let text = fs::read_to_string(&file)?.replace(" },", ", sector_size = 512 },");
    fs::write(&file, text.replace("\"vm\"", "\"flock.toml\""))?;
    lab.json(&["import", &file, "east"]).await?;
    let first = export(&lab, lab.dir(), "east:f").await?.join("flock.toml");
    lab.json(&["import", lab::harness::text(&first), "west"]).await?;
    let second = export(&lab, lab.dir(), "west:f").await?;
    assert!(fs::read(second.join("_flock.toml/d0.raw"))? == disk);
    assert_eq!(fs::read(second.join("flock.toml"))?, fs::read(first)?);
    Ok(())
}

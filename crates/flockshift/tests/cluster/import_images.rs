//! Every kind of image goes in and comes out with the same bytes.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::Result;
use lab::harness::{nbd_uris, text};

use crate::user::{
    MIB, export, first_disk, flock_file, flock_of, noise, run, says, small_lab, sparse,
};

#[tokio::test]
async fn odd_and_huge_sparse_disks_keep_their_exact_length() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let sizes = [0, 1, 513, 4 * MIB, 4 * MIB + 1, 123_456_789];
    let mut images = Vec::new();
    for size in sizes {
        let (head, tail) = (noise(1, size.min(5 * MIB)), noise(2, size.min(9000)));
        let pieces = [(0, &head[..]), ((size - tail.len()) as u64, &tail[..])];
        sparse(&dir.join(format!("{size}.raw")), size as u64, &pieces)?;
        images.push(format!("{size}.raw"));
    }
    let (huge, data) = (4 << 40, noise(3, 70_000));
    let offsets: Vec<u64> =
        (0..300).map(|n| n * (13 << 30) + n * 777).chain([huge - 70_000]).collect();
    let pieces: Vec<_> = offsets.iter().map(|offset| (*offset, &data[..])).collect();
    sparse(&dir.join("huge.raw"), huge, &pieces)?;
    let names: Vec<_> = images.iter().map(String::as_str).chain(["huge.raw"]).collect();
    lab.json(&["import", &flock_file(dir, "odd", &names)?, "east"]).await?;

    let out = export(&lab, dir, "east:odd").await?;
    for (n, image) in images.iter().enumerate() {
        assert!(
            fs::read(out.join(format!("vm/d{n}.raw")))? == fs::read(dir.join(image))?,
            "{image}"
        );
    }
    let copy = fs::File::open(out.join("vm/d6.raw"))?;
    assert_eq!(copy.metadata()?.len(), huge);
    assert!(copy.metadata()?.blocks() * 512 < 64 << 20, "the holes were filled");
    for offset in offsets {
        let mut read = vec![0; data.len()];
        copy.read_exact_at(&mut read, offset)?;
        assert!(read == data, "at {offset}");
    }
    let allocated = |path: &str| run(dir, &format!("qemu-img map -f raw {path}"));
    let copied = allocated(text(&out.join("vm/d6.raw")))?;
    assert_eq!(copied.lines().count(), allocated("huge.raw")?.lines().count());
    Ok(())
}

#[tokio::test]
async fn a_qemu_nbd_that_keeps_its_error_output_open_does_not_hang_the_import() -> Result<()> {
    let lab = small_lab().await?;
    let (dir, bytes) = (lab.dir(), noise(1, MIB));
    fs::write(dir.join("base.raw"), &bytes)?;
    run(dir, "qemu-img convert -O qcow2 base.raw base.qcow2")?;
    // As before release 7.2.5, the server that is left running inherits a copy of the descriptor.
    let path = std::env::var("PATH")?;
    fs::write(
        dir.join("qemu-nbd"),
        format!("#!/bin/sh\nPATH='{path}' exec qemu-nbd \"$@\" 9>&2\n"),
    )?;
    run(dir, "chmod +x qemu-nbd")?;
    let mut import = lab.command(&["import", &flock_file(dir, "f", &["base.qcow2"])?, "east"]);
    let import = import.env("PATH", format!("{}:{path}", dir.display())).output();
    let output = tokio::time::timeout(lab::harness::PATIENCE, import).await??;
    assert!(output.status.success(), "{output:?}");
    assert!(first_disk(&lab, dir, "east:f").await? == bytes);
    Ok(())
}

#[tokio::test]
async fn other_formats_are_flattened_to_what_the_guest_sees() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let (random, plain) = (noise(1, 6 * MIB), b"compresses well ".repeat(100_000));
    sparse(&dir.join("base.raw"), 40 << 20, &[(4096, &random), (30 << 20, &plain)])?;
    let converted = [
        ("zstd.qcow2", "qcow2 -c -o compression_type=zstd"),
        ("l2.qcow2", "qcow2 -o extended_l2=on"),
        ("sparse.vmdk", "vmdk"),
        ("stream.VMDK", "vmdk -o subformat=streamOptimized"),
        ("split.vmdk", "vmdk -o subformat=twoGbMaxExtentFlat"),
        ("disk.vhdx", "vhdx"),
    ];
    for (name, format) in converted {
        run(dir, &format!("qemu-img convert -f raw -O {format} base.raw {name}"))?;
    }
    run(dir, "qemu-img create -f qcow2 -b base.raw -F raw middle.qcow2")?;
    run(dir, "qemu-img create -f qcow2 -b middle.qcow2 -F qcow2 top.qcow2")?;
    let base = fs::read(dir.join("base.raw"))?;
    let mut top = base.clone();
    for (layer, offset, byte) in [("middle", MIB, 7), ("top", MIB + 512, 0), ("top", 20 * MIB, 9)] {
        let (write, image) = (format!("write -P {byte} {offset} 64k"), format!("{layer}.qcow2"));
        let mut command = std::process::Command::new("qemu-io");
        assert!(command.args(["-c", &write, &image]).current_dir(dir).output()?.status.success());
        top[offset..offset + 65_536].fill(byte);
    }
    let images: Vec<_> = ["top.qcow2"].into_iter().chain(converted.map(|(name, _)| name)).collect();
    lab.json(&["import", &flock_file(dir, "kinds", &images)?, "east"]).await?;
    let out = export(&lab, dir, "east:kinds").await?;
    for (n, image) in images.iter().enumerate() {
        let expected = if n == 0 { &top } else { &base };
        assert!(fs::read(out.join(format!("vm/d{n}.raw")))? == *expected, "{image}");
    }

    let uri = &nbd_uris(&lab.json(&["launch", "east:kinds", "--disks-only"]).await?)?[0];
    lab.json(&["import", &flock_file(dir, "served", &[uri])?, "west"]).await?;
    assert!(first_disk(&lab, dir, "west:served").await? == top);
    Ok(())
}

#[tokio::test]
async fn a_header_written_by_a_guest_never_leads_to_another_file() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    fs::write(dir.join("secret"), noise(1, MIB))?;
    run(dir, "qemu-img create -f qcow2 -b secret -F raw guest.raw")?;
    let guest = fs::read(dir.join("guest.raw"))?;
    lab.json(&["import", &flock_file(dir, "named", &["guest.raw"])?, "east"]).await?;
    assert!(first_disk(&lab, dir, "east:named").await? == guest);

    fs::write(dir.join("guest.img"), &guest)?;
    let file = flock_file(dir, "vague", &["guest.img"])?;
    says(&lab.fails(&["import", &file, "east"]).await?, &["guest.img", "format = \"raw\""]);
    fs::write(&file, fs::read_to_string(&file)?.replace(" }", ", format = \"raw\" }"))?;
    lab.json(&["import", &file, "east"]).await?;
    assert!(first_disk(&lab, dir, "east:vague").await? == guest);

    // As a backing file it is read as its overlay says, and refused if the overlay does not say.
    run(dir, "qemu-img create -f qcow2 -b guest.raw -F raw overlay.qcow2")?;
    let file = flock_file(dir, "overlay", &["overlay.qcow2"])?;
    lab.json(&["import", &file, "east"]).await?;
    assert!(first_disk(&lab, dir, "east:overlay").await?.starts_with(&guest));
    let mut overlay = fs::read(dir.join("overlay.qcow2"))?;
    let format_extension = overlay.windows(4).position(|word| word == b"\xe2\x79\x2a\xca");
    overlay[format_extension.expect("qemu-img records the format")] = 0x11;
    fs::write(dir.join("overlay.qcow2"), overlay)?;
    says(&lab.fails(&["import", &file, "west"]).await?, &["guest.raw", "qemu-img rebase"]);
    Ok(())
}

#[tokio::test]
async fn an_export_imports_again_as_the_same_flock() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir().join("mes données, 2");
    fs::create_dir(&dir)?;
    let names = ["système.raw", "odd.raw", "vmlinuz", "initrd.img", "vars.fd", "domain 1.xml"];
    for (seed, (name, size)) in
        (0..).zip(names.into_iter().zip([9 * MIB, 1001, 5 * MIB + 3, 77, 8192, 0]))
    {
        fs::write(dir.join(name), noise(seed, size))?;
    }
    let file = "\u{feff}name = 'café'\n\
        [[vm]]\nname = 'db'\ncpus = 2\nmemory = '1.5 G'\nfirmware_vars = 'vars.fd'\n\
        files = ['domain 1.xml']\nnics = [{ mac = '52:54:00:12:34:56', bridge = 'br0' }]\n\
        disks = [{ name = 'root', image = 'système.raw' }, { name = 'odd', image = 'odd.raw' }]\n\
        [[vm]]\nname = 'web'\nafter = ['db']\nkernel = 'vmlinuz'\ninitrd = 'initrd.img'\n\
        cmdline = 'quiet a=\"b,c\"'\ndisks = [{ name = 'root', image = 'système.raw' }]\n";
    fs::write(dir.join("f.toml"), file.replace('\n', "\r\n"))?;
    lab.json(&["import", text(&dir.join("f.toml")), "east", "--snapshot", "été"]).await?;

    let (first, packed) =
        (export(&lab, lab.dir(), "east:café@été").await?, lab.dir().join("packed"));
    let exported = [
        "db/root.raw",
        "db/odd.raw",
        "web/kernel",
        "web/initrd",
        "db/firmware-vars.raw",
        "db/files/domain 1.xml",
    ];
    for (name, copy) in names.into_iter().zip(exported) {
        assert!(fs::read(dir.join(name))? == fs::read(first.join(copy))?, "{copy}");
    }
    let written = image::FlockFile::read(&first.join("flock.toml"))?;
    for (was, is) in image::FlockFile::read(&dir.join("f.toml"))?.vms.iter().zip(&written.vms) {
        assert_eq!((&was.after, &was.cmdline, &was.nics), (&is.after, &is.cmdline, &is.nics));
    }
    assert_eq!(
        (written.vms[0].cpus, written.vms[0].memory),
        (Some(2), Some(image::Size(1536 << 20)))
    );

    lab.json(&["export", "east:café", text(&packed), "--format", "qcow2"]).await?;
    run(&packed, "qemu-img check -f qcow2 db/root.qcow2")?;
    lab.json(&["import", text(&packed.join("flock.toml")), "west"]).await?;
    let second = export(&lab, lab.dir(), "west:café").await?;
    run(lab.dir(), &format!("diff -r {} {}", text(&first), text(&second)))?;

    says(&lab.fails(&["export", "east:café", text(&first)]).await?, &["exists", "--force"]);
    lab.json(&["export", "east:café", text(&first), "--force"]).await?;
    run(lab.dir(), &format!("diff -r {} {}", text(&first), text(&second)))?;
    Ok(())
}

#[tokio::test]
async fn an_update_stores_only_the_blocks_that_differ() -> Result<()> {
    let lab = small_lab().await?;
    let dir = lab.dir();
    let stored = async || {
        lab.healthy(lab::emulator::Side::East).await?;
        anyhow::Ok(lab.json(&["status", "east"]).await?["stored_bytes"].as_u64().unwrap_or(0))
    };
    let mut nights = vec![noise(0, 24 * MIB)];
    let file = flock_of(dir, "shop", &nights[0])?;
    lab.json(&["import", &file, "east", "--snapshot", "n0"]).await?;
    says(&lab.fails(&["import", &file, "east"]).await?, &["shop", "--update"]);
    for night in 1..=3 {
        let mut bytes = nights[night - 1].clone();
        for n in 0..60 {
            let at = (n * 97 + night * 13) * 4096 + 100;
            bytes[at..at + 8].copy_from_slice(&noise((night * 100 + n) as u64, 8));
        }
        bytes[night * MIB..][..40_000].fill(0);
        bytes.resize([0, 24 * MIB + 5, 23 * MIB + 777, 24 * MIB][night], 0);
        flock_of(dir, "shop", &bytes)?;
        let before = stored().await?;
        lab.json(&[
            "import",
            &file,
            "east",
            "--update",
            "--discard",
            "--snapshot",
            &format!("n{night}"),
        ])
        .await?;
        // Whole chunks in place of the 60 blocks would be over 2 MB.
        let grown = (stored().await? - before) / 3;
        assert!((200_000..400_000).contains(&grown), "night {night} stored {grown} bytes");
        nights.push(bytes);
    }
    for (night, bytes) in nights.iter().enumerate() {
        assert!(first_disk(&lab, dir, &format!("east:shop@n{night}")).await? == *bytes);
    }
    lab.json(&["prune", "east:shop", "--keep-last", "1"]).await?;
    for _ in 0..3 {
        lab.json(&["gc", "east"]).await?;
    }
    assert!(first_disk(&lab, dir, "east:shop").await? == nights[3]);
    Ok(())
}

#[tokio::test]
async fn an_export_may_have_more_disks_than_open_files() -> Result<()> {
    let (lab, bytes) = (&small_lab().await?, noise(1, 4096));
    let dir = lab.dir();
    std::fs::write(dir.join("disk.raw"), &bytes)?;
    let vm = |n| format!("[[vm]]\nname = 'v{n}'\ndisks = [{{ name = 'd', image = 'disk.raw' }}]\n");
    std::fs::write(
        dir.join("wide.toml"),
        "name = 'wide'\n".to_owned() + &String::from_iter((0..400).map(vm)),
    )?;
    lab.json(&["import", lab::harness::text(&dir.join("wide.toml")), "east"]).await?;
    let binary = crate::user::BINARY;
    run(dir, &format!("prlimit --nofile=256 {binary} --config config.toml export east:wide out"))?;
    for number in 0..400 {
        assert!(std::fs::read(dir.join(format!("out/v{number}/d.raw")))? == bytes);
    }
    Ok(())
}

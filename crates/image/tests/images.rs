//! An image reads as the disk that its guest would see, or is refused with the cause.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

const MIB: usize = 1 << 20;

/// A folder with `d.raw`, and with whatever scripts make of it.
struct Bench {
    folder: TempDir,
    disk: Vec<u8>,
}

impl Bench {
    fn new(script: &str) -> Self {
        // Half of each sector is noise, so that clusters compress and no sector passes for zeros.
        let mut state = 1u64;
        let byte = |at: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
            if at % 512 < 256 { b'x' } else { (state >> 56) as u8 | 1 }
        };
        // QEMU's options take a comma for a separator.
        let folder = TempDir::with_prefix("a,b").unwrap();
        let bench = Self { folder, disk: (0..3 * MIB).map(byte).collect() };
        fs::write(bench.path("d.raw"), &bench.disk).unwrap();
        bench.shell(script);
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn shell(&self, script: &str) {
        let to = r#"to() { qemu-img convert -f raw -O "$1" -o "$2" "${@:4}" d.raw "$3"; }"#;
        let mut bash = Command::new("bash");
        let done =
            bash.args(["-ec", &format!("{to}\n{script}")]).current_dir(&self.folder).output();
        let done = done.unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    }

    async fn read(&self, name: &str) -> Result<Vec<u8>, String> {
        let source = image::open(self.folder.path(), name, &Default::default())
            .await
            .map_err(|e| e.to_string())?;
        let read = move || {
            let (mut bytes, size) = (Vec::new(), source.size());
            for at in (0..size).step_by(MIB) {
                bytes
                    .extend(source.read(at..size.min(at + MIB as u64)).map_err(|e| e.to_string())?);
            }
            Ok(bytes)
        };
        tokio::task::spawn_blocking(read).await.unwrap()
    }

    async fn is_exact(&self, name: &str) {
        assert!(self.read(name).await.unwrap() == self.disk, "{name} reads as other bytes");
    }

    async fn is_refused(&self, name: &str, cause: &str) {
        let error = self.read(name).await.map(|bytes| bytes.len()).expect_err(name);
        assert!(error.contains(cause), "{name}: {error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vhd_has_the_size_in_its_footer_whoever_made_it() {
    let bench =
        Bench::new("to vpc force_size dynamic.vhd; to vpc force_size,subformat=fixed fixed.vhd");
    for name in ["dynamic.vhd", "fixed.vhd"] {
        let mut bytes = fs::read(bench.path(name)).unwrap();
        for sector in bytes.chunks_mut(512).filter(|sector| sector.starts_with(b"conectix")) {
            sector[28..32].copy_from_slice(b"vbox");
            // 90 cylinders, 4 heads and 17 sectors fall 24 sectors short.
            sector[56..60].copy_from_slice(&[0, 90, 4, 17]);
            sector[64..68].fill(0);
            let sum: u32 = sector.iter().map(|byte| u32::from(*byte)).sum();
            sector[64..68].copy_from_slice(&(!sum).to_be_bytes());
        }
        fs::write(bench.path(name), bytes).unwrap();
        bench.shell(&format!(
            "qemu-img create -f qcow2 -b {name} -F vpc over.qcow2 3M
            qemu-img create -f qcow2 -b over.qcow2 -F qcow2 top.qcow2"
        ));
        bench.is_exact(name).await;
        bench.is_exact("top.qcow2").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cut_of_any_kind_of_image_reads_as_other_bytes() {
    let kinds = [
        ("to qcow2 cluster_size=4k d.qcow2", "d.qcow2", "d.qcow2"),
        ("to qcow2 cluster_size=16k,extended_l2=on d.qcow2", "d.qcow2", "d.qcow2"),
        ("to qcow2 cluster_size=4k d.qcow2 -c", "d.qcow2", "d.qcow2"),
        ("to qcow2 compression_type=zstd d.qcow2 -c", "d.qcow2", "d.qcow2"),
        ("to vmdk subformat=twoGbMaxExtentSparse d.vmdk", "d.vmdk", "d-s001.vmdk"),
        ("to vmdk subformat=streamOptimized d.vmdk", "d.vmdk", "d.vmdk"),
        ("to vhdx block_size=1M d.vhdx", "d.vhdx", "d.vhdx"),
        ("to vpc force_size d.vhd", "d.vhd", "d.vhd"),
        ("to vdi static=off d.vdi", "d.vdi", "d.vdi"),
    ];
    for (script, name, part) in kinds {
        let bench = Bench::new(script);
        bench.is_exact(name).await;
        let file = File::options().read(true).write(true).open(bench.path(part)).unwrap();
        let size = file.metadata().unwrap().len();
        let mut cuts = vec![size - 1, size - 100, size - 500, size - 600, size - 32768, size / 2];
        if name == "d.qcow2" {
            let number = |at| {
                let mut bytes = [0; 8];
                file.read_exact_at(&mut bytes, at).unwrap();
                u64::from_be_bytes(bytes) & 0x00ff_ffff_ffff_ffff
            };
            let tables = (0..number(32) as u32).map(|n| number(number(40) + 8 * u64::from(n)));
            // Within the last table, before any of its entries.
            cuts.extend(tables.max().map(|table| table + 1));
        }
        cuts.sort_unstable_by(|a, b| b.cmp(a));
        for length in cuts {
            file.set_len(length).unwrap();
            let read = bench.read(name).await;
            assert!(read.map_or(true, |read| read == bench.disk), "`{script}`, {length} of {size}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vmdk_is_read_as_its_descriptor_says_or_refused() {
    let bench = Bench::new(
        r#"split -b 1M -d d.raw part; cat part00 part01 >shifted; head -c 1536K shifted >short
        qemu-img convert -f raw -O vmdk -o subformat=twoGbMaxExtentSparse part01 m.vmdk
        cp m-s001.vmdk cut; truncate -s -32K cut"#,
    );
    let lines = [
        (r#"RW 2048 FLAT "part01" 0"#, None),
        (r#"RW 2048 FLAT "shifted" 2048"#, None),
        (r#"RW 2048 SPARSE "m-s001.vmdk""#, None),
        ("RW 2048 ZERO", Some("marked RW")),
        (r#"RDONLY 2048 FLAT "part01" 0"#, Some("marked RW")),
        (r#"NOACCESS 2048 FLAT "part01" 0"#, Some("marked RW")),
        (r#"RW 2048 VMFSRDM "part01""#, Some("marked RW")),
        ("\nRW 2048 FLAT \"part01\" 0", Some("empty line")),
        (r#"RW 2048 FLAT "short" 2048"#, Some("cut short")),
        (r#"RW 2048 SPARSE "cut""#, Some("cut short")),
        (r#"RW 1024 SPARSE "m-s001.vmdk""#, Some("lists extents")),
    ];
    for (line, refusal) in lines {
        let text = format!(
            "# Disk DescriptorFile\nversion=1\nCID=1\nparentCID=ffffffff\n\
             createType=\"twoGbMaxExtentFlat\"\n\n# Extent description\n\
             RW 2048 FLAT \"part00\" 0\n{line}\nRW 2048 FLAT \"part02\" 0\n\n\
             ddb.uuid.parent=\"00000000-0000-0000-0000-000000000000\"\n"
        );
        for text in [text.replace('\n', "\r\n"), text] {
            fs::write(bench.path("d.vmdk"), text).unwrap();
            match refusal {
                None => bench.is_exact("d.vmdk").await,
                Some(cause) => bench.is_refused("d.vmdk", cause).await,
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vmdk_that_is_its_own_extent_may_be_marked_read_only() {
    let bench = Bench::new(
        r#"to vmdk subformat=streamOptimized stream.vmdk
        LC_ALL=C sed 's/^RW 6144 SPARSE "stream.vmdk"/RDONLY 6144 SPARSE "gn.vmdk"/' stream.vmdk >d.vmdk
        grep -aq RDONLY d.vmdk"#,
    );
    bench.is_exact("d.vmdk").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vmdk_whose_parent_has_no_file_name_is_refused() {
    let bench = Bench::new(
        r#"to vmdk subformat=monolithicSparse base.vmdk
        qemu-img create -f vmdk -b base.vmdk -F vmdk child.vmdk
        LC_ALL=C sed 's/parentFileNameHint/#arentFileNameHint/' child.vmdk >by-cid.vmdk
        LC_ALL=C sed 's/^ddb.adapterType = "ide"/ddb.uuid.parent = "0-a"/' base.vmdk >by-id.vmdk
        qemu-img create -f qcow2 -b by-cid.vmdk -F vmdk over.qcow2"#,
    );
    bench.is_exact("child.vmdk").await;
    for name in ["by-cid.vmdk", "by-id.vmdk", "over.qcow2"] {
        bench.is_refused(name, "parent").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_never_yields_other_bytes_than_its_disk() {
    let bench = Bench::new(
        r#"deep=$(printf 'folder/%.0s' {1..14}); mkdir -p $deep; cp d.raw $deep; truncate -s 9M $deep/d.raw
        tar --sparse --format=posix -cf long.tar $deep/d.raw
        tar --sparse --format=posix --sparse-version=0.0 -cf old.tar -C $deep d.raw
        tar --format=posix -cf plain.tar d.raw
        cp d.raw d-flat.vmdk; echo boot >tools.iso; tar -cf iso.tar d-flat.vmdk tools.iso"#,
    );
    bench.is_exact("plain.tar").await;
    bench.is_refused("long.tar", "sparse").await;
    bench.is_refused("old.tar", "sparse").await;
    bench.is_refused("iso.tar", "more than one disk").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_download_is_not_called_damaged() {
    let bench = Bench::new(
        r#"gzip <d.raw >d.gz; (cat d.gz; head -c 700 /dev/zero) >padded.raw.gz
        (cat d.gz; echo signature) >signed.raw.gz; (cat d.gz; head -c 1 d.gz) >cut.raw.gz
        python3 -c '
import zipfile
with zipfile.ZipFile("d.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=0) as z: z.write("d.raw")
with zipfile.ZipFile("bzip2.zip", "w", zipfile.ZIP_BZIP2) as z: z.write("d.raw")'"#,
    );
    // Stored blocks are the same in Deflate and Deflate64.
    let mut zip = fs::read(bench.path("d.zip")).unwrap();
    let listing = zip.windows(4).rposition(|bytes| bytes == b"PK\x01\x02").unwrap();
    (zip[8], zip[listing + 10]) = (9, 9);
    fs::write(bench.path("d.zip"), zip).unwrap();

    bench.is_exact("d.zip").await;
    bench.is_exact("padded.raw.gz").await;
    bench.is_refused("signed.raw.gz", "signature").await;
    bench.is_refused("bzip2.zip", "unpack it yourself").await;
    bench.is_refused("cut.raw.gz", "cut short").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_still_packed_is_not_taken_for_a_disk() {
    let bench = Bench::new(
        r#"gzip -c d.raw | gzip >twice.raw.gz; tar cz d.raw >tar.raw.gz
        tar c --format=v7 d.raw >old.img; xz -0c --format=lzma d.raw >lzma.img; cp d.raw d.raw.gpg
        python3 -W ignore -c 'import zipfile
with zipfile.ZipFile("two.zip", "w") as z: z.writestr("d.raw", "a"); z.writestr("d.raw", "b")'"#,
    );
    for (name, cause) in [
        ("twice.raw.gz", "like a gz"),
        ("tar.raw.gz", "like a tar"),
        ("old.img", "like a tar"),
        ("lzma.img", "like a LZMA"),
        ("d.raw.gpg", "not a kind of image"),
        ("two.zip", "two files named"),
    ] {
        bench.is_refused(name, cause).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_that_is_written_meanwhile_is_refused() {
    let bench = Bench::new("to qcow2 compat=1.1 d.qcow2; touch -d yesterday d.raw d.qcow2");
    for name in ["d.raw", "d.qcow2"] {
        let source = image::open(bench.folder.path(), name, &Default::default()).await.unwrap();
        let file = File::options().write(true).open(bench.path(name)).unwrap();
        file.write_all_at(b"new", 2 * MIB as u64).unwrap();
        let read = tokio::task::spawn_blocking(move || source.read(0..4096)).await.unwrap();
        assert!(read.unwrap_err().to_string().contains("written to during"), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_raw_image_that_ends_before_its_file_system_is_refused() {
    let bench = Bench::new(
        r#"PATH=$PATH:/usr/sbin; truncate -s 128M {ext2,ext4,btrfs,xfs,ntfs}.raw
        mke2fs -q -t ext2 -b 1024 ext2.raw; mke2fs -q -t ext4 -b 4096 ext4.raw; mkfs.btrfs -q btrfs.raw
        put() { printf "$3" | dd of=$1.raw bs=1 seek=$2 conv=notrunc; }
        put xfs 0 'XFSB\0\0\x10\0\0\0\0\0\0\0\x80\0'
        put ntfs 3 'NTFS    \0\x02'; put ntfs 40 '\xff\xff\x03'
        put d 1080 '\x53\xef'"#,
    );
    let opens = async |name: &str| {
        image::open(bench.folder.path(), name, &Default::default()).await.is_ok()
    };
    for name in ["ext2", "ext4", "btrfs", "xfs", "ntfs"].map(|kind| format!("{kind}.raw")) {
        assert!(opens(&name).await, "{name}");
        bench.shell(&format!("truncate -s -4096 {name}"));
        bench.is_refused(&name, "cut short").await;
    }
    assert!(opens("d.raw").await, "a mark alone is no file system");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_reads_outside_its_folder_only_what_is_listed() {
    let bench = Bench::new(
        r#"mkdir in; cp d.raw in/own.raw; ln -s ../d.raw in/link.raw; to qcow2 data_file=data d.qcow2
        over() { qemu-img create -f qcow2 -F raw -b "$1" "in/$2.qcow2"; }
        over own.raw own; over ../d.raw up; over "$PWD/d.raw" absolute; over link.raw linked
        qemu-img create -f qcow2 -F qcow2 -b up.qcow2 in/deep.qcow2
        mv d.qcow2 in/data.qcow2; ln -s ../data in/data
        to vmdk subformat=monolithicFlat f.vmdk; sed 's,"f-flat,"../f-flat,' f.vmdk >in/extent.vmdk
        mkfifo pipe; sed 's,"f-flat.vmdk,"../pipe,' f.vmdk >in/pipe.vmdk"#,
    );
    bench.is_exact("in/own.qcow2").await;
    bench.is_refused("in/pipe.vmdk", "did not come with it").await;
    for (name, part) in [
        ("up.qcow2", "d.raw"),
        ("absolute.qcow2", "d.raw"),
        ("linked.qcow2", "d.raw"),
        ("deep.qcow2", "d.raw"),
        ("data.qcow2", "data"),
        ("extent.vmdk", "f-flat.vmdk"),
    ] {
        let name = format!("in/{name}");
        bench.is_refused(&name, "did not come with it").await;
        for (listed, opens) in [(part, true), (".", true), ("f.vmdk", false)] {
            let options =
                image::ImageOptions { backing: vec![listed.into()], ..Default::default() };
            let opened = image::open(bench.folder.path(), &name, &options).await;
            assert_eq!(opened.is_ok(), opens, "{name} with {listed}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_that_is_a_link_leaves_its_folder_only_for_what_is_listed() {
    let bench = Bench::new(
        "mkdir in; cp d.raw in/own.raw; ln -s own.raw in/near.raw; ln -s in folder
        to qcow2 compat=1.1 d.qcow2; gzip -k d.raw
        for name in d.raw d.qcow2 d.raw.gz; do ln -s ../$name in/$name; done",
    );
    bench.is_exact("in/near.raw").await;
    bench.is_exact("folder/near.raw").await;
    for target in ["d.raw", "d.qcow2", "d.raw.gz"] {
        let name = format!("in/{target}");
        bench.is_refused(&name, "did not come with it").await;
        let options = image::ImageOptions { backing: vec![target.into()], ..Default::default() };
        assert!(image::open(bench.folder.path(), &name, &options).await.is_ok(), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_to_any_file_of_an_image_is_seen_after_the_last_read() {
    let write = |file: &str| format!("printf new | dd of={file} conv=notrunc bs=1M seek=2");
    for (name, change) in [
        ("d.raw", write("d.raw")),
        ("top.qcow2", write("d.raw")),
        ("top.qcow2", "cp -p d.raw new; mv new d.raw".into()),
        ("over.qcow2", write("f-flat.vmdk")),
    ] {
        let bench = Bench::new(
            "qemu-img create -f qcow2 -F raw -b d.raw top.qcow2
            to vmdk subformat=monolithicFlat f.vmdk; qemu-img create -f qcow2 -F vmdk -b f.vmdk over.qcow2
            touch -d yesterday *",
        );
        let source = image::open(bench.folder.path(), name, &Default::default()).await.unwrap();
        source.confirm(&Default::default()).unwrap();
        bench.shell(&change);
        let error = source.confirm(&Default::default()).expect_err(&change);
        assert!(error.to_string().contains("during the import"), "{error}");
    }
}

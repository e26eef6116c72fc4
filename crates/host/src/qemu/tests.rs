use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nbd::{Errno, Piece};
use tokio::time::{sleep, timeout};

use super::*;
use crate::paths::LaunchDir;
use crate::{DiskSpec, VmSpec};

/// `mov dx, 0x3f8; mov al, '!'; out dx, al; hlt`, which prints on the serial console.
const BOOT_CODE: [u8; 7] = [0xba, 0xf8, 0x03, 0xb0, b'!', 0xee, 0xf4];
/// Writes to each page from 64 KiB to 576 KiB, for ever.
const DIRTYING_CODE: [u8; 19] =
    [0xb8, 0, 0x10, 0x8e, 0xd8, 0xfe, 6, 0, 0, 5, 0, 1, 0x3d, 0, 0x90, 0x72, 0xf2, 0xeb, 0xed];
const SIZE: usize = 1 << 20;

/// A bootable disk whose reads fail until it is mended.
#[derive(Clone, Default)]
struct Flaky {
    code: Vec<u8>,
    mended: Arc<AtomicBool>,
}

/// A blank disk that can grow, and knows whether it has been flushed since its last write.
#[derive(Clone, Default)]
struct Growing {
    added_bytes: Arc<AtomicU64>,
    is_dirty: Arc<AtomicBool>,
}

impl nbd::Exports for Growing {
    type Export = Self;

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    fn open(&self, _: &str) -> Result<Self, String> {
        Ok(self.clone())
    }
}

impl nbd::Export for Growing {
    fn size(&self) -> u64 {
        SIZE as u64 + self.added_bytes.load(SeqCst)
    }

    async fn read(&self, _: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        Ok(vec![Piece::Data(vec![0; len as usize].into())])
    }

    async fn write(&self, _: u64, _: Bytes, fua: bool) -> Result<(), Errno> {
        self.is_dirty.store(!fua, SeqCst);
        Ok(())
    }

    async fn flush(&self) -> Result<(), Errno> {
        self.is_dirty.store(false, SeqCst);
        Ok(())
    }
}

fn spec(size: u64) -> VmSpec {
    let disks = vec![DiskSpec { name: "root".parse().unwrap(), size }];
    VmSpec { memory_bytes: 32 << 20, ..VmSpec::new("vm".parse().unwrap(), disks) }
}

impl nbd::Exports for Flaky {
    type Export = Self;

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    fn open(&self, _: &str) -> Result<Self, String> {
        Ok(self.clone())
    }
}

impl nbd::Export for Flaky {
    fn size(&self) -> u64 {
        SIZE as u64
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let mut image = super::kvm::boot_sector(&self.code);
        image.resize(SIZE, 0);
        let data = Bytes::from(image).slice(offset as usize..).slice(..len as usize);
        self.mended.load(SeqCst).then(|| vec![Piece::Data(data)]).ok_or(Errno::NO_SPACE)
    }
}

/// The guest is left paused.
async fn spawn(
    config: &crate::Config,
    dir: &LaunchDir,
    disk: impl nbd::Exports + Clone + Send + 'static,
) -> Guest {
    let listener = crate::bind(&dir.disk_socket()).unwrap();
    tokio::spawn(async move {
        while let (Ok((stream, _)), disk) = (listener.accept().await, disk.clone()) {
            tokio::spawn(async move { nbd::serve(stream, &disk).await });
        }
    });
    std::fs::create_dir(dir.0.join("consoles")).unwrap();
    let machine = Machine {
        spec: &spec(SIZE as u64),
        boot_disk: 0,
        network: false,
        is_private: false,
        grants: Default::default(),
        secrets: &[],
        kvm: false,
        cpu_model: None,
        takes_over: None,
        kernel: None,
        initrd: None,
        firmware: Path::new(""),
        console: &dir.0.join("consoles/vm"),
        dir,
    };
    Guest::spawn(config, &machine).await.unwrap()
}

async fn boot(config: &crate::Config, dir: &LaunchDir, disk: Flaky) -> Guest {
    let guest = spawn(config, dir, disk).await;
    guest.wish.send_replace(Wish::Run);
    guest
}

fn newer_qemu() -> crate::Config {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/newer-qemu.sh");
    let qemu = String::from_utf8(std::process::Command::new(script).output().unwrap().stdout);
    crate::Config { qemu: qemu.unwrap().trim().into(), ..Default::default() }
}

#[tokio::test]
async fn a_guest_that_has_left_is_either_latched_or_known_to_have_run_on() {
    for config in [crate::Config::default(), newer_qemu()] {
        for is_resumed_early in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let dir = LaunchDir(folder.path().into());
            let disk = Flaky { code: BOOT_CODE.into(), mended: Arc::new(true.into()) };
            let mut guest = boot(&config, &dir, disk).await;
            guest.is_hooked = true;
            let resume = async || guest.execute("cont", serde_json::json!({})).await;
            let story = timeout(Duration::from_secs(120), async {
                guest.reach(|phase| *phase == Phase::Running).await;
                let mut stream = guest.send().await?;
                while *guest.passes.borrow() < 2 {
                    stream.read(&mut BytesMut::with_capacity(1 << 20)).await?;
                }
                stream.open_for_good()?;
                tokio::try_join!(guest.pause_for_good(|| ()), async {
                    while stream.read(&mut BytesMut::with_capacity(1 << 20)).await? > 0 {}
                    Ok(())
                })?;
                if is_resumed_early {
                    resume().await?;
                }
                Ok::<_, std::io::Error>((guest.close_latch().await.is_ok(), resume().await.is_ok()))
            });
            let story = story.await;
            kill(&dir).await;
            assert_eq!(story.unwrap().unwrap(), (!is_resumed_early, is_resumed_early));
        }
    }
}

#[tokio::test]
async fn a_newer_qemu_runs_on_while_its_stream_is_not_read_and_owns_up_to_one_that_ended_early() {
    let folder = tempfile::tempdir().unwrap();
    let dir = LaunchDir(folder.path().into());
    let disk =
        Flaky { code: [&BOOT_CODE[..6], &DIRTYING_CODE].concat(), mended: Arc::new(true.into()) };
    let guest = boot(&newer_qemu(), &dir, disk).await;
    let story = timeout(Duration::from_secs(120), async {
        while !std::fs::read(dir.0.join("consoles/vm")).is_ok_and(|text| text.contains(&b'!')) {
            sleep(Duration::from_millis(20)).await;
        }
        let mut stream = guest.send().await?;
        while *guest.passes.borrow() < 5 {
            stream.read(&mut BytesMut::with_capacity(1 << 20)).await?;
        }
        stream.narrow()?;
        // Two ticks of the timer that would take QEMU's big lock, and keep it.
        sleep(Duration::from_secs(11)).await;
        guest.wish.send_replace(Wish::Pause);
        guest.execute("stop", serde_json::json!({})).await?;
        stream.open_for_good()?;
        while stream.read(&mut BytesMut::with_capacity(1 << 20)).await? > 0 {}
        guest.wish.send_replace(Wish::Run);
        guest.reach(|phase| *phase == Phase::Running).await;
        guest.pause_for_good(|| panic!("a stale stream must not be finished")).await
    });
    let is_current = story.await;
    kill(&dir).await;
    assert!(!is_current.expect("QEMU froze").unwrap());
}

#[tokio::test]
async fn a_guest_pauses_on_a_disk_error_and_goes_on_when_it_clears() {
    let folder = tempfile::Builder::new().prefix("a,b c").tempdir().unwrap();
    let (dir, console) = (LaunchDir(folder.path().into()), folder.path().join("consoles/vm"));
    let disk = Flaky { code: BOOT_CODE.into(), ..Default::default() };
    let mended = disk.mended.clone();
    let guest = boot(&crate::Config::default(), &dir, disk).await;
    let story = timeout(Duration::from_secs(120), async {
        let stalled = guest.reach(|phase| *phase == Phase::Stalled).await;
        mended.store(true, SeqCst);
        while stalled == Phase::Stalled && !std::fs::read(&console).unwrap().contains(&b'!') {
            sleep(Duration::from_millis(20)).await;
        }
        (stalled, guest.reach(|phase| *phase == Phase::Running).await)
    });
    let story = story.await;
    kill(&dir).await;
    assert_eq!(story, Ok((Phase::Stalled, Phase::Running)));
}

#[tokio::test]
async fn a_flush_covers_writes_from_before_and_after_a_disk_grew() {
    for config in [crate::Config::default(), newer_qemu()] {
        let folder = tempfile::tempdir().unwrap();
        let (dir, disk) = (LaunchDir(folder.path().into()), Growing::default());
        let guest = spawn(&config, &dir, disk.clone()).await;
        let story = timeout(Duration::from_secs(120), async {
            let drives = guest.execute("query-block", serde_json::json!({})).await?;
            let device = drives[0]["qdev"].as_str().unwrap_or_default();
            // Through the device's backend, as the guest's requests go.
            let is_dirty_after = async |request: &str| {
                let line = format!("qemu-io -d {device} \"{request}\"");
                let line = serde_json::json!({"command-line": line});
                guest
                    .execute("human-monitor-command", line)
                    .await
                    .map(|_| disk.is_dirty.load(SeqCst))
            };
            let mut seen = vec![is_dirty_after("write 0 4k").await?];
            disk.added_bytes.store(SIZE as u64, SeqCst);
            guest.fit(&spec(2 * SIZE as u64), &dir, &Default::default()).await?;
            for request in ["flush", "write 1M 4k", "flush"] {
                seen.push(is_dirty_after(request).await?);
            }
            Ok::<_, std::io::Error>(seen)
        });
        let story = story.await;
        kill(&dir).await;
        assert_eq!(story.unwrap().unwrap(), [true, false, true, false]);
    }
}

#[test]
fn a_network_card_keeps_its_slot_as_disks_come_and_go() {
    let disk = |name: &str| DiskSpec { name: name.parse().unwrap(), size: 0 };
    let card = |spec: &VmSpec| {
        let machine = Machine {
            spec,
            boot_disk: 0,
            network: true,
            is_private: false,
            grants: Default::default(),
            secrets: &[],
            kvm: false,
            cpu_model: None,
            takes_over: None,
            kernel: None,
            initrd: None,
            firmware: Path::new(""),
            console: Path::new(""),
            dir: &LaunchDir("".into()),
        };
        machine.arguments().into_iter().find(|argument| argument.contains("virtio-net")).unwrap()
    };
    let mut spec = VmSpec::new("vm".parse().unwrap(), vec![disk("a"), disk("b")]);
    spec.nics.push(crate::Nic { mac: "52:54:00:00:00:01".into(), bridge: "br0".into() });
    // After the host bridge, the screen and two disks, where QEMU would put it by itself.
    let first = card(&spec);
    assert!(first.contains(r#""addr":"4""#), "{first}");
    spec.disks.push(disk("c"));
    spec.added_disks.insert(disk("c").name);
    assert_eq!(card(&spec), first);
    spec.disks.remove(0);
    spec.empty_slots = 1;
    assert_eq!(card(&spec), first);
}

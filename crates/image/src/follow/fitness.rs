//! Whether a VM can be followed without missing a write or harming it. Nothing here changes a QEMU.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use host::storage::{self, Bypass, Device};
use serde_json::Value;

use super::drives::{self, Drive, Wanted};
use super::monitor::Monitor;

/// An older QEMU with the fix for CVE-2024-7409 aborts when an NBD client leaves a disk in an I/O thread.
/// Distributions put that fix into their older ones without changing the version.
const IO_THREADS_SAFE_FROM: (u64, u64) = (8, 2);

/// The drive of each image.
pub async fn examine(monitor: &mut Monitor, images: &[Wanted]) -> io::Result<Vec<Drive>> {
    let blocks = monitor.list("query-block").await?;
    if let Some((device, bypass)) = storage::unseen(monitor, &blocks).await?.first() {
        let step = match bypass {
            Bypass::Commands => "attach it as a plain disk",
            Bypass::OtherProcess => "attach it as a plain disk, or detach it",
            _ => "detach it, and bring its data in another way",
        };
        return Err(io::Error::other(format!(
            "its {} device {} is {}, whose writes cannot be followed; {step}, or shut the VM down \
             and import it without --follow",
            device.kind,
            device.name(),
            bypass.what()
        )));
    }
    let drives = drives::find(&blocks, images)?;
    let is_followed =
        |block: &&Value| drives.iter().any(|it| block["inserted"]["node-name"] == *it.node);
    for block in blocks.iter().filter(is_followed) {
        require_unshared(monitor, block).await?;
        if block["inserted"]["backing_file_depth"] != 0 && copies_on_read(monitor) {
            return Err(io::Error::other(
                "its QEMU has a -drive with copy-on-read=on, so reading a disk could copy all of \
                 its backing file into it; start QEMU without that option",
            ));
        }
    }
    require_no_fatal_io_thread(monitor).await?;
    Ok(drives)
}

/// A bitmap sees only the writes of its own QEMU.
async fn require_unshared(monitor: &mut Monitor, block: &Value) -> io::Result<()> {
    let can_share = |it: &Device| !it.kind.starts_with("cfi.") && it.kind != "sd-card";
    match Device::of_drive(monitor, block).await?.filter(can_share) {
        Some(device) if device.get(monitor, "share-rw").await? == true => {
            Err(io::Error::other(format!(
                "its disk {} is shareable, and others' writes to it cannot be followed; attach it \
                 to this VM alone and not as shareable, or shut its VMs down and import them \
                 without --follow",
                device.name()
            )))
        }
        _ => Ok(()),
    }
}

/// The monitor does not tell of this option. libvirt uses a filter in its place, which the tap reads past.
fn copies_on_read(monitor: &Monitor) -> bool {
    let Monitor::Socket { arguments, .. } = monitor else { return false };
    let drives = arguments.windows(2).filter(|pair| pair[0].ends_with("-drive"));
    let options = drives.flat_map(|pair| pair[1].split(','));
    let mut values = options.filter_map(|it| it.strip_prefix("copy-on-read"));
    values.any(|value| ["", "=on", "=yes", "=true", "=y"].contains(&value))
}

async fn require_no_fatal_io_thread(monitor: &mut Monitor) -> io::Result<()> {
    let version = monitor.query("query-version").await?;
    let part = |name: &str| version["qemu"][name].as_u64().unwrap_or_default();
    if (part("major"), part("minor")) >= IO_THREADS_SAFE_FROM {
        return Ok(());
    }
    for device in Device::added(monitor).await? {
        if ["virtio-blk", "virtio-scsi"].iter().any(|it| device.kind.starts_with(it))
            && device.get(monitor, "iothread").await? != ""
        {
            return Err(io::Error::other(format!(
                "its device {} has an I/O thread, and QEMU {}.{} may abort when such a disk is \
                 followed; run the VM without the I/O thread or under QEMU 8.2 or later, or shut it \
                 down and import it without --follow",
                device.name(),
                part("major"),
                part("minor")
            )));
        }
    }
    Ok(())
}

/// Fails if an image is in the file twice and takes writes. Each comes with its VM's name.
pub fn require_own_images<'a>(
    images: impl IntoIterator<Item = (&'a str, &'a Wanted, &'a Drive)>,
) -> Result<(), String> {
    let mut seen = HashMap::new();
    for (vm, image, drive) in images {
        let identity = match image.path.metadata() {
            Ok(it) if it.file_type().is_block_device() => Ok((it.rdev(), None)),
            Ok(it) => Ok((it.dev(), Some(it.ino()))),
            Err(_) => Err(&drive.file),
        };
        if let Some((other, is_written)) = seen.insert(identity, (vm, drive.is_writable))
            && (is_written || drive.is_writable)
        {
            return Err(format!(
                "VMs {other} and {vm} both have {}, and one's writes cannot be followed through \
                 the other; detach it from one, or shut them down and import them without --follow",
                image.spelling
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_vms_may_have_one_image_only_if_neither_writes_to_it() {
        let folder = tempfile::tempdir().unwrap();
        let image = |name: &str| Wanted { spelling: name.into(), path: folder.path().join(name) };
        let (a, link, b, remote) = (image("a"), image("link"), image("b"), image("rbd:pool/c"));
        [&a, &b].iter().for_each(|it| std::fs::write(&it.path, "").unwrap());
        std::fs::hard_link(&a.path, &link.path).unwrap();
        let passes = |first: &Wanted, second: &Wanted, writes: [bool; 2]| {
            let drive = |it: &Wanted, is_writable| Drive {
                node: "n".into(),
                file: it.spelling.clone(),
                size: 0,
                is_writable,
            };
            let drives = [drive(first, writes[0]), drive(second, writes[1])];
            require_own_images([("x", first, &drives[0]), ("y", second, &drives[1])]).is_ok()
        };
        assert!(passes(&a, &b, [true, true]) && passes(&a, &link, [false, false]));
        for writes in [[true, true], [true, false], [false, true]] {
            assert!(!passes(&a, &link, writes) && !passes(&remote, &remote, writes));
        }
    }
}

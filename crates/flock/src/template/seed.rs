//! The disk from which cloud-init's NoCloud source reads: a FAT file system labelled `CIDATA`.

use std::io::Cursor;

use format::{Name, Root};
use futures::{StreamExt, TryStreamExt, stream};
use hadris_fat::FatVolumeWriteExt;
use hadris_fat::format::{FatFormatOptions, FatVolumeFormatter};
use host::DiskSpec;
use tree::ChunkSink;

use crate::{Description, Error, Image, Result, Vm};

pub const USER_DATA_BYTES_MAX: usize = 256 << 10;
const DISK_NAME: &str = "cidata";
const DISK_BYTES: u64 = 1 << 20;
const DISKS_AT_ONCE: usize = 16;
const HOSTNAME_BYTES_MAX: usize = 63;
const HOSTNAME_UUID_DIGITS: usize = 8;
/// Those that cloud-init knows, which it compares in lower case. Its other kinds begin with one of these.
const BEGINNINGS: [&str; 6] =
    ["#!", "#cloud-config", "#cloud-boothook", "#include", "#part-handler", "## template: jinja"];
/// cloud-init looks no further for a MIME version.
const MIME_HEAD_BYTES_MAX: usize = 4096;

/// The text as cloud-init needs it. It would ignore a file with a byte order mark, and no script
/// with Windows's line ends would run.
pub fn clean(user_data: &str) -> Result<String> {
    if user_data.len() > USER_DATA_BYTES_MAX {
        return Err(Error::Invalid(
            "the user data has over 256 KiB; let the guest fetch the rest, as with #include".into(),
        ));
    }
    let text = user_data.trim_start_matches('\u{feff}').trim_start().replace("\r\n", "\n");
    let lower = text.to_ascii_lowercase();
    if text.is_empty() || is_mime(&lower) || BEGINNINGS.iter().any(|it| lower.starts_with(it)) {
        return Ok(text);
    }
    Err(Error::Invalid(
        "cloud-init would ignore this user data; make its first line #cloud-config, or #!/bin/sh for a script"
            .into(),
    ))
}

/// Whether it begins with a message's head, and that has a MIME version.
fn is_mime(lower: &str) -> bool {
    let is_field = |line: &&str| {
        let name = line.split_once(':').map_or(" ", |(name, _)| name);
        line.starts_with([' ', '\t']) || line.starts_with("from ") || !name.contains([' ', '#'])
    };
    let mut head =
        lower[..lower.floor_char_boundary(MIME_HEAD_BYTES_MAX)].lines().take_while(is_field);
    head.any(|line| line.starts_with("mime-version:"))
}

fn place(vm: &Vm) -> Option<usize> {
    vm.spec.disks.iter().position(|disk| disk.name.as_str() == DISK_NAME)
}

pub fn has_disk(vm: &Vm) -> bool {
    place(vm).is_some()
}

/// Empties the VM's seed, which may hold its owner's secrets. The disk stays, for the next one.
pub fn erase(vm: &mut Vm) {
    if let Some(place) = place(vm) {
        vm.spec.disks[place].size = DISK_BYTES;
        vm.spec.large_sectors.remove(&vm.spec.disks[place].name);
        vm.disks[place] = Image { root: Root::zeros(DISK_BYTES), profile: None };
    }
}

/// It goes on the bridge, so that the network cards keep their slots, and so their names.
pub fn add_disk(vm: &mut Vm) {
    if !has_disk(vm) {
        let name = Name::new(DISK_NAME).expect("a valid name");
        vm.spec.added_disks.insert(name.clone());
        vm.spec.disks.push(DiskSpec { name, size: DISK_BYTES });
        vm.disks.push(Image { root: Root::zeros(DISK_BYTES), profile: None });
    }
}

/// Fills each VM's seed, if it has the disk. The VM's UUID is its instance id.
pub async fn write_all(
    sink: &dyn ChunkSink,
    flock: &Name,
    description: &mut Description,
    user_data: &str,
) -> Result<()> {
    let vms = Vec::from_iter(
        description.specs().map(|vm| (vm.name.as_str(), vm.uuid.unwrap_or_default().to_string())),
    );
    let (names, mut writes) = (hostnames(flock, &vms), Vec::new());
    for (vm, name) in description.vms.iter_mut().zip(names) {
        let Some(place) = place(vm) else { continue };
        // JSON is YAML too, and keeps a name such as 007 text.
        let meta_data = serde_json::json!({ "instance-id": vm.spec.uuid, "local-hostname": name });
        let image = &mut vm.disks[place];
        writes.push(async move {
            let bytes = file_system(&meta_data.to_string(), user_data).map_err(|error| {
                Error::Failed(format!("cannot make cloud-init's disk: {error}"))
            })?;
            image.root = tree::write_blob(sink, bytes.into()).await?;
            Ok(())
        });
    }
    stream::iter(writes).buffer_unordered(DISKS_AT_ONCE).boxed().try_collect().await
}

/// One for each VM, by its name and UUID. One that is too long, or the same as another, ends with a part of the UUID.
fn hostnames(flock: &str, vms: &[(&str, String)]) -> Vec<String> {
    let wanted =
        |vm| if vms.len() == 1 { hostname(flock) } else { hostname(&format!("{flock}-{vm}")) };
    let wanted = Vec::from_iter(vms.iter().map(|(vm, _)| wanted(vm)));
    let told_apart = |(name, (_, uuid)): (&String, &(&str, String))| {
        if name.len() <= HOSTNAME_BYTES_MAX && wanted.iter().filter(|it| *it == name).count() == 1 {
            return name.clone();
        }
        let start = &name[..name.len().min(HOSTNAME_BYTES_MAX - 1 - HOSTNAME_UUID_DIGITS)];
        format!("{start}-{}", &uuid[..HOSTNAME_UUID_DIGITS])
    };
    wanted.iter().zip(vms).map(told_apart).collect()
}

fn hostname(name: &str) -> String {
    let plain = name.chars().map(|it| if it.is_ascii_alphanumeric() { it } else { '-' });
    match String::from_iter(plain).trim_matches('-') {
        "" => "vm".into(),
        name => name.to_ascii_lowercase(),
    }
}

fn file_system(meta_data: &str, user_data: &str) -> hadris_fat::Result<Vec<u8>> {
    let blank = Cursor::new(vec![0; DISK_BYTES as usize]);
    let options = FatFormatOptions::new(DISK_BYTES).volume_label("CIDATA");
    let volume = FatVolumeFormatter::format(blank, options)?;
    for (name, text) in [("meta-data", meta_data), ("user-data", user_data)] {
        let entry = volume.create_file(&volume.root_dir(), name)?;
        let (mut file, mut rest) = (volume.write_file(&entry)?, text.as_bytes());
        while !rest.is_empty() {
            rest = &rest[file.write(rest)?..];
        }
        file.finish()?;
    }
    volume.sync()?;
    Ok(volume.into_inner().into_inner())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_windows_is_the_same_as_a_clean_one() {
        let text = "#cloud-config\nruncmd: [ls]\n";
        assert_eq!(clean(&format!("\u{feff}\r\n{}", text.replace('\n', "\r\n"))).unwrap(), text);
        assert!(clean("Content-Type: multipart/mixed\nMIME-Version: 1.0\n").is_ok());
        assert!(
            clean("#Cloud-Config\n").is_ok() && clean("## template: jinja\n#!/bin/sh\n").is_ok()
        );
        let late_mime = "runcmd: [ls]\n\nMIME-Version: 1.0\n";
        for ignored in
            ["runcmd: [ls]\n", "# cloud-config\n", "#cloud-init\n", "## template: x\n", late_mime]
        {
            assert!(clean(ignored).unwrap_err().to_string().contains("#cloud-config"));
        }
    }

    #[test]
    fn the_least_and_the_most_user_data_read_back() {
        for text in [String::new(), "#".repeat(USER_DATA_BYTES_MAX)] {
            let image = Cursor::new(file_system("{}", &text).unwrap());
            let volume = hadris_fat::FatVolume::open(image).unwrap();
            let read = volume.open_file_path("user-data").unwrap().read_to_vec().unwrap();
            assert!(read == text.as_bytes());
        }
    }

    #[test]
    fn any_name_gives_a_hostname() {
        assert_eq!(["Shop.2_db", "商店"].map(hostname), ["shop-2-db", "vm"]);
        let vms = [("a.b", 1), ("a_b", 2), ("c", 3)].map(|(vm, n)| (vm, format!("{n:08}-0000")));
        assert_eq!(hostnames("f", &vms), ["f-a-b-00000001", "f-a-b-00000002", "f-c"]);
        assert_eq!(hostnames(&"f".repeat(62), &vms)[2], "f".repeat(54) + "-00000003");
    }
}

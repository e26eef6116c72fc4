//! Which of a guest's storage devices write through QEMU's block layer.
//!
//! Only those writes reach a dirty bitmap, a mirror or a flock's disk, and only those devices are in `query-block`'s
//! answer as what they are. See `journal/storage-that-qemu-does-not-see.md`.

use std::io;

use serde_json::{Value, json};

/// The devices that turn each of a guest's writes into a write to their drive. Any other with a drive is unseen.
const SEEN: &[&str] = &[
    "virtio-blk-device",
    "scsi-hd",
    "scsi-cd",
    "scsi-disk",
    "ide-hd",
    "ide-cd",
    "nvme",
    "nvme-ns",
    "floppy",
    "sd-card",
    "cfi.pflash01",
    "cfi.pflash02",
];

/// How the types begin that keep data with no drive. QEMU's monitor does not say which types are storage.
const DRIVELESS: &[(&str, Bypass)] = &[
    ("vhost-user-blk", Bypass::OtherProcess),
    ("vhost-user-scsi", Bypass::OtherProcess),
    ("vhost-scsi", Bypass::OtherProcess),
    ("vhost-user-fs", Bypass::SharedFolder),
    ("virtio-9p", Bypass::SharedFolder),
    ("nvdimm", Bypass::MappedFile),
    ("virtio-pmem", Bypass::MappedFile),
    ("cxl-type3", Bypass::MappedFile),
    ("usb-host", Bypass::UsbDevice),
];

/// How the types begin that may be any PCI device. The class that they show the guest tells.
const ANY_PCI_DEVICE: &[&str] =
    &["vfio-", "vhost-vdpa-device", "vhost-user-device", "x-pci-proxy-dev"];

/// A QEMU's monitor. A refusal is an error.
pub trait Ask: Send {
    fn ask(
        &mut self,
        command: &str,
        arguments: Value,
    ) -> impl Future<Output = io::Result<Value>> + Send;
}

impl Ask for super::Qmp {
    async fn ask(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.call(command, arguments).await?
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Device {
    /// In QEMU's tree of objects.
    pub path: String,
    /// QEMU's name for its type, such as `scsi-block`.
    pub kind: String,
}

/// How a device's writes get past the block layer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bypass {
    /// It has a drive, but is not known to write to that. `scsi-block` hands the guest's commands to the disk.
    Commands,
    OtherProcess,
    SharedFolder,
    MappedFile,
    PciDevice,
    /// QEMU does not say whether this is storage at all.
    UsbDevice,
}

impl Bypass {
    /// Such as "a folder of the host".
    pub fn what(self) -> &'static str {
        match self {
            Self::Commands => "a passed-through disk",
            Self::OtherProcess => "a disk that QEMU does not serve itself",
            Self::SharedFolder => "a folder of the host",
            Self::MappedFile => "persistent memory",
            Self::PciDevice => "a passed-through storage controller",
            Self::UsbDevice => "a passed-through USB device",
        }
    }
}

impl Device {
    /// Its id, or its path if it has none.
    pub fn name(&self) -> &str {
        self.path.trim_start_matches("/machine/peripheral/").trim_end_matches("/virtio-backend")
    }

    pub async fn get(&self, qemu: &mut impl Ask, property: &str) -> io::Result<Value> {
        qemu.ask("qom-get", json!({ "path": self.path, "property": property })).await
    }

    /// The one that has this entry of `query-block`'s answer, if any does.
    pub async fn of_drive(qemu: &mut impl Ask, drive: &Value) -> io::Result<Option<Self>> {
        let path = match drive["qdev"].as_str() {
            None | Some("") => return Ok(None),
            Some(path) if path.starts_with('/') => path.into(),
            Some(id) => format!("/machine/peripheral/{id}"),
        };
        let mut device = Self { path, kind: String::new() };
        device.kind = serde_json::from_value(device.get(qemu, "type").await?)?;
        Ok(Some(device))
    }

    /// All that were given on QEMU's command line, or plugged in since.
    pub async fn added(qemu: &mut impl Ask) -> io::Result<Vec<Self>> {
        let mut devices = Vec::new();
        for parent in ["/machine/peripheral", "/machine/peripheral-anon"] {
            let children = qemu.ask("qom-list", json!({ "path": parent })).await?;
            let children: Vec<Value> = serde_json::from_value(children)?;
            devices.extend(children.iter().filter_map(|child| {
                let kind = child["type"].as_str()?.strip_prefix("child<")?.strip_suffix('>')?;
                let path = format!("{parent}/{}", child["name"].as_str()?);
                Some(Self { path, kind: kind.into() })
            }));
        }
        Ok(devices)
    }
}

/// The devices to which the guest can write past the block layer. `drives` is the answer to `query-block`.
pub async fn unseen(qemu: &mut impl Ask, drives: &[Value]) -> io::Result<Vec<(Device, Bypass)>> {
    let mut found = Vec::new();
    for drive in drives.iter().filter(|drive| drive["inserted"]["ro"] == false) {
        let device = Device::of_drive(qemu, drive).await?;
        found.extend(device.filter(|it| !SEEN.contains(&&*it.kind)).zip(Some(Bypass::Commands)));
    }
    for device in Device::added(qemu).await? {
        if let Some((_, bypass)) = DRIVELESS.iter().find(|it| device.kind.starts_with(it.0)) {
            found.push((device, *bypass));
        } else if ANY_PCI_DEVICE.iter().any(|it| device.kind.starts_with(it))
            && may_be_storage(qemu, &device).await?
        {
            found.push((device, Bypass::PciDevice));
        }
    }
    Ok(found)
}

/// Also if it has no id to be found by, or is behind a bridge that the firmware has yet to set up.
async fn may_be_storage(qemu: &mut impl Ask, device: &Device) -> io::Result<bool> {
    let buses = qemu.ask("query-pci", json!({})).await?;
    let class = buses.as_array().into_iter().flatten().find_map(|bus| class_of(device.name(), bus));
    Ok(class.is_none_or(is_storage_class))
}

/// Whether a PCI device of this class and subclass is mass storage, memory, or Fibre Channel.
pub fn is_storage_class(class: u64) -> bool {
    matches!(class, 0x100..=0x1ff | 0x500..=0x5ff | 0xc04)
}

fn class_of(id: &str, bus: &Value) -> Option<u64> {
    bus["devices"].as_array()?.iter().find_map(|device| match device["qdev_id"] == id {
        true => device["class_info"]["class"].as_u64(),
        false => class_of(id, &device["pci_bridge"]),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has one device, `x`, which is behind a bridge if it has a PCI class.
    struct Qemu(&'static str, Option<u64>);

    impl Ask for Qemu {
        async fn ask(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
            let x = self.1.map(|class| json!({ "qdev_id": "x", "class_info": { "class": class } }));
            Ok(match (command, arguments["path"].as_str()) {
                ("qom-get", Some("/machine/peripheral/x")) => self.0.into(),
                ("qom-list", Some("/machine/peripheral")) => json!([
                    { "name": "type", "type": "string" },
                    { "name": "x", "type": format!("child<{}>", self.0) },
                ]),
                ("qom-list", _) => json!([]),
                ("query-pci", _) => json!([{ "devices": [{ "pci_bridge": { "devices": [x] } }] }]),
                _ => return Err(io::Error::other("refused")),
            })
        }
    }

    async fn bypass(mut qemu: Qemu, drives: &[Value]) -> Option<Bypass> {
        unseen(&mut qemu, drives).await.unwrap().pop().map(|it| it.1)
    }

    #[tokio::test]
    async fn a_written_drive_is_unseen_unless_its_device_is_known() {
        let drive = |ro| [json!({ "qdev": "x", "inserted": { "ro": ro } })];
        assert_eq!(bypass(Qemu("scsi-hd", None), &drive(false)).await, None);
        for kind in ["scsi-block", "scsi-generic", "yet-to-be-invented"] {
            assert_eq!(bypass(Qemu(kind, None), &drive(false)).await, Some(Bypass::Commands));
            assert_eq!(bypass(Qemu(kind, None), &drive(true)).await, None);
        }
    }

    #[tokio::test]
    async fn storage_with_no_drive_is_found_by_its_type_or_its_class() {
        assert_eq!(bypass(Qemu("virtio-net-pci", None), &[]).await, None);
        assert_eq!(bypass(Qemu("vhost-user-blk-pci", None), &[]).await, Some(Bypass::OtherProcess));
        let (display, nvme) = (Some(0x300), Some(0x108));
        assert_eq!(bypass(Qemu("vfio-pci", display), &[]).await, None);
        for class in [nvme, None] {
            assert_eq!(bypass(Qemu("vfio-pci", class), &[]).await, Some(Bypass::PciDevice));
        }
    }
}

//! The TOML file that describes a flock and names its images.

use std::io::Read;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use format::{BLOCK_BYTES, Name};
use serde::{Deserialize, Serialize};

use crate::{Error, Format};

const FILE_BYTES_MAX: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlockFile {
    pub name: Name,
    #[serde(rename = "vm")]
    pub vms: Vec<VmEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "`ready` takes \"agent\", or a port from 1 to 65535")]
pub enum Ready {
    Port(NonZeroU16),
    Word(ReadyWord),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadyWord {
    Agent,
}

impl Ready {
    pub fn of(test: host::ReadyTest) -> Self {
        test.port.map_or(Self::Word(ReadyWord::Agent), Self::Port)
    }

    pub fn test(self, timeout_s: Option<u32>) -> host::ReadyTest {
        let port = if let Self::Port(port) = self { Some(port) } else { None };
        host::ReadyTest { port, timeout_s: timeout_s.unwrap_or(host::ReadyTest::DEFAULT_TIMEOUT_S) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VmEntry {
    pub name: Name,
    /// What SMBIOS tells the guest that its machine is.
    pub uuid: Option<uuid::Uuid>,
    pub cpus: Option<u32>,
    pub memory: Option<Size>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub after: Vec<Name>,
    /// What the VMs that come after it wait for.
    pub ready: Option<Ready>,
    /// For how many seconds they do.
    pub ready_timeout: Option<u32>,
    pub kernel: Option<PathBuf>,
    pub initrd: Option<PathBuf>,
    pub cmdline: Option<String>,
    /// Freezes the guest's file systems for each snapshot, through QEMU's guest agent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub freeze: bool,
    /// A raw image of the UEFI variables.
    pub firmware_vars: Option<PathBuf>,
    /// Small files that are kept with each snapshot under their own names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<PathBuf>,
    /// For `import --follow`: a QMP socket of the QEMU that runs it now.
    pub monitor: Option<PathBuf>,
    /// For `import --follow`: the libvirt domain that runs it now.
    pub domain: Option<String>,
    pub disks: Vec<DiskEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nics: Vec<NicEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskEntry {
    pub name: Name,
    /// A path or an NBD URI.
    pub image: Option<String>,
    /// Instead of an image: the disk starts empty.
    pub size: Option<Size>,
    /// By default the image's extension decides. Its content never does.
    pub format: Option<Format>,
    /// Files and folders outside the image's own folder that it may read from, such as an overlay's base.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backing: Vec<PathBuf>,
    /// The size of sector that the guest sees: 512 unless it is 4096.
    pub sector_size: Option<u32>,
    /// The VM boots from this disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub boot: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NicEntry {
    pub mac: String,
    #[serde(alias = "bridge")]
    pub network: String,
}

/// The size of a disk or of memory, in bytes. As in QEMU, `2G`, `2GB` and `2 GiB` are all 2³¹.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Size(pub u64);

const UNITS: [&str; 5] = ["B", "KiB", "MiB", "GiB", "TiB"];

impl FlockFile {
    pub fn read(path: &Path) -> Result<Self, Error> {
        Self::parse(path)
    }

    /// The file's VMs, for the flock `name`. The file may name another flock, or none.
    pub fn read_for(name: Name, path: &Path) -> Result<Self, Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Vms {
            #[serde(rename = "name")]
            _name: Option<String>,
            vm: Vec<VmEntry>,
        }
        Self::parse(path).map(|file: Vms| Self { name, vms: file.vm })
    }

    fn parse<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, Error> {
        let invalid = |cause: &dyn std::fmt::Display| {
            Error::Invalid(format!("{} is not a valid flock file: {cause}", path.display()))
        };
        let mut bytes = Vec::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes))
            .map_err(Error::reading(path.display()))?;
        if bytes.len() as u64 > FILE_BYTES_MAX {
            return Err(invalid(&"it is over 4 MiB; name the TOML file, not an image"));
        }
        let text = std::str::from_utf8(&bytes)
            .map_err(|_| invalid(&"it is not UTF-8 text; save it as UTF-8"))?;
        toml::from_str(text).map_err(|error| invalid(&error))
    }
}

impl TryFrom<toml::Value> for Size {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        const HINT: &str = r#"give a size with a unit, in quotes, such as "512MiB" or "2GiB""#;
        let text = value.as_str().ok_or(HINT)?.trim().to_ascii_uppercase();
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or(HINT)?);
        let power = UNITS.iter().position(|known| {
            [&known[..1], &format!("{}B", &known[..1]), &known.to_ascii_uppercase()].contains(&unit)
        });
        // Other tools take `+1G` for a change of size, which must not pass for the size itself.
        if number.starts_with(['+', '-']) {
            return Err("give the whole size, with no sign");
        }
        let number: f64 = number.trim_end().parse().map_err(|_| HINT)?;
        let bytes = number * 1024f64.powi(power.ok_or(HINT)? as i32);
        // `1.3G` is no whole number of bytes, and would make a disk with a torn last sector.
        let unit = if bytes.fract() == 0.0 { 1.0 } else { BLOCK_BYTES as f64 };
        Ok(Self(((bytes / unit).ceil() * unit) as u64))
    }
}

impl From<Size> for String {
    fn from(Size(bytes): Size) -> Self {
        let power = (bytes.trailing_zeros() as usize / 10).min(UNITS.len() - 1);
        format!("{}{}", bytes >> (10 * power), UNITS[power])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "name = \"shop\"\n\n[[vm]]\nname = \"db\"\nmemory = \"2GiB\"\n\
                         disks = [{ name = \"root\", image = \"données 1/db.raw\" }]\n";

    fn read(bytes: impl AsRef<[u8]>) -> Result<FlockFile, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        FlockFile::read(file.path()).map_err(|error| error.to_string())
    }

    #[test]
    fn files_as_people_save_them_mean_the_same() {
        let clean = read(CLEAN).unwrap();
        assert_eq!(clean.vms[0].memory, Some(Size(2 << 30)));
        assert_eq!(clean.vms[0].disks[0].image.as_deref(), Some("données 1/db.raw"));
        let mut variants = vec![CLEAN.replace('\n', "\r\n"), format!("\u{feff}{CLEAN}")];
        for size in ["2G", "2 GiB", "2gb", "2048M", " 2.0 G ", "2\u{a0}GB", "2147483648B"] {
            variants.push(CLEAN.replace("2GiB", size));
        }
        for variant in variants {
            assert_eq!(read(&variant).as_ref(), Ok(&clean), "{variant}");
        }
        assert_eq!(read(toml::to_string(&clean).unwrap()), Ok(clean));
        let rounded = read(CLEAN.replace("2GiB", "1.3G")).unwrap().vms[0].memory;
        assert_eq!(rounded, Some(Size(1_395_867_648)));
    }

    #[test]
    fn mistakes_are_reported_with_their_line() {
        for (from, to, line, word) in [
            ("memory", "memroy", "line 5", "memroy"),
            ("image", "file", "line 6", "file"),
            ("\"2GiB\"", "2048", "line 5", "unit"),
            ("2GiB", "2 gallons", "line 5", "unit"),
            ("2GiB", "-2GiB", "line 5", "no sign"),
            ("\"db\"", "\"../db\"", "line 4", "name"),
        ] {
            let error = read(CLEAN.replace(from, to)).unwrap_err();
            assert!(error.contains(line) && error.contains(word), "{error}");
        }
        assert!(read(b"\xff\xfen\0a\0").unwrap_err().contains("save it as UTF-8"));
        assert!(read(vec![b'#'; 5 << 20]).unwrap_err().contains("over 4 MiB"));
    }
}

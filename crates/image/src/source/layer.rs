//! One file of an image's chain, and whether all of it is there.
//!
//! QEMU reads what lies past the end of a file as zeros, so a half-copied image would import as whole.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::process::Command;

use super::headers::{self, Flaw, vmdk};
use super::qemu::output;
use super::raw::Raw;
use super::reach::Reach;
use super::unpack::is_vmdk_extent;
use super::{Format, Source};
use crate::{Error, blocking};

pub(super) struct Layer {
    pub path: PathBuf,
    pub format: Format,
    pub info: Info,
    /// The layer's own file, and then the others that hold its data. All are locked.
    pub files: Arc<[Raw]>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Info {
    pub virtual_size: u64,
    pub full_backing_filename: Option<PathBuf>,
    pub backing_filename_format: Option<String>,
    #[serde(default)]
    pub snapshots: Vec<Snapshot>,
    #[serde(default)]
    encrypted: bool,
    #[serde(default)]
    format_specific: Specific,
}

#[derive(Deserialize)]
pub(super) struct Snapshot {
    pub name: String,
}

#[derive(Default, Deserialize)]
struct Specific {
    data: Details,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
struct Details {
    data_file: Option<PathBuf>,
    cid: Option<u64>,
    parent_cid: Option<u64>,
    extents: Vec<Extent>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Extent {
    filename: PathBuf,
    virtual_size: u64,
}

#[derive(Deserialize)]
struct Mapped {
    length: u64,
    depth: usize,
    data: bool,
    offset: Option<u64>,
}

impl Layer {
    pub async fn open(
        path: &Path,
        format: Format,
        file: Raw,
        reach: &Reach,
    ) -> Result<Self, Error> {
        let refuse = |why: &str| Err(Error::Invalid(format!("{} {why}", path.display())));
        let flawed = |flaw: Flaw| Error::Invalid(format!("{} {flaw}", path.display()));
        let (file, read) = blocking(move || {
            let read = || match format {
                Format::Vmdk => vmdk::Descriptor::read(&file).map(|it| (it.files(), Some(it))),
                Format::Qcow2 => Ok((Vec::from_iter(headers::data_file(&file)?), None)),
                _ => Ok((Vec::new(), None)),
            };
            let read = read();
            (file, read)
        })
        .await;
        let (named, descriptor) = read.map_err(flawed)?;
        let open_part = |name: &PathBuf| {
            if format == Format::Qcow2 && name.to_string_lossy().contains(':') {
                let why = "has its data in something that is not a local file; convert it";
                return Err(Error::Invalid(format!("{} {why}", path.display())));
            }
            reach.open(path, &folder_of(path).join(name))
        };
        // QEMU opens these even to describe the image.
        named.iter().try_for_each(|name| open_part(name).map(drop))?;
        let info: Info = match inspect("info", path, format).await {
            Ok(info) => info,
            Err(error) => {
                let (kind, hint) = (format.as_str(), hint(path, format));
                return refuse(&format!("cannot be opened as {kind}: {error}; {hint}"));
            }
        };
        if info.encrypted {
            return refuse("is encrypted; decrypt it with `qemu-img convert`");
        }
        if descriptor.as_ref().is_some_and(|it| it.has_parent)
            && info.full_backing_filename.is_none()
        {
            return Err(flawed(Flaw::NeedsParent));
        }

        let mut files = vec![file];
        let Details { data_file, extents, .. } = &info.format_specific.data;
        for name in data_file.iter().chain(extents.iter().map(|extent| &extent.filename)) {
            files.push(open_part(name)?);
        }
        let files = Arc::<[Raw]>::from(files);
        let (read, lengths) =
            (files.clone(), Vec::from_iter(extents.iter().map(|it| it.virtual_size)));
        let agreed = blocking(move || match descriptor {
            Some(it) => it.check(&Vec::from_iter(lengths.into_iter().zip(&read[1..]))),
            None => headers::check(format, &read[0]),
        });
        agreed.await.map_err(flawed)?;
        Ok(Self { path: path.into(), format, info, files })
    }

    /// Whether its data file is named by a path that QEMU takes from its own current folder.
    pub fn needs_own_folder(&self) -> bool {
        self.info.format_specific.data.data_file.as_deref().is_some_and(Path::is_relative)
    }

    /// Whether `parent` is as it was when this layer was made on it, as far as the format records that.
    pub fn matches(&self, parent: &Self) -> bool {
        let ids =
            self.info.format_specific.data.parent_cid.zip(parent.info.format_specific.data.cid);
        ids.is_none_or(|(expected, found)| expected == found)
    }

    /// Refuses a layer that is corrupt or cut short. Its backing files must be known to be safe to open.
    pub async fn check(&self, sector_bytes: u64) -> Result<(), Error> {
        let damaged = |why: &dyn std::fmt::Display| {
            Error::Invalid(format!(
                "{} is damaged or cut short ({why}); copy it again, or repair it with `qemu-img check -r all`",
                self.path.display()
            ))
        };
        if self.format == Format::Raw {
            let (files, path) = (self.files.clone(), self.path.display());
            let missing =
                blocking(move || super::partitions::missing_end(&files[0], sector_bytes)).await;
            let Some(end) = missing.map_err(Error::reading(&path))? else { return Ok(()) };
            return Err(Error::Invalid(format!(
                "{path} seems cut short, since what is on it needs {end} bytes. Copy it again; if the \
                 disk was shrunk on purpose, flatten its overlay with `qemu-img convert -O qcow2`"
            )));
        }
        if self.format != Format::Vhd {
            let checked = output(&mut command("check", &self.path, self.format)).await;
            let checked = checked.map_err(Error::reading(self.path.display()))?;
            // 3 means leaked clusters, which only waste space.
            if !matches!(checked.status.code(), Some(0 | 3)) {
                let said = String::from_utf8_lossy(&checked.stderr);
                return Err(damaged(&said.lines().next().unwrap_or("it fails `qemu-img check`")));
            }
        }
        let extents = &self.info.format_specific.data.extents;
        // The map's offsets do not say which of several extents they are in.
        let file = self.files.last().expect("a layer has its own file");
        let map: Vec<Mapped> =
            inspect("map", &self.path, self.format).await.map_err(|e| damaged(&e))?;
        let is_past_end = |part: &Mapped| {
            part.depth == 0
                && part.data
                && part.offset.is_some_and(|at| at + part.length > file.size())
        };
        if extents.len() <= 1 && map.iter().any(is_past_end) {
            return Err(damaged(&format_args!("{} ends early", file.name())));
        }
        Ok(())
    }
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// QEMU's own words for these are "Invalid argument" and "Operation not supported".
fn hint(path: &Path, format: Format) -> &'static str {
    match format {
        Format::Vmdk if is_vmdk_extent(&path.to_string_lossy().to_ascii_lowercase()) => {
            "it is named like one extent of a disk, so name that disk's descriptor instead"
        }
        Format::Vhdx => {
            "unless it is cut short, it has a parent, a log to replay or 4,096-byte sectors, and \
             must be converted by Hyper-V"
        }
        _ => "it may be cut short, or of another format",
    }
}

fn command(action: &str, path: &Path, format: Format) -> Command {
    let mut command = Command::new("qemu-img");
    command.args([action, "--output=json", "--image-opts"]).arg(image_options(path, &[format]));
    command.current_dir(folder_of(path));
    command
}

/// How QEMU is to open the image at `path`. `formats` are its own, then those of its backing files.
pub(super) fn image_options(path: &Path, formats: &[Format]) -> OsString {
    let mut options = format!("driver={},", formats[0].in_qemu());
    if let Some(depth) = formats.iter().position(|format| *format == Format::Vhd) {
        // For most makers' files QEMU would go by the geometry, which rounds the size down.
        options += &format!("{}force_size_calc=current_size,", "backing.".repeat(depth));
    }
    let parts = Vec::from_iter(path.as_os_str().as_bytes().split(|byte| *byte == b','));
    OsString::from_vec([options.as_bytes(), b"file.filename=", &parts.join(&b",,"[..])].concat())
}

async fn inspect<T: DeserializeOwned>(action: &str, path: &Path, format: Format) -> io::Result<T> {
    Ok(serde_json::from_slice(&super::qemu::run(&mut command(action, path, format)).await?)?)
}

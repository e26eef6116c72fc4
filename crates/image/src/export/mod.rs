//! From a snapshot to a folder of images and the flock file that imports them again.

mod buffer;
mod fetch;
mod folder;
mod loads;
mod missing;
mod output;
mod patches;
mod plan;

use std::ffi::OsStr;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use api::wire::ExportBegun;
use api::{Client, Empty, ExportRequest};
use flock::Description;
use format::Name;
use serde::Serialize;
use tempfile::TempPath;

use self::fetch::Fetch;
use self::folder::{Folder, create_beside};
pub use self::missing::Missing;
use self::output::Blank;
use self::plan::plan;
use crate::source::qemu_img;
use crate::{Error, Format, Progress, blocking, unless};

const FLOCK_FILE: &str = "flock.toml";
/// Lists what a partial export lacks.
pub const MISSING_FILE: &str = "missing.json";

#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// By default, the flock's present state.
    pub snapshot: Option<Name>,
    /// By default, all of them.
    pub vms: Vec<Name>,
    pub qcow2: bool,
    /// Replaces files that are in the way.
    pub overwrite: bool,
    /// Writes zeros for bytes that never arrived, where it would otherwise refuse.
    pub partial: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Exported {
    pub flock: Name,
    /// `None` for a stopped flock's present state.
    pub snapshot: Option<String>,
    pub flock_file: PathBuf,
    /// The non-zero bytes of the disks.
    pub logical_bytes: u64,
    /// Empty unless the export is partial.
    pub missing: Vec<Missing>,
}

pub async fn export(
    client: &Client,
    flock: &Name,
    folder: &Path,
    options: &ExportOptions,
    progress: Arc<Progress>,
    interrupted: impl Future<Output = ()>,
) -> Result<Exported, Error> {
    let client = &client.clone().with_all_nodes().await?;
    // The site does not know which VMs are wanted, and the others may have holes.
    let partial = options.partial || !options.vms.is_empty();
    let which = &ExportRequest { snapshot: options.snapshot.clone(), partial, request_id: None };
    let begun: ExportBegun = client.change(&format!("/v1/flocks/{flock}/export"), which).await?;
    let mut description = begun.description.clone();
    description.retain_vms(|name| options.vms.is_empty() || options.vms.contains(name));
    let writing = async {
        for name in &options.vms {
            description.vm(name).map_err(|error| Error::Invalid(error.to_string()))?;
        }
        if !options.partial {
            description.require_no_holes().map_err(|error| Error::Invalid(error.to_string()))?;
        }
        write(Fetch::new(client, &begun, progress), flock, &description, folder, options).await
    };
    let written = unless(interrupted, writing).await;
    // An interruption now would only leave the folder with neither export.
    let written = async { blocking(written?).await }.await;
    // The site drops an export that nobody ends, so this may fail.
    let _ = client.post::<Empty>(&format!("/v1/exports/{}/end", begun.id), &Empty {}).await;
    written.map(|missing| Exported {
        missing,
        flock: flock.clone(),
        snapshot: Some(begun.snapshot).filter(|name| !name.is_empty()),
        flock_file: folder.join(FLOCK_FILE),
        logical_bytes: description.logical_bytes(),
    })
}

/// Writes and syncs every file under a name of its own. What it returns gives them their real names.
async fn write(
    fetch: Fetch,
    flock: &Name,
    description: &Description,
    folder: &Path,
    options: &ExportOptions,
) -> Result<impl FnOnce() -> Result<Vec<Missing>, Error> + use<>, Error> {
    let (file, planned) = plan(flock, description, options.qcow2)?;
    // An earlier export's list must not stay beside these images.
    let has_list = options.partial || (options.overwrite && folder.join(MISSING_FILE).is_file());
    let names = planned.iter().map(|planned| planned.path.as_path());
    let names = names.chain(has_list.then_some(Path::new(MISSING_FILE)));
    let folder = Folder::new(folder, names, options.overwrite)?;

    let (mut blanks, mut partials) = (Vec::new(), Vec::new());
    for (path, planned) in folder.images.iter().zip(&planned) {
        let (file, partial) = create_beside(path)?;
        blanks.push(Blank::new(file, &partial, path, planned.root)?);
        partials.push(partial);
    }
    fetch.clone().write_all(blanks).await?;
    let missing = missing::list(&fetch, &planned, &partials).await?;

    let mut images = Vec::new();
    for ((path, planned), partial) in folder.images.iter().zip(planned).zip(partials) {
        images.push(match planned.format {
            Format::Raw => partial,
            format => convert(partial, path, format).await?,
        });
    }
    if let Some(path) = folder.images.last().filter(|_| has_list) {
        let list = serde_json::to_string_pretty(&missing).expect("paths made of names are UTF-8");
        images.push(write_beside(path, &(list + "\n"))?);
    }
    let mut text = toml::to_string(&file).expect("paths made of names are UTF-8");
    if !missing.is_empty() {
        text = format!("# These images have zeros for the data that {MISSING_FILE} lists.\n{text}");
    }
    let flock_file = write_beside(&folder.flock_file, &text)?;
    Ok(move || folder.publish(images, flock_file).map(|()| missing))
}

fn write_beside(path: &Path, text: &str) -> Result<TempPath, Error> {
    let (mut file, written) = create_beside(path)?;
    (file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(Error::writing(path.display()))?;
    Ok(written)
}

async fn convert(raw: TempPath, path: &Path, format: Format) -> Result<TempPath, Error> {
    let (file, converted) = create_beside(path)?;
    // By default QEMU never syncs, and so never hears of a delayed write that failed.
    let options = ["convert", "-t", "writethrough", "-f", "raw", "-O", format.as_str()];
    let args = options.map(OsStr::new).into_iter().chain([raw.as_os_str(), converted.as_os_str()]);
    qemu_img(args).await.map_err(Error::writing(path.display()))?;
    blocking(move || file.sync_all()).await.map_err(Error::writing(path.display()))?;
    Ok(converted)
}

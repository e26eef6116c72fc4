//! From a snapshot to a folder of images and the flock file that imports them again.
//!
//! Files get their names only once they are whole and synced, and the flock file comes last.

mod buffer;
mod fetch;
mod loads;
mod output;
mod patches;
mod plan;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use api::wire::ExportBegun;
use api::{Client, Empty, Which};
use flock::Description;
use format::Name;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tempfile::TempPath;

use self::fetch::Fetch;
use self::output::Output;
use self::plan::plan;
use crate::source::qemu_img;
use crate::{Error, Format, Progress, blocking};

const FLOCK_FILE: &str = "flock.toml";
/// Syncs that overlap share the file system's commits.
const SYNCS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// By default, the flock's present state.
    pub snapshot: Option<Name>,
    /// By default, all of them.
    pub vms: Vec<Name>,
    pub qcow2: bool,
    /// Replaces files that are in the way.
    pub overwrite: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Exported {
    pub flock: Name,
    /// `None` for a stopped flock's present state.
    pub snapshot: Option<String>,
    pub flock_file: PathBuf,
    /// The non-zero bytes of the disks.
    pub logical_bytes: u64,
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
    let which = Which { snapshot: options.snapshot.clone() };
    let begun: ExportBegun = client.post(&format!("/v1/flocks/{flock}/export"), &which).await?;
    let mut description = begun.description.clone();
    description.retain_vms(|name| options.vms.is_empty() || options.vms.contains(name));
    let writing = async {
        for name in &options.vms {
            description.vm(name).map_err(|error| Error::Invalid(error.to_string()))?;
        }
        write(Fetch::new(client, &begun, progress), flock, &description, folder, options).await
    };
    let written = tokio::select! {
        written = writing => written,
        () = interrupted => Err(Error::Interrupted),
    };
    // The site drops an export that nobody ends, so this may fail.
    let _ = client.post::<Empty>(&format!("/v1/exports/{}/end", begun.id), &Empty {}).await;
    written.map(|()| Exported {
        flock: flock.clone(),
        snapshot: Some(begun.snapshot).filter(|name| !name.is_empty()),
        flock_file: folder.join(FLOCK_FILE),
        logical_bytes: description.logical_bytes(),
    })
}

async fn write(
    fetch: Fetch,
    flock: &Name,
    description: &Description,
    folder: &Path,
    options: &ExportOptions,
) -> Result<(), Error> {
    let folder = std::path::absolute(folder).map_err(Error::writing(folder.display()))?;
    let (file, planned) = plan(flock, description, options.qcow2)?;
    let flock_file = folder.join(FLOCK_FILE);
    let paths: Vec<_> = planned.iter().map(|planned| folder.join(&planned.path)).collect();
    if !options.overwrite
        && let Some(path) = paths.iter().chain([&flock_file]).find(|path| path.exists())
    {
        let path = path.display();
        return Err(Error::Invalid(format!("{path} exists; name another folder, or add --force")));
    }

    let (mut outputs, mut partials) = (Vec::new(), Vec::new());
    for (path, planned) in paths.iter().zip(&planned) {
        let (file, partial) = create_beside(path)?;
        outputs.push(Arc::new(Output::new(file, &partial, path, planned.root)?));
        partials.push(partial);
    }
    fetch.write_all(outputs).await?;

    let mut finished = Vec::new();
    for ((path, planned), partial) in paths.into_iter().zip(planned).zip(partials) {
        let whole = match planned.format {
            Format::Raw => partial,
            format => convert(partial, &path, format).await?,
        };
        finished.push((whole, path));
    }
    stream::iter(finished)
        .map(|(whole, path)| blocking(move || publish(whole, &path)))
        .buffer_unordered(SYNCS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    let (_, partial) = create_beside(&flock_file)?;
    let text = toml::to_string(&file).expect("paths made of names are UTF-8");
    fs::write(&partial, text).map_err(Error::writing(flock_file.display()))?;
    blocking(move || publish(partial, &flock_file)).await
}

/// A file that only its owner can read, and that is deleted unless it is published.
fn create_beside(path: &Path) -> Result<(File, TempPath), Error> {
    let folder = path.parent().expect("the path is absolute");
    fs::create_dir_all(folder)
        .and_then(|()| tempfile::Builder::new().prefix(".partial-").tempfile_in(folder))
        .map(tempfile::NamedTempFile::into_parts)
        .map_err(Error::writing(path.display()))
}

async fn convert(raw: TempPath, path: &Path, format: Format) -> Result<TempPath, Error> {
    let (_, converted) = create_beside(path)?;
    let options = ["convert", "-f", "raw", "-O", format.as_str()].map(OsStr::new);
    let args = options.into_iter().chain([raw.as_os_str(), converted.as_os_str()]);
    qemu_img(args).await.map_err(Error::writing(path.display()))?;
    Ok(converted)
}

/// A crash before the rename leaves only a `.partial-` file, never a short image.
fn publish(whole: TempPath, path: &Path) -> Result<(), Error> {
    let sync = |path: &Path| File::open(path)?.sync_all();
    sync(&whole)
        .and_then(|()| Ok(whole.persist(path)?))
        .and_then(|()| sync(path.parent().expect("the path is absolute")))
        .map_err(Error::writing(path.display()))
}

//! The checks that a data folder passes before anything is stored in it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::{Settings, folder};

/// Names the node that the folder belongs to.
const OWNER: &str = "owner";

pub(crate) fn catalog_dir(settings: &Settings) -> PathBuf {
    settings.data_dir.join("catalog")
}

pub(crate) fn host_dir(settings: &Settings) -> PathBuf {
    settings.data_dir.join("host")
}

/// Where the file system that holds `path`, or would hold it, is mounted.
pub fn mount_point(path: &Path) -> anyhow::Result<PathBuf> {
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    let existing = existing.with_context(|| format!("cannot reach {}", path.display()))?;
    let device = existing.metadata()?.dev();
    let same_device = |path: &&Path| path.metadata().is_ok_and(|found| found.dev() == device);
    Ok(existing.ancestors().take_while(same_device).last().unwrap_or(&existing).to_owned())
}

/// An unmounted disk looks like an empty one, and the node would refill it onto the disk beneath.
pub(crate) fn check_mounted(settings: &Settings) -> anyhow::Result<()> {
    let found = mount_point(&settings.data_dir)?;
    ensure!(
        found == settings.data_mount,
        "the data folder {} belongs on a file system mounted at {}, but is on the one at {}; \
         mount its disk, or correct `data_mount` in node.toml",
        settings.data_dir.display(),
        settings.data_mount.display(),
        found.display()
    );
    Ok(())
}

/// Makes an empty folder this node's, and refuses another node's.
pub(crate) fn claim(settings: &Settings) -> anyhow::Result<()> {
    check_mounted(settings)?;
    let path = settings.data_dir.join(OWNER);
    let me = format!("{}:{}\n", settings.site, settings.name);
    let Some(owner) = folder::read(&path)?.filter(|owner| !owner.is_empty()) else {
        return folder::write(&path, &me);
    };
    ensure!(
        owner == me,
        "the data folder {} belongs to node {}; mount this node's own disk, or an empty one",
        settings.data_dir.display(),
        owner.trim()
    );
    Ok(())
}

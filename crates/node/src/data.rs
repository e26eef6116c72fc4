//! The checks that a node's data folders pass before anything is stored in them.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use format::Name;
use rpc::KeyId;
use serde::{Deserialize, Serialize};

use crate::{Folder, Settings, folder};

/// Names the node that the folder belongs to and, if it has several, which of them this is.
const OWNER: &str = "owner";
/// The certificate of the site's authority. A site that is founded again under its old name has
/// another, and must not take the old one's catalog, stamps and seals for its own.
const AUTHORITY: &str = "authority.pem";
const CATALOG: &str = "catalog";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataFolder {
    pub data_dir: PathBuf,
    /// The mount point that `data_dir` was on when the node joined.
    pub data_mount: PathBuf,
}

impl DataFolder {
    pub(crate) fn find(path: &Path) -> anyhow::Result<Self> {
        let data_dir = std::path::absolute(path)?;
        Ok(Self { data_mount: mount_point(&data_dir)?, data_dir })
    }

    /// An unmounted disk looks like an empty one, and the node would refill it onto the disk beneath.
    pub(crate) fn check_mounted(&self) -> anyhow::Result<()> {
        let found = mount_point(&self.data_dir)?;
        ensure!(
            found == self.data_mount,
            "the data folder {} belongs on a file system mounted at {}, but is on the one at {}; \
             mount its disk, or correct `data_mount` in node.toml",
            self.data_dir.display(),
            self.data_mount.display(),
            found.display()
        );
        Ok(())
    }

    /// A label that is damaged says nothing of whose folder this is, and so counts as missing.
    fn label(&self, file: &str, is_sound: fn(&str) -> bool) -> anyhow::Result<Option<String>> {
        let path = self.data_dir.join(file);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| {
                format!("cannot read {}; delete it if this is the node's own disk", path.display())
            })?,
        };
        Ok(String::from_utf8(bytes).ok().filter(|text| is_sound(text)))
    }

    /// The site and the node that it belongs to.
    pub(crate) fn owner(&self) -> anyhow::Result<(Name, Name)> {
        self.label(OWNER, names_a_node)?.as_deref().and_then(node_in).with_context(|| {
            format!(
                "{} does not name a node; mount its disk, or else write SITE:NODE in that file",
                self.data_dir.join(OWNER).display()
            )
        })
    }

    /// False for a folder that nobody has claimed, and an error for one with another label.
    fn bears(&self, label: &str) -> anyhow::Result<bool> {
        let found = self.label(OWNER, names_a_node)?.unwrap_or_default();
        let (shown, node) = (self.data_dir.display(), |label: &str| {
            label.split([',', '\n']).next().map(str::to_owned)
        });
        ensure!(
            found.is_empty() || node(&found) == node(label),
            "the data folder {shown} belongs to node {}; mount this node's own disk, or an empty one",
            found.trim()
        );
        ensure!(
            found.is_empty() || found == label,
            "the data folder {shown} is labelled `{}` but is given as `{}`; give the folders \
             in the order that the node joined with. To change their number, drain and remove the \
             node, empty them and join again",
            found.trim(),
            label.trim()
        );
        Ok(!found.is_empty())
    }

    /// False for a folder that names no authority, as release 0.6.0 left it.
    fn serves(&self, ca_pem: &str) -> anyhow::Result<bool> {
        let found = self.label(AUTHORITY, |text| KeyId::of_authority(text).is_some())?;
        ensure!(
            found
                .as_ref()
                .is_none_or(|found| KeyId::of_authority(found) == KeyId::of_authority(ca_pem)),
            "the data folder {} holds the data of an earlier site of this name. To keep that data, \
             bring the earlier site back with `site restore` on one of its catalog nodes; to give it \
             up, empty the folder",
            self.data_dir.display()
        );
        Ok(found.is_some())
    }
}

fn node_in(label: &str) -> Option<(Name, Name)> {
    let (site, name) = label.split([',', '\n']).next()?.split_once(':')?;
    Name::new(site).ok().zip(Name::new(name).ok())
}

fn names_a_node(label: &str) -> bool {
    node_in(label).is_some() && !label.trim_end().contains(|c: char| c.is_control())
}

pub(crate) fn catalog_dir(settings: &Settings) -> PathBuf {
    settings.data_dir.join(CATALOG)
}

/// Those of the log in a stopped node's first data folder.
pub(crate) fn records_in(data_dir: &Path) -> Result<Option<catalog::Dump>, catalog::StartError> {
    catalog::records_in(&data_dir.join(CATALOG))
}

pub(crate) fn keeper(folder: &Folder, settings: &Settings) -> catalog::Keeper {
    catalog::Keeper {
        me: settings.peer(),
        dir: catalog_dir(settings),
        mark: folder.catalog_mark(),
        has_role: settings.has(catalog::Role::Catalog),
    }
}

pub(crate) fn host_dir(settings: &Settings) -> PathBuf {
    settings.data_dir.join("host")
}

pub(crate) fn store_dirs(settings: &Settings) -> Vec<PathBuf> {
    settings.data_folders().iter().map(|folder| folder.data_dir.join("store")).collect()
}

/// Where the file system that holds `path`, or would hold it, is mounted.
pub fn mount_point(path: &Path) -> anyhow::Result<PathBuf> {
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    let existing = existing.with_context(|| format!("cannot reach {}", path.display()))?;
    let device = existing.metadata()?.dev();
    let same_device = |path: &&Path| path.metadata().is_ok_and(|found| found.dev() == device);
    Ok(existing.ancestors().take_while(same_device).last().unwrap_or(&existing).to_owned())
}

/// Refuses another site's or node's folder, and this node's own in another order, where the store
/// would look for each chunk on the wrong disk. Returns the folders that are nobody's, each with its
/// label.
pub(crate) fn check(settings: &Settings, ca_pem: &str) -> anyhow::Result<Vec<(PathBuf, String)>> {
    let (folders, me) = (settings.data_folders(), format!("{}:{}", settings.site, settings.name));
    let (mut unclaimed, mut seen) = (Vec::new(), BTreeSet::new());
    for (folder, number) in folders.iter().zip(1..) {
        folder.check_mounted()?;
        let (dir, shown) = (&folder.data_dir, folder.data_dir.display());
        let label = match folders.len() {
            1 => format!("{me}\n"),
            count => format!("{me}, folder {number} of {count}\n"),
        };
        let is_claimed = folder.bears(&label)?;
        folder.serves(ca_pem)?;
        if !is_claimed {
            // An empty label claims nothing.
            folder::write(&dir.join(OWNER), "").with_context(|| {
                format!("this user must be able to write in the data folder {shown}")
            })?;
            unclaimed.push((dir.clone(), label));
        }
        ensure!(seen.insert(dir.canonicalize()?), "{shown} is given twice; give each folder once");
    }
    Ok(unclaimed)
}

/// Makes empty folders this node's, if all pass [`check`].
pub(crate) fn claim(settings: &Settings, ca_pem: &str) -> anyhow::Result<()> {
    for (dir, label) in check(settings, ca_pem)? {
        // First, so that no crash leaves an empty disk that passes for one in use.
        forget_having_caught_up(settings)?;
        folder::write(&dir.join(OWNER), &label)?;
    }
    for folder in settings.data_folders() {
        // A node must start on a full disk, so this can wait for the next start.
        if !folder.serves(ca_pem)?
            && let Err(error) = folder::write(&folder.data_dir.join(AUTHORITY), ca_pem)
        {
            tracing::warn!("cannot label a data folder with its site: {error:#}");
        }
    }
    Ok(())
}

fn forget_having_caught_up(settings: &Settings) -> anyhow::Result<()> {
    let path = settings.data_dir.join(site::CAUGHT_UP_FILE);
    let removed = std::fs::remove_file(&path)
        .and_then(|()| std::fs::File::open(&settings.data_dir)?.sync_all());
    match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other.with_context(|| format!("cannot remove {}", path.display())),
    }
}

//! A log is saved as a backup before a restored catalog takes its place, if it has changes that no
//! restore has seen. See [`crate::epoch::fork`].

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Voter;
use super::disk::Image;
use super::survey::{dump_of, replay};
use crate::protocol::Ballot;
use crate::record::{decode, path};
use crate::{CatalogError, Dump, Epoch, Fork, Record, Restored, Vouchers};

/// Holds a [`Fork`] until the restored catalog does.
const UNREPORTED: &str = "unreported-";
/// Every snapshot changes its flock's record. Collection harms nothing else that a log may hold.
const FLOCKS: &str = "flock/";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The revisions of earlier epochs that restores have kept, or have reported as dropped.
#[derive(Default, Serialize, Deserialize)]
pub struct Seen {
    revisions: Vec<RangeInclusive<u64>>,
}

impl Record for Seen {
    const TABLE: &'static str = "seen_revisions";
}

impl Seen {
    const KEY: &str = "site";

    pub fn in_log(log: &Dump) -> Result<Self, CatalogError> {
        let mut seen = log.get::<Self>(Self::KEY)?.unwrap_or_default();
        let Epoch(first) = Epoch::of(log.get::<Restored>(Restored::KEY)?.as_ref());
        seen.revisions.push(first..=log.revision());
        Ok(seen)
    }

    pub fn add_to(mut self, backup: &mut Dump) -> Result<(), CatalogError> {
        self.revisions.extend(backup.get::<Self>(Self::KEY)?.unwrap_or_default().revisions);
        self.revisions.sort_by_key(|it| (*it.start(), *it.end()));
        self.revisions.dedup();
        backup.put(Self::KEY, &self);
        Ok(())
    }
}

/// Returns the file, which only the node's user can read.
pub fn save(dir: &Path, log: &Dump) -> io::Result<PathBuf> {
    let file = dir.join(format!("saved-{}.json", log.revision()));
    if !file.try_exists()? {
        write(&file, log)?;
    }
    Ok(file)
}

/// A crash leaves the whole file or none.
fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let dir = path.parent().unwrap_or(path);
    fs::create_dir_all(dir)?;
    let file = tempfile::NamedTempFile::new_in(dir)?;
    let mut writer = BufWriter::new(file.as_file());
    serde_json::to_writer(&mut writer, value)?;
    writer.flush()?;
    drop(writer);
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(dir)?.sync_all()
}

fn unreported(dir: &Path) -> io::Result<Vec<(PathBuf, Fork)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(UNREPORTED) {
            found.push((entry.path(), serde_json::from_slice(&fs::read(entry.path())?)?));
        }
    }
    Ok(found)
}

impl Voter {
    /// Must succeed before the `restored` image is installed. Its leader has this ballot.
    pub(super) async fn save_unseen(
        self: &Arc<Self>,
        ballot: Ballot,
        restored: &Image,
    ) -> Result<(), ()> {
        let (own, _) = self.standing().await.ok_or(())?;
        let key = path::<Seen>(Seen::KEY);
        // A restore by a release up to 0.9.0 did not record what it saw.
        let seen = restored.rows.iter().find(|(it, _)| **it == *key);
        let (Some((_, seen)), true) = (seen, own.log.predates_restore_in(ballot)) else {
            return Ok(());
        };
        let (seen, voter) = (decode(&key, &seen.value.plain()).unwrap_or_default(), self.clone());
        let saved = rpc::joined(rpc::spawn_blocking(move || voter.save_beyond(&seen))).await;
        saved.map_err(|error| {
            tracing::error!(%error, "cannot save this node's log, so it keeps it for now; make room");
        })
    }

    fn save_beyond(&self, seen: &Seen) -> io::Result<()> {
        // In this order, so that no checkpoint between the two leaves a gap.
        let entries = self.log.entries();
        let image = self.machine.state.lock().image();
        let (Some(dir), Some(records)) = (&self.dir, replay(image, entries)) else { return Ok(()) };
        // A leader changes its roster without anybody's vouching, so also after it is fenced.
        let roster = path::<Vouchers>(Vouchers::KEY);
        let unseen = records.rows().iter().filter(|(key, row)| {
            ***key != *roster && !seen.revisions.iter().any(|it| it.contains(&row.version))
        });
        let unseen = Vec::from_iter(unseen.map(|(key, _)| key));
        if unseen.is_empty() {
            return Ok(());
        }
        let revision = records.revision();
        let file = save(dir, &dump_of(&records))?;
        tracing::warn!(
            ?file,
            "saved this node's log, which has changes that the restore did not see"
        );
        let flocks = unseen.iter().filter_map(|key| Some(key.strip_prefix(FLOCKS)?.to_owned()));
        let flocks = std::collections::BTreeSet::from_iter(flocks);
        if !flocks.is_empty() {
            let fork = Fork::Saved { node: self.me.name.clone(), file, revision, flocks };
            write(&dir.join(format!("{UNREPORTED}{revision}.json")), &fork)?;
            self.has_saved.notify_one();
        }
        Ok(())
    }

    /// Tells the restored catalog of each saved log, also after a restart.
    pub(super) async fn report_saved(&self) {
        let (Some(dir), Some(client)) = (&self.dir, &self.options.client) else { return };
        let report = async || {
            let dir = dir.clone();
            for (note, fork) in rpc::joined(rpc::spawn_blocking(move || unreported(&dir))).await? {
                client.put(&fork.key(), &fork).await.map_err(io::Error::other)?;
                rpc::joined(rpc::spawn_blocking(move || fs::remove_file(note))).await?;
            }
            io::Result::Ok(())
        };
        loop {
            match report().await {
                Ok(()) => self.has_saved.notified().await,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

//! A log is saved as a backup before a restored catalog takes its place, if it has changes that no
//! restore has seen. See [`crate::epoch::fork`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Voter;
use super::disk::Image;
use super::records::Records;
use super::survey::{dump_of, replay};
use crate::protocol::Ballot;
use crate::record::{decode, path};
use crate::{CatalogError, Dump, Epoch, Fork, Record, Restored, Vouchers};

/// Holds a [`Fork`] until the restored catalog does.
const UNREPORTED: &str = "unreported-";
/// Takes that one's place, so that a fork which has been dismissed is not reported again.
const REPORTED: &str = "reported-";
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
    pub(super) const KEY: &str = "site";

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

/// Must succeed before anything takes the place of a node's log, which has these `records`.
pub(super) fn save_unseen(
    dir: &Path,
    node: &Name,
    records: &Records,
    seen: &Seen,
) -> io::Result<()> {
    // A leader changes its roster without anybody's vouching, so also after it is fenced.
    let roster = path::<Vouchers>(Vouchers::KEY);
    let mut unseen = BTreeMap::<String, BTreeSet<String>>::new();
    for (key, row) in records.rows().iter().filter(|(key, _)| ***key != *roster) {
        if !seen.revisions.iter().any(|it| it.contains(&row.version)) {
            let (table, key) = key.split_once('/').unwrap_or((key, ""));
            unseen.entry(table.into()).or_default().insert(key.into());
        }
    }
    if unseen.is_empty() {
        return Ok(());
    }
    let (revision, log) = (records.revision(), dump_of(records));
    let file = save(dir, &log)?;
    tracing::warn!(?file, "saved this node's log, which has changes that the restore did not see");
    let mut flocks = changed_flocks(&log, &unseen).map_err(io::Error::other)?;
    flocks.extend(unseen.get(TEMPLATES).into_iter().flatten().map(|it| format!("template {it}")));
    if flocks.is_empty() || dir.join(format!("{REPORTED}{revision}.json")).try_exists()? {
        return Ok(());
    }
    let fork = Fork::Saved { node: node.clone(), file, revision, flocks };
    write(&dir.join(format!("{UNREPORTED}{revision}.json")), &fork)
}

const DISKS: &str = "disk";
const TEMPLATES: &str = "template";

/// As much of a flock's record as tells which disks are its own.
#[derive(Serialize, Deserialize)]
struct Flock {
    disks: Option<DiskIds>,
}

impl Record for Flock {
    const TABLE: &'static str = "flock";
}

/// Each is followed by `/VM/DISK` in the key of a disk.
#[derive(Serialize, Deserialize)]
struct DiskIds {
    id: String,
    #[serde(default)]
    later_ids: BTreeMap<String, String>,
}

/// The flocks that these keys of a `log`, by table, belong to. A guest's writes change only its disk's record.
pub fn changed_flocks(
    log: &Dump,
    keys: &BTreeMap<String, BTreeSet<String>>,
) -> Result<BTreeSet<String>, CatalogError> {
    let disks = keys.get(DISKS).into_iter().flatten();
    let ids = BTreeSet::from_iter(disks.filter_map(|key| key.rsplitn(3, '/').nth(2)));
    let mut flocks = keys.get(Flock::TABLE).cloned().unwrap_or_default();
    for (key, Flock { disks }) in log.list()? {
        let mut own = disks.iter().flat_map(|it| it.later_ids.values().chain([&it.id]));
        flocks.extend(own.any(|id| ids.contains(id.as_str())).then_some(key));
    }
    Ok(flocks)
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
        let saved =
            rpc::joined(rpc::spawn_blocking(move || voter.save_beyond(&seen, u64::MAX))).await;
        saved.map_err(|error| {
            tracing::error!(%error, "cannot save this node's log, so it keeps it for now; make room");
        })
    }

    /// A voter that is due no seat is sent no image, so it looks for itself when it hears of a restore.
    pub(super) async fn save_when_restored(self: &Arc<Self>) {
        let Some(client) = &self.options.client else { return };
        let mut restores = client.latest_restore();
        let save = async |floor| {
            let seen = client.get::<Seen>(Seen::KEY).await.map_err(io::Error::other)?;
            let (Some(seen), voter) = (seen, self.clone()) else { return Ok(()) };
            rpc::joined(rpc::spawn_blocking(move || voter.save_beyond(&seen, floor))).await
        };
        loop {
            let floor = *restores.borrow_and_update();
            let is_older = self.standing().await.is_some_and(|(own, _)| own.log.index < floor);
            if is_older && save(floor).await.is_err() {
                sleep(RETRY_PAUSE).await;
            } else if restores.changed().await.is_err() {
                return;
            }
        }
    }

    /// It does nothing if the log has reached the revision `floor`, as it has once it is the restored one.
    fn save_beyond(&self, seen: &Seen, floor: u64) -> io::Result<()> {
        // In this order, so that no checkpoint between the two leaves a gap.
        let entries = self.log.entries();
        let image = self.machine.state.lock().image();
        let records = replay(image, entries).filter(|it| it.revision() < floor);
        let (Some(dir), Some(records)) = (&self.dir, records) else { return Ok(()) };
        save_unseen(dir, &self.me.name, &records, seen)?;
        self.has_saved.notify_one();
        Ok(())
    }

    /// Tells the restored catalog of each saved log, also after a restart.
    pub(super) async fn report_saved(&self) {
        let (Some(dir), Some(client)) = (&self.dir, &self.options.client) else { return };
        let report = async || {
            let dir = dir.clone();
            for (note, fork) in rpc::joined(rpc::spawn_blocking(move || unreported(&dir))).await? {
                client.put(&fork.key(), &fork).await.map_err(io::Error::other)?;
                let name = note.file_name().unwrap_or_default().to_string_lossy();
                let done = note.with_file_name(name.replacen(UNREPORTED, REPORTED, 1));
                rpc::joined(rpc::spawn_blocking(move || fs::rename(note, done))).await?;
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

//! Flocks with bytes that never arrived: [`salvage`] makes such holes, and [`fill`] closes them.
//!
//! A hole is part of its [root](format::Holes), so clones, snapshots, copies and moves carry it
//! without knowing.

pub mod covered;
pub mod fill;
mod older;
pub mod part;
mod race;
mod salvage;
pub mod stock;

use std::collections::{BTreeSet, HashMap};

use catalog::{Record, Txn};
use disk::{DiskId, DiskState};
use format::{Name, Root};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use host::VmSpec;
use serde::{Deserialize, Serialize};

pub use self::salvage::{SalvageRequest, Salvaged, Shortfall};
use crate::records::{Flock, Key, random_id};
use crate::{Description, Error, Flocks, Result};

const DISKS_READ_AT_ONCE: usize = 32;
const STATES_NAMED_MAX: usize = 4;

/// A flock that may have holes, keyed by its path. It goes once a look has found none.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct MayHaveHoles {
    /// Tells whether more may have been added during that look.
    nonce: String,
    /// The sites that have since answered before and after a whole pass which filled nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub asked_in_vain: Vec<Name>,
}

impl Record for MayHaveHoles {
    const TABLE: &str = "flock_holes";
}

impl MayHaveHoles {
    pub fn note(tx: &Txn, flock: &Key) {
        tx.put(&flock.path(), &Self { nonce: random_id(), asked_in_vain: Vec::new() });
    }
}

impl Description {
    /// Each disk and file that has holes, as `VM/NAME`.
    pub fn with_holes(&self) -> Vec<(String, Root)> {
        let disks = self.images().map(|(vm, disk, image)| (format!("{vm}/{disk}"), image.root));
        let named = disks.chain(self.specs().flat_map(named_files));
        named.filter(|(_, root)| root.holes.is_some()).collect()
    }

    /// The bytes in blocks of which any part never arrived.
    pub fn missing_bytes(&self) -> u64 {
        let disks = self.images().map(|(_, _, image)| image.root);
        disks.chain(self.specs().flat_map(VmSpec::blobs)).map(Root::missing_bytes).sum()
    }

    /// Refuses an export that would pass zeros off as data.
    pub fn require_no_holes(&self) -> Result<()> {
        let names = Vec::from_iter(self.with_holes().into_iter().map(|(name, _)| name));
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::Conflict(format!(
            "{} bytes of {} are missing, because they never arrived before the flock was salvaged; \
             `export --partial` writes the rest, and lists the missing ranges",
            self.missing_bytes(),
            names.join(", ")
        )))
    }

    pub(crate) fn replace_roots(&mut self, new: &HashMap<Root, Root>) {
        for vm in &mut self.vms {
            replace_files(&mut vm.spec, new);
            vm.disks.iter_mut().for_each(|image| replace(&mut image.root, new));
        }
    }
}

fn named_files(spec: &VmSpec) -> impl Iterator<Item = (String, Root)> {
    let boot = [("kernel", spec.kernel), ("initrd", spec.initrd)].into_iter();
    let files = spec.files.iter().map(|(name, root)| (name.as_str(), Some(*root)));
    boot.chain(files).filter_map(|(name, root)| Some((format!("{}/{name}", spec.name), root?)))
}

fn replace_files(spec: &mut VmSpec, new: &HashMap<Root, Root>) {
    let roots = spec.kernel.iter_mut().chain(&mut spec.initrd).chain(spec.files.values_mut());
    roots.for_each(|root| replace(root, new));
}

fn replace(root: &mut Root, new: &HashMap<Root, Root>) {
    *root = *new.get(root).unwrap_or(root);
}

impl Flock {
    /// The kernels and other files of the present state.
    fn files(&self) -> Vec<Root> {
        self.disks.iter().flat_map(|disks| &disks.vms).flat_map(VmSpec::blobs).collect()
    }

    /// Gives the present state other files. Its first disk keeps the former ones.
    async fn replace_files(&mut self, tx: &Txn, new: &HashMap<Root, Root>) -> Result<()> {
        let old = Vec::from_iter(new.iter().filter(|(old, new)| old != new).map(|(old, _)| *old));
        if let Some(id) = self.disk_ids().first().filter(|_| !old.is_empty()) {
            disk::keep_former_roots(tx, id, old).await?;
        }
        if let Some(disks) = &mut self.disks {
            disks.vms.iter_mut().for_each(|vm| replace_files(vm, new));
            disks.pin_files(tx);
        }
        Ok(())
    }

    pub(crate) fn disk_ids(&self) -> Vec<DiskId> {
        self.disks.iter().flat_map(|disks| disks.vms.iter().flat_map(|vm| disks.ids(vm))).collect()
    }
}

impl Flocks {
    /// Apart from any other read, since each fold would start that over.
    async fn disk_state(&self, id: &str) -> Result<Option<DiskState>> {
        self.transact(|tx| async move { Ok(disk::state(&tx, id).await?) }).await
    }

    /// The [missing bytes](Description::missing_bytes) of the present state, as last folded.
    pub(crate) async fn missing_bytes(&self, flock: &Flock) -> Result<u64> {
        if self.catalog().get::<MayHaveHoles>(&flock.key.path()).await?.is_none() {
            return Ok(0);
        }
        let ids = flock.disk_ids();
        let reads = Vec::from_iter(ids.iter().map(|id| self.disk_state(id)));
        let states: Vec<_> = stream::iter(reads).buffered(DISKS_READ_AT_ONCE).try_collect().await?;
        let roots = states.into_iter().flatten().map(|state| state.root).chain(flock.files());
        Ok(roots.map(Root::missing_bytes).sum())
    }

    /// Every root with holes that the flock at `path` has, whether or not it is still arriving.
    pub(crate) async fn roots_with_holes(&self, path: &str) -> Result<BTreeSet<Root>> {
        let read = |tx: Txn| async move {
            let Some(flock) = tx.get::<Flock>(path).await? else { return Ok(Default::default()) };
            let holed = flock.snapshots.iter().filter(|entry| entry.missing_bytes > 0);
            let reads = Vec::from_iter(holed.map(|entry| flock.contents(&tx, entry)));
            let mut roots = BTreeSet::from_iter(flock.files());
            for contents in try_join_all(reads).await? {
                roots.extend(contents.with_holes().into_iter().map(|(_, root)| root));
            }
            Ok((roots, flock.disk_ids()))
        };
        let (mut roots, disks) = self.transact(read).await?;
        for id in disks {
            roots.extend(self.disk_state(&id).await?.map(|state| state.root));
        }
        roots.retain(|root| root.holes.is_some());
        Ok(roots)
    }

    /// Those of the flock's states that have holes, the present one first.
    async fn shortfalls(&self, flock: &Flock) -> Result<Vec<Shortfall>> {
        let present = (None, self.missing_bytes(flock).await?);
        let snapshots = flock.snapshots.iter();
        let snapshots = snapshots.map(|it| (Some(it.label.name.to_string()), it.missing_bytes));
        let states = [present].into_iter().chain(snapshots).filter(|(_, bytes)| *bytes > 0);
        let describe = |(snapshot, missing_bytes)| Shortfall {
            flock: flock.key.to_string(),
            snapshot,
            missing_bytes,
        };
        Ok(states.map(describe).collect())
    }

    /// What `status` says of each flock that has holes.
    pub(crate) async fn describe_holes(&self) -> Result<Vec<site::Trouble>> {
        let mut problems = Vec::new();
        for (path, _) in self.catalog().list::<MayHaveHoles>("").await? {
            let Some(flock) = self.catalog().get::<Flock>(&path).await? else { continue };
            let shortfalls = self.shortfalls(&flock).await?;
            let Some(most) = shortfalls.iter().map(|it| it.missing_bytes).max() else { continue };
            let name = |it: &Shortfall| match &it.snapshot {
                Some(snapshot) => format!("{path}@{snapshot}"),
                None => path.clone(),
            };
            let mut names = Vec::from_iter(shortfalls.iter().take(STATES_NAMED_MAX).map(name));
            let more = shortfalls.len() - names.len();
            names.extend((more > 0).then(|| format!("and {more} more of its snapshots")));
            problems.push(site::Trouble::of("holes", &path, format!(
                "{}: salvaged, so up to {most} bytes that never arrived read as errors; they are \
                 filled once a paired site has them, or else write over them, or `rm` what lacks them",
                names.join(", ")
            )));
        }
        Ok(problems)
    }
}

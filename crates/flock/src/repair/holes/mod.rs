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

pub use crate::records::holes::MayHaveHoles;
use std::collections::BTreeSet;

use catalog::Txn;
use disk::DiskState;
use format::Root;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

pub use self::salvage::{SalvageRequest, Salvaged, Shortfall};
use crate::records::Flock;
use crate::{Flocks, Result};

/// Why the job of a salvaged flock fails. Its source has no other record of that under 0.8.0.
pub const SALVAGED: &str = "the destination gave up the source, and salvaged what had arrived";
const DISKS_READ_AT_ONCE: usize = 32;
const STATES_NAMED_MAX: usize = 4;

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

//! What a project's open exports keep stored.
//!
//! An export outlasts its snapshot. From then on its state counts as a snapshot, in the quota and in the bill.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use catalog::{Dump, Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Quota, Usage, ledger};
use crate::records::{Flock, Key};
use crate::{Description, Error, Flocks, Result};

/// Of one flock, in a project that has a quota. Each has a copy of the flock's description in the catalog.
const OPEN_MAX: usize = 32;

/// Keyed by the flock's path and the export's id.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenExport {
    flock: Key,
    state: State,
    bytes: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum State {
    /// Its id.
    Snapshot(String),
    /// A digest of a stopped flock's roots.
    Stopped(u64),
}

impl Record for OpenExport {
    const TABLE: &str = "project_export";
}

fn key(flock: &Key, export: &str) -> String {
    format!("{}/{export}", flock.path())
}

pub fn forget(tx: &Txn, flock: &Key, export: &str) {
    tx.delete::<OpenExport>(&key(flock, export));
}

pub fn forget_in(dump: &mut Dump, flock: &Key, export: &str) {
    dump.delete::<OpenExport>(&key(flock, export));
}

/// By the flock's path, for the projects that begin with `prefix`. Causes no conflict.
pub async fn open(tx: &Txn, prefix: &str) -> Result<BTreeMap<String, Vec<OpenExport>>> {
    let mut open = BTreeMap::<_, Vec<_>>::new();
    tx.scan(prefix, |_, export: OpenExport| {
        open.entry(export.flock.path()).or_default().push(export);
        ControlFlow::Continue(())
    })
    .await?;
    Ok(open)
}

/// The bytes of each state that only these exports of the flock keep. One state of its stopped disks is taken to be
/// the present one.
pub fn kept_beyond(flock: &Flock, exports: &[OpenExport]) -> Vec<u64> {
    let mut states = BTreeMap::from_iter(exports.iter().map(|it| (&it.state, it.bytes)));
    states.retain(|it, _| !matches!(it, State::Snapshot(id) if flock.entry_by_id(id).is_some()));
    if matches!(states.last_key_value(), Some((State::Stopped(_), _))) {
        states.pop_last();
    }
    states.into_values().collect()
}

/// What the project's exports count for. The running total leaves that out.
pub async fn usage(tx: &Txn, project: &Name) -> Result<Usage> {
    let open = open(tx, &format!("{project}/")).await?;
    let flocks = tx.get_many::<Flock>(&Vec::from_iter(open.keys().cloned())).await?;
    let each = flocks.iter().zip(open.values());
    let kept =
        each.filter_map(|(flock, exports)| Some(kept_beyond(flock.as_ref()?, exports).len()));
    Ok(Usage { snapshots: kept.sum::<usize>() as u64, ..Usage::NONE })
}

impl Flocks {
    /// Notes an export of the snapshot with this id, or of the stopped disks. It is refused only if the project has
    /// exports to end, so a project that is over its quota can still take its data out.
    pub(crate) async fn admit_export(
        &self,
        tx: &Txn,
        (flock, export): (&Flock, &str),
        snapshot: Option<String>,
        description: &Description,
    ) -> Result<()> {
        let digest = || {
            let roots = Vec::from_iter(description.images().map(|(.., image)| image.root));
            let files = Vec::from_iter(description.specs().flat_map(|vm| vm.blobs()));
            State::Stopped(xxh3_64(serde_json::json!([roots, files]).to_string().as_bytes()))
        };
        let (state, bytes) =
            (snapshot.map_or_else(digest, State::Snapshot), description.logical_bytes());
        let (new, project) =
            (OpenExport { flock: flock.key.clone(), state, bytes }, &flock.key.project);
        if let Some(quota) = tx.get::<Quota>(project).await? {
            let own = tx.list::<OpenExport>(&key(&flock.key, "")).await?;
            let mut own = Vec::from_iter(own.into_iter().map(|(_, export)| export));
            let refuse = |why: String| {
                Err(Error::Conflict(format!(
                    "{why}; let an export or a `serve` finish, or end a flock's with `rm {}:FLOCK --imports`",
                    self.name
                )))
            };
            if own.len() >= OPEN_MAX {
                return refuse(format!("{} has {OPEN_MAX} open exports", flock.key));
            }
            if let Some(limit) = quota.snapshots
                && own.iter().all(|it| it.state != new.state)
            {
                let before = kept_beyond(flock, &own).len();
                own.push(new.clone());
                let gain = (kept_beyond(flock, &own).len() - before) as u64;
                let kept = usage(tx, project).await?.snapshots + gain;
                if kept > 0 && ledger::settle(tx, project).await?.snapshots + kept > limit {
                    return refuse(format!(
                        "project {project} would be over its quota of {limit} snapshots, with {kept} \
                         that only its open exports keep"
                    ));
                }
            }
        }
        tx.put(&key(&flock.key, export), &new);
        Ok(())
    }
}

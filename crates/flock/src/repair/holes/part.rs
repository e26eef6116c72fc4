//! The places in which a flock records a root, and putting a better one there.

use std::collections::{BTreeSet, HashMap};

use catalog::Txn;
use disk::DiskId;
use format::Root;
use host::VmSpec;

use super::MayHaveHoles;
use crate::records::{Entry, Flock, Key};
use crate::{Description, Flocks, Result};

pub enum Part {
    Disk(DiskId),
    /// Among the present state's kernels and other files.
    File,
    /// By its id.
    Snapshot(String),
}

/// Those of the present state, and then of the chosen snapshots. What is still arriving is left until it has.
pub async fn roots(
    flocks: &Flocks,
    flock: &Flock,
    is_chosen: impl Fn(&Entry) -> bool,
) -> Result<Vec<(Part, Root)>> {
    let mut roots = Vec::new();
    if flock.arriving().is_none() {
        roots.extend(BTreeSet::from_iter(flock.files()).into_iter().map(|it| (Part::File, it)));
        for id in flock.disk_ids() {
            let state = flocks.disk_state(&id).await?.filter(|state| state.arriving.is_none());
            roots.extend(state.map(|state| (Part::Disk(id), state.root)));
        }
    }
    for entry in Vec::from_iter(flock.committed().rev().filter(|entry| is_chosen(entry))) {
        let contents =
            flocks.transact(|tx| async move { flock.contents(&tx, entry).await }).await?;
        let all = data_roots(&contents);
        roots.extend(all.into_iter().map(|root| (Part::Snapshot(entry.label.id.clone()), root)));
    }
    Ok(roots)
}

/// Those of disks and files, each with its holes.
pub fn data_roots(contents: &Description) -> BTreeSet<Root> {
    let disks = contents.images().map(|(_, _, image)| image.root);
    disks.chain(contents.specs().flat_map(VmSpec::blobs)).collect()
}

/// Puts `new` in the place of `old`. Returns what is there now, if that can be told.
pub async fn replace(
    tx: &Txn,
    key: &Key,
    part: &Part,
    old: Root,
    new: Root,
) -> Result<Option<Root>> {
    let Some(mut flock) = Flock::find(tx, key).await? else { return Ok(None) };
    let change = HashMap::from([(old, new)]);
    match part {
        // The job counts on the roots that it has read to stay pinned.
        Part::Disk(_) | Part::File if flock.busy.is_some() => {
            MayHaveHoles::note(tx, key);
            return Ok(None);
        }
        Part::Disk(id) => {
            let Some(now) = disk::state(tx, id).await? else { return Ok(None) };
            let is_replaced =
                now.root == old && disk::replace_root(tx, id, &now, new, true).await?;
            return Ok(Some(if is_replaced { new } else { now.root }));
        }
        Part::File => {
            if flock.arriving().is_some() || !flock.files().contains(&old) {
                return Ok(None);
            }
            flock.replace_files(tx, &change).await?;
        }
        Part::Snapshot(id) => {
            let entry = flock.committed().find(|entry| entry.label.id == *id).cloned();
            let Some(entry) = entry else { return Ok(None) };
            let mut contents = flock.contents(tx, &entry).await?;
            if !data_roots(&contents).contains(&old) {
                return Ok(None);
            }
            contents.replace_roots(&change);
            flock.put_snapshot(tx, &entry.label, &contents, None);
            flock.keep_former_roots(tx, id, vec![old], &contents);
        }
    }
    flock.save(tx);
    Ok(Some(new))
}

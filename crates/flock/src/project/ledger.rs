//! The running total of each project that has a quota, so that a check need not read every flock.
//!
//! Every transaction that changes such a project's usage appends a [`Posting`] under a key of its
//! own. That never conflicts, so no quota holds up a hand-over or a deletion. Only a check reads the
//! postings, and it folds them into the [`Total`]. Two checks of one project both write the total,
//! so one of them runs again and sees what the other added. Checks that are far from the quota need not
//! see each other: see [`pass_if_far`]. See journal/quotas.md.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use catalog::{Changed, Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use super::{Quota, Usage};
use crate::Result;
use crate::records::{Flock, Job, random_id};

/// Keyed by the project. Without it, the next check counts the project's records.
#[derive(Serialize, Deserialize)]
pub struct Total {
    #[serde(flatten)]
    usage: Usage,
    /// One of a release before 0.11.0 leaves out the VMs' files, and so is as good as none.
    #[serde(default)]
    has_files: bool,
}

impl Record for Total {
    const TABLE: &str = "project_total";
}

/// What the records that one transaction wrote counted for, before and after it.
#[derive(Default, Serialize, Deserialize)]
pub struct Posting {
    pub before: Usage,
    pub after: Usage,
}

impl Record for Posting {
    const TABLE: &str = "project_posting";
}

/// Two checks that take the same one conflict. Keyed by the project and a number under [`SLOTS`].
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Slot(String);

impl Record for Slot {
    const TABLE: &str = "project_slot";
}

const SLOTS: u32 = 64;
/// With more, a check folds them however far it is from the quota.
const POSTINGS_MAX: usize = 256;

/// Lets in a `gain` of up to a 128th of the quota while under half of it is used. At most one check for
/// each slot can be unseen, so they cannot together use up the other half.
pub async fn pass_if_far(tx: &Txn, project: &Name, quota: Quota, gain: Usage) -> Result<bool> {
    let times = |usage: Usage, count| (0..count).fold(Usage::NONE, |sum, _| sum.plus(usage));
    if quota.excess(Usage::NONE, times(gain, 2 * SLOTS)).is_some()
        || tx.get::<Total>(project).await?.is_none_or(|total| !total.has_files)
    {
        return Ok(false);
    }
    let slot = format!("{project}/{}", rand::random_range(0..SLOTS));
    let (read, taken) = tokio::join!(read(tx, project), tx.get::<Slot>(&slot));
    let ((used, postings), _) = (read?, taken?);
    let is_far = postings.len() < POSTINGS_MAX && quota.excess(times(used, 2), gain).is_none();
    if is_far {
        tx.put(&slot, &Slot(random_id()));
    }
    Ok(is_far)
}

/// The projects whose usage the transaction has changed so far.
pub fn pending(tx: &Txn) -> Result<BTreeMap<Name, Posting>> {
    postings(tx, &tx.changes()?)
}

/// As [`pending`], given the transaction's changes to `flocks`.
pub fn postings(tx: &Txn, flocks: &[Changed<Flock>]) -> Result<BTreeMap<Name, Posting>> {
    let mut postings = BTreeMap::new();
    add_changes(flocks, &mut postings, |flock| (flock.usage(), flock.key.project.clone()));
    add_changes(&tx.changes::<Job>()?, &mut postings, |job| {
        (job.usage(), job.flock.project.clone())
    });
    postings.retain(|_, posting| posting.before != posting.after);
    Ok(postings)
}

fn add_changes<R>(
    changes: &[Changed<R>],
    postings: &mut BTreeMap<Name, Posting>,
    count: impl Fn(&R) -> (Usage, Name),
) {
    for Changed { before, after } in changes {
        if let Some((usage, project)) = before.as_ref().map(&count) {
            let posting = postings.entry(project).or_default();
            posting.before = posting.before.plus(usage);
        }
        if let Some((usage, project)) = after.as_ref().map(&count) {
            let posting = postings.entry(project).or_default();
            posting.after = posting.after.plus(usage);
        }
    }
}

pub async fn post(tx: &Txn, postings: BTreeMap<Name, Posting>) -> Result<()> {
    for (project, posting) in postings {
        if tx.get::<Quota>(&project).await?.is_some() {
            tx.put(&format!("{project}/{}", random_id()), &posting);
        }
    }
    Ok(())
}

/// The project's usage as the transaction began, which no other check can add to before it commits.
pub async fn settle(tx: &Txn, project: &Name) -> Result<Usage> {
    let prefix = format!("{project}/");
    let (read, slots) = tokio::join!(read(tx, project), tx.list::<Slot>(&prefix));
    let (usage, postings) = read?;
    slots?.iter().for_each(|(key, _)| tx.delete::<Slot>(key));
    postings.iter().for_each(|key| tx.delete::<Posting>(key));
    tx.put(project, &Total { usage, has_files: true });
    Ok(usage)
}

/// As [`settle`], but it writes nothing and so holds no check up. Also gives the postings' keys.
pub async fn read(tx: &Txn, project: &Name) -> Result<(Usage, Vec<String>)> {
    // A scan would find the postings that this transaction has folded already.
    if tx.has_written::<Total>(project)
        && let Some(Total { usage: total, .. }) = tx.get(project).await?
    {
        return Ok((total, Vec::new()));
    }
    let (prefix, mut sum, mut keys) = (format!("{project}/"), Posting::default(), Vec::new());
    let postings = tx.scan(&prefix, |key, Posting { before, after }| {
        sum = Posting { before: sum.before.plus(before), after: sum.after.plus(after) };
        keys.push(key);
        ControlFlow::Continue(())
    });
    let usage = match tokio::try_join!(tx.get::<Total>(project), postings)? {
        (Some(Total { usage: total, has_files: true }), ()) => {
            total.plus(sum.after).over(sum.before)
        }
        _ => count(tx, Some(project)).await?.remove(project).unwrap_or_default().1,
    };
    Ok((usage, keys))
}

/// The number of flocks and the usage of one project, or of each. Causes no conflict.
pub async fn count(tx: &Txn, project: Option<&Name>) -> Result<BTreeMap<Name, (u64, Usage)>> {
    let mut counts = BTreeMap::<Name, (u64, Usage)>::new();
    let mut add = |owner: Name, flocks: u64, usage: Usage| {
        if project.is_none_or(|project| *project == owner) && (flocks, usage) != (0, Usage::NONE) {
            let count = counts.entry(owner).or_default();
            *count = (count.0 + flocks, count.1.plus(usage));
        }
        ControlFlow::Continue(())
    };
    let prefix = project.map(|project| format!("{project}/")).unwrap_or_default();
    tx.scan(&prefix, |_, flock: Flock| add(flock.key.project.clone(), 1, flock.usage())).await?;
    tx.scan("", |_, job: Job| add(job.flock.project.clone(), 0, job.usage())).await?;
    Ok(counts)
}

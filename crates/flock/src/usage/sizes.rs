//! What snapshots hold exactly.
//!
//! A snapshot's record has an estimate if its maps have patches, since a fold does not read what it overwrites. So the
//! node that reads the meter counts each snapshot once, and remembers that. See journal/counting-snapshots.md.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{Priority, Txn};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tree::ReadError;

use super::PERIOD;
use crate::records::{Entry, Flock, Key};
use crate::{Flocks, Result};

/// A report counts the newest few that this node has not, so that it has a snapshot that was just taken.
const COUNTED_FOR_REPORT: usize = 16;
const REPORT_WAIT_MAX: Duration = Duration::from_secs(10);

/// By the snapshot's id.
#[derive(Default)]
pub struct Sizes(Mutex<HashMap<String, Size>>);

#[derive(Clone, Copy)]
struct Size {
    /// It changes if the snapshot's holes are filled.
    recorded: u64,
    counted: u64,
}

impl Sizes {
    fn counted(&self, entry: &Entry) -> Option<u64> {
        let size = self.0.lock().get(&entry.label.id).copied();
        size.filter(|it| it.recorded == entry.logical_bytes).map(|it| it.counted)
    }

    /// Of all its snapshots, with the estimate of each that has yet to be counted.
    pub fn of(&self, flock: &Flock) -> u64 {
        let each = flock.committed().map(|it| self.counted(it).unwrap_or(it.logical_bytes));
        each.fold(0, u64::saturating_add)
    }
}

/// For the projects that begin with `prefix`. What it cannot count in time keeps its estimate.
pub async fn count_newest(flocks: &Flocks, prefix: &str) {
    let count_all = async {
        let uncounted = uncounted(flocks, prefix).await.unwrap_or_default();
        let newest = uncounted.iter().rev().take(COUNTED_FOR_REPORT);
        futures::future::join_all(Vec::from_iter(newest.map(|it| count(flocks, &it.0, &it.1))))
            .await
    };
    _ = timeout(REPORT_WAIT_MAX, count_all).await;
}

/// Counts one snapshot at a time, for at most half of the time. The oldest go first, since they are billed longest.
pub async fn run(flocks: Flocks) {
    loop {
        sleep(PERIOD).await;
        if !super::reads_meter(&flocks) {
            continue;
        }
        let count_some = async {
            let began = Instant::now();
            for (key, id) in uncounted(&flocks, "").await.unwrap_or_default() {
                if let Err(error) = count(&flocks, &key, &id).await {
                    tracing::debug!(%error, %key, "could not count a snapshot's bytes");
                }
                if began.elapsed() > PERIOD {
                    break;
                }
            }
        };
        Priority::Background.run(count_some).await;
    }
}

/// The ids of such snapshots, oldest first. With no `prefix`, it also forgets those that are gone.
async fn uncounted(flocks: &Flocks, prefix: &str) -> Result<Vec<(Key, String)>> {
    let sizes = &flocks.snapshot_sizes;
    let find = |tx: Txn| async move {
        let (mut all, mut found) = (HashSet::new(), Vec::new());
        tx.scan(prefix, |_, flock: Flock| {
            all.extend(flock.committed().map(|entry| entry.label.id.clone()));
            let labels = flock.committed().filter(|it| sizes.counted(it).is_none());
            found.extend(
                labels.map(|it| (it.label.created, flock.key.clone(), it.label.id.clone())),
            );
            ControlFlow::Continue(())
        })
        .await?;
        Ok((all, found))
    };
    let (all, mut found) = flocks.transact(find).await?;
    if prefix.is_empty() {
        sizes.0.lock().retain(|id, _| all.contains(id));
    }
    found.sort_by_key(|it| it.0);
    Ok(found.into_iter().map(|(_, key, id)| (key, id)).collect())
}

async fn count(flocks: &Flocks, key: &Key, id: &str) -> Result<()> {
    let read = |tx: Txn| async move {
        let flock = Flock::find(&tx, key).await?;
        let Some((flock, entry)) = flock.as_ref().and_then(|it| Some((it, it.entry_by_id(id)?)))
        else {
            return Ok(None);
        };
        Ok(Some((entry.logical_bytes, flock.contents(&tx, entry).await?)))
    };
    let Some((recorded, description)) = flocks.transact(read).await? else { return Ok(()) };
    let (site, mut counted) = (flocks.site.bulk(), description.file_bytes());
    for root in Vec::from_iter(description.images().map(|(.., image)| image.root)) {
        counted += match tree::data_bytes(&site, root).await {
            Err(error @ ReadError::Unavailable(_)) => return Err(error.into()),
            // Nothing better will be known of a damaged map.
            exact => exact.unwrap_or(root.data_bytes().min(root.size)),
        };
    }
    flocks.snapshot_sizes.0.lock().insert(id.into(), Size { recorded, counted });
    Ok(())
}

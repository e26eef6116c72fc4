//! Keeping whatever a paired site has yet to fetch from a site that may have no pin for it.
//!
//! A restore loses the pins of what was sent after the backup, and giving a site up drops them. A flock
//! may be running there on that data all the same. So after a restore, and on pairing with such a site
//! again, nothing is swept until all that it [wants](crate::repair::wants) is pinned, fetched or gone.
//! No clock has a say.

use std::collections::BTreeSet;

use catalog::{CatalogError, Dump, Record, Txn};
use format::Name;
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::{Hold, HoldRecord};

use crate::handover::Standing;
use crate::pairing::partner;
use crate::records::{Flock, Job, Key, Outcome, Run, Task};
use crate::repair::holes::fill;
use crate::repair::needs;
use crate::repair::reprieve;
use crate::repair::wants::{self, Want};
use crate::runner::Runner;
use crate::{DEFAULT_PROJECT, Error, Flocks, Result};

/// What the restored backup shows of transfers.
#[derive(Default, Serialize, Deserialize)]
struct Backup {
    /// Those that were under way. They may have gone on to data that the backup does not pin.
    sends: BTreeSet<String>,
}

impl Record for Backup {
    const TABLE: &str = "restore_backup";
}

impl Backup {
    const KEY: &str = "site";
}

/// Call it before the restore adds jobs of its own.
pub fn note_backup(dump: &mut Dump) -> Result<(), CatalogError> {
    let mut backup = Backup::default();
    for (id, _) in dump.list::<Run>()? {
        if let Some(Job { task: Task::Send(_), .. }) = dump.get::<Job>(&id)? {
            backup.sends.insert(id);
        }
    }
    dump.put(Backup::KEY, &backup);
    Ok(())
}

/// A job that asks `site`, and a hold under which nothing is swept meanwhile.
pub fn begin(me: &Name, site: &Name) -> (Job, HoldRecord) {
    let project = Name::new(DEFAULT_PROJECT).expect("a valid name");
    let no_flock = Flock::new(Key::new(&project, site), String::new(), Standing::founded(me));
    (Job::new(me, &no_flock, Task::Spare), HoldRecord::new(0, Hold::TRANSFER))
}

/// As [`begin`], in the transaction that pairs with a site which had been given up.
pub fn begin_in(flocks: &Flocks, tx: &Txn, site: &Name) {
    let (job, hold) = begin(&flocks.name, site);
    tx.put(&job.cut_hold(), &hold);
    flocks.enqueue(tx, &job, None);
}

/// However the job ends, that closes its hold.
pub async fn run(runner: &Runner, job: &Job) -> Result<()> {
    let (flocks, site) = (&runner.flocks, &job.flock.name);
    partner::meet(flocks, site).await?;
    let wants = wants::ask(flocks, site).await?.wants;
    for want in wants.iter().filter(|want| want.job.is_none()) {
        if let Some(need) = Box::pin(needs::recall(flocks, site, want)).await? {
            fill::fill_need_from_here(flocks, &need).await?;
        }
    }
    for want in &wants {
        let Some(id) = &want.job else { continue };
        let is_pinned = |tx: Txn| async move {
            let backup = tx.get::<Backup>(Backup::KEY).await?.unwrap_or_default();
            let is_open = !backup.sends.contains(id) && tx.get::<Run>(id).await?.is_some();
            Ok(is_open || needs::keeps(&tx, site, want).await?)
        };
        if !flocks.transact(is_pinned).await? && !is_gone(flocks, want).await? {
            let text = format!("site {site} has yet to fetch some of {}, in job {id}", want.flock);
            return Err(Error::Unavailable(text));
        }
    }
    let finish = |tx: Txn, mut job: Job| async move {
        job.finish(&tx, None, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Whether this site may yet find that it wants more than it knows: a newer backup can still be restored,
/// or it has not heard from every site to which it may have passed holes on.
pub async fn may_recall(flocks: &Flocks) -> Result<bool> {
    Ok(reprieve::holds_at(flocks, &flocks.name).await?
        || flocks.board.jobs().await?.running().any(|job| job.task == Task::Spare))
}

/// Whether it has been collected or lost, or never was here, so that no wait would bring it there.
async fn is_gone(flocks: &Flocks, want: &Want) -> Result<bool> {
    // It may be on nodes that have yet to join the restored site again.
    if reprieve::holds_at(flocks, &flocks.name).await? {
        return Ok(false);
    }
    if want.maps.is_empty() {
        return Ok(want.is_exhausted() || want.lack.bytes == 0);
    }
    if want.is_exhausted() {
        return Ok(
            want.lack.bytes <= want.never_had_bytes || needs::is_damaged(flocks, &want.maps).await
        );
    }
    let found = flocks.site.look_up(&wants::tops(want.maps.clone())).await?;
    let absent = found.iter().filter(|it| matches!(it, site::Lookup::Absent(_))).count();
    Ok(absent == found.len() || (absent > 0 && want.is_refused))
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wants::serve(flocks, wan);
}

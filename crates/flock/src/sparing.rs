//! Keeping, at a restored site, whatever a paired site has yet to fetch from it.
//!
//! The pins of what was sent after the backup are lost, and a flock may be running elsewhere on that
//! data. So nothing is swept until each paired site has no such transfer left. No clock has a say.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{CatalogError, Dump, Record, Txn};
use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use site::{Hold, HoldRecord};

use crate::handover::Standing;
use crate::records::{Flock, Job, Key, Outcome, Reached, Run, Task};
use crate::runner::Runner;
use crate::{DEFAULT_PROJECT, Error, Flocks, Result, partner};

const TIMEOUT: Duration = Duration::from_secs(10);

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

/// Asks for the ids and flocks of the jobs that have yet to fetch something from the caller.
#[derive(Serialize, Deserialize)]
struct ListUnfetched;

rpc::method!(ListUnfetched, "flock.unfetched.v1" -> Result<Vec<(String, String)>>);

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

/// However the job ends, that closes its hold.
pub async fn run(runner: &Runner, job: &Job) -> Result<()> {
    let site = &job.flock.name;
    partner::meet(&runner.flocks, site).await?;
    let unfetched = &runner.flocks.ask(site, &ListUnfetched, TIMEOUT).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let backup = tx.get::<Backup>(Backup::KEY).await?.unwrap_or_default();
        for (id, flock) in unfetched {
            if backup.sends.contains(id) || tx.get::<Run>(id).await?.is_none() {
                let text = format!("site {site} has yet to fetch some of {flock}, in job {id}");
                return Err(Error::Unavailable(text));
            }
        }
        job.finish(&tx, None, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListUnfetched| async move {
        let (from, mut unfetched) = (flocks.caller(&call).await?, Vec::new());
        for (id, _) in flocks.catalog().list::<Run>("").await? {
            if let Some(Job { task: Task::Receive(task), flock, .. }) =
                flocks.catalog().get::<Job>(&id).await?
                && task.from == from
                && (task.transfer.is_some() && task.reached != Reached::Committed)
            {
                unfetched.push((id, flock.to_string()));
            }
        }
        Ok(unfetched)
    });
}

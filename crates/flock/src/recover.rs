//! Flocks in a catalog that has been restored from a backup.
//!
//! A flock may have moved away since the backup, so the restored record alone does not make this
//! site its writer. Each flock that lived here is stopped, and stays unusable until every paired
//! site has said that it knows of no later term, or an operator promotes it.

use catalog::{Catalog, CatalogError, Dump, Node, Record, Txn};
use format::Name;
use link::PairedSite;
use serde::{Deserialize, Serialize};

use crate::commands::promote::tell_all;
use crate::records::{Flock, Halt, Job, Outcome, Run, Task};
use crate::runner::Runner;
use crate::{Error, Result, vms};

/// A site that this one has been paired with, though the backup does not say so. Keyed by its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgottenSite {}

impl Record for ForgottenSite {
    const TABLE: &str = "forgotten_site";
}

/// A node that a restored backup lists, keyed by its name. The node that restored it may have been down
/// since before a pairing, but most nodes of a site that went on working were not.
#[derive(Serialize, Deserialize)]
struct Witness {
    heard: bool,
}

impl Record for Witness {
    const TABLE: &str = "restore_witness";
}

impl ForgottenSite {
    /// Waits until the catalog has been restored and has not heard from the node `me` since.
    pub async fn until_asked(catalog: &Catalog, me: &Name) -> Result<(), CatalogError> {
        let is_asked = |witness: Option<&Witness>| witness.is_some_and(|witness| !witness.heard);
        catalog.wait(me, is_asked).await.map(drop)
    }

    /// Records those of the sites that the node `me` has seen paired and the catalog has not.
    pub async fn report(catalog: &Catalog, me: &Name, seen: &[Name]) -> Result<(), CatalogError> {
        let report = |tx: Txn| async move {
            for site in seen {
                if tx.get::<PairedSite>(site).await?.is_none() {
                    tx.put(site, &Self {});
                }
            }
            tx.put(me, &Witness { heard: true });
            Ok(())
        };
        catalog.transact(report).await
    }
}

async fn require_witnesses(catalog: &Catalog) -> Result<()> {
    let (mut witnesses, nodes) = catalog.snapshot2::<Witness, Node>().await?;
    witnesses.retain(|(name, _)| nodes.iter().any(|(node, _)| node == name));
    let silent = Vec::from_iter(witnesses.iter().filter(|one| !one.1.heard).map(|one| &*one.0));
    if silent.is_empty() || 2 * silent.len() < witnesses.len() {
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "too few nodes have said which sites this one was paired with after the backup; start {}, \
         or `node remove --force` those that are lost",
        silent.join(", ")
    )))
}

/// Edits a backup that is about to become a site's catalog. The caller also drops the hosts'
/// assignments, so that no VM starts by itself.
///
/// `ever_paired` must come from outside the backup, which may be older than a pairing.
pub fn after_restore(dump: &mut Dump, ever_paired: &[Name]) -> Result<(), CatalogError> {
    let known = dump.list::<PairedSite>()?;
    for site in ever_paired.iter().filter(|site| known.iter().all(|known| known.1.name != **site)) {
        dump.put(site, &ForgottenSite {});
    }
    for (node, _) in dump.list::<Node>()? {
        dump.put(&node, &Witness { heard: false });
    }
    for (path, mut flock) in
        dump.list::<Flock>()?.into_iter().filter(|(_, flock)| flock.standing.live)
    {
        let site = flock.standing.term.home.clone();
        let mut job = Job::new(&site, &flock, Task::Confirm);
        job.seize(&mut flock);
        flock.unconfirmed = true;
        dump.put(&path, &flock);
        dump.put(&job.id, &job);
        // No node has the site's name, so the first link node to come up takes the job over.
        dump.put(&job.id, &Run { runner: site, fence: 0, queue: None });
    }
    Ok(())
}

pub async fn confirm(runner: &Runner, job: &Job) -> Result<()> {
    if job.locked {
        // A journal that the backup names may be gone. The flock can then still be restored.
        match vms::halt(runner, Halt::Force).await {
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => {
                tracing::warn!(flock = %job.flock, %error, "could not recover a flock's last writes")
            }
            Ok(()) => {}
        }
        let unlock = |tx: Txn, mut job: Job| async move {
            let mut flock =
                job.find_flock(&tx).await?.filter(|flock| flock.busy.as_ref() == Some(&job.id));
            job.unlock(&tx, flock.as_mut());
            job.save(&tx);
            if let Some(mut flock) = flock {
                flock.set_mode(None);
                flock.save(&tx);
            }
            Ok(())
        };
        return runner.update(unlock).await;
    }
    let doubtful = |tx: Txn, job: Job| async move {
        Ok(job.find_flock(&tx).await?.filter(|flock| flock.unconfirmed && flock.standing.live))
    };
    if let Some(flock) = runner.update(doubtful).await? {
        require_witnesses(runner.flocks.catalog()).await?;
        tell_all(runner, job, &flock.standing.term).await?;
    }
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = doubtful(tx.clone(), job.clone()).await?;
        if let Some(flock) = &mut flock {
            // A new term outranks any hand-over that the lost catalog had begun.
            runner.flocks.raise_term(&tx, flock, None);
        }
        job.finish(&tx, flock, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

//! `snapshot` and `restore`.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use disk::{DiskError, DiskId};
use format::Name;

use crate::flocks::{Once, optional_name};
use crate::records::{Disks, Flock, Job, Key, Outcome, Task};
use crate::runner::Runner;
use crate::transfer::incoming;
use crate::{Committed, Flocks, RestoreRequest, Restored, Result, SnapshotRequest, vms};

impl Flocks {
    /// Cuts all the flock's disks at one instant. A flock that is still arriving does that first.
    pub async fn snapshot(
        &self,
        project: &Name,
        flock: &Name,
        request: SnapshotRequest,
    ) -> Result<Committed> {
        let key = Key::new(project, flock);
        let once = Once::new("snapshot", &key, &request, request.request_id.as_ref())?;
        let name =
            self.take_snapshot(&key, optional_name(request.snapshot.as_ref())?, &once).await?;
        Ok(Committed { flock: flock.to_string(), snapshot: name.to_string() })
    }

    /// Sets a stopped flock back to a snapshot, in the transaction that saves what it replaces.
    pub async fn restore(
        &self,
        project: &Name,
        flock: &Name,
        request: RestoreRequest,
    ) -> Result<Restored> {
        let (key, name) = (&Key::new(project, flock), &Name::new(&request.snapshot)?);
        let once = Once::new("restore", key, &request, request.request_id.as_ref())?;
        let lost = &self.lost_journals(key).await?;
        self.once(&once, |tx| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let disks = flock.live()?;
            let is_salvage = !lost.is_empty()
                && host::assignments(&tx, &key.path()).await?.is_empty()
                && unsettled(&tx, disks).await? == *lost;
            if is_salvage {
                flock.set_mode(None);
            }
            flock.require_idle()?;
            let entry = flock.entry(name)?.clone();
            let description = flock.contents_to_boot(&tx, &entry).await?;
            // Disks that lost their last writes are not one cut, and the name must not suggest it.
            let purpose = if is_salvage { "salvaged" } else { "before-restore" };
            let saved_as = flock.save_disks(&tx, purpose).await?;
            incoming::depend(&tx, entry.arriving.as_ref(), key).await?;
            flock.set_disks(&tx, &description, entry.arriving).await?;
            flock.save(&tx);
            let saved_as = saved_as.map(|name| name.to_string());
            Ok(Restored {
                flock: key.to_string(),
                snapshot: name.to_string(),
                saved_as,
                set_aside_as: None,
            })
        })
        .await
    }

    /// The disks, with their attachments, that kept a `stop` from finishing because their journals
    /// are gone. Each is tried once more, and the flock's other disks are folded.
    async fn lost_journals(&self, key: &Key) -> Result<BTreeMap<DiskId, u64>> {
        let read = |tx: Txn| async move {
            let flock = Flock::load(&tx, key).await?;
            let is_left = flock.mode().is_some() && flock.busy.is_none() && flock.moving.is_none();
            match &flock.disks {
                Some(disks) if is_left && host::assignments(&tx, &key.path()).await?.is_empty() => {
                    unsettled(&tx, disks).await
                }
                _ => Ok(BTreeMap::new()),
            }
        };
        let mut lost = BTreeMap::new();
        for (id, attachment) in self.transact(read).await? {
            match disk::fence(&self.site, &self.link, &id, Some(attachment)).await {
                Err(DiskError::Damaged(_)) => _ = lost.insert(id, attachment),
                settled => _ = settled?,
            }
        }
        Ok(lost)
    }

    /// A snapshot of the flock's present state if it is running, for a command that needs one cut.
    pub(crate) async fn snapshot_if_running(&self, key: &Key) -> Result<Option<Name>> {
        let flock = self.flock(key).await?;
        if !flock.standing.live || flock.mode().is_none() {
            return Ok(None);
        }
        self.take_snapshot(key, None, &Once::new("snapshot", key, &(), None)?).await.map(Some)
    }

    async fn take_snapshot(&self, key: &Key, name: Option<Name>, once: &Once) -> Result<Name> {
        let name = &name;
        let begin = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            flock.live()?;
            name.iter().try_for_each(|name| flock.require_free(name))?;
            let mut job = Job::new(&self.name, &flock, Task::Snapshot { name: name.clone() });
            if flock.arriving().is_none() && job.try_lock(&mut flock) {
                flock.save(&tx);
            }
            Ok(self.enqueue(&tx, &job, None))
        };
        let job = self.completed(&self.once(once, begin).await?).await?;
        Ok(job.snapshot.expect("a snapshot job that is done names its snapshot"))
    }
}

/// The disks whose roots may lack writes, with their attachments.
async fn unsettled(tx: &Txn, disks: &Disks) -> Result<BTreeMap<DiskId, u64>> {
    let open = disks.states(tx).await?.into_iter().filter(|(_, state)| state.journal_open);
    Ok(open.map(|(id, state)| (id, state.attachment)).collect())
}

pub async fn run(runner: &Runner, name: Option<&Name>) -> Result<()> {
    runner.arrived().await?;
    runner.lock().await?;
    let (description, hold) = &vms::cut(runner, Duration::ZERO).await?;
    let commit = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.require_whole()?;
        if let Some(hold) = hold {
            hold.require(&tx).await?;
        }
        let label = flock.label(name, "snap");
        flock.require_free(&label.name)?;
        job.logical_bytes = flock.put_snapshot(&tx, &label, description, None).logical_bytes;
        job.snapshot = Some(label.name);
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(commit).await
}

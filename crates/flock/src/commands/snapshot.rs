//! `snapshot` and `restore`.

use std::time::Duration;

use catalog::Txn;
use format::Name;

use crate::flocks::{Once, optional_name};
use crate::records::{Flock, Job, Key, Outcome, Task};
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
        self.once(&once, |tx| async move {
            let mut flock = Flock::load(&tx, key).await?;
            flock.live()?;
            flock.require_idle()?;
            let entry = flock.entry(name)?.clone();
            let description = flock.contents_to_boot(&tx, &entry).await?;
            let saved_as = flock.save_disks(&tx, "before-restore").await?;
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

//! `launch`, of a flock or of a new clone.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::try_join_all;
use host::Mode;

use crate::commands::snapshot::Awaited;
use crate::commands::unfolded;
use crate::flocks::{Once, names, optional_name};
use crate::guests::owed::Overdue;
use crate::guests::vms;
use crate::handover::Standing;
use crate::homes::{comeback, inquiry};
use crate::records::{Entry, Flock, Job, Key, Outcome, Placed, SnapshotRef, Task, random_id};
use crate::runner::Runner;
use crate::transfer::wire::{Body, Letter};
use crate::transfer::{incoming, open_cuts};
use crate::{Error, Flocks, LaunchRequest, Launched, Result};

/// How long the site's own try at owed VMs keeps their flock from schedules and restarts.
const RETRY_PATIENCE: Duration = Duration::from_secs(5);

impl Flocks {
    /// Serves the flock's disks and starts its VMs, whether or not all its data has arrived.
    ///
    /// On a flock that is launched already, it starts the VMs that are stopped, off or whose host is down.
    #[rpc::boxed]
    pub async fn launch(
        &self,
        project: &Name,
        flock: &Name,
        request: LaunchRequest,
    ) -> Result<Launched> {
        let key = &Key::new(project, flock);
        let once = &Once::new("launch", key, &request, request.request_id.as_ref())?;
        let clone = &optional_name(request.clone_as.as_ref())?.map(|name| key.sibling(&name));
        let vms = &names(&request.vms)?;
        let mut snapshot = optional_name(request.snapshot.as_ref())?;
        let LaunchRequest { disks_only, network, .. } = request;
        let begin = |tx: Txn, snapshot: Option<Name>, is_rehearsal: bool| async move {
            let (original, snapshot) = (Flock::load(&tx, key).await?, snapshot.as_ref());
            let flock = match clone {
                // A running flock's roots are not of one cut.
                Some(_) if snapshot.is_none() && is_running(&original) && !is_rehearsal => {
                    return Err(Error::Unavailable(format!(
                        "{key} was launched just now; try again"
                    )));
                }
                Some(clone) => make_clone(&tx, &self.name, &original, snapshot, clone).await?,
                None => require_present(&tx, original, snapshot).await?,
            };
            self.begin_launch(&tx, flock, disks_only, network, vms).await
        };
        if snapshot.is_none() && clone.is_some() {
            let flock = self.catalog().get::<Flock>(&key.path()).await?;
            // A snapshot is taken only for a clone that will be made.
            let needs_cut = flock.as_ref().is_some_and(is_running);
            let check = |tx| async move {
                if needs_cut { begin(tx, None, true).await.map(drop) } else { Ok(()) }
            };
            if self.rehearse(once, check).await? {
                snapshot = self.snapshot_to_clone(key, once).await?;
            }
        }
        if clone.is_none() {
            comeback::refuse_launch(self, key, once).await?;
        }
        let id = self.once(once, |tx| begin(tx, snapshot.clone(), false)).await?;
        self.launched(&id).await
    }

    /// Waits for a launch's job.
    pub(crate) async fn launched(&self, id: &str) -> Result<Launched> {
        let job = &self.completed(id).await?;
        self.transact(|tx| async move {
            let (placed, flock) = tokio::join!(tx.get::<Placed>(&job.id), job.find_flock(&tx));
            let vms = placed?.map(|placed| placed.0).unwrap_or_default();
            let depends_on_source = flock?.is_some_and(|flock| flock.arriving().is_some());
            Ok(Launched { flock: job.flock.to_string(), vms, depends_on_source })
        })
        .await
    }

    /// Records a launch, and returns its job.
    pub(crate) async fn begin_launch(
        &self,
        tx: &Txn,
        mut flock: Flock,
        disks_only: bool,
        network: bool,
        vms: &[Name],
    ) -> Result<String> {
        if self.hostless.lock().is_some() {
            return Err(host::HostError::NoHosts.into());
        }
        let joins_others = !vms.is_empty() && flock.mode().is_some();
        let disks_only =
            disks_only || ((joins_others || flock.keeps_mode) && flock.is_disks_only());
        let task = Task::Launch { disks_only, network, vms: vms.to_vec() };
        let mut job = Job::new(&self.name, &flock, task);
        if job.try_lock(&mut flock) {
            turn_on(tx, &mut flock, vms, disks_only, network).await?;
            flock.save(tx);
        }
        Ok(self.enqueue(tx, &job, None))
    }

    /// Records the launch that is [owed](Flock::unstarted), if any, and returns its job.
    pub(crate) async fn launch_unstarted(&self, tx: &Txn, flock: Flock) -> Result<Option<String>> {
        let (vms, disks_only) = (flock.unstarted(), flock.is_disks_only());
        if vms.is_empty() {
            return Ok(None);
        }
        self.begin_launch(tx, flock, disks_only, false, &vms).await.map(Some)
    }

    /// What a clone starts from if no snapshot is named. `None` leaves it to [`Flock::state`].
    async fn snapshot_to_clone(&self, key: &Key, once: &Once) -> Result<Option<Name>> {
        let flock = self.flock(key).await?;
        if flock.standing.live {
            return self.snapshot_if_running(key, once, None, Awaited::Cut).await;
        }
        let newest = flock.snapshots.iter().rfind(|entry| !entry.label.saves_writes());
        let Some(Entry { label, arriving: Some(transfer), .. }) = newest else { return Ok(None) };
        if let Ok(whole) = flock.whole(None)
            && let term = &flock.standing.term
            && let letter = Letter::new(self, key, &flock.lineage, term, Body::Notice)
            && let Err(error) = letter.send(self, &transfer.from).await
        {
            return Err(Error::Conflict(format!(
                "{key}@{} is still arriving, and a clone of it would wait: {error}. Name it to clone it \
                 all the same, or clone {key}@{}, which is complete",
                label.name, whole.label.name
            )));
        }
        Ok(Some(label.name.clone()))
    }
}

fn is_running(flock: &Flock) -> bool {
    flock.standing.live && flock.mode().is_some()
}

/// Refuses to launch a flock in place from anything but its present state.
async fn require_present(tx: &Txn, flock: Flock, snapshot: Option<&Name>) -> Result<Flock> {
    inquiry::require_confirmable(tx, &flock).await?;
    let disks = flock.live()?;
    let Some(name) = snapshot else { return Ok(flock) };
    let changed = |has| {
        Err(Error::Conflict(format!(
            "{} {has} changed since snapshot {name}; start a clone of it with --as, or `restore` it first",
            flock.key
        )))
    };
    open_cuts::require_closed(tx, flock.entry(name)?).await?;
    if !flock.contents(tx, flock.entry(name)?).await?.same_content(&disks.describe(tx).await?) {
        return changed("has");
    }
    // Guests can write while this launch waits for another job.
    if disks.mode.is_some() && (flock.busy.is_some() || disks.has_journals(tx).await?) {
        return changed("is running, and probably has");
    }
    Ok(flock)
}

async fn make_clone(
    tx: &Txn,
    site: &Name,
    original: &Flock,
    snapshot: Option<&Name>,
    key: &Key,
) -> Result<Flock> {
    if Flock::find(tx, key).await?.is_some() {
        return Err(Error::Conflict(format!(
            "this site already has a flock named {key}; choose another name"
        )));
    }
    let (description, entry) = original.state(tx, snapshot).await?;
    let arriving =
        entry.as_ref().map_or(original.arriving(), |entry| entry.arriving.as_ref()).cloned();
    if let Some(entry) = &entry {
        open_cuts::require_closed(tx, entry).await?;
    }
    incoming::depend(tx, arriving.as_ref(), key).await?;

    let from = entry.as_ref().map(|entry| &entry.label.name);
    crate::repair::mend::inherit(tx, &original.key, from, key).await?;

    let mut clone = Flock::new(key.clone(), random_id(), Standing::founded(site));
    clone.isolated = true;
    let origin = entry.as_ref().or(original.snapshots.last());
    clone.origin = origin
        .map(|entry| SnapshotRef { flock: original.key.name.clone(), id: entry.label.id.clone() });
    clone.set_disks(tx, &description, arriving).await?;
    clone.begin_generation();
    if let (Some(own), Some(parents)) = (&clone.disks, original.disks_for_hints(tx)) {
        let feeds = description.images().map(|(vm, disk, _)| {
            let (own, parent) = (own.id_of(vm, disk), parents.id_of(vm, disk));
            async move { disk::feed(tx, &own, &parent).await }
        });
        try_join_all(feeds.collect::<Vec<_>>()).await?;
    }
    Ok(clone)
}

/// Counts these VMs, or with none named all, as launched. Fails if one that was not could not be.
pub(crate) async fn turn_on(
    tx: &Txn,
    flock: &mut Flock,
    vms: &[Name],
    disks_only: bool,
    network: bool,
) -> Result<()> {
    let before = Vec::from_iter(flock.live()?.launched().map(|vm| vm.name.clone()));
    if before.is_empty() {
        flock.set_mode(None);
    }
    flock.disks.iter_mut().try_for_each(|disks| disks.turn_on(vms))?;
    let mode = choose_mode(flock, disks_only, network).map(|()| flock.mode())?;
    let new = flock.live()?.launched().filter(|vm| !before.contains(&vm.name));
    vms::as_run(tx, flock, mode.expect("it was just chosen"), Vec::from_iter(new).into_iter())
        .await
        .map(drop)
}

/// Sets how the flock's VMs are launched, unless they already are in another way.
pub fn choose_mode(flock: &mut Flock, disks_only: bool, network: bool) -> Result<()> {
    flock.isolated &= !network;
    let mode = if disks_only { Mode::DisksOnly } else { Mode::Qemu { network: !flock.isolated } };
    if flock.mode().is_some_and(|now| now != mode) {
        let cure = match (flock.is_disks_only(), disks_only) {
            (true, _) => "add --disks-only",
            (false, true) => "leave out --disks-only",
            (false, false) => "leave out --network",
        };
        return Err(Error::Conflict(format!(
            "{} is already launched with other options; {cure} to start only the VMs that are down, \
             or `stop` it first",
            flock.key
        )));
    }
    flock.set_mode(Some(mode));
    Ok(())
}

pub async fn run(runner: &Runner, disks_only: bool, network: bool, vms: &[Name]) -> Result<()> {
    unfolded::lock(runner).await?;
    let choose = |tx: Txn, job: Job| async move {
        let before = job.locked_flock(&tx).await?;
        let mut flock = before.clone();
        turn_on(&tx, &mut flock, vms, disks_only, network).await?;
        if flock != before {
            flock.save(&tx);
        }
        let is_owed = !flock.unstarted().is_empty();
        Ok(is_owed && Overdue::of(&tx, &flock).await?.trying.as_ref() == Some(&job.id))
    };
    let patience = if runner.update(choose).await? { RETRY_PATIENCE } else { Duration::MAX };
    let slow = |_| {
        Error::Failed("the VMs are slow to start, so their hosts go on without this job".into())
    };
    let launched = tokio::time::timeout(patience, vms::launch(runner, vms)).await.map_err(slow)?;
    let placed = &Placed(launched??);
    let finish = |tx: Txn, mut job: Job| async move {
        tx.put(&job.id, placed);
        let mut flock = job.locked_flock(&tx).await?;
        flock.settle_launch(vms);
        flock.keeps_mode = false;
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

//! `snapshot` and `restore`.

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use site::Damage;

use crate::flocks::{Once, optional_name};
use crate::guests::vms;
use crate::protect::{scheduler, turn};
use crate::records::{
    Choice, Fitness, Flock, Job, Key, Label, Outcome, Rescue, SCHEDULED, Schedule, Task,
    is_scheduled,
};
use crate::repair::mend::{self, Finding};
use crate::retention::dates::Clocks;
use crate::runner::Runner;
use crate::transfer::incoming;
use crate::transfer::open_cuts::{self, OpenCut};
use crate::{
    Committed, Description, Error, Flocks, RestoreRequest, Restored, Result, SnapshotRequest, Usage,
};

/// How far a command waits for its snapshot. The two differ only for a flock that is still arriving.
#[derive(Clone, Copy)]
pub enum Awaited {
    /// It is listed, so clones can start from it.
    Cut,
    Commit,
    /// The same, and a stopped flock gets a snapshot too if it is still arriving.
    Whole,
}

/// What a restore or a failover goes back to.
pub(crate) enum Moment {
    Named(Name),
    Before(Timestamp, Clocks),
}

impl Moment {
    pub async fn of(
        flocks: &Flocks,
        project: &Name,
        snapshot: &str,
        before: Option<Timestamp>,
    ) -> Result<Self> {
        match before {
            None => Ok(Self::Named(Name::new(snapshot)?)),
            Some(time) if snapshot.is_empty() => {
                let lags = crate::retention::lag::of(flocks, project).await?;
                Ok(Self::Before(time, Clocks::new(Box::pin(flocks.read_clocks()).await, lags)))
            }
            Some(_) => Err(Error::Invalid("give a snapshot or a time, not both".into())),
        }
    }

    pub fn find<'a>(&self, flock: &'a Flock, damage: &Damage) -> Result<Choice<'a>> {
        let (time, clocks) = match self {
            Self::Named(name) => return flock.entry(name).map(Choice::named),
            Self::Before(time, clocks) => (*time, clocks),
        };
        let (mut graded, mut passed_over) = (flock.graded(damage), Vec::new());
        graded.retain(|(entry, fitness)| {
            !entry.is_private() && !matches!(fitness, Fitness::SavedWrites | Fitness::Arriving)
        });
        for (at, &(entry, fitness)) in graded.iter().enumerate().rev() {
            let label = &entry.label;
            if label.created >= time {
                continue;
            }
            // A fenced home's snapshots are listed before the new home's, but may be later.
            let is_in_order = |it: &&(_, Fitness)| it.1 != Fitness::Overruled || fitness == it.1;
            let labels = Vec::from_iter(graded.iter().filter(is_in_order).map(|it| &it.0.label));
            let at = graded[..at].iter().filter(is_in_order).count();
            let stood_then = fitness == Fitness::Overruled
                && flock.fork_before(label).is_some_and(|fork| time <= fork.at);
            if fitness == Fitness::Overruled && !stood_then && flock.may_be_overruled(label) {
                return Err(Error::Conflict(format!(
                    "{}@{} is the newest snapshot from before {time:.0}, but a promotion from before \
                     0.9.0 may have overruled it; name it, or another that `show` lists",
                    flock.key, label.name
                )));
            }
            let why = match fitness.objection().filter(|_| !stood_then) {
                Some(why) => why,
                None if clocks.is_before(&labels, at, time) => {
                    return Ok(Choice { entry, passed_over });
                }
                None => "may have later writes than its date says",
            };
            passed_over.push((entry, why));
        }
        let unfit = passed_over.first().map(|(it, why)| format!(" ({} {why})", it.label.name));
        Err(Error::NotFound(format!(
            "{} has no snapshot from before {time:.0}{}; `show` lists them",
            flock.key,
            unfit.map(|it| format!(" that is safe to choose{it}")).unwrap_or_default()
        )))
    }
}

impl Flocks {
    /// Cuts all the flock's disks at one instant. If the flock is still arriving, the cut is made now
    /// and committed once the rest has arrived.
    #[rpc::boxed]
    pub async fn snapshot(
        &self,
        project: &Name,
        flock: &Name,
        request: SnapshotRequest,
    ) -> Result<Committed> {
        let key = Key::new(project, flock);
        let once = Once::new("snapshot", &key, &request, request.request_id.as_ref())?;
        let name = optional_name(request.snapshot.as_ref())?;
        let name = self.take_snapshot(&key, name, None, &once, Awaited::Commit).await?;
        Ok(Committed { flock: flock.to_string(), snapshot: name.to_string() })
    }

    /// Sets a stopped flock back to a snapshot, in the transaction that saves what it replaces.
    #[rpc::boxed]
    pub async fn restore(
        &self,
        project: &Name,
        flock: &Name,
        request: RestoreRequest,
    ) -> Result<Restored> {
        let key = &Key::new(project, flock);
        let moment = &Moment::of(self, project, &request.snapshot, request.before).await?;
        let once =
            Once::new("restore", key, &request, request.request_id.as_ref())?.despite_quota();
        let unfoldable = &self.fold_stranded(key).await?;
        self.once(&once, |tx| async move {
            let mut flock = Flock::load(&tx, key).await?;
            flock.own_disks()?;
            let is_salvage = unfoldable.give_up(&tx, &mut flock).await?;
            flock.require_idle()?;
            let choice = moment.find(&flock, &flock.damage(&tx).await?)?;
            let (entry, passed_over) = (choice.entry.clone(), choice.report());
            let name = &entry.label.name;
            let description = flock.contents_to_boot(&tx, &entry).await?;
            let why = if is_salvage { Rescue::Salvaged } else { Rescue::BeforeRestore };
            let saved_as = flock.save_disks(&tx, why).await?;
            let aside = unfoldable.set_aside(&mut flock, why, &self.name)?;
            open_cuts::require_closed(&tx, &entry).await?;
            inherit_damage(&tx, &flock, name, &description).await?;
            incoming::depend(&tx, entry.arriving.as_ref(), key).await?;
            flock.set_disks(&tx, &description, entry.arriving).await?;
            flock.begin_generation();
            flock.save(&tx);
            Box::pin(self.enforce_quota(&tx)).await?;
            // It saves writes, so a quota has no say in it.
            aside.iter().for_each(|aside| aside.save_aside(&tx));
            let saved_as = saved_as.map(|name| name.to_string());
            Ok(Restored {
                flock: key.to_string(),
                snapshot: name.to_string(),
                saved_as,
                set_aside_as: aside.map(|aside| aside.key.to_string()),
                deleted_at_home: false,
                passed_over,
                missing_bytes: description.missing_bytes(),
            })
        })
        .await
    }

    /// A snapshot of the flock's present state if it is running, for a command that needs one cut. A
    /// repeat of that command gets the same one. With `rescue`, only `rm` deletes it.
    pub(crate) async fn snapshot_if_running(
        &self,
        key: &Key,
        command: &Once,
        rescue: Option<Rescue>,
        awaited: Awaited,
    ) -> Result<Option<Name>> {
        let once = &command.for_cut();
        let is_due = |tx: Txn| async move {
            let (earlier, flock) =
                tokio::try_join!(once.earlier::<String>(&tx), Flock::load(&tx, key))?;
            let awaits_rest = matches!(awaited, Awaited::Whole) && flock.arriving().is_some();
            Ok(earlier.is_some()
                || (flock.standing.live && (flock.mode().is_some() || awaits_rest)))
        };
        if !self.transact(is_due).await? {
            return Ok(None);
        }
        self.take_snapshot(key, None, rescue, once, awaited).await.map(Some)
    }

    async fn take_snapshot(
        &self,
        key: &Key,
        name: Option<Name>,
        rescue: Option<Rescue>,
        once: &Once,
        awaited: Awaited,
    ) -> Result<Name> {
        let name = &name;
        let begin = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            flock.live()?;
            name.iter().try_for_each(|name| flock.require_free(name))?;
            self.require_room(&tx, &key.project, Usage::SNAPSHOT).await?;
            let mut job =
                Job::new(&self.name, &flock, Task::Snapshot { name: name.clone(), rescue });
            if job.try_lock(&mut flock) {
                open_hold(&tx, &job, &flock).await?;
                flock.save(&tx);
            }
            Ok(self.enqueue(&tx, &job, None))
        };
        let id = self.once(once, begin).await?;
        let job = match awaited {
            Awaited::Cut => self.progressed(&id, |job| job.snapshot.is_some()).await?,
            Awaited::Commit | Awaited::Whole => self.completed(&id).await?,
        };
        let name = job.snapshot.expect("a job that has made its cut names its snapshot");
        if job.outcome.is_none() {
            tokio::select! {
                closed = open_cuts::closed(self, key, &name) => closed?,
                ended = self.completed(&id) => drop(ended?),
            }
        }
        Ok(name)
    }
}

/// Makes the present state as damaged as the part of a snapshot that has been `put_back` into it.
pub(crate) async fn inherit_damage(
    tx: &Txn,
    flock: &Flock,
    snapshot: &Name,
    put_back: &Description,
) -> Result<()> {
    let damage = flock.damage(tx).await?;
    if !damage.lists(Some(snapshot)) {
        return Ok(());
    }
    let is_at_fault = |it: &Description| it.roots().iter().any(|root| damage.roots.contains(root));
    if is_at_fault(put_back) || !is_at_fault(&flock.contents(tx, flock.entry(snapshot)?).await?) {
        let is_lost = !damage.is_out_of_reach(Some(snapshot));
        let finding = if is_lost { Finding::Lost } else { Finding::OutOfReach };
        mend::note_lack(tx, &flock.key, None, finding).await?;
    }
    Ok(())
}

/// Spares the cut of a job that begins with its flock's lock a commit of its own.
pub async fn open_hold(tx: &Txn, job: &Job, flock: &Flock) -> Result<()> {
    if flock.mode().is_some() {
        site::Hold::open(tx, &job.cut_hold(), "snapshot").await?;
    }
    Ok(())
}

pub async fn run(runner: &Runner, name: Option<&Name>, rescue: Option<Rescue>) -> Result<()> {
    let usual = if is_scheduled(&runner.id) { SCHEDULED } else { "snap" };
    let outcome = &match take(runner, name, rescue.map_or(usual, Rescue::purpose)).await {
        Ok(_) => Outcome::Done,
        // Its schedule tries again, and leaves the flock to other jobs meanwhile.
        Err(error) if error.is_transient() && usual == SCHEDULED => Outcome::Failed(error),
        Err(error) => return Err(error),
    };
    let finish = |tx: Txn, mut job: Job| async move {
        let flock = if job.locked { job.find_flock(&tx).await? } else { None };
        job.finish(&tx, flock, outcome.clone());
        Ok(())
    };
    runner.update(finish).await
}

/// Makes the job's snapshot unless it has one, and returns its name once it is committed.
#[rpc::boxed]
pub async fn take(runner: &Runner, name: Option<&Name>, purpose: &str) -> Result<Name> {
    let job: Job = runner.update(|_, job| async { Ok(job) }).await?;
    let (name, is_whole) = match job.snapshot.clone() {
        Some(name) => (name, false),
        None => {
            require_uncut(&runner.flocks, &job).await?;
            cut(runner, name, purpose).await?
        }
    };
    if !is_whole {
        let (path, catalog) = (job.flock.path(), runner.flocks.catalog());
        let is_over = |flock: Option<&Flock>| {
            let entry = flock.and_then(|flock| flock.entry(&name).ok());
            entry.is_none_or(|entry| entry.arriving.is_none())
        };
        let flock = runner.flocks.flock(&job.flock).await?;
        let transfer = flock.arriving().map_or("", |transfer| &transfer.id);
        let reason = format!("the rest of job {transfer}, to commit the cut {name}");
        runner.wait_for(reason, catalog.wait(&path, is_over)).await?;
        runner.flocks.flock(&job.flock).await?.whole(Some(&name))?;
    }
    Ok(name)
}

/// Guests of an arriving flock go on while its snapshot waits, so a later cut cannot stand for a lost one.
async fn require_uncut(flocks: &Flocks, job: &Job) -> Result<()> {
    if !job.locked || is_scheduled(&job.id) || !matches!(job.task, Task::Snapshot { .. }) {
        return Ok(());
    }
    let flock = flocks.flock(&job.flock).await?;
    for id in flock.arriving().map(|_| flock.disk_ids()).unwrap_or_default() {
        if disk::was_cut(flocks.catalog(), &id, &job.cut_hold()).await? {
            return Err(Error::Conflict(format!(
                "the cut of {} was interrupted before it was recorded; nothing was saved, so take \
                 another snapshot",
                job.flock
            )));
        }
    }
    Ok(())
}

/// Lists a cut of the present state as a snapshot. Returns its name, and whether it is committed.
async fn cut(runner: &Runner, name: Option<&Name>, purpose: &str) -> Result<(Name, bool)> {
    runner.lock().await?;
    // A guest whose agent is silent must not end its flock's protection.
    let cut = &vms::cut_frozen(runner, purpose != SCHEDULED).await?;
    let (flocks, clock) = (&runner.flocks, runner.flocks.site_clock().await);
    let label = move |flock: &Flock| clock.label(flock, cut.began, name, purpose);
    runner.update(|tx, job| async move { list(flocks, &tx, job, cut, label).await }).await
}

/// The commit of [`cut`].
pub(crate) async fn list(
    flocks: &Flocks,
    tx: &Txn,
    mut job: Job,
    vms::Cut { description, hold, left_out, is_unfrozen, unkept, .. }: &vms::Cut,
    label: impl FnOnce(&Flock) -> Label,
) -> Result<(Name, bool)> {
    let mut flock = job.locked_flock(tx).await?;
    if let Some(hold) = hold {
        disk::require_cut(tx, hold, unkept).await?;
    }
    let label = Label { is_unfrozen: *is_unfrozen, ..label(&flock) };
    let is_whole = flock.arriving().is_none();
    let is_excused =
        label.is_scheduled() && flocks.is_crowded_by_wrong_dates(tx, &flock.key.project).await?;
    if label.is_scheduled()
        && let Some(mut schedule) = Schedule::find(tx, &flock).await?
    {
        let both = (&mut flock, &mut schedule);
        turn::end(flocks, tx, both, &label, Some(description)).await?;
        tx.put(&flock.key.path(), &schedule);
    } else {
        flock.require_free(&label.name)?;
        flock.put_snapshot(tx, &label, description, flock.arriving().cloned());
    }
    // The last snapshot may stand for a schedule's.
    if let Some(entry) = flock.entry_mut(&label.id) {
        OpenCut::note(tx, &job.flock, entry, left_out)?;
        entry.interim_of = matches!(job.task, Task::Send(_)).then(|| job.id.clone());
        job.logical_bytes = entry.logical_bytes;
        job.snapshot = Some(label.name.clone());
    }
    if is_whole && matches!(job.task, Task::Snapshot { .. }) {
        job.finish(tx, Some(flock), Outcome::Done);
    } else {
        job.unlock(tx, Some(&mut flock));
        job.save(tx);
        flock.save(tx);
    }
    if !is_excused {
        flocks.enforce_quota(tx).await?;
    }
    if is_scheduled(&job.id) {
        scheduler::follow_up(flocks, tx, &job.flock.path()).await?;
    }
    Ok((label.name, is_whole))
}

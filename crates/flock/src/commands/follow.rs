//! The site's side of [an import that follows running VMs](model::follow).
//!
//! The import's lease decides everything. Either it is committed, and the flock takes the guests' place, or it is
//! ended, and they run on at their source. A cancel or a follower's parting ends it in the transaction that finds
//! it uncommitted, so the two can never both happen.

use std::convert::Infallible;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use host::Mode;
use jiff::{SignedDuration, Timestamp};
use model::follow::{
    Cutover, CutoverRequest, FollowTask, LaunchTrial, Order, Parting, Phase, Report, SILENT,
};

use super::lease::{Lease, Purpose, ended};
use crate::guests::vms;
use crate::handover::Standing;
use crate::records::{Flock, Halt, Job, Outcome, Placed, Progress, no_such_job, random_id};
use crate::runner::Runner;
use crate::{Error, Flocks, JobView, LaunchRequest, Result};

/// A report that says nothing new is stored this often.
const HEARD_PERIOD: SignedDuration = SignedDuration::from_secs(5);
const SILENCE_MAX: Duration = Duration::from_secs(30);
const TEXT_CHARS_MAX: usize = 1000;

/// The imports that follow running VMs.
pub struct Follows<'a>(pub &'a Flocks);

impl Follows<'_> {
    /// Gives an open import its job. A repeat finds the same one.
    pub async fn begin(&self, project: &Name, import: &str) -> Result<JobView> {
        let (flocks, id) = (self.0, &self.job_id(import));
        let begin = |tx: Txn| async move {
            let lease = Lease::find(&tx, project, import).await?.ok_or_else(|| ended(import))?;
            if tx.get::<Job>(id).await?.is_some() {
                return Ok(());
            }
            let Purpose::Import { parent: None, .. } = lease.purpose else {
                return Err(Error::Invalid(
                    "only an open import of a new flock can follow VMs".into(),
                ));
            };
            let task = FollowTask {
                import: import.into(),
                phase: Phase::Copying,
                behind_bytes: 0,
                heard: Timestamp::now(),
                cutover: None,
                declined: None,
                halted: None,
            };
            let unborn = Flock::new(lease.flock, random_id(), Standing::founded(&flocks.name));
            let job = Job { id: id.clone(), ..Job::new(&flocks.name, &unborn, task) };
            flocks.enqueue(&tx, &job, None);
            Ok(())
        };
        flocks.transact(begin).await?;
        flocks.job(Some(project), id).await
    }

    /// Takes the follower's word, and says what it is to do.
    pub async fn report(&self, project: &Name, import: &str, report: &Report) -> Result<Order> {
        let (flocks, id) = (self.0, &self.job_id(import));
        match flocks.touch(project, import).await {
            Ok(_) | Err(Error::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
        let take = |tx: Txn| async move {
            match Lease::find(&tx, project, import).await?.map(|lease| lease.purpose) {
                Some(Purpose::Import { .. }) => {}
                Some(Purpose::Imported(_)) => return Ok(Order::Committed),
                // A committed import is forgotten in time, so only its job can say that it never was.
                _ => {
                    let job = tx.get::<Job>(id).await?.filter(|job| job.flock.project == *project);
                    let snapshot = job.ok_or_else(|| no_such_job(id))?.snapshot;
                    return Ok(snapshot.map_or(Order::Ended, |_| Order::Committed));
                }
            }
            let mut job = Job::<FollowTask>::load(&tx, id).await?;
            if let Some(parting) = &report.parting {
                let outcome = match parting {
                    Parting::Interrupted => Outcome::Cancelled,
                    Parting::Failed(why) => Outcome::Failed(Error::Failed(plain(why))),
                };
                end(&tx, &Job::load(&tx, id).await?, &job.task, outcome).await?;
                return Ok(Order::Ended);
            }
            let before = job.clone();
            job.logical_bytes = report.logical_bytes.min(i64::MAX as u64 >> 8);
            hear(&mut job.task, report, Timestamp::now());
            if job != before {
                job.save(&tx);
            }
            Ok(job.task.pending_cutover().map_or(Order::Follow, Order::CutOver))
        };
        flocks.transact(take).await
    }

    /// Has the follower cut over as soon as it has caught up.
    pub async fn cut_over(
        &self,
        project: Option<&Name>,
        id: &str,
        request: &CutoverRequest,
    ) -> Result<()> {
        let halt = Halt::new(request.force, request.timeout_s)?;
        let refuse = |why: &str| Err(Error::Conflict(format!("job {id} cannot cut over: {why}")));
        let ask = |tx: Txn| async move {
            let job = tx.get::<Job>(id).await?;
            let job = job.filter(|job| project.is_none_or(|it| *it == job.flock.project));
            let Some(mut job) = job.ok_or_else(|| no_such_job(id))?.narrow::<FollowTask>() else {
                return refuse("it is not an `import --follow`");
            };
            if job.outcome.is_some() {
                return refuse("it has already ended");
            }
            // A follower that woke hours later would shut the guests down then.
            if job.task.view(&tx.get::<Progress>(id).await?.unwrap_or_default()).silent {
                return refuse(SILENT);
            }
            let attempt = job.task.cutover.map_or(0, |last| last.attempt);
            let cutover = Cutover { attempt, halt, disks_only: request.disks_only };
            match job.task.pending_cutover() {
                Some(pending) if pending == cutover => return Ok(()),
                Some(_) => return refuse("it is doing so already, with other options"),
                None => job.task.cutover = Some(Cutover { attempt: attempt + 1, ..cutover }),
            }
            job.task.declined = None;
            job.save(&tx);
            Ok(())
        };
        self.0.transact(ask).await
    }

    /// Fails if the flock's name has been taken, or no hosts could start it now. It keeps no room.
    pub async fn try_launch(
        &self,
        project: &Name,
        import: &str,
        trial: &LaunchTrial,
    ) -> Result<()> {
        let flocks = self.0;
        let mode = if trial.disks_only { Mode::DisksOnly } else { Mode::Qemu { network: true } };
        let connect = |tx: Txn| async move {
            let lease = Lease::find(&tx, project, import).await?.ok_or_else(|| ended(import))?;
            if Flock::find(&tx, &lease.flock).await?.is_some() {
                let taken = format!("this site now has a flock named {}; remove it", lease.flock);
                return Err(Error::Conflict(taken));
            }
            let unborn = Flock::new(lease.flock, random_id(), Standing::founded(&flocks.name));
            let specs = Vec::from_iter(trial.description.specs());
            let specs = vms::as_run(&tx, &unborn, mode, specs.into_iter()).await?;
            tx.discard_writes();
            Ok(specs)
        };
        let specs = flocks.transact(connect).await?;
        flocks.hosts.prospect().await?.admit(&specs, mode).await.map_err(Error::Conflict)
    }

    fn job_id(&self, import: &str) -> String {
        format!("{}-{:012x}", self.0.name, xxhash_rust::xxh3::xxh3_64(import.as_bytes()) >> 16)
    }
}

fn hear(task: &mut FollowTask, report: &Report, now: Timestamp) {
    (task.phase, task.behind_bytes) = (report.phase, report.behind_bytes.min(i64::MAX as u64 >> 8));
    if now.duration_since(task.heard).abs() > HEARD_PERIOD {
        task.heard = now;
    }
    let pending = task.pending_cutover().map(|cutover| cutover.attempt);
    if let Some((_, why)) = report.declined.as_ref().filter(|it| Some(it.0) == pending) {
        (task.declined, task.halted) = (Some(plain(why)), None);
    } else if pending.is_some() && report.phase == Phase::ShuttingDown {
        task.halted.get_or_insert(now);
    }
}

/// A client's text, made fit for an admin's terminal.
pub(crate) fn plain(text: &str) -> String {
    text.chars().take(TEXT_CHARS_MAX).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

/// Ends the job and its import. Returns false, and changes nothing, if that has been committed.
pub async fn end(tx: &Txn, job: &Job, task: &FollowTask, outcome: Outcome) -> Result<bool> {
    match tx.get::<Lease>(&task.import).await? {
        Some(Lease { purpose: Purpose::Imported(_), .. }) => return Ok(false),
        lease => lease.iter().for_each(|lease| lease.end(tx)),
    }
    job.clone().finish(tx, None, outcome);
    Ok(true)
}

/// Waits for the import's end, and launches its flock.
pub async fn run(runner: &Runner, job: &Job, task: &FollowTask) -> Result<()> {
    let flocks = &runner.flocks;
    let is_over = |lease: Option<&Lease>| {
        !matches!(lease, Some(Lease { purpose: Purpose::Import { .. }, .. }))
    };
    let lease = tokio::select! {
        lease = flocks.catalog().wait::<Lease>(&task.import, is_over) => lease?,
        never = watch_follower(runner) => match never {},
    };
    let Some(Lease { purpose: Purpose::Imported(committed), .. }) = lease else {
        return Err(Error::Failed(
            "its import was ended, or not heard of for an hour; run `import --follow` again".into(),
        ));
    };
    let snapshot = &Name::new(&committed.snapshot)?;
    let note_commit = |tx: Txn, mut job: Job<FollowTask>| async move {
        (job.task.phase, job.task.behind_bytes) = (Phase::Launching, 0);
        job.snapshot = Some(snapshot.clone());
        job.save(&tx);
        Ok(job.task.cutover.is_some_and(|cutover| cutover.disks_only))
    };
    let disks_only = runner.update(note_commit).await?;

    let request_id = Some(format!("cutover\n{}", job.id));
    let request = LaunchRequest { disks_only, request_id, ..Default::default() };
    let launched = match flocks.launch(&job.flock.project, &job.flock.name, request).await {
        Err(error) if !error.is_transient() => {
            return Err(Error::Failed(format!(
                "{} has been imported whole, and its guests are off at their source, but it did \
                 not start: {error}. Launch it, or else remove it and start them there",
                job.flock
            )));
        }
        launched => &launched?,
    };
    let finish = |tx: Txn, mut job: Job<FollowTask>| async move {
        let since = |halted| Timestamp::now().duration_since(halted).as_secs_f64().max(0.0);
        job.downtime_s = job.task.halted.map(since);
        tx.put(&job.id, &Placed(launched.vms.clone()));
        job.finish(&tx, None, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Shows the job as stalled while its follower is silent, by this node's clock alone.
async fn watch_follower(runner: &Runner) -> Infallible {
    let heard = |job: Option<&Job>| Some(job?.narrow::<FollowTask>()?.task.heard);
    let catalog = runner.flocks.catalog();
    let mut last = None;
    loop {
        let news = catalog.wait::<Job>(&runner.id, |job| heard(job) != last);
        match tokio::time::timeout(SILENCE_MAX, news).await {
            Ok(Ok(job)) => {
                if std::mem::replace(&mut last, heard(job.as_ref())).is_some() {
                    runner.note(|progress| progress.stalled = None).await;
                }
            }
            Ok(Err(_)) => tokio::time::sleep(Duration::from_secs(1)).await,
            Err(_) => runner.note(|progress| progress.stalled = Some(SILENT.into())).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, name};
    use crate::{Begun, Committed, JobState};

    async fn follow(flocks: &Flocks, flock: &str) -> (String, String) {
        let begun = flocks.import_begin(&name("acme"), &name(flock), Default::default()).await;
        let Begun::Open(import) = begun.unwrap() else { panic!("nothing was imported before") };
        let job = Follows(flocks).begin(&name("acme"), &import.id).await.unwrap();
        (import.id, job.job)
    }

    #[tokio::test]
    async fn a_cancel_and_a_commit_exclude_each_other() {
        let (west, acme) = (West::start().await, &name("acme"));
        let (flocks, follows) = (&west.flocks, Follows(&west.flocks));
        let parting = &Report { parting: Some(Parting::Interrupted), ..Default::default() };

        let (import, job) = follow(flocks, "cancelled").await;
        assert_eq!(flocks.job_cancel(None, &job).await.unwrap().state, JobState::Cancelled);
        assert!(matches!(flocks.import(acme, &import).await, Err(Error::NotFound(_))));
        assert_eq!(follows.report(acme, &import, &Report::default()).await, Ok(Order::Ended));

        let (import, job) = follow(flocks, "committed").await;
        let lease = flocks.catalog().get::<Lease>(&import).await.unwrap().unwrap();
        let committed = Committed { flock: "committed".into(), snapshot: "s".into() };
        let lease = Lease { purpose: Purpose::Imported(committed), ..lease };
        flocks.catalog().put(&import, &lease).await.unwrap();
        flocks.job_cancel(None, &job).await.unwrap_err();
        assert_eq!(follows.report(acme, &import, parting).await, Ok(Order::Committed));
    }

    #[tokio::test]
    async fn a_follower_that_is_back_after_a_week_does_not_restart_its_guests() {
        let (west, acme) = (West::start().await, &name("acme"));
        let (flocks, report) = (&west.flocks, &Report::default());
        let (import, job) = &follow(flocks, "shop").await;
        let commit_and_forget = |tx: Txn| async move {
            let mut job: Job = Job { snapshot: Some(name("s")), ..Job::load(&tx, job).await? };
            job.finish(&tx, None, Outcome::Done);
            tx.delete::<Lease>(import);
            Ok(())
        };
        flocks.transact(commit_and_forget).await.unwrap();
        assert_eq!(Follows(flocks).report(acme, import, report).await, Ok(Order::Committed));

        flocks.catalog().delete::<Job>(job).await.unwrap();
        let forgotten = Follows(flocks).report(acme, import, report).await;
        assert!(matches!(forgotten, Err(Error::NotFound(_))), "{forgotten:?}");
    }

    #[tokio::test]
    async fn a_cutover_is_its_projects_and_outlasts_a_late_word_on_the_one_before() {
        let (west, acme, request) = (West::start().await, &name("acme"), &Default::default());
        let follows = Follows(&west.flocks);
        let (import, job) = follow(&west.flocks, "shop").await;
        let other = follows.cut_over(Some(&name("bolt")), &job, request).await;
        assert!(matches!(other, Err(Error::NotFound(_))));

        let declined = &Report { declined: Some((1, "deaf".into())), ..Default::default() };
        follows.cut_over(Some(acme), &job, request).await.unwrap();
        assert_eq!(follows.report(acme, &import, declined).await, Ok(Order::Follow));
        follows.cut_over(Some(acme), &job, request).await.unwrap();
        let order = follows.report(acme, &import, declined).await;
        assert!(matches!(order, Ok(Order::CutOver(Cutover { attempt: 2, .. }))), "{order:?}");
    }
}

//! `site rehearse`: a failover that is acted out on clones.
//!
//! The real failover's plan and admission say [which flocks](cast) it takes. Its [`driver`] runs them in
//! batches, each as a [`double`] that lasts for one [`trial`], and gives way to [real work](rivals). It reads
//! real flocks, and never writes or locks one. See journal/rehearsal.md.

mod cast;
mod double;
pub mod driver;
mod report;
mod rivals;
mod trial;

use catalog::Txn;
use format::Name;
use host::Frame;
use jiff::Timestamp;
use model::rehearsal::{CheckVerdict, Rehearsal, RehearsalRequest};

use crate::commands::follow::plain;
use crate::flocks::Once;
use crate::handover::Standing;
use crate::records::plan::End;
use crate::records::rehearsal::{Latest, Part, RehearsalTask};
use crate::records::{Flock, Job, Key, Outcome, Progress, Task};
use crate::runner::interrupt;
use crate::{Attempt, DEFAULT_PROJECT, Error, Flocks, Result};

/// The job's `kind`. It also stands for a flock in the job.
pub const WORD: &str = "rehearse";
const KEEP_S_MAX: u32 = 24 * 3600;
/// Of each text that a client gives.
const TEXT_BYTES_MAX: usize = 4096;

/// A site's rehearsals of the loss of others. A `project` narrows each method to its own.
pub struct Rehearsals<'a> {
    flocks: &'a Flocks,
}

/// Names one clone of one rehearsal.
pub struct CloneRef {
    pub job: String,
    pub project: Name,
    pub flock: Name,
    pub id: String,
}

impl<'a> Rehearsals<'a> {
    pub fn new(flocks: &'a Flocks) -> Self {
        Self { flocks }
    }

    /// Returns once the job is recorded. The audit log is to name `author`, and `asked` is as in an [`Attempt`].
    #[rpc::boxed]
    pub async fn start(
        &self,
        author: &serde_json::Value,
        project: Option<&Name>,
        request: &RehearsalRequest,
        asked: Option<Timestamp>,
    ) -> Result<Rehearsal> {
        if request.keep_s > KEEP_S_MAX {
            return Err(Error::Invalid("clones can be kept for a day at most".into()));
        }
        require_short([&request.check, &request.pattern].into_iter().flatten())?;
        let (flocks, request_id) = (self.flocks, request.request_id.as_ref());
        let key = &Key::new(project.unwrap_or(&Name::new(DEFAULT_PROJECT)?), &Name::new(WORD)?);
        let once = &Once::new(WORD, key, &(project, request), request_id)?;
        let record = || async {
            if let Some(job) = flocks.transact(|tx| async move { once.earlier(&tx).await }).await? {
                return Ok(job);
            }
            let (task, parts) = &Box::pin(cast::draft(flocks, author, project, request)).await?;
            let begin = |tx: Txn| async move {
                require_no_other(&tx, project).await?;
                let nobody =
                    Flock::new(key.clone(), String::new(), Standing::founded(&flocks.name));
                let job = Job::new(&flocks.name, &nobody, Task::Rehearse(task.clone()));
                parts.iter().for_each(|part| part.save(&tx, &job.id));
                tx.put(Latest::key(project), &Latest(job.id.clone()));
                Ok(flocks.enqueue(&tx, &job, None))
            };
            flocks.once(once, begin).await
        };
        let attempt = Attempt { project: &key.project, flock: &key.name, request_id, asked };
        let job: String = flocks.conclusively(attempt, record).await?;
        self.report(project, Some(&job)).await
    }

    /// That of one job, or with none of the last.
    #[rpc::boxed]
    pub async fn report(&self, project: Option<&Name>, job: Option<&str>) -> Result<Rehearsal> {
        let read = |tx: Txn| async move {
            let id = match job {
                Some(id) => id.to_owned(),
                None => tx.get::<Latest>(Latest::key(project)).await?.ok_or_else(none_yet)?.0,
            };
            let (job, task) = load(&tx, project, &id).await?;
            Ok((job, task, tx.get::<Progress>(&id).await?.unwrap_or_default()))
        };
        let (job, task, progress) = self.flocks.transact(read).await?;
        // Afterwards, so that a job which has ended has no open part.
        let parts = Part::all(self.flocks.catalog(), &job.id).await?;
        Ok(report::compose(&self.flocks.name, &job, &task, progress, &parts))
    }

    /// Ends a flock's part by the word of its check. The first verdict stands.
    #[rpc::boxed]
    pub async fn judge(
        &self,
        project: Option<&Name>,
        clone: &CloneRef,
        verdict: &CheckVerdict,
    ) -> Result<()> {
        require_short(verdict.cause.iter().chain([&verdict.output]))?;
        let judge = |tx: Txn| async move {
            let (task, mut part) = load_part(&tx, project, clone).await?;
            if part.end.is_some() {
                return Ok(());
            }
            if task.check.is_none() || part.findings.ready_s.is_none() {
                return Err(Error::Conflict(format!("{} awaits no check", part.flock)));
            }
            let cause = plain(verdict.cause.as_deref().unwrap_or("it gave no cause"));
            part.end = Some(match verdict.passed {
                true => End::DONE,
                false => End::failed(Error::Failed(format!("its check failed: {cause}"))),
            });
            part.findings.check_output = Some(verdict.output.clone());
            part.save(&tx, &clone.job);
            Ok(())
        };
        self.flocks.transact(judge).await
    }

    /// Sends `frames` into a clone's private networks, or with none returns what has come for its check.
    #[rpc::boxed]
    pub async fn exchange(
        &self,
        project: Option<&Name>,
        clone: &CloneRef,
        frames: Vec<Frame>,
    ) -> Result<Vec<Frame>> {
        let read = |tx: Txn| async move { load_part(&tx, project, clone).await };
        let double = self.flocks.transact(read).await?.1.double.expect("the part was found by it");
        let networks = double.shown.networks.len();
        let is_sound =
            |it: &Frame| it.network < networks && it.bytes.len() <= host::FRAME_BYTES_MAX;
        if frames.len() > host::FRAMES_MAX || !frames.iter().all(is_sound) {
            return Err(Error::Invalid(format!(
                "send at most {} frames of up to {} bytes, on the clone's {networks} networks",
                host::FRAMES_MAX,
                host::FRAME_BYTES_MAX
            )));
        }
        Ok(self.flocks.hosts.exchange_frames(&double.hosts[0], double.path(), frames).await?)
    }
}

fn none_yet() -> Error {
    Error::NotFound("this site has rehearsed no failover; `site rehearse` does".into())
}

fn require_short<'a>(mut texts: impl Iterator<Item = &'a String>) -> Result<()> {
    match texts.all(|text| text.len() <= TEXT_BYTES_MAX) {
        true => Ok(()),
        false => Err(Error::Invalid(format!("a text may have {TEXT_BYTES_MAX} bytes at most"))),
    }
}

/// With the failover's admission, this keeps a project's clones within what its quota would let it run.
async fn require_no_other(tx: &Txn, project: Option<&Name>) -> Result<()> {
    let Some(Latest(id)) = tx.get(Latest::key(project)).await? else { return Ok(()) };
    match tx.get::<Job>(&id).await?.is_some_and(|job| job.outcome.is_none()) {
        true => Err(Error::Conflict(format!(
            "job {id} is rehearsing, or keeping its clones; wait for it, or cancel it"
        ))),
        false => Ok(()),
    }
}

async fn load(tx: &Txn, project: Option<&Name>, id: &str) -> Result<(Job, RehearsalTask)> {
    let job = tx.get::<Job>(id).await?;
    let task = job.as_ref().and_then(RehearsalTask::of).cloned();
    let task = task.filter(|task| project.is_none() || project == task.scope.project.as_ref());
    let missing = || Error::NotFound(format!("this site has no rehearsal {id:?}; see `job ls`"));
    job.zip(task).ok_or_else(missing)
}

/// The part, while it has that clone.
async fn load_part(
    tx: &Txn,
    project: Option<&Name>,
    clone: &CloneRef,
) -> Result<(RehearsalTask, Part)> {
    let key = Part::key(&clone.job, &Key::new(&clone.project, &clone.flock));
    let (job, part) = tokio::join!(load(tx, project, &clone.job), tx.get::<Part>(&key));
    let is_meant = |part: &Part| part.double.as_ref().is_some_and(|it| it.shown.id == clone.id);
    let gone = || Error::NotFound(format!("that clone of {} is gone", clone.flock));
    Ok((job?.1, part?.filter(is_meant).ok_or_else(gone)?))
}

/// Has the rehearsal begin nothing more, delete its clones, and end with `outcome`.
pub async fn end_early(tx: &Txn, mut job: Job, outcome: Outcome) -> Result<()> {
    if let Task::Rehearse(RehearsalTask { ending: ending @ None, .. }) = &mut job.task {
        *ending = Some(outcome);
        job.save(tx);
        interrupt(tx, &job.id).await?;
    }
    Ok(())
}

/// Deletes what an old job has recorded of a rehearsal. Returns whether the job may go too: the last of each
/// project and of the site stays, as the evidence.
pub async fn forget(tx: &Txn, job: &Job) -> Result<bool> {
    let Some(task) = RehearsalTask::of(job) else { return Ok(true) };
    let latest = tx.get::<Latest>(Latest::key(task.scope.project.as_ref())).await?;
    if latest.is_some_and(|Latest(id)| id == job.id) {
        return Ok(false);
    }
    let parts = tx.list::<Part>(&format!("{}/", job.id)).await?;
    parts.iter().for_each(|(key, _)| tx.delete::<Part>(key));
    Ok(true)
}

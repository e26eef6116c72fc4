//! `job ls`, `job show`, `job wait` and `job cancel`, and the queue's limits.

mod shares;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use site::Hold;

use super::health::{describe_silence, partner};
use crate::board::Jobs;
use crate::handover::{Arrival, Departure};
use crate::plan::record::PlanTask;
use crate::records::{
    Incoming, Job, LIMITS_KEY, Outcome, Outgoing, Placed, Progress, Reached, Remnant, Run, Step,
    Task, is_scheduled, no_such_job,
};
use crate::transfer::{self, incoming};
use crate::{Description, Error, Flocks, JobList, JobState, JobView, Limits, Result, Until, When};

/// How long `job cancel` waits for guests that it has to start again.
const CANCEL_WAIT: Duration = Duration::from_secs(180);
/// How long it waits at a destination for the source's word.
const WORD_WAIT: Duration = Duration::from_secs(5);
const ARRIVED: &str = "it has all arrived, and only its source can say how it ends; if that site is gone \
    for good, `site unpair --force` ends the job";
/// For a promotion's job, `cancelled` would say that the promotion was taken back.
const GIVEN_UP: &str = "the job was given up before every site had been told, but the promotion \
    stands: the flock's earlier home is still fenced when it next copies or moves the flock here";

impl Flocks {
    /// Transfers, promotions, and any other job that has not ended. With no `project`, everyone's.
    #[rpc::boxed]
    pub async fn jobs(&self, project: Option<&Name>) -> Result<JobList> {
        Ok(JobList { jobs: self.jobs_since(project, Timestamp::MIN).await?.collect() })
    }

    /// Those of [`Self::jobs`] that were not created before `since`, by that time and then by id.
    #[rpc::boxed]
    pub async fn jobs_since(
        &self,
        project: Option<&Name>,
        since: Timestamp,
    ) -> Result<impl Iterator<Item = JobView>> {
        let jobs = self.board.jobs().await?;
        let listed = jobs
            .all
            .values()
            .filter(|job| job.created >= since && belongs(job, project) && is_listed(job));
        let listed = Vec::from_iter(listed.cloned());
        self.views(jobs, listed).await
    }

    /// Those of [`Self::jobs`] that have work left or have failed.
    #[rpc::boxed]
    pub async fn jobs_of_note(&self) -> Result<Vec<JobView>> {
        let jobs = self.board.jobs().await?;
        let failed = jobs.all.values().filter(|job| {
            matches!(job.outcome, Some(Outcome::Failed(_))) && !jobs.runs.contains_key(&job.id)
        });
        let listed =
            Vec::from_iter(jobs.running().chain(failed).filter(|job| is_listed(job)).cloned());
        Ok(self.views(jobs, listed).await?.collect())
    }

    /// Oldest first. A plan that is under way has the state and figures that [`Self::job`] gives it.
    async fn views(
        &self,
        jobs: Jobs,
        mut listed: Vec<Arc<Job>>,
    ) -> Result<impl Iterator<Item = JobView>> {
        listed.sort_by_key(|job| job.created);
        let mut plans = HashMap::new();
        for job in &listed {
            if let Some(task) = PlanTask::of(job)
                && is_open_plan(job)
                && jobs.progress(job).waiting.is_none()
            {
                let mut view = self.view_among(&jobs, job);
                Box::pin(self.add_report(&mut view, job, task)).await?;
                plans.insert(job.id.clone(), JobView { plan: None, flocks: None, ..view });
            }
        }
        let view = move |job: Arc<Job>| {
            plans.remove(&job.id).unwrap_or_else(|| self.view_among(&jobs, &job))
        };
        Ok(listed.into_iter().map(view))
    }

    pub(crate) fn view_among(&self, jobs: &Jobs, job: &Job) -> JobView {
        self.view(job, jobs.progress(job), jobs.runs.get(&job.id).map(|run| &**run))
    }

    #[rpc::boxed]
    pub async fn job(&self, project: Option<&Name>, id: &str) -> Result<JobView> {
        let read = |tx| async move {
            let (job, progress, run, placed) =
                tokio::join!(load(&tx, project, id), tx.get(id), tx.get(id), tx.get::<Placed>(id));
            let job = job?;
            let view = self.view(&job, progress?.unwrap_or_default(), run?.as_ref());
            Ok((job, JobView { vms: placed?.map(|placed| placed.0).unwrap_or_default(), ..view }))
        };
        let (job, mut view) = self.transact(read).await?;
        if let Some(task) = PlanTask::of(&job) {
            Box::pin(self.add_report(&mut view, &job, task)).await?;
        }
        Ok(view)
    }

    /// Returns the job as soon as it reaches `until`, or as it is after `timeout`.
    #[rpc::boxed]
    pub async fn job_wait(
        &self,
        project: Option<&Name>,
        id: &str,
        until: Until,
        timeout: Duration,
    ) -> Result<JobView> {
        let has_reached = |job: &Job| match until {
            Until::Offered => summarise(&job.task).offered,
            Until::Launched => summarise(&job.task).launched,
            Until::Ended => false,
        };
        let is_over = |job: Option<&Job>| {
            job.is_none_or(|job| {
                !belongs(job, project) || job.outcome.is_some() || has_reached(job)
            })
        };
        if let Ok(waited) =
            tokio::time::timeout(timeout, self.catalog().wait::<Job>(id, is_over)).await
        {
            waited?;
        }
        self.job(project, id).await
    }

    /// Ends a job early. A move that has not handed the flock over leaves it running at its source.
    #[rpc::boxed]
    pub async fn job_cancel(&self, project: Option<&Name>, id: &str) -> Result<JobView> {
        let cancel = |tx: Txn| async move {
            let mut job = load(&tx, project, id).await?;
            let refusal = match (&job.outcome, &job.task) {
                (Some(Outcome::Cancelled), _) | (Some(Outcome::Failed(_)), Task::Announce(_)) => {
                    return Ok(None);
                }
                (Some(_), _) => "it has already ended",
                (None, Task::Send(_)) => return Ok(Some(job)),
                (None, Task::Follow(task)) => {
                    if super::follow::end(&tx, &job, task, Outcome::Cancelled).await? {
                        return Ok(None);
                    }
                    "its flock has been imported, and is being launched"
                }
                (None, Task::Plan(_)) => {
                    crate::plan::end_early(&tx, job, Outcome::Cancelled).await?;
                    return Ok(None);
                }
                (None, Task::Rehearse(_)) => {
                    crate::rehearsal::end_early(&tx, job, Outcome::Cancelled).await?;
                    return Ok(None);
                }
                (None, Task::Receive(_)) => match job.narrow::<Incoming>().and_then(|it| it.part())
                {
                    Some(Outcome::Done) => ARRIVED,
                    None if !incoming::abandon(&tx, id, Outcome::Cancelled).await? => {
                        incoming::IN_USE
                    }
                    _ => return Ok(Some(job)),
                },
                (None, Task::Announce(_)) if has_ended_here(&tx, &job, &self.name).await? => {
                    job.finish(&tx, None, Outcome::Failed(Error::Conflict(GIVEN_UP.into())));
                    return Ok(None);
                }
                (None, Task::Fence | Task::Announce(_) | Task::Confirm) => {
                    "it keeps the flock from having two writers"
                }
                (None, Task::Snapshot { .. }) if job.snapshot.is_some() => {
                    "its cut has been made; `rm` the snapshot if it is not wanted"
                }
                (None, _) if job.locked => "it is under way; wait for it, or use `stop --force`",
                (None, _) => {
                    job.finish(&tx, None, Outcome::Cancelled);
                    return Ok(None);
                }
            };
            Err(cannot_cancel(id, refusal))
        };
        let patience = match self.transact(cancel).await?.map(|job| job.narrow()) {
            Some(Some(sent)) => transfer::cancel(self, &sent).await.map(|()| CANCEL_WAIT)?,
            _ => WORD_WAIT,
        };
        let view = self.job_wait(project, id, Until::Ended, patience).await?;
        match view.state {
            JobState::Done => Err(cannot_cancel(id, "it has already ended")),
            _ => Ok(view),
        }
    }

    /// What an incoming job is bringing and the hold that it arrives under.
    pub async fn job_images(
        &self,
        project: Option<&Name>,
        id: &str,
    ) -> Result<(Description, Hold)> {
        self.transact(|tx| async move {
            let job = load(&tx, project, id).await?;
            let transfer = job.narrow::<Incoming>().and_then(|job| job.task.transfer);
            let transfer = transfer
                .ok_or_else(|| Error::Conflict(format!("job {id} is bringing nothing here")))?;
            Ok((job.cargo(&tx).await?.description, transfer.hold))
        })
        .await
    }

    #[rpc::boxed]
    pub async fn limits(&self) -> Result<Limits> {
        Ok(self.catalog().get(LIMITS_KEY).await?.unwrap_or_default())
    }

    /// Takes effect on queued jobs at once. A limit of zero holds its queue.
    #[rpc::boxed]
    pub async fn set_limits(&self, moves: Option<u32>, copies: Option<u32>) -> Result<()> {
        self.transact(|tx| async move {
            let old = tx.get::<Limits>(LIMITS_KEY).await?.unwrap_or_default();
            let (moves, copies) = (moves.unwrap_or(old.moves), copies.unwrap_or(old.copies));
            tx.put(LIMITS_KEY, &Limits { moves, copies });
            Ok(())
        })
        .await
    }

    fn view(&self, job: &Job, mut progress: Progress, run: Option<&Run>) -> JobView {
        // A job that only waits has no failure of its own to show.
        let cut_off = partner(job).filter(|site| self.link.is_cut(site));
        progress.stalled = progress.stalled.or(cut_off.map(describe_silence));
        let following = match (&job.task, &job.outcome) {
            (Task::Follow(task), None) => Some(task.view(&progress)),
            _ => None,
        };
        following.iter().for_each(|it| progress.bytes_remaining = Some(it.behind_bytes));
        let Summary { kind, step, offered, launched, whole } = summarise(&job.task);
        let has_begun = !matches!(&job.task, Task::Send(outgoing) if outgoing.round == 0);
        // Data goes on crossing for a move whose VMs did not start, though that has failed.
        let is_crossing = match &job.task {
            Task::Send(outgoing) => outgoing.step == Step::Following,
            Task::Receive(incoming) => incoming.transfer.is_some(),
            _ => false,
        };
        let is_depended_on = is_crossing && progress.is_depended_on;
        let stalled = progress.stalled.is_some() && (job.outcome.is_none() || is_depended_on);
        let part = job.narrow::<Incoming>().and_then(|job| Some((job.part()?, job.task.from)));
        let (state, step, error) = match (&job.outcome, progress.stalled, progress.waiting) {
            (Some(Outcome::Done), ..) => (JobState::Done, "done".into(), None),
            (Some(Outcome::Cancelled), ..) => (JobState::Cancelled, "cancelled".into(), None),
            (Some(Outcome::Failed(error)), ..) => {
                (JobState::Failed, "failed".into(), Some(error.to_string()))
            }
            (Some(Outcome::Unknown(why)), ..) => {
                (JobState::Unknown, "ended".into(), Some(why.to_string()))
            }
            (None, stall, _) if let Some((part, source)) = &part => {
                (JobState::Unknown, step.into(), Some(describe_part(part, source, stall)))
            }
            (None, Some(cause), _) => (JobState::Stalled, step.into(), Some(cause)),
            (None, None, Some(obstacle)) => {
                (JobState::Queued, format!("waiting for {obstacle}"), None)
            }
            (None, None, None) => {
                (if has_begun { JobState::Running } else { JobState::Queued }, step.into(), None)
            }
        };
        let code = match &job.outcome {
            Some(Outcome::Failed(error)) => Some(match error {
                Error::Invalid(_) => "invalid",
                Error::NotFound(_) => "not_found",
                Error::Conflict(_) => "conflict",
                Error::Full(_) => "full",
                // Sending it again under the same id would only find this job.
                _ => "failed",
            }),
            _ => None,
        };
        let (from, to) = match &job.task {
            Task::Send(outgoing) => (&self.name, Some(&outgoing.to)),
            Task::Receive(incoming) => (&incoming.from, Some(&self.name)),
            Task::Plan(plan) => (&plan.from, plan.to.as_ref()),
            Task::Rehearse(rehearsal) => (&rehearsal.from, Some(&self.name)),
            _ => (&self.name, None),
        };
        let whole = whole || state == JobState::Done;
        let memory_bytes = match &job.task {
            Task::Send(Outgoing { moving: Some(moving), .. }) => {
                moving.live.as_ref().map(|live| live.memory_bytes)
            }
            Task::Receive(incoming) => incoming.memory_bytes,
            _ => None,
        };
        JobView {
            job: job.id.clone(),
            kind: kind.into(),
            project: job.flock.project.to_string(),
            flock: job.flock.to_string(),
            snapshot: job.snapshot.as_ref().map(Name::to_string),
            from: from.to_string(),
            to: to.map(Name::to_string),
            host: match &job.task {
                Task::Evacuate(evacuation) => Some(evacuation.host.to_string()),
                _ => None,
            },
            lost_memory: matches!(job.outcome, Some(Outcome::Failed(Error::MemoryLost(_)))),
            state,
            step,
            runner: run.map(|run| run.runner.to_string()),
            error,
            code: code.map(Into::into),
            offered,
            launched,
            vms: Vec::new(),
            depends_on_source: !whole && (is_depended_on || (launched && is_crossing)),
            stalled,
            given_up: job.outcome.is_none() && part.is_some_and(|(part, _)| part != Outcome::Done),
            logical_bytes: job.logical_bytes,
            link_bytes: Some(progress.stats.link_bytes),
            bytes_remaining: Some(if whole {
                0
            } else {
                progress.bytes_remaining.unwrap_or(job.logical_bytes)
            }),
            chunks_sent: Some(progress.stats.chunks_sent),
            chunks_sent_again: Some(progress.stats.chunks_sent_again),
            boot_set_here: whole || progress.boot_set_here,
            downtime_s: job.downtime_s,
            pause_ms: memory_bytes.and(job.downtime_s).map(|seconds| (seconds * 1e3).ceil() as u64),
            memory_bytes,
            created: job.created,
            ended: job.ended,
            plan: None,
            flocks: None,
            following,
        }
    }
}

/// Whether a promoted flock was deleted while this site was its home. Its earlier home, if that
/// still runs it, is then its only writer.
async fn has_ended_here(tx: &Txn, job: &Job, me: &Name) -> Result<bool> {
    let (flock, last) = tokio::join!(job.find_flock(tx), tx.get::<Remnant>(&job.lineage));
    Ok(flock?.is_none() && last?.is_some_and(|Remnant(term)| term.home == *me))
}

/// What a destination knows of a job whose source has yet to speak.
fn describe_part(part: &Outcome, source: &Name, stall: Option<String>) -> String {
    let here = match part {
        Outcome::Done => "all has arrived".into(),
        Outcome::Cancelled | Outcome::Unknown(_) => "the destination has given the job up".into(),
        Outcome::Failed(error) => format!("the destination has given the job up ({error})"),
    };
    let stall = stall.map_or(String::new(), |cause| {
        format!(": {cause}. If it is gone for good, `site unpair --force` ends the job")
    });
    format!("{here}, and site {source} has yet to say how it ends{stall}")
}

struct Summary {
    kind: &'static str,
    step: &'static str,
    offered: bool,
    launched: bool,
    /// The destination has all of a flock that it has taken.
    whole: bool,
}

fn summarise(task: &Task) -> Summary {
    let local = |kind, step| Summary { kind, step, offered: false, launched: false, whole: false };
    match task {
        Task::Snapshot { .. } => local("snapshot", "cutting the disks"),
        Task::Launch { .. } => local("launch", "starting the VMs"),
        Task::Stop(_) | Task::StopVms(..) => local("stop", "stopping the VMs"),
        Task::Evacuate(_) => local("drain", "moving guests to other hosts"),
        Task::Follow(task) => local("import", task.phase.describe()),
        // No other site has to hear of it.
        Task::Plan(plan) => {
            let step = match plan.ending {
                Some(_) => "winding up what it has begun",
                None => "working through its flocks",
            };
            Summary { offered: true, ..local(plan.purpose.word(), step) }
        }
        Task::Rehearse(rehearsal) => {
            let step = match (&rehearsal.ending, rehearsal.reported) {
                (Some(_), _) => "deleting its clones",
                (None, Some(_)) => "keeping its clones",
                (None, None) => "working through its flocks",
            };
            Summary { offered: true, ..local(crate::rehearsal::WORD, step) }
        }
        Task::Fence => {
            local("fence", "saving the writes made since the flock was promoted elsewhere")
        }
        Task::Announce(_) => local("promote", "fencing the flock's earlier home"),
        Task::Confirm => {
            local("confirm", "asking the paired sites whether the flock still lives here")
        }
        Task::Spare => local(
            "confirm",
            "keeping all data until the site of this name has fetched what it needs; cancel this if \
             that site is lost",
        ),
        Task::Send(outgoing) => {
            let moving = outgoing.moving.as_ref();
            let launched = moving.is_some_and(|moving| moving.launched);
            let step = match (outgoing.step, moving.map(|moving| (&moving.departure, moving.when)))
            {
                (Step::Begin, _) => "preparing",
                (Step::Sending, _) if moving.is_some_and(|moving| moving.within.is_some()) => {
                    "copying"
                }
                (Step::Sending, Some((_, When::Ready))) => "sending the boot set",
                (Step::Copying, _) => "sending the guests' memory",
                (Step::Stopping, _) => "stopping the VMs",
                (Step::Finishing, _) => "sending the last changes",
                (Step::Restarting, _) => "starting the VMs again at the source",
                _ if launched => "running at the destination while the rest streams in",
                (_, Some((Departure::Given(_), _))) => "handing over",
                (_, Some((Departure::Taken, _))) => "starting the VMs at the destination",
                _ => "copying",
            };
            let whole = moving.is_some_and(|moving| moving.whole);
            let kind = if moving.is_some() { "move" } else { "copy" };
            Summary { kind, step, offered: outgoing.round_heard > 0, launched, whole }
        }
        Task::Receive(incoming) => {
            let launched = incoming.counts_as_launched();
            let taken = incoming.arrival == Some(Arrival::Taken);
            let step = match (taken, &incoming.target) {
                (false, _) if incoming.stopped.is_some() => "giving the flock back to its source",
                _ if incoming.part.is_some() || incoming.transfer.is_none() => {
                    "asking the source how the job ends"
                }
                _ if launched => "running here while the rest streams in",
                (true, _) => "starting the VMs",
                (false, None) if incoming.memory_bytes.is_some() => "receiving the guests' memory",
                (false, None) => "receiving the boot set",
                (false, Some(_)) => "copying",
            };
            let kind = if incoming.arrival.is_some() { "move" } else { "copy" };
            Summary {
                kind,
                step,
                offered: true,
                launched,
                whole: taken && incoming.reached == Reached::Committed,
            }
        }
    }
}

pub fn cannot_cancel(id: &str, reason: &str) -> Error {
    Error::Conflict(format!("job {id} cannot be cancelled: {reason}"))
}

fn is_open_plan(job: &Job) -> bool {
    PlanTask::of(job).is_some() && job.outcome.is_none()
}

fn is_listed(job: &Job) -> bool {
    let is_routine = matches!(
        job.task,
        Task::Snapshot { .. } | Task::Launch { .. } | Task::Stop(_) | Task::StopVms(..)
    );
    // Nobody waits for a schedule's job, so nothing else would tell of its failure.
    match job.outcome {
        Some(Outcome::Failed(_)) if is_scheduled(&job.id) => true,
        _ => job.outcome.is_none() || !is_routine,
    }
}

pub fn belongs(job: &Job, project: Option<&Name>) -> bool {
    // A plan for the whole site is no project's.
    let own = match &job.task {
        Task::Plan(plan) => plan.scope.project.as_ref(),
        Task::Rehearse(rehearsal) => rehearsal.scope.project.as_ref(),
        _ => Some(&job.flock.project),
    };
    project.is_none() || project == own
}

async fn load(tx: &Txn, project: Option<&Name>, id: &str) -> Result<Job> {
    Job::find(tx, id).await?.filter(|job| belongs(job, project)).ok_or_else(|| no_such_job(id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, flock, name};

    #[tokio::test]
    async fn a_promotion_can_be_given_up_once_its_flock_has_ended_here() {
        let flocks = &West::start().await.flocks;
        let mut shop = flock("shop");
        shop.standing.promote(&name("west"));
        let term = shop.standing.term.clone();
        let job = Job::new(&name("west"), &shop, Task::Announce(term.clone()));
        let catalog = flocks.catalog();
        catalog.put(&job.id, &job).await.unwrap();
        catalog.put(&shop.lineage, &Remnant(term.clone())).await.unwrap();
        catalog.put(&shop.key.path(), &shop).await.unwrap();
        flocks.job_cancel(None, &job.id).await.unwrap_err();

        catalog.delete::<crate::records::Flock>(&shop.key.path()).await.unwrap();
        let moved_on = crate::handover::Term { moves: 1, home: name("north"), ..term.clone() };
        catalog.put(&shop.lineage, &Remnant(moved_on)).await.unwrap();
        flocks.job_cancel(None, &job.id).await.unwrap_err();

        catalog.put(&shop.lineage, &Remnant(term)).await.unwrap();
        for _repeat in 0..2 {
            let ended = flocks.job_cancel(None, &job.id).await.unwrap();
            assert_eq!((ended.state, ended.error.as_deref()), (JobState::Failed, Some(GIVEN_UP)));
        }
    }

    #[tokio::test]
    async fn a_failed_snapshot_is_listed_only_if_a_schedule_took_it() {
        let flocks = &West::start().await.flocks;
        let task = Task::Snapshot { name: None, rescue: None };
        let new = || Job::new(&name("west"), &flock("shop"), task.clone());
        let failed = Outcome::Failed(Error::Failed("why".into()));
        let jobs =
            [(new().scheduled(), &failed), (new().scheduled(), &Outcome::Done), (new(), &failed)];
        for (job, outcome) in &jobs {
            let job = Job { outcome: Some((*outcome).clone()), ..job.clone() };
            flocks.catalog().put(&job.id, &job).await.unwrap();
        }
        let listed = flocks.jobs(None).await.unwrap().jobs;
        assert_eq!(Vec::from_iter(listed.iter().map(|job| &job.job)), [&jobs[0].0.id]);
    }
}

//! `site evacuate` and `site failback`.

use catalog::Txn;
use format::Name;

use super::record::{Action, Closure, Item, PlanTask, Purpose, Scope};
use super::{Draft, SiteMoveRequest};
use crate::handover::Departure;
use crate::homes::probe;
use crate::records::{Flock, Job, Key, Outcome, Schedule, Step, Task};
use crate::runner::Runner;
use crate::{Error, Flocks, MoveRequest, Result, transfer};

impl Flocks {
    pub(super) async fn draft_moves(
        &self,
        purpose: Purpose,
        project: Option<&Name>,
        request: &SiteMoveRequest,
    ) -> Result<Draft> {
        let SiteMoveRequest { when, live, max_pause_s, force, timeout_s, by, .. } = *request;
        let to = &Name::new(&request.to)?;
        let options =
            MoveRequest { when, live, max_pause_s, force, timeout_s, ..Default::default() };
        let each = MoveRequest { to: to.to_string(), keep_stopped: true, detach: true, ..options };
        transfer::plan(&MoveRequest { force: force && !live, ..each.clone() })?;
        self.transact(|tx| async move { self.require_destination(&tx, to).await }).await?;

        let scope = Scope { project: project.cloned(), pattern: request.pattern.clone() };
        let task = PlanTask::new(purpose, &self.name, Some(to.clone()), scope);
        let task = PlanTask { by, each: Some(each), ..task };
        let answers = async { request.detach || probe::answers(self, to).await };
        let (items, answers) = tokio::join!(residents(self, &task), answers);
        let silence = Error::Unreachable(format!(
            "site {to} does not answer; check the link and its link nodes, or add --detach to wait for it"
        ));
        let items = items?;
        let fits_none = items.is_empty() && flocks_in(self, &task.scope).await?.is_empty();
        let refusal = task.scope.misfit().filter(|_| fits_none).or((!answers).then_some(silence));
        Ok(Draft { task, items, refusal })
    }
}

/// This site's flocks and copies within `scope`, each with its schedule.
pub async fn flocks_in(flocks: &Flocks, scope: &Scope) -> Result<Vec<(Flock, Option<Schedule>)>> {
    let prefix = scope.project.as_ref().map(|project| format!("{project}/")).unwrap_or_default();
    let (all, schedules) =
        tokio::try_join!(flocks.catalog().list::<Flock>(&prefix), flocks.board.schedules.now())?;
    let covered = all.into_iter().filter(|(_, flock)| scope.covers(&flock.key));
    Ok(covered
        .map(|(path, flock)| (flock, schedules.get(&path).map(|it| (**it).clone())))
        .collect())
}

/// An item for each flock that the plan should take away, or may have to once a move is settled.
pub(super) async fn residents(flocks: &Flocks, task: &PlanTask) -> Result<Vec<Item>> {
    let Some(each) = &task.each else { return Ok(Vec::new()) };
    let mut found = flocks_in(flocks, &task.scope).await?;
    // Afterwards, so that a flock which has left has its move among them, unless that is over.
    let jobs = flocks.board.jobs().await?;
    let leaving = jobs.running().filter(|job| job.outcome.is_none() && is_needed(job, false));
    let leaving = std::collections::BTreeSet::from_iter(leaving.map(|job| &job.lineage));
    found.retain(|(flock, _)| {
        let is_here = flock.standing.live || flock.moving.is_some();
        let is_meant = task.purpose == Purpose::Evacuate
            || task.to.iter().any(|to| flock.displaced_from.includes(to));
        let has_gone_there = task.to.as_ref() == Some(&flock.standing.term.home);
        let is_unfinished = leaving.contains(&flock.lineage)
            || flock.unfinished_move().is_some_and(|it| it.is_sites);
        (is_here && is_meant) || (has_gone_there && is_unfinished)
    });
    let item = |(place, (flock, _)): (usize, &(Flock, Option<Schedule>))| Item {
        place,
        ..Item::new(flock, Action::Move(each.clone()))
    };
    Ok(found.iter().enumerate().map(item).collect())
}

/// Whether guests elsewhere read, or may come to read, what the job has yet to send.
fn is_needed(job: &Job, is_depended_on: bool) -> bool {
    let Task::Send(task) = &job.task else { return false };
    let is_move = task.moving.as_ref().is_some_and(|moving| moving.departure != Departure::Kept);
    task.step != Step::Parting && job.outcome != Some(Outcome::Done) && (is_move || is_depended_on)
}

/// Waits until no flock or clone elsewhere needs data of these flocks from this site.
pub(super) async fn drained(runner: &Runner, scope: &Scope) -> Result<()> {
    loop {
        let jobs = runner.flocks.board.jobs().await?;
        let is_awaited = |job: &Job| {
            scope.covers(&job.flock) && is_needed(job, jobs.progress(job).is_depended_on)
        };
        let Some(job) = jobs.running().find(|job| is_awaited(job)) else { return Ok(()) };
        let is_depended_on = jobs.progress(job).is_depended_on;
        let is_over = |job: Option<&Job>| job.is_none_or(|job| !is_needed(job, is_depended_on));
        let sent = runner.flocks.catalog().wait(&job.id, is_over);
        runner.wait_for(format!("the rest of job {}", job.id), sent).await?;
    }
}

/// Why no move may bring the flock to site `me`.
pub async fn closure(tx: &Txn, me: &Name, flock: &Key) -> Result<Option<Error>> {
    let closures = tx.list::<Closure>("").await?;
    Ok(closures.iter().find(|(_, Closure(scope))| scope.covers(flock)).map(|(job, _)| {
        Error::Conflict(format!(
            "site {me} is being evacuated, and takes copies but no moves; wait for job {job}, or cancel it"
        ))
    }))
}

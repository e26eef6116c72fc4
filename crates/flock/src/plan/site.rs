//! `site evacuate` and `site failback`.

use std::sync::Arc;

use catalog::Txn;
use format::Name;

use super::record::{Action, Closure, End, Item, PlanTask, Purpose, Scope};
use super::{Draft, SiteMoveRequest};
use crate::handover::Departure;
use crate::homes::{homeless, probe};
use crate::records::{Flock, Job, Key, Outcome, Step, Task};
use crate::runner::Runner;
use crate::{Error, Flocks, MoveRequest, Priority, Result, transfer};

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
        let mut items = items?;
        if purpose == Purpose::Failback && answers {
            add_homeless(self, &task, &mut items).await?;
        }
        let fits_none = items.is_empty() && flocks_in(self, &task.scope).await?.is_empty();
        let misfit = task.scope.misfit(&format!("of site {}", self.name)).filter(|_| fits_none);
        let refusal = misfit.or((!answers).then_some(silence));
        Ok(Draft { task, items, refusal })
    }
}

/// This site's flocks and copies within `scope`.
pub async fn flocks_in(flocks: &Flocks, scope: &Scope) -> Result<Vec<Arc<Flock>>> {
    let all = flocks.catalog().table::<Flock>().await?;
    Ok(all.values().filter(|flock| scope.covers(&flock.key)).cloned().collect())
}

/// An item for each flock that the plan should take away, or may have to once a move is settled. A failback
/// also has one, which has ended, for each that someone might expect it to take.
pub(super) async fn residents(flocks: &Flocks, task: &PlanTask) -> Result<Vec<Item>> {
    let (Some(each), Some(to)) = (&task.each, &task.to) else { return Ok(Vec::new()) };
    let found = flocks_in(flocks, &task.scope).await?;
    // Afterwards, so that a flock which has left has its move among them, unless that is over.
    let jobs = flocks.board.jobs().await?;
    let leaving = jobs.running().filter(|job| job.outcome.is_none() && is_needed(job, false));
    let leaving = std::collections::BTreeSet::from_iter(leaving.map(|job| &job.lineage));
    let (is_failback, mut items) = (task.purpose == Purpose::Failback, Vec::new());
    for flock in &found {
        let (home, is_displaced) = (&flock.standing.term.home, flock.displaced_from.includes(to));
        let is_here = flock.standing.live || flock.moving.is_some();
        let is_unfinished = leaving.contains(&flock.lineage)
            || flock.unfinished_move().is_some_and(|it| it.is_sites);
        let left_out = match () {
            () if is_here && (is_displaced || !is_failback) => None,
            () if home == to && is_unfinished => None,
            () if flock.standing.live => Some(format!(
                "no evacuation or failover took it from site {to}; `move` it if it belongs there"
            )),
            () if is_failback && !is_here && home != to && flock.displacement().includes(to) => {
                Some(format!("it lives at site {home}; run `site failback {home} {to}`"))
            }
            () => continue,
        };
        let (place, end) = (items.len(), left_out.map(End::LeftOut));
        items.push(Item { place, end, ..Item::new(flock, Action::Move(each.clone())) });
    }
    Ok(items)
}

/// Adds a failed item for each flock that came here from the plan's destination, and that a restore has left with no home.
async fn add_homeless(flocks: &Flocks, task: &PlanTask, items: &mut Vec<Item>) -> Result<()> {
    let (Some(each), Some(to)) = (&task.each, &task.to) else { return Ok(()) };
    for (key, lineage) in homeless::known_to(flocks, to).await? {
        if task.scope.covers(&key) && items.iter().all(|item| item.flock != key) {
            let end = Some(End::failed(Error::Conflict(format!(
                "it has no home, since site {} was restored to before it came; `promote {to}:{key} \
                 --project {}` takes its newest copy there",
                flocks.name, key.project
            ))));
            let item = Item::named(key, lineage, Priority::Normal, Action::Move(each.clone()));
            items.push(Item { place: items.len(), end, ..item });
        }
    }
    Ok(())
}

/// Whether what a later look has found replaces an item of the same path that has ended.
pub(super) fn supersedes(new: &Item, old: &Item) -> bool {
    new.end.is_none() && (old.end.as_ref().is_some_and(End::is_good) || old.lineage != new.lineage)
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

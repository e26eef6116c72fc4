//! `site failover`.

use std::sync::Arc;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use model::failover::Need;

use super::record::{Action, End, Figures, Item, PlanTask, Purpose, Scope};
use super::turn::{ATTEMPTS_MAX, Turn, may_pass};
use super::{Draft, FailoverRequest, ready, site};
use crate::homes::comeback;
use crate::homes::fail_over::{self, Attempt, Decision, Permit};
use crate::homes::vigil::{self, Vigil};
use crate::protect::candidates::Candidate;
use crate::protect::disowned;
use crate::records::{Flock, Job, Outcome, Outgoing, Schedule};
use crate::{Error, Flocks, Result, transfer};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Flocks {
    /// Every flock whose home is the lost site, of one `project` or of all. It needs no answer from there.
    pub(super) async fn draft_failover(
        &self,
        project: Option<&Name>,
        request: &FailoverRequest,
    ) -> Result<Draft> {
        let (from, asked) = (&Name::new(&request.from)?, Some(Timestamp::now()));
        if *from == self.name {
            return Err(Error::Invalid(format!("this is site {from}; name the one that is lost")));
        }
        let scope = Scope { project: project.cloned(), pattern: request.pattern.clone() };
        let FailoverRequest { force, even_if_up, before, .. } = *request;
        let returns = vigil::returns(self, from).await?;
        comeback::give_partners_time(self).await?;
        let mut found = disowned::checked(self, from, &scope).await?;
        if found.all.is_empty() {
            self.transact(|tx| async move { self.require_destination(&tx, from).await }).await?;
        }
        // A repeat finds nothing left to do with the flocks that have come.
        let has_come = |it: &Arc<Flock>| it.displacement().includes(from);
        let fits =
            !found.all.is_empty() || site::flocks_in(self, &scope).await?.iter().any(has_come);
        let mut refusal = match force {
            true => scope.misfit(&format!("of site {from}")).filter(|_| !fits),
            false => Some(Error::Invalid(format!(
                "a failover gives up the work since each flock's last copy; add --force if site {from} is lost"
            ))),
        };
        let takes = |it: &Candidate| matches!(it.need, Need::Promotion | Need::CallOff(_));
        let has_no_record = found.all.iter().all(|it| it.flock.is_none());
        if refusal.is_none() && !even_if_up && (has_no_record || found.all.iter().any(takes)) {
            refusal = Vigil::over(self, from, returns).await?.first_objection().await?;
            found = disowned::checked(self, from, &scope).await?;
        }
        let task = PlanTask::new(Purpose::Failover, from, Some(self.name.clone()), scope);
        let (returns, is_unlisted) = (Some(returns), found.is_unlisted);
        let task = PlanTask { even_if_up, before, returns, asked, is_unlisted, ..task };
        let mut items = items(&found.all);
        // The turn of a flock that can be taken comes first, and the last look reports its namesake.
        items.sort_by_cached_key(|item| (item.flock.path(), weight(item)));
        items.dedup_by(|next, first| next.flock == first.flock);
        Ok(Draft { task, items, refusal })
    }
}

fn items(candidates: &[Candidate]) -> Vec<Item> {
    let item = |(place, it): (usize, &Candidate)| {
        let item = match &it.flock {
            Some(flock) => Item::new(flock, Action::TakeOver),
            None => Item::named(it.key.clone(), it.lineage.clone(), it.priority, Action::TakeOver),
        };
        let end = if let Need::Nothing(end) = &it.need { Some(end.clone()) } else { None };
        let vms = it.flock.as_ref().and_then(|it| Some(it.snapshots.last()?.vm_count as u32));
        Item { place, end, figures: Figures { age_s: it.age_s, vms, ..item.figures }, ..item }
    };
    candidates.iter().enumerate().map(item).collect()
}

/// A plan has one item for each path. Of two flocks with one name, it is the one for which this is less.
fn weight(item: &Item) -> (bool, bool) {
    (item.end.is_some(), item.end.as_ref().is_some_and(End::is_good))
}

/// What a failover that began now would still have to take or to report as failed.
pub(super) async fn look_again(flocks: &Flocks, task: &PlanTask) -> Result<Vec<Item>> {
    let mut items = items(&disowned::checked(flocks, &task.from, &task.scope).await?.all);
    items.retain(|item| !item.end.as_ref().is_some_and(End::is_good));
    Ok(items)
}

/// Whether what a later look has found replaces an item of the same path that has ended. A flock is promoted
/// once at most, so one that someone moves back meanwhile is left alone.
pub(super) fn supersedes(new: &Item, old: &Item) -> bool {
    match &old.end {
        Some(end) if old.lineage != new.lineage => end.is_good(),
        end => matches!(end, Some(End::Skipped(_))) && old.attempts == 0,
    }
}

/// What outages and lost work are counted from.
fn asked(turn: &Turn) -> Timestamp {
    turn.plan.task.asked.unwrap_or(turn.plan.job.created)
}

pub async fn run(turn: &Turn) -> Result<End> {
    loop {
        let Item { job, attempts, .. } = turn.item();
        match job {
            None if attempts > 0 => return Ok(End::DONE),
            None => {}
            Some(id) => {
                let job = turn.follow(&id, |_| false).await?;
                let outcome = job.outcome.expect("it was followed to its end");
                let up = job.ended.filter(|_| outcome == Outcome::Done);
                let downtime = up.map(|up| up.duration_since(asked(turn)).as_secs_f64().max(0.));
                turn.note(|item| item.figures.downtime_s = downtime);
                if up.is_some() && turn.plan.task.ending.is_none() {
                    Box::pin(await_readiness(turn)).await?;
                }
                if turn.plan.task.ending.is_some()
                    || attempts >= ATTEMPTS_MAX
                    || !may_pass(&outcome)
                {
                    return Ok(End::Over(outcome));
                }
                tokio::time::sleep(RETRY_PAUSE * attempts).await;
            }
        }
        let read =
            |tx, item: Item| async move { Ok((item.clone(), look(turn, &tx, &item).await?.0)) };
        let begun = match turn.update(read).await? {
            Need::Nothing(end) => return Ok(end),
            Need::CallOff(job) => match Box::pin(call_off(turn, &job)).await? {
                Some(end) => return Ok(end),
                None => continue,
            },
            need => Box::pin(begin(turn, &need)).await,
        };
        if let Err(error) = begun {
            return if let Need::Nothing(end) = turn.update(read).await? {
                Ok(end)
            } else {
                Err(error)
            };
        }
    }
}

async fn await_readiness(turn: &Turn) -> Result<()> {
    let Some(flock) = turn.flock().await? else { return Ok(()) };
    let Some(patience) = ready::patience(&flock) else { return Ok(()) };
    turn.up();
    let so_far_s = Timestamp::now().duration_since(asked(turn)).as_secs_f64().max(0.);
    let waited = ready::wait(turn.flocks(), &flock.key, None, patience).await;
    if !waited.is_zero() {
        turn.note(|item| item.figures.downtime_s = Some(so_far_s + waited.as_secs_f64()));
    }
    Ok(())
}

/// Keeps a flock here that the move `id` would hand to the lost site. `None` if it has done so after all.
async fn call_off(turn: &Turn, id: &str) -> Result<Option<End>> {
    let (flocks, lost) = (turn.flocks(), &turn.plan.task.from);
    let cause = || Error::Conflict(format!("site {lost} was failed over, so the flock stays here"));
    let call_off = |tx, item| async move {
        Ok((item, transfer::call_off(&tx, id, Outcome::Failed(cause())).await?))
    };
    if !turn.update(call_off).await? {
        return Ok(None);
    }
    turn.stall(format!("its move to site {lost} is being called off; see job {id}")).await;
    let job: Option<Job<Outgoing>> = turn.follow(id, |_| false).await?.narrow();
    let was_running = job.and_then(|job| job.task.moving?.was).is_some();
    let is_stopped = flocks.flock(&turn.item().flock).await?.mode().is_none();
    Ok(Some(match was_running && is_stopped {
        false => End::Skipped(format!("its move to site {lost} was called off, and it stays here")),
        true => End::failed(Error::Conflict(format!(
            "its move to site {lost} was called off, and it has not started again; `launch` it"
        ))),
    }))
}

/// Meets the `need`, if it is still the flock's.
async fn begin(turn: &Turn, need: &Need) -> Result<()> {
    let (flocks, PlanTask { from, even_if_up, before, returns, .. }) =
        (turn.flocks(), &turn.plan.task);
    let mut permit = None;
    if *need == Need::Promotion {
        // Any other has watched the site for longer than a copy waits.
        if *even_if_up {
            transfer::blur::lift(flocks, &turn.item().flock).await?;
        }
        let attempt = Attempt::Run { even_if_up: *even_if_up, returns: returns.unwrap_or(0) };
        match fail_over::may_take(flocks, &turn.item().flock, from, *before, attempt).await? {
            Decision::Take(it) => permit = Some(it),
            Decision::LivesAt(home) => {
                return Err(Error::Conflict(format!("it lives at site {home} by now")));
            }
        }
    }
    if let (Need::Launch, Some(time)) = (need, before) {
        Box::pin(fail_over::require_no_later(flocks, &turn.item().flock, *time)).await?;
    }
    let permit = permit.as_deref();
    turn.begin(|tx, item| async move {
        let acted = act(turn, &tx, item, need, permit).await?;
        permit.into_iter().try_for_each(Permit::require_current).map(|()| acted)
    })
    .await
}

async fn look(turn: &Turn, tx: &Txn, item: &Item) -> Result<(Need, Option<Flock>)> {
    let path = item.flock.path();
    let (flock, schedule, parties) = tokio::join!(
        Flock::find_of(tx, &item.flock, &item.lineage),
        tx.get::<Schedule>(&path),
        fail_over::parties(tx, &turn.plan.task.from, &turn.flocks().name)
    );
    let (Some(flock), schedule) = (flock?, schedule?) else {
        let text = "its copy here has been deleted";
        return Ok((Need::Nothing(End::Skipped(text.into())), None));
    };
    let mover = match flock.moving.as_ref().filter(|_| flock.standing.live) {
        Some(id) => tx.get::<Job>(id).await?,
        None => None,
    };
    let need = Need::of(&flock, schedule.as_ref(), mover.as_ref(), &parties?);
    let moved = End::Skipped(format!("it lives at site {} by now", flock.standing.term.home));
    Ok((need.unwrap_or(Need::Nothing(moved)), Some(flock)))
}

/// Promotes the flock and records its launch together. So one that lacks a quota or a network here stays a
/// copy, and loses nothing if its home returns.
async fn act(
    turn: &Turn,
    tx: &Txn,
    mut item: Item,
    need: &Need,
    permit: Option<&Permit>,
) -> Result<(Item, Option<String>)> {
    let flocks = turn.flocks();
    let (now, found) = look(turn, tx, &item).await?;
    let Some(mut flock) = found.filter(|_| now == *need) else {
        return Err(Error::Unavailable("it has just changed".into()));
    };
    if let Some(permit) = permit {
        let promoted = fail_over::promote(flocks, tx, flock, permit).await?;
        let age_s = promoted.as_of.map(|it| asked(turn).duration_since(it).as_secs_f64().max(0.));
        (item.figures.snapshot, item.figures.work_lost_s) = (Some(promoted.snapshot), age_s);
        if permit.earlier.is_some() {
            item.figures.age_s = age_s;
        }
        (flock, item.note) = (promoted.flock, promoted.note);
    }
    let job = flocks.launch_unstarted(tx, flock).await?;
    item.was_running |= job.is_some();
    Ok((item, job))
}

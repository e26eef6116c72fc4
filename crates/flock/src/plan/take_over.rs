//! `site failover`.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::Timestamp;

use super::record::{Action, End, Item, PlanTask, Purpose, Scope};
use super::turn::{ATTEMPTS_MAX, Turn, may_pass};
use super::{Draft, FailoverRequest, site};
use crate::homes::fail_over::{self, Attempt, Decision, Permit};
use crate::homes::vigil::Vigil;
use crate::records::{Flock, Outcome, Schedule};
use crate::{Error, Flocks, Result};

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
        let FailoverRequest { force, even_if_up, .. } = *request;
        let found = site::flocks_in(self, &scope).await?;
        let (mut items, mut promotes) = (Vec::new(), false);
        for (flock, schedule) in &found {
            if let Some(need) = need(flock, schedule.as_ref(), from, &self.name) {
                promotes |= need == Need::Promotion;
                let item = Item::new(flock, Action::TakeOver);
                let end = if let Need::Nothing(end) = need { Some(end) } else { None };
                items.push(Item { place: items.len(), end, ..item });
            }
        }
        if items.is_empty() {
            self.transact(|tx| async move { self.require_destination(&tx, from).await }).await?;
        }
        let must_be_down = force && !even_if_up && (promotes || items.is_empty());
        let mut is_up = None;
        if must_be_down {
            let mut vigil = Vigil::over(self, from).await?;
            is_up = (!vigil.is_down_afresh().await?).then(|| vigil.refusal(&self.name));
        }
        let refusal = match () {
            () if !force => Some(Error::Invalid(format!(
                "a failover gives up the work since each flock's last copy; add --force if site {from} is lost"
            ))),
            () if is_up.is_some() => is_up,
            () => scope.misfit().filter(|_| found.is_empty()),
        };
        let task = PlanTask::new(Purpose::Failover, from, Some(self.name.clone()), scope);
        Ok(Draft { task: PlanTask { even_if_up, asked, ..task }, items, refusal })
    }
}

/// What outages and lost work are counted from.
fn asked(turn: &Turn) -> Timestamp {
    turn.plan.task.asked.unwrap_or(turn.plan.job.created)
}

#[derive(Debug, PartialEq)]
enum Need {
    Promotion,
    /// An earlier attempt or failover has promoted it, and could not start it.
    Launch,
    Nothing(End),
}

/// What a failover from site `lost` to site `me` has to do with the flock, if anything.
fn need(flock: &Flock, schedule: Option<&Schedule>, lost: &Name, me: &Name) -> Option<Need> {
    let skip = |why: String| Some(Need::Nothing(End::Skipped(why)));
    if flock.standing.live {
        // Either way out gives up confirmed writes or blocks, so the choice is an operator's.
        if flock.arriving().is_some_and(|transfer| transfer.from == *lost) {
            return Some(Need::Nothing(End::Over(Outcome::Failed(Error::Conflict(format!(
                "it has moved here, but some of its data is only at site {lost}; `salvage` it to keep its \
                 new writes, or `promote --force` its last complete copy"
            ))))));
        }
        let is_from_there =
            flock.failed_over_from.as_ref() == Some(lost) || flock.displacement().includes(lost);
        return (is_from_there && !flock.unstarted().is_empty()).then_some(Need::Launch);
    }
    let plan = schedule.map(|schedule| &schedule.plan);
    let rule = plan.and_then(|plan| plan.rule.as_ref()).filter(|rule| !rule.is_local());
    let standby = rule.map(|rule| rule.standby(flock));
    match standby {
        _ if flock.standing.term.home != *lost => None,
        // A copy takes the bulletin of a home that is not paired with this site, but not its term.
        _ if let Some((term, _)) = flock.bulletin.as_ref().map(|it| &it.version)
            && *term > flock.standing.term
            && ![lost, me].contains(&&term.home) =>
        {
            skip(format!("it lives at site {} by now", term.home))
        }
        _ if plan.is_some_and(|plan| plan.says_deleted(flock)) => {
            skip("it was deleted at its home".into())
        }
        Some(other) if other != me && other != lost => skip(format!("its standby is site {other}")),
        _ => Some(Need::Promotion),
    }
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
                let downtime = up.map(|up| up.duration_since(asked(turn)));
                turn.note(|item| {
                    item.figures.downtime_s = downtime.map(|it| it.as_secs_f64().max(0.))
                });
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

/// Meets the `need`, if it is still the flock's.
async fn begin(turn: &Turn, need: &Need) -> Result<()> {
    let (flocks, PlanTask { from, even_if_up, .. }) = (turn.flocks(), &turn.plan.task);
    let mut permit = None;
    if *need == Need::Promotion {
        let attempt = Attempt::Run { even_if_up: *even_if_up };
        match fail_over::may_take(flocks, &turn.item().flock, from, attempt).await? {
            Decision::Take(it) => permit = Some(it),
            Decision::LivesAt(home) => {
                return Err(Error::Conflict(format!("it lives at site {home} by now")));
            }
        }
    }
    let permit = permit.as_deref();
    turn.begin(|tx, item| async move {
        let acted = act(turn, &tx, item, need, permit).await?;
        permit.into_iter().try_for_each(Permit::require_current).map(|()| acted)
    })
    .await
}

async fn look(
    turn: &Turn,
    tx: &Txn,
    item: &Item,
) -> Result<(Need, Option<(Flock, Option<Schedule>)>)> {
    let path = item.flock.path();
    let (flock, schedule) =
        tokio::join!(Flock::find_of(tx, &item.flock, &item.lineage), tx.get::<Schedule>(&path));
    let (Some(flock), schedule) = (flock?, schedule?) else {
        return Ok((Need::Nothing(End::Skipped("it was deleted".into())), None));
    };
    let need = need(&flock, schedule.as_ref(), &turn.plan.task.from, &turn.flocks().name);
    let moved = End::Skipped(format!("it lives at site {} by now", flock.standing.term.home));
    Ok((need.unwrap_or(Need::Nothing(moved)), Some((flock, schedule))))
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
    let Some((mut flock, _)) = found.filter(|_| now == *need) else {
        return Err(Error::Unavailable("it has just changed".into()));
    };
    if let Some(permit) = permit {
        let promoted = fail_over::promote(flocks, tx, flock, None, permit).await?;
        let age_s = promoted.as_of.map(|it| asked(turn).duration_since(it).as_secs_f64().max(0.));
        (item.figures.snapshot, item.figures.work_lost_s) = (Some(promoted.snapshot), age_s);
        (flock, item.note) = (promoted.flock, promoted.note);
    }
    let job = flocks.launch_unstarted(tx, flock).await?;
    item.was_running |= job.is_some();
    Ok((item, job))
}

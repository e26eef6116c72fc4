//! How a [project's schedule](crate::records::inheritance) reaches its flocks.
//!
//! A new flock takes it in the transaction that makes it. For the others, [`spread`] changes whatever the records
//! show to be owed. The command runs that, and so does one link node whenever a flock may have come, which also
//! finishes a command that was cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Changed, Priority, Record, Txn};
use format::Name;
use futures::{StreamExt, stream};
use model::schedule_change::ProjectProtectRequest;
use tokio::time::sleep;

use super::narrowing::{self, Change};
use crate::flocks::heir;
use crate::handover::Standing;
use crate::records::inheritance::{ProjectChoice, ProjectSchedule};
use crate::records::inventory::InventoryMark;
use crate::records::{Flock, Key, Schedule};
use crate::{Error, Flocks, Result};

const AT_ONCE: usize = 16;
/// Changes that come within this time of a pass share the next.
const REST: Duration = Duration::from_millis(300);
const RETRY_PAUSE: Duration = Duration::from_secs(3);

/// What a command would make of a project's schedule.
pub struct Proposal {
    known: ProjectChoice,
    next: ProjectSchedule,
    /// In words. They are not counted if the request allows any.
    pub deletes: Option<String>,
}

pub async fn choice(tx: &Txn, project: &Name) -> Result<ProjectChoice> {
    let known = tx.get::<ProjectSchedule>(project).await?;
    Ok(known.map_or(ProjectChoice::Lifted, |it| it.choice))
}

impl Proposal {
    /// Changes nothing. Unless it `is_trial`, it refuses what would delete snapshots without leave.
    pub async fn new(
        flocks: &Flocks,
        project: &Name,
        request: &ProjectProtectRequest,
        is_trial: bool,
    ) -> Result<Self> {
        let read = |tx: Txn| async move {
            let known = choice(&tx, project).await?;
            let choice = request.choice(Some(&known), &flocks.name)?;
            require_standby(flocks, &tx, &choice).await.map(|()| (known, choice))
        };
        let (known, choice) = flocks.transact(read).await?;
        let (all, schedules) =
            tokio::try_join!(flocks.catalog().table::<Flock>(), flocks.board.schedules.now())?;
        let mut heirs = Vec::from_iter(
            (all.iter().filter(|(_, flock)| flock.key.project == *project))
                .map(|(path, flock)| (&**flock, schedules.get(path).map(|it| &**it))),
        );
        let counted = heirs.iter().map(|(flock, _)| flock.lineage.clone()).collect();
        let mut next = ProjectSchedule { choice, counted, is_borrowed: false };
        heirs.retain(|(flock, known)| next.is_owed_to(flock, known.map(|it| &it.plan)));
        next.counted = heirs.iter().map(|(flock, _)| flock.lineage.clone()).collect();

        let mut changes = Vec::new();
        if let Some(rule) = next.choice.rule().filter(|_| is_trial || !request.may_delete) {
            changes.extend(heirs.iter().map(|&(flock, known)| Change { flock, known, rule }));
        }
        let deletes = narrowing::deletions(flocks, &format!("project {project}"), &changes).await?;
        match &deletes {
            Some(deletes) if !is_trial => Err(narrowing::refusal(deletes)),
            _ => Ok(Self { known, next, deletes }),
        }
    }

    /// The flocks follow with the next [`spread`].
    pub async fn record(&self, flocks: &Flocks, tx: &Txn, project: &Name) -> Result<()> {
        if choice(tx, project).await? != self.known {
            let text = format!("project {project}'s schedule changed just now; try again");
            return Err(Error::Unavailable(text));
        }
        require_standby(flocks, tx, &self.next.choice).await?;
        tx.put(project, &self.next);
        Ok(())
    }
}

async fn require_standby(flocks: &Flocks, tx: &Txn, choice: &ProjectChoice) -> Result<()> {
    let Some(rule) = choice.rule() else { return Ok(()) };
    if rule.is_local() {
        return Err(Error::Invalid(format!("site {} cannot be its own standby", flocks.name)));
    }
    flocks.require_destination(tx, &rule.to).await
}

/// A step of every transaction, given what that has done to flocks.
pub async fn bestow(flocks: &Flocks, tx: &Txn, changes: &[Changed<Flock>]) -> Result<()> {
    for Changed { before, after } in changes {
        if let Some(flock) = after.as_ref().filter(|it| it.disks.is_some())
            && before.as_ref().is_none_or(|it| it.disks.is_none())
            && flock.standing == Standing::founded(&flocks.name)
        {
            Box::pin(inherit(flocks, tx, &flock.key)).await?;
        }
    }
    Ok(())
}

/// Gives the flock what its project owes it. Returns false if that has to wait.
async fn inherit(flocks: &Flocks, tx: &Txn, key: &Key) -> Result<bool> {
    let Some(project) = tx.get::<ProjectSchedule>(&key.project).await? else { return Ok(true) };
    let Some(mut flock) = Flock::find(tx, key).await? else { return Ok(true) };
    let known = Schedule::find(tx, &flock).await?;
    let former = known.as_ref().map(|it| &it.plan);
    if !project.is_owed_to(&flock, former) {
        return Ok(true);
    }
    match require_standby(flocks, tx, &project.choice).await {
        Err(error) if error.is_transient() => return Err(error),
        Ok(()) if flock.live().is_ok() => {}
        _ => return Ok(false),
    }
    let (plan, is_counted) =
        (project.choice.plan(&flock, former), project.counted.contains(&flock.lineage));
    flocks.reschedule(tx, &mut flock, known, plan, is_counted).await.map(|()| true)
}

/// Brings the flocks that live here into line with their projects, or `only` one. Returns false if some have to wait.
pub async fn spread(flocks: &Flocks, only: Option<&Name>) -> Result<bool> {
    // First, so that a flock which is made later has read the same record or a newer.
    let mut projects = BTreeMap::from_iter(flocks.catalog().list::<ProjectSchedule>("").await?);
    let schedules = flocks.board.schedules.now().await?;
    if projects.is_empty() && !schedules.values().any(|it| it.plan.is_inherited) {
        return Ok(true);
    }
    let all = flocks.catalog().table::<Flock>().await?;
    let mut by_project = BTreeMap::<_, Vec<_>>::new();
    for (path, flock) in all.iter().filter(|(_, flock)| flock.standing.live) {
        let plan = schedules.get(path).map(|it| &it.plan);
        by_project.entry(flock.key.project.to_string()).or_default().push((&**flock, plan));
    }
    let names = BTreeSet::from_iter(projects.keys().chain(by_project.keys()).cloned());
    let mut is_through = Ok(true);
    for name in names.iter().filter(|name| only.is_none_or(|only| only.as_str() == *name)) {
        let (members, mut known) =
            (by_project.remove(name).unwrap_or_default(), projects.remove(name));
        if known.as_ref().is_none_or(|it| it.is_borrowed) {
            let lent =
                members.iter().find_map(|(flock, plan)| ProjectSchedule::lent_by(flock, *plan));
            replace(flocks, name, known.as_ref(), lent.as_ref()).await?;
            known = lent;
        }
        let Some(project) = &known else { continue };
        let owed = members.iter().filter(|(flock, plan)| project.is_owed_to(flock, *plan));
        let each = Vec::from_iter(owed.map(|(Flock { key, .. }, _)| {
            flocks.transact(move |tx| async move { inherit(flocks, &tx, key).await })
        }));
        // One that fails holds up no other.
        let outcomes: Vec<_> = stream::iter(each).buffer_unordered(AT_ONCE).collect().await;
        match outcomes.into_iter().find(|it| *it != Ok(true)) {
            Some(outcome) => is_through = is_through.and(outcome),
            None => {
                let done = ProjectSchedule { counted: BTreeSet::new(), ..project.clone() };
                // A lifted choice is kept only while it stops a flock here from lending its schedule.
                let lends = |(flock, plan): &(&Flock, _)| {
                    !project.is_owed_to(flock, *plan)
                        && ProjectSchedule::lent_by(flock, *plan).is_some()
                };
                let stays = done.choice != ProjectChoice::Lifted || members.iter().any(lends);
                replace(flocks, name, Some(project), stays.then_some(&done)).await?;
            }
        }
    }
    is_through
}

/// Does nothing if the record is no longer what was `known`.
async fn replace(
    flocks: &Flocks,
    project: &str,
    known: Option<&ProjectSchedule>,
    next: Option<&ProjectSchedule>,
) -> Result<()> {
    let replace = |tx: Txn| async move {
        if tx.get::<ProjectSchedule>(project).await?.as_ref() == known {
            match next {
                Some(next) => tx.put(project, next),
                None => tx.delete::<ProjectSchedule>(project),
            }
        }
        Ok(())
    };
    if known == next { Ok(()) } else { flocks.transact(replace).await }
}

/// Lifts the schedules of the projects whose standby is `other`, before their flocks' own are ended.
pub async fn end_with(flocks: &Flocks, other: &Name) -> Result<()> {
    let end = |tx: Txn| async move {
        for (project, known) in tx.list::<ProjectSchedule>("").await? {
            if known.choice.rule().is_some_and(|rule| rule.to == *other) {
                let (choice, counted) = (ProjectChoice::Lifted, BTreeSet::new());
                tx.put(&project, &ProjectSchedule { choice, counted, is_borrowed: false });
            }
        }
        Ok(())
    };
    flocks.transact(end).await
}

/// Spreads the schedules whenever a flock or a choice may have come, while that falls to this node.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut mark, mut projects, mut members) = tokio::join!(
        catalog.mirror::<InventoryMark>(""),
        catalog.mirror::<ProjectSchedule>(""),
        catalog.members_loaded()
    );
    loop {
        mark.mark_unchanged();
        projects.mark_unchanged();
        let up = members.borrow_and_update().clone();
        let mut is_through = true;
        if heir(&up, ProjectSchedule::TABLE).is_some_and(|node| node.name == flocks.me) {
            let outcome = Priority::Background.run(Box::pin(spread(&flocks, None))).await;
            is_through = outcome.unwrap_or_else(|error| {
                tracing::debug!(%error, "projects' schedules have not reached every flock; trying again");
                false
            });
            sleep(REST).await;
        }
        tokio::select! {
            biased;
            Ok(()) = mark.changed() => {}
            Ok(()) = projects.changed() => {}
            Ok(()) = members.changed() => {}
            () = sleep(RETRY_PAUSE), if !is_through => {}
            else => return,
        }
    }
}

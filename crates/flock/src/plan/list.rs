//! `plan run`: a list of moves and copies. All of it is checked before any of it is recorded.

use std::collections::HashMap;

use format::Name;
use jiff::Timestamp;

use super::record::{Action, Item, PlanTask, Purpose, Scope};
use super::{Draft, PlanRequest, PlanStep};
use crate::flocks::optional_name;
use crate::records::{Flock, Key};
use crate::{CopyRequest, DEFAULT_PROJECT, Error, Flocks, MoveRequest, Result, transfer};

/// Keeps a plan's first transaction well under the catalog's limit.
const STEPS_MAX: usize = 10_000;

impl Flocks {
    /// With a `project`, every flock must be of that one.
    pub(super) async fn draft_list(
        &self,
        project: Option<&Name>,
        request: &PlanRequest,
    ) -> Result<Draft> {
        let PlanRequest { steps, at, by, .. } = request;
        if !(1..=STEPS_MAX).contains(&steps.len()) {
            return Err(Error::Invalid(format!(
                "a plan has from 1 to {STEPS_MAX} moves and copies"
            )));
        }
        let locate = |index: usize| {
            move |error: Error| match steps[index].line {
                Some(line) => error.and(&format!("line {line}")),
                None => error.and(&format!("step {}", index + 1)),
            }
        };
        let draft = |tx| async move {
            let tx = &tx;
            let items = steps.iter().enumerate().map(|(place, step)| async move {
                let item = self.draft_step(tx, project, step).await.map_err(locate(place))?;
                Ok::<_, Error>(Item { place, ..item })
            });
            futures::future::join_all(Vec::from_iter(items)).await.into_iter().collect()
        };
        let mut items: Vec<Item> = self.transact(draft).await?;
        arrange(&mut items).map_err(|(index, fault)| locate(index)(Error::Invalid(fault)))?;

        let scope = Scope { project: project.cloned(), pattern: request.pattern.clone() };
        let left_out = items.extract_if(.., |item| !scope.covers(&item.flock));
        let left_out = Vec::from_iter(left_out.map(|item| item.flock.path()));
        items.iter_mut().for_each(|item| item.after.retain(|path| !left_out.contains(path)));
        let mut sites = items.iter().filter_map(|item| item.action.destination());
        let to = sites.next().filter(|first| sites.all(|site| site == *first));
        let task = PlanTask::new(Purpose::List, &self.name, optional_name(to)?, scope);
        let refusal = by.filter(|by| *by <= Timestamp::now().max(at.unwrap_or(Timestamp::MIN)));
        let refusal = refusal.map(|by| {
            Error::Invalid(format!(
                "the deadline of {by:.0} is not after the start; give a later one"
            ))
        });
        let refusal = refusal.or(task.scope.misfit("of the plan").filter(|_| items.is_empty()));
        Ok(Draft { task: PlanTask { at: *at, by: *by, ..task }, items, refusal })
    }

    async fn draft_step(
        &self,
        tx: &catalog::Txn,
        project: Option<&Name>,
        step: &PlanStep,
    ) -> Result<Item> {
        let flock = Flock::load(tx, &key(project, &step.flock)?).await?;
        let priority = step.priority.unwrap_or(flock.priority);
        let action = match (step.moving.clone(), step.copy.clone()) {
            (Some(request), None) => {
                transfer::plan(&request)?;
                // One that is there already is passed over, so that a plan can be run again.
                let is_there = flock.standing.term.home.as_str() == request.to;
                if !is_there && flock.moving.is_none() {
                    flock.live()?;
                }
                Action::Move(MoveRequest { detach: true, request_id: None, ..request })
            }
            (None, Some(request)) => {
                if let Some(name) = optional_name(request.snapshot.as_ref())? {
                    flock.entry(&name)?;
                }
                Action::Copy(CopyRequest { detach: true, request_id: None, ..request })
            }
            _ => return Err(Error::Invalid("a step is either a move or a copy".into())),
        };
        if let Some(to) = optional_name(action.destination())? {
            self.require_destination(tx, &to).await?;
        }
        let after = step.after.iter().map(|name| Ok(key(project, name)?.path()));
        Ok(Item { after: after.collect::<Result<_>>()?, priority, ..Item::new(&flock, action) })
    }
}

fn key(only: Option<&Name>, text: &str) -> Result<Key> {
    let own = only.map_or(DEFAULT_PROJECT, |project| project.as_str());
    let (project, name) = text.split_once('/').unwrap_or((own, text));
    if only.is_some() && project != own {
        return Err(Error::Invalid(format!(
            "{text} is not of project {own}, which this plan is for"
        )));
    }
    Ok(Key { project: Name::new(project)?, name: Name::new(name)? })
}

/// Checks the order, and gives each flock the priority of the most urgent that needs it. An error has the
/// index of the item at fault.
fn arrange(items: &mut [Item]) -> Result<(), (usize, String)> {
    let mut places = HashMap::new();
    for (index, item) in items.iter().enumerate() {
        if places.insert(item.flock.path(), index).is_some() {
            return Err((index, format!("the plan names {} twice; keep one", item.flock)));
        }
    }
    let mut dependents = vec![Vec::new(); items.len()];
    for (index, item) in items.iter().enumerate() {
        for path in &item.after {
            let absent = || (index, format!("`after` names {path}, which is not in the plan"));
            dependents[*places.get(path).ok_or_else(absent)?].push(index);
        }
    }
    let mut unmet = Vec::from_iter(items.iter().map(|item| item.after.len()));
    let mut sorted = Vec::from_iter((0..items.len()).filter(|index| unmet[*index] == 0));
    for next in 0..items.len() {
        let Some(&ready) = sorted.get(next) else {
            // Following unmet needs for long enough ends up within a circle.
            let is_stuck = |index: &usize| unmet[*index] > 0;
            let need = |at: &usize| items[*at].after.iter().map(|path| places[path]).find(is_stuck);
            let mut walk = std::iter::successors((0..items.len()).find(is_stuck), need);
            let index = walk.nth(items.len()).expect("each that is stuck needs another that is");
            let flock = &items[index].flock;
            return Err((index, format!("{flock} comes after itself; take one `after` out")));
        };
        for &dependent in &dependents[ready] {
            unmet[dependent] -= 1;
            sorted.extend((unmet[dependent] == 0).then_some(dependent));
        }
    }
    for index in sorted.into_iter().rev() {
        let urgent = dependents[index].iter().map(|dependent| items[*dependent].priority);
        items[index].priority = urgent.fold(items[index].priority, Ord::min);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::order::tests::item;
    use super::*;
    use crate::Priority::{High, Low, Normal};

    #[test]
    fn what_an_urgent_flock_needs_is_urgent() {
        let mut items =
            [item("web", High, &["app"]), item("db", Low, &[]), item("app", Normal, &["db"])]
                .to_vec();
        items.push(item("logs", Low, &["web"]));
        arrange(&mut items).unwrap();
        assert_eq!(Vec::from_iter(items.iter().map(|item| item.priority)), [High, High, High, Low]);
    }

    #[test]
    fn a_bad_order_names_a_step_that_is_at_fault() {
        let at_fault = |items: &[(&str, &[&str])]| {
            let mut items =
                Vec::from_iter(items.iter().map(|(name, after)| item(name, Normal, after)));
            arrange(&mut items).unwrap_err().0
        };
        assert_eq!(at_fault(&[("a", &[]), ("b", &[]), ("a", &[])]), 2);
        assert_eq!(at_fault(&[("a", &[]), ("b", &["c"])]), 1);
        assert_eq!(at_fault(&[("a", &["c"]), ("b", &[]), ("c", &["b", "c"])]), 2);
    }
}

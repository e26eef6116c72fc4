//! Dry runs of plans.

use format::Name;
use futures::future::{OptionFuture, join_all};
use jiff::Timestamp;
use model::failover::Need;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::foresight::{self, Costs, Rehearsed};
use super::record::{End, Item, PlanTask, Purpose};
use super::{Draft, PlanCommand, order, report, resume};
use crate::homes::fail_over::{self, Attempt, Decision, Earlier};
use crate::homes::vigil::Vigil;
use crate::protect::admission::{Hindrance, Unready};
use crate::protect::candidates::{self, Candidate};
use crate::protect::{inventory, readiness};
use crate::records::Outcome;
use crate::records::inventory::Cover;
use crate::{Error, Flocks, LeftOut, Priority, Result};

/// What a plan would do, and what would fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanTrial {
    pub ready: bool,
    /// Each begins with its flock's `PROJECT/NAME`, if it concerns one.
    pub problems: Vec<String>,
    /// In the order in which they would begin.
    pub flocks: Vec<TrialFlock>,
    /// The flocks that a failback would leave where they are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<LeftOut>,
    /// This and `match` are what it was narrowed to.
    pub project: Option<String>,
    #[serde(rename = "match")]
    pub pattern: Option<String>,
    /// At most about this much, since what flocks share is counted for each. This and `seconds` are hidden
    /// from a credential that is limited to a project.
    pub link_bytes: Option<u64>,
    /// On the link. Absent until a transfer has shown how fast that is.
    pub seconds: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TrialFlock {
    pub project: String,
    pub flock: String,
    pub priority: Priority,
    /// Why it would be passed over, or what else an operator should know.
    pub note: Option<String>,
    /// In a failover, the age of the copy that would be promoted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_s: Option<f64>,
    /// Why it would fail.
    pub error: Option<String>,
}

impl Flocks {
    /// Changes nothing. Costs show what the destination holds, which may be another project's.
    #[rpc::boxed]
    pub async fn try_command(
        &self,
        project: Option<&Name>,
        command: &PlanCommand,
        shows_costs: bool,
    ) -> Result<PlanTrial> {
        let (mut command, mut unasked) = (command.clone(), None);
        if let PlanCommand::Failover(request) = &mut command {
            let from = &Name::new(&request.from)?;
            if !request.even_if_up {
                unasked = Vigil::require_possible(self, from).await.err();
            }
            inventory::try_refresh(self, from).await;
            // It is tried while the other site is well.
            (request.force, request.even_if_up) = (true, true);
        }
        let Draft { ref task, mut items, refusal } =
            Box::pin(self.draft(project, &command)).await?;
        let refusal = refusal.or(unasked);
        let mut problems = Vec::from_iter(refusal.iter().map(ToString::to_string));
        let is_refused = refusal.is_some();
        items.sort_by_key(Item::rank);
        let mut sent = Vec::new();
        if !is_refused {
            let hindrances = match task.purpose {
                Purpose::Failover => Box::pin(try_failover(self, task, &mut items)).await?,
                _ => {
                    let costs = if shows_costs { Costs::Shown } else { Costs::Hidden };
                    sent = Box::pin(try_each(self, task, &mut items, costs)).await?;
                    Box::pin(foresight::admit(self, &Vec::from_iter(&sent))).await?.refused
                }
            };
            for Unready { flock: path, cause, .. } in hindrances {
                match items.iter_mut().find(|it| it.end.is_none() && it.flock.path() == path) {
                    Some(item) => item.end = Some(End::failed(Error::Conflict(cause))),
                    None => problems.push(format!("{path}: {cause}")),
                }
            }
        }
        order::doom_followers(&mut items);
        let costs = Vec::from_iter(sent.iter().flat_map(|it| &it.cost));
        let link_bytes: Option<u64> = costs.iter().map(|cost| cost.link_bytes).sum();
        let seconds: Option<f64> = costs.iter().map(|cost| cost.seconds).sum();
        let (link_bytes, seconds) = if shows_costs { (link_bytes, seconds) } else { (None, None) };
        let flocks = Vec::from_iter(items.iter().filter(|item| !item.is_left_out()).map(row));
        problems.extend(
            flocks.iter().filter_map(|it| {
                Some(format!("{}/{}: {}", it.project, it.flock, it.error.as_ref()?))
            }),
        );
        let start = Timestamp::now().max(task.at.unwrap_or(Timestamp::MIN));
        if let Some((by, seconds)) = task.by.zip(seconds)
            && by.duration_since(start).as_secs_f64() < seconds
        {
            problems.push(format!(
                "the data would take about {seconds:.0} s, which ends after {by:.0}; begin sooner, or copy \
                 the largest flocks first"
            ));
        }
        if task.is_unlisted && !is_refused {
            problems.push(format!(
                "site {} has not listed its flocks to this one, or not since this one's restore, so those \
                 with no copy here are not known; check the link, and that both run this release",
                task.from
            ));
        }
        Ok(PlanTrial {
            ready: problems.is_empty(),
            problems,
            flocks,
            left_out: report::left_out(&items),
            project: task.scope.project.as_ref().map(ToString::to_string),
            pattern: task.scope.pattern.clone(),
            link_bytes,
            seconds,
        })
    }
}

/// Ends the moves and copies that would fail by themselves or have nothing to send, and returns the others.
async fn try_each(
    flocks: &Flocks,
    task: &PlanTask,
    items: &mut [Item],
    costs: Costs,
) -> Result<Vec<Rehearsed>> {
    let (tried, mut sent) = (foresight::rehearse(flocks, task, items, costs).await, Vec::new());
    for (item, tried) in items.iter_mut().zip(tried) {
        match tried {
            Ok(Some(rehearsed)) => sent.push(rehearsed),
            Ok(None) if item.end.is_some() => {}
            Ok(None) => {
                let flock = flocks.flock(&item.flock).await?;
                let home = &flock.standing.term.home;
                item.end = Some(match flock.unfinished_move() {
                    Some(_) => End::Skipped(format!(
                        "it already lives at site {home}, and is started there if it never was"
                    )),
                    None => resume::skip(&flock),
                });
            }
            Err(error) => item.end = Some(End::failed(error)),
        }
    }
    Ok(sent)
}

/// Ends the items that would not be promoted, and returns what would hinder the others.
pub(super) async fn try_failover(
    flocks: &Flocks,
    task: &PlanTask,
    items: &mut [Item],
) -> Result<Vec<Unready>> {
    let (lost, mut open) = (&task.from, Vec::new());
    let mut found = Vec::new();
    for candidate in candidates::of(flocks, lost, &task.scope).await?.all {
        let Some(item) = items.iter_mut().find(|item| item.flock == candidate.key) else {
            continue;
        };
        match &candidate.need {
            Need::Nothing(End::Over(Outcome::Failed(cause)))
                if item.lineage != candidate.lineage =>
            {
                let cause = format!("another flock has its name, and {cause}");
                found.push(Hindrance::NoCopy.of(&candidate.key, cause));
            }
            _ if item.end.is_some() || item.lineage != candidate.lineage => {}
            Need::Nothing(end) => item.end = Some(end.clone()),
            Need::Launch => {
                let text = "an earlier plan has brought it here, and it has not started; the next launches it again";
                let check = |time| Box::pin(fail_over::require_no_later(flocks, &item.flock, time));
                let refusal =
                    OptionFuture::from(task.before.map(check)).await.and_then(Result::err);
                item.end = Some(End::failed(refusal.unwrap_or(Error::Conflict(text.into()))));
            }
            Need::CallOff(_) => {
                let text =
                    format!("its move to site {lost} would be called off, and it would stay here");
                item.end = Some(End::Skipped(text));
            }
            Need::Promotion => {
                let is_renewed = matches!(candidate.cover, Cover::Standby(_));
                item.note = (!is_renewed).then(|| "no schedule renews its copy".into());
                open.push(candidate);
            }
        }
    }
    let ask = |it: &Candidate| {
        let key = it.key.clone();
        async move { fail_over::may_take(flocks, &key, lost, task.before, Attempt::DryRun).await }
    };
    let (decisions, mut doubts) =
        (join_all(Vec::from_iter(open.iter().map(ask))).await, Vec::new());
    let mut taken = Vec::new();
    for (mut candidate, decision) in open.into_iter().zip(decisions) {
        let item = items.iter_mut().find(|item| item.flock == candidate.key);
        let item = item.expect("it was opened for its item");
        match decision {
            Ok(Decision::LivesAt(home)) => {
                item.end = Some(End::Skipped(format!("it lives at site {home} by now")));
                continue;
            }
            Ok(Decision::Take(permit)) => {
                if let Some(Earlier { snapshot, as_of }) = permit.earlier {
                    let age = as_of.map(|it| Timestamp::now().duration_since(it));
                    item.figures.age_s = age.map(|it| it.as_secs_f64().max(0.));
                    item.note = Some(format!("it would go back to {snapshot}"));
                    candidate.snapshot = Some(snapshot);
                }
            }
            Err(cause) => doubts.push(Hindrance::NoCopy.of(&candidate.key, cause)),
        }
        taken.push(candidate);
    }
    found.extend(readiness::check(flocks, &taken).await?);
    found.extend(doubts);
    Ok(found)
}

fn row(item: &Item) -> TrialFlock {
    let (note, error) = match &item.end {
        Some(End::Skipped(why)) => (Some(why.clone()), None),
        Some(End::Over(Outcome::Failed(error))) => (None, Some(error.to_string())),
        _ => (item.note.clone(), None),
    };
    let (project, flock) = (item.flock.project.to_string(), item.flock.to_string());
    TrialFlock { project, flock, priority: item.priority, note, age_s: item.figures.age_s, error }
}

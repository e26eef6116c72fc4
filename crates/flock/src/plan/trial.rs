//! Dry runs of plans.

use format::Name;
use futures::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::foresight::{self, Costs, Rehearsed};
use super::order;
use super::record::{Action, End, Item, PlanTask, Purpose};
use super::{Draft, PlanCommand};
use crate::homes::fail_over::{self, Attempt};
use crate::homes::vigil::Vigil;
use crate::records::Outcome;
use crate::{Error, Flocks, Priority, Result};

/// What a plan would do, and what would fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanTrial {
    pub ready: bool,
    /// Each begins with its flock's `PROJECT/NAME`, if it concerns one.
    pub problems: Vec<String>,
    /// In the order in which they would begin.
    pub flocks: Vec<TrialFlock>,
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
    /// Why it would be passed over.
    pub note: Option<String>,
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
            if !request.even_if_up {
                unasked = Vigil::require_possible(self, &Name::new(&request.from)?).await.err();
            }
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
            let costs = if shows_costs { Costs::Shown } else { Costs::Hidden };
            let tried = foresight::rehearse(self, task, &items, costs).await;
            for (item, tried) in items.iter_mut().zip(tried) {
                match tried {
                    Ok(Some(rehearsed)) => sent.push(rehearsed),
                    Ok(None) if item.end.is_some() => {}
                    Ok(None) => item.end = self.end_if_there(item).await?,
                    Err(error) => item.end = Some(End::Over(Outcome::Failed(error))),
                }
            }
            for (path, cause) in Box::pin(self.try_together(task, &items, &sent)).await? {
                match items.iter_mut().find(|it| it.end.is_none() && it.flock.path() == path) {
                    Some(item) => {
                        item.end = Some(End::Over(Outcome::Failed(Error::Conflict(cause))))
                    }
                    None => problems.push(format!("{path}: {cause}")),
                }
            }
        }
        order::doom_followers(&mut items);
        let costs = Vec::from_iter(sent.iter().flat_map(|it| &it.cost));
        let link_bytes: Option<u64> = costs.iter().map(|cost| cost.link_bytes).sum();
        let seconds: Option<f64> = costs.iter().map(|cost| cost.seconds).sum();
        let (link_bytes, seconds) = if shows_costs { (link_bytes, seconds) } else { (None, None) };
        let flocks = Vec::from_iter(items.iter().map(row));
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
        Ok(PlanTrial { ready: problems.is_empty(), problems, flocks, link_bytes, seconds })
    }

    /// What would hinder the flocks that nothing else does, by their paths.
    async fn try_together(
        &self,
        task: &PlanTask,
        items: &[Item],
        sent: &[Rehearsed],
    ) -> Result<Vec<(String, String)>> {
        let open = Vec::from_iter(items.iter().filter(|item| item.end.is_none()));
        if task.purpose == Purpose::Failover {
            let paths = open.iter().map(|item| item.flock.path()).collect();
            let unready = self.readiness(&task.from, Some(&paths)).await?;
            let mut found = Vec::from_iter(unready.into_iter().map(|it| (it.flock, it.cause)));
            let ask = |key| fail_over::may_take(self, key, &task.from, Attempt::DryRun);
            let decisions = join_all(Vec::from_iter(open.iter().map(|it| ask(&it.flock)))).await;
            for (item, decision) in open.iter().zip(decisions) {
                found.extend(decision.err().map(|cause| (item.flock.path(), cause.to_string())));
            }
            return Ok(found);
        }
        let misfits = foresight::misfits(self, sent, true).await?;
        Ok(misfits.into_iter().map(|it| (it.flock, it.cause)).collect())
    }

    /// For a flock that an earlier run has brought to its destination.
    async fn end_if_there(&self, item: &Item) -> Result<Option<End>> {
        let flock = self.flock(&item.flock).await?;
        Ok(match &item.action {
            Action::Move(asked) => {
                let rest = flock
                    .unfinished_move()
                    .map_or("", |_| ", and is started there if it never was");
                Some(End::Skipped(format!("it already lives at site {}{rest}", asked.to)))
            }
            _ => {
                let text = "an earlier plan has brought it here, and it has not started; the next launches it again";
                flock
                    .standing
                    .live
                    .then(|| End::Over(Outcome::Failed(Error::Conflict(text.into()))))
            }
        })
    }
}

fn row(item: &Item) -> TrialFlock {
    let (note, error) = match &item.end {
        Some(End::Skipped(why)) => (Some(why.clone()), None),
        Some(End::Over(Outcome::Failed(error))) => (None, Some(error.to_string())),
        _ => (None, None),
    };
    let (project, flock) = (item.flock.project.to_string(), item.flock.to_string());
    TrialFlock { project, flock, priority: item.priority, note, error }
}

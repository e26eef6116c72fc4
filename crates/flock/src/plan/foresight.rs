//! Which of a plan's flocks do not fit beside those before them.
//!
//! A dry run names them. The real run asks the same question, of one [lot](super::lot) of flocks at a time,
//! and holds them back until the others are through, so that those are the ones that fail.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use futures::{StreamExt, stream};
use host::Mode;

use super::intake::{self, Applicant};
use super::record::{Action, Item, PlanTask, Purpose};
use super::send;
use crate::protect::admission::{self, Data, Demand, Verdict};
use crate::records::Flock;
use crate::{Error, EstimateRequest, Estimated, Flocks, Result, Usage};

/// Each folds a flock's disks, and has the destination look its pages up.
const ESTIMATES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Costs {
    Unasked,
    /// See [`EstimateRequest::hides_costs`].
    Hidden,
    Shown,
}

/// A move or a copy, tried by itself.
pub struct Rehearsed {
    pub(super) flock: Flock,
    pub(super) to: Name,
    pub(super) applicant: Applicant,
    /// At its source.
    gain: Usage,
    pub cost: Option<Estimated>,
}

/// One result for each item, which is `None` if nothing would be sent.
pub async fn rehearse(
    flocks: &Flocks,
    task: &PlanTask,
    items: &[Item],
    costs: Costs,
) -> Vec<Result<Option<Rehearsed>>> {
    let each = items.iter().map(|item| Box::pin(rehearse_one(flocks, task, item, costs)));
    stream::iter(Vec::from_iter(each)).buffered(ESTIMATES_AT_ONCE).collect().await
}

async fn rehearse_one(
    flocks: &Flocks,
    task: &PlanTask,
    item: &Item,
    costs: Costs,
) -> Result<Option<Rehearsed>> {
    if item.end.is_some() {
        return Ok(None);
    }
    let (key, flock) = (&item.flock, flocks.flock(&item.flock).await?);
    let request = match &item.action {
        Action::TakeOver => return Ok(None),
        Action::Move(asked) if flock.standing.term.home.as_str() == asked.to => return Ok(None),
        Action::Move(asked) if task.purpose == Purpose::List => asked.trial(),
        Action::Move(asked) => send::fitted(flocks, asked, &flock, true).await?.trial(),
        Action::Copy(copy) => {
            send::require_copyable(copy, &flock)?;
            let (to, snapshot) = (copy.to.clone(), copy.snapshot.clone());
            EstimateRequest { to, snapshot, ..Default::default() }
        }
    };
    let request = &EstimateRequest { hides_costs: costs == Costs::Hidden, ..request };
    let cost = match costs {
        Costs::Unasked => None,
        _ => Some(Box::pin(flocks.estimate(&key.project, &key.name, request.clone())).await?),
    };
    if cost.as_ref().is_some_and(|cost| cost.omits_latest_writes) && !request.force {
        require_hosts(flocks, &flock, request.is_move).await?;
    }
    let is_folded = cost.as_ref().is_some_and(|cost| !cost.omits_latest_writes);
    let pack = |tx| async move { Box::pin(flocks.trial_cargo(&tx, key, request, is_folded)).await };
    let (flock, cargo) = flocks.transact(pack).await?;
    let is_new = cargo.snapshot.iter().any(|label| flock.entry_by_id(&label.id).is_none());
    let gain = if is_new { Usage::SNAPSHOT } else { Usage::NONE };
    let stored_bytes = cost.as_ref().map_or(0, |cost| cost.stored_bytes);
    let applicant = Applicant::new(&flock, request, cargo, stored_bytes);
    Ok(Some(Rehearsed { flock, to: Name::new(&request.to)?, applicant, gain, cost }))
}

/// Only a forced move can do without the hosts of a flock's VMs.
async fn require_hosts(flocks: &Flocks, flock: &Flock, is_move: bool) -> Result<()> {
    let path = &flock.key.path();
    let vms = flocks.transact(|tx| async move { Ok(host::assignments(&tx, path).await?) }).await?;
    let members = flocks.members();
    let Some(vm) = vms.iter().find(|vm| !members.is_running(&vm.host)) else {
        return Err(Error::Conflict(
            "a host of its VMs did not hand in their latest writes in time; see `status`".into(),
        ));
    };
    Err(Error::Conflict(format!(
        "its VM {} is on {}, which is down; start that host, or `launch` the flock elsewhere{}",
        vm.spec.name,
        vm.host,
        if is_move { ", or add --force" } else { "" }
    )))
}

/// Holds them against this site's quotas, and then against their destinations. See [`intake::ask`].
pub async fn admit(flocks: &Flocks, all: &[&Rehearsed]) -> Result<Verdict> {
    let here = Vec::from_iter(all.iter().map(|Rehearsed { flock, gain, .. }| Demand {
        flock,
        gain: *gain,
        data: Data::default(),
        mode: Mode::DisksOnly,
        vms: Ok(Vec::new()),
    }));
    let mut verdict = Box::pin(admission::admit(flocks, &flocks.name, &here)).await?;
    let refused = BTreeSet::from_iter(verdict.refused.iter().map(|it| it.flock.clone()));
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for it in all.iter().filter(|it| !refused.contains(&it.flock.key.path())) {
        sites.entry(&it.to).or_default().push(&it.applicant);
    }
    for (to, applicants) in sites {
        verdict.add(intake::ask(flocks, to, &applicants).await?);
    }
    Ok(verdict)
}

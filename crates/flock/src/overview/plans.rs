//! The reports of this site's plans, and of its partners' plans that bring flocks here.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::Overview;
use crate::plan::record::{PlanTask, Purpose};
use crate::transfer::wire::{decode, encode};
use crate::{Flocks, JobView, PlanFlock, PlanFlockState, Result};

const TIMEOUT: Duration = Duration::from_secs(3);
/// Of the plans that have ended, only so many of the latest are listed.
const ENDED_MAX: usize = 50;

#[derive(Clone, Serialize, Deserialize)]
pub struct PlanReport {
    /// With `plan` and `flocks`.
    pub job: JobView,
    /// The site that runs it.
    pub site: String,
    /// When each of its flocks ended, if it has and that is known.
    pub ends: Vec<Option<Timestamp>>,
    /// That site did not answer when it was last asked, so this is what it said before.
    #[serde(skip)]
    pub is_unheard: bool,
}

/// The plans whose last reports the caller has already.
#[derive(Serialize, Deserialize)]
struct ListPlans(BTreeSet<String>);

// A `Listing`, encoded as a letter is.
rpc::method!(ListPlans, "flock.plan-reports.v1" -> Result<bytes::Bytes>);

/// Each plan's id, and its report unless the caller has that.
type Listing = Vec<(String, Option<PlanReport>)>;

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListPlans(settled)| async move {
        let to = flocks.caller(&call).await?;
        Ok(encode(&Box::pin(list(&flocks, Some(&to), &settled)).await?))
    });
}

async fn list(flocks: &Flocks, to: Option<&Name>, settled: &BTreeSet<String>) -> Result<Listing> {
    let jobs = flocks.board.jobs().await?;
    let is_wanted = |task: &PlanTask| to.is_none() || task.to.as_ref() == to;
    let plans = jobs.all.values().filter(|job| PlanTask::of(job).is_some_and(is_wanted));
    let (mut ended, mut listed): (Vec<_>, Vec<_>) = plans.partition(|job| job.ended.is_some());
    ended.sort_by_key(|job| Reverse(job.ended));
    listed.extend(ended.into_iter().take(ENDED_MAX));

    let mut listing = Listing::new();
    for job in listed {
        let (Some(task), false) = (PlanTask::of(job), settled.contains(&job.id)) else {
            listing.push((job.id.clone(), None));
            continue;
        };
        let mut view = flocks.view_among(&jobs, job);
        Box::pin(flocks.add_report(&mut view, job, task)).await?;
        let end = |flock: &PlanFlock| {
            use PlanFlockState::*;
            let own = flock.job.as_ref().and_then(|id| jobs.all.get(id)?.ended);
            let down = flock.downtime_s.filter(|_| task.purpose == Purpose::Failover);
            let launched = || {
                let down = SignedDuration::try_from_secs_f64(down?).ok()?;
                task.asked.unwrap_or(job.created).checked_add(down).ok()
            };
            match flock.state {
                Queued | Running | Stalled => None,
                _ => own.or_else(launched).or(job.ended),
            }
        };
        let ends = view.flocks.iter().flatten().map(end).collect();
        let site = flocks.name.to_string();
        let report = PlanReport { job: view, site, ends, is_unheard: false };
        listing.push((job.id.clone(), Some(report)));
    }
    Ok(listing)
}

impl Overview<'_> {
    /// Newest first. A plan that had ended in the list `before` is not read again.
    #[rpc::boxed]
    pub async fn plans(&self, before: &[Arc<PlanReport>]) -> Result<Vec<Arc<PlanReport>>> {
        let flocks = self.0;
        let settled = |site: &Name| {
            let ended = before.iter().filter(|it| it.site == site.as_str() && it.job.has_ended());
            BTreeSet::from_iter(ended.map(|it| it.job.job.clone()))
        };
        let ask = |(_, PairedSite { name, .. }): (String, PairedSite)| {
            let question = ListPlans(settled(&name));
            async move {
                let answer = flocks.link.call(&name, &question, TIMEOUT).await.ok();
                (name, answer.and_then(|it| decode::<Listing>(&it.ok()?).ok()))
            }
        };
        let asks = Vec::from_iter(flocks.catalog().list("").await?.into_iter().map(ask));
        let own_settled = settled(&flocks.name);
        let (own, mut heard) = tokio::join!(list(flocks, None, &own_settled), join_all(asks));
        heard.push((flocks.name.clone(), Some(own?)));

        let mut reports = Vec::new();
        for (site, listing) in heard {
            let known = || before.iter().filter(|it| it.site == site.as_str());
            let Some(listing) = listing else {
                reports.extend(known().map(|it| match it.job.has_ended() {
                    true => it.clone(),
                    false => Arc::new(PlanReport { is_unheard: true, ..PlanReport::clone(it) }),
                }));
                continue;
            };
            reports.extend(listing.into_iter().filter_map(|(id, report)| match report {
                Some(report) => Some(Arc::new(PlanReport { site: site.to_string(), ..report })),
                None => known().find(|it| it.job.job == id).cloned(),
            }));
        }
        reports.sort_by_key(|it| Reverse(it.job.created));
        Ok(reports)
    }
}

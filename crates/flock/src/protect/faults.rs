//! What is wrong with schedules whose copies may not be late yet.
//!
//! Only a home knows that a snapshot or a copy failed, and only a standby that a flock
//! [outruns the link](super::pace). Each asks the other, so `status` says the same at both.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use futures::future::join_all;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::records::{Flock, Rule, Schedule};
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(2);
const SECOND_TIMEOUT: Duration = Duration::from_secs(3);

/// By `PROJECT/FLOCK`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Faults {
    /// Why the last snapshot or copy failed.
    pub failing: BTreeMap<String, String>,
    pub outrunning: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct ListFaults;

rpc::method!(ListFaults, "flock.schedule-faults.v1" -> Result<Faults>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListFaults| async move {
        own(&flocks, Some(&flocks.caller(&call).await?)).await
    });
}

/// Those that this site knows of and that these partners tell in time, and the partners that do not.
pub async fn all(flocks: &Flocks, partners: &[Name]) -> Result<(Faults, Vec<Name>)> {
    let (mut silent, near): (Vec<_>, _) =
        partners.iter().cloned().partition(|site| flocks.link.is_cut(site));
    let mut faults = Faults::default();
    let (own, slow) = tokio::join!(own(flocks, None), faults.ask(flocks, near, TIMEOUT));
    faults.add(own?);
    silent.extend(slow);
    Ok((faults, silent))
}

impl Faults {
    /// Gives these partners longer, and returns those that still do not tell.
    pub async fn insist(&mut self, flocks: &Flocks, sites: Vec<Name>) -> Vec<Name> {
        self.ask(flocks, sites, SECOND_TIMEOUT).await
    }

    pub async fn told_by(flocks: &Flocks, site: &Name, timeout: Duration) -> Option<Self> {
        flocks.link.call(site, &ListFaults, timeout).await.ok()?.ok()
    }

    async fn ask(&mut self, flocks: &Flocks, sites: Vec<Name>, timeout: Duration) -> Vec<Name> {
        let asks = sites.iter().map(|site| Self::told_by(flocks, site, timeout));
        let (answers, mut silent) = (join_all(Vec::from_iter(asks)).await, Vec::new());
        for (site, answer) in sites.into_iter().zip(answers) {
            match answer {
                Some(theirs) => self.add(theirs),
                None => silent.push(site),
            }
        }
        silent
    }

    pub fn add(&mut self, Self { failing, outrunning }: Self) {
        // This site has no record of a flock whose first copy it refused.
        self.failing.extend(failing.into_iter().filter(|(path, _)| is_path(path)));
        self.outrunning.extend(outrunning.into_iter().filter(|path| is_path(path)));
    }
}

fn is_path(text: &str) -> bool {
    text.split_once('/')
        .is_some_and(|(project, flock)| Name::new(project).and(Name::new(flock)).is_ok())
}

fn involves(Schedule { plan, .. }: &Schedule, site: &Name) -> bool {
    !plan.is_homeless && plan.rule.iter().any(|Rule { from, to, .. }| from == site || to == site)
}

async fn own(flocks: &Flocks, partner: Option<&Name>) -> Result<Faults> {
    let (schedules, jobs) = (flocks.board.schedules.now().await?, flocks.board.jobs().await?);
    let outcome = |id: &str| jobs.all.get(id)?.outcome.as_ref();
    let failure = |schedule: &Schedule| super::failure::now(schedule, outcome).first();
    let mut suspects = Vec::new();
    for (path, it) in schedules.iter() {
        if involves(it, partner.unwrap_or(&flocks.name)) && (it.outruns || failure(it).is_some()) {
            suspects.push(path.clone());
        }
    }
    let mut faults = Faults::default();
    if suspects.is_empty() {
        return Ok(faults);
    }
    let paths = &suspects;
    let found = flocks.transact(|tx| async move { Ok(tx.get_many::<Flock>(paths).await?) }).await?;
    // A schedule's record keeps what this site noted in its other role, before the flock moved.
    for flock in found.into_iter().flatten() {
        let path = flock.key.path();
        if flock.standing.live {
            faults.failing.extend(failure(&schedules[&path]).map(|cause| (path, cause)));
        } else if schedules[&path].outruns {
            faults.outrunning.insert(path);
        }
    }
    Ok(faults)
}

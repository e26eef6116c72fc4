//! `site relaunch`: the operator's word that the hosts which are down will not be back soon.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::NodeState;
use format::Name;
use futures::future::join_all;
use model::restart::Deed;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::begin::{self, Begun, Cause, Losses};
use super::{Vanished, retry};
use crate::guests::absence::Absences;
use crate::guests::owed::{Debt, Overdue};
use crate::guests::vms::RESTART_PATIENCE;
use crate::{Flocks, Result};

/// How long it waits for jobs that have a flock.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_PAUSE: Duration = Duration::from_millis(200);
const BUSY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelaunchedFlocks {
    /// By name.
    pub flocks: Vec<RelaunchedFlock>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelaunchedFlock {
    /// `PROJECT/FLOCK`.
    pub flock: String,
    /// Those that were taken from their hosts, to start on others.
    pub vms: Vec<String>,
    pub error: Option<String>,
}

impl Flocks {
    /// Launches the VMs of every host that is down and not in maintenance, and those whose start has failed.
    /// With a `project`, only its own.
    #[rpc::boxed]
    pub async fn relaunch(&self, project: Option<&Name>) -> Result<RelaunchedFlocks> {
        let (mut losses, mut flocks) = (self.losses(project).await?, BTreeMap::new());
        let (deadline, mut jobs) = (Instant::now() + BUSY_PATIENCE, Vec::new());
        let prefix = project.map(|it| format!("{it}/")).unwrap_or_default();
        for (path, _) in self.catalog().list::<Overdue>(&prefix).await? {
            let Some(debt) = Debt::find(self, &path).await? else { continue };
            let error = match retry::begin(self, &debt, true).await {
                Ok(None) if debt.due.is_empty() => continue,
                Ok(None) => Some("a job has the flock; try again".into()),
                Ok(Some(job)) => {
                    jobs.push((path.clone(), job));
                    None
                }
                Err(error) => Some(error.to_string()),
            };
            let vms = debt.due.iter().filter(|_| error.is_none()).map(Name::to_string).collect();
            flocks.insert(path.clone(), RelaunchedFlock { flock: path, vms, error });
        }
        while !losses.is_empty() {
            for (path, begun) in begin::by_priority(self, &losses).await? {
                let new = || RelaunchedFlock { flock: path.clone(), ..Default::default() };
                let error = match begun {
                    Ok(Begun::Job(restart)) => {
                        let started =
                            restart.vms.keys().filter(|_| restart.deed == Deed::Restarted);
                        let flock = flocks.entry(path.clone()).or_insert_with(new);
                        flock.vms.extend(started.map(Name::to_string));
                        jobs.push((path, restart.job));
                        continue;
                    }
                    Ok(Begun::Busy(_)) if Instant::now() < deadline => continue,
                    Ok(Begun::Busy(job)) => Some(format!("job {job} has the flock; try again")),
                    Ok(Begun::Nothing) => None,
                    Err(error) => Some(error.to_string()),
                };
                if error.is_some() {
                    flocks.entry(path.clone()).or_insert_with(new).error = error;
                }
                losses.remove(&path);
            }
            if !losses.is_empty() {
                sleep(BUSY_PAUSE).await;
            }
        }
        let ends = join_all(Vec::from_iter(jobs.iter().map(|(_, job)| self.completed(job)))).await;
        for ((path, _), end) in jobs.iter().zip(ends) {
            if let Some((flock, error)) = flocks.get_mut(path).zip(end.err()) {
                flock.error = Some(error.to_string());
            }
        }
        Ok(RelaunchedFlocks { flocks: flocks.into_values().collect() })
    }

    /// As `launch` does, it gives agents that are only restarting time to return.
    async fn losses(&self, project: Option<&Name>) -> Result<Losses> {
        let (mut lost, members) = (host::lost_hosts(self.catalog()).await?, self.members());
        let is_meant = |path: &String| project.is_none_or(|it| path.starts_with(&format!("{it}/")));
        lost.values_mut().for_each(|flocks| flocks.retain(is_meant));
        lost.retain(|host, flocks| {
            let is_expected =
                members.get(host).is_some_and(|it| it.state == NodeState::Maintenance);
            !is_expected && !flocks.is_empty()
        });
        let vanished = self.catalog().list::<Vanished>("").await?;
        let vanished = BTreeSet::from_iter(vanished.iter().map(|(host, _)| host.as_str()));
        let (mut absences, mut doubted) =
            (Absences::default(), Vec::from_iter(lost.keys().cloned()));
        doubted.retain(|host| !vanished.contains(host.as_str()));
        while !doubted.is_empty() {
            sleep(LOOK_PAUSE).await;
            let members = self.members();
            absences.look(&members, &doubted);
            lost.retain(|host, _| !members.is_running(host));
            doubted
                .retain(|it| lost.contains_key(it) && !absences.has_lasted(it, RESTART_PATIENCE));
        }

        let mut losses = Losses::new();
        for (host, flocks) in lost {
            for path in flocks {
                losses.entry(path).or_default().insert(host.clone(), Cause::Operator);
            }
        }
        Ok(losses)
    }
}

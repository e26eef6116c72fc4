//! `site unpair`: ends a pairing, with the jobs, holds and schedules that need it.
//!
//! Without `force` both sites take part. Each checks that no flock needs the other, their transfers are
//! cancelled in the ordinary way, and only then does the pairing end at both. With `force` this site acts
//! alone, and names each flock that it strands.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use crate::handover::Departure;
use crate::partner::Partner;
use crate::records::{Flock, Job, Key, Outcome, Plan, Progress, Schedule, Severed, Step, Task};
use crate::transfer::{dependents, needs, sever};
use crate::{Error, Flocks, ForgottenSite, Result, Right, Until, acquaintance, sparing};

/// How long a command waits for jobs to end, or for nodes to store a pairing.
const PATIENCE: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A pairing that has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unpaired {
    /// The other site.
    pub site: String,
    /// False if they had been unpaired before, or were never paired.
    pub was_paired: bool,
    /// The copies and moves between the two that had not ended.
    pub jobs: Vec<String>,
    /// The flocks whose schedules have ended here, as `PROJECT/FLOCK`.
    pub unprotected: Vec<String>,
    /// Only with `force`.
    pub stranded: Vec<Stranded>,
}

/// A flock that needed the pairing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stranded {
    /// As `PROJECT/FLOCK`.
    pub flock: String,
    /// What it was waiting for, in words.
    pub cause: String,
    /// What to do about it now.
    pub advice: String,
}

/// The operator's word that a site is gone for good, so that no restore need wait for it. Keyed by its name.
#[derive(Serialize, Deserialize)]
pub struct GoneSite {}

impl Record for GoneSite {
    const TABLE: &str = "gone_site";
}

/// Asks a site to end its pairing with the caller, or only whether a flock is in the way.
#[derive(Serialize, Deserialize)]
struct Unpair {
    is_trial: bool,
}

rpc::method!(Unpair, "flock.unpair.v1" -> Result<()>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Unpair { is_trial }| async move {
        let (me, other) = (&flocks.name, &flocks.caller(&call).await?);
        let act = |tx: Txn| async move {
            let transfers = require_unneeded(&tx, me, other).await?;
            if !is_trial {
                require_none(&transfers)?;
                end(&tx, me, other).await?;
            }
            Ok(())
        };
        flocks.transact(act).await
    });
}

impl Flocks {
    pub async fn unpair(&self, other: &Name, force: bool) -> Result<Unpaired> {
        if *other == self.name {
            return Err(Error::Invalid(format!("both sites are named {other}; name two sites")));
        }
        let deadline = Instant::now() + PATIENCE;
        let cancelled = match force {
            true => Vec::new(),
            false => Box::pin(self.unpair_there(other, deadline)).await?,
        };
        let end = |tx: Txn| async move {
            ForgottenSite::take_in(&tx, &self.name, &[]).await?;
            if force {
                tx.put(other, &GoneSite {});
            }
            end(&tx, &self.name, other).await
        };
        let mut unpaired = self.transact(end).await?;
        let waits = unpaired.jobs.iter().map(|id| self.job_wait(None, id, Until::Ended, PATIENCE));
        _ = timeout_at(deadline, join_all(Vec::from_iter(waits))).await;
        Box::pin(needs::settle(self, other)).await?;
        unpaired.jobs.extend(cancelled);
        unpaired.jobs.sort();
        unpaired.jobs.dedup();
        Ok(unpaired)
    }

    /// Cancels the transfers with `other`, and has that site end the pairing. Returns their ids.
    async fn unpair_there(&self, other: &Name, deadline: Instant) -> Result<Vec<String>> {
        let check = |tx| async move { require_unneeded(&tx, &self.name, other).await };
        self.transact(check).await?;
        match self.ask(other, &Unpair { is_trial: true }, CALL_TIMEOUT).await {
            Err(Error::Unreachable(cause)) => {
                return Err(Error::Conflict(format!(
                    "{cause}, or add --force if it is gone for good"
                )));
            }
            answer => answer?,
        }
        let mut cancelled = Vec::new();
        loop {
            let transfers = self.transact(check).await?;
            let open = Vec::from_iter(transfers.iter().filter(|job| job.outcome.is_none()));
            // The next check names whatever keeps one from being cancelled.
            let cancels = Vec::from_iter(open.iter().map(|job| self.job_cancel(None, &job.id)));
            _ = timeout_at(deadline, join_all(cancels)).await;
            cancelled.extend(open.iter().map(|job| job.id.clone()));
            let ended = async {
                require_none(&transfers)?;
                // Ending the pairing closes the connection, and may cut the answer off.
                let answer = self.link.call(other, &Unpair { is_trial: false }, CALL_TIMEOUT).await;
                answer.unwrap_or(Ok(()))
            };
            match ended.await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                ended => return ended.map(|()| cancelled),
            }
        }
    }

    /// Makes this site trust `site`. One that was founded anew under a paired name needs `replace`.
    pub async fn pair(&self, site: &PairedSite, replace: bool) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !self.try_to_pair(site, replace).await? {
            if Instant::now() > deadline {
                return Err(Error::Unavailable(format!(
                    "too few storage nodes of site {} have stored the pairing; see `status`, and pair again",
                    self.name
                )));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Returns false until every restore is sure to hear of the site.
    async fn try_to_pair(&self, site: &PairedSite, replace: bool) -> Result<bool> {
        let name = &site.name;
        self.transact(|tx| async move {
            let old = tx.get::<PairedSite>(name).await?;
            let replaced = old.as_ref().filter(|old| old.ca_pem != site.ca_pem);
                if replaced.is_some() && !replace {
                    return Err(Error::Conflict(format!(
                        "a different site named {name} is paired already; add --replace if it was rebuilt"
                    )));
                }
            ForgottenSite::take_in(&tx, &self.name, &[]).await?;
            if !acquaintance::pair(&tx, site).await? {
                return Ok(false);
            }
            if let Some(old) = replaced {
                trust_in(old).record_withdrawal(&tx).await?;
                tx.delete::<Partner>(name);
                sever::with_site(&tx, name, Severed::Unpaired).await?;
            }
            trust_in(site).record_giving(&tx).await?;
            if tx.get::<GoneSite>(name).await?.is_some() {
                sparing::begin_in(self, &tx, name);
            }
            tx.delete::<GoneSite>(name);
            tx.delete::<ForgottenSite>(name);
            let cap_bits_per_s = old.and_then(|old| old.cap_bits_per_s);
            tx.put(name, &PairedSite { cap_bits_per_s, ..site.clone() });
            Ok(true)
        })
        .await
    }
}

fn trust_in(site: &PairedSite) -> Right {
    Right::Pairing { site: site.name.clone(), ca_pem: site.ca_pem.clone() }
}

/// Refuses if a flock needs the pairing. Otherwise returns the transfers that have work left.
async fn require_unneeded(tx: &Txn, me: &Name, other: &Name) -> Result<Vec<Job>> {
    let jobs = sever::running(tx).await?;
    let mut causes = Vec::new();
    for job in &jobs {
        causes.extend(stranded_by(tx, job, me, other).await?.into_iter().map(|it| it.cause));
        if matches!(job.task, Task::Announce(_) | Task::Confirm) {
            causes.push(format!("job {} is settling where {} lives", job.id, job.flock));
        } else if spares_for(job, other) {
            causes.push(format!("job {} keeps data that site {other} may need", job.id));
        }
    }
    match causes.first() {
        None => Ok(jobs.into_iter().filter(|job| job.task.partner() == Some(other)).collect()),
        Some(cause) => Err(Error::Conflict(format!(
            "{cause}{}; wait for that, or add --force if the other site is gone for good",
            if causes.len() > 1 { format!(", and {} more", causes.len() - 1) } else { "".into() }
        ))),
    }
}

fn require_none(transfers: &[Job]) -> Result<()> {
    transfers.first().map_or(Ok(()), |Job { id, .. }| {
        Err(Error::Unavailable(format!("job {id} has yet to end at both sites; unpair them then")))
    })
}

fn spares_for(job: &Job, site: &Name) -> bool {
    job.task == Task::Spare && job.flock.name == *site
}

/// The flocks that need this job to go on between the two sites, as far as site `me` knows.
async fn stranded_by(tx: &Txn, job: &Job, me: &Name, other: &Name) -> Result<Vec<Stranded>> {
    let id = &job.id;
    let arriving = |flock: &Key, at: &Name| Stranded {
        flock: flock.path(),
        cause: format!("{flock} is still arriving at site {at}, in job {id}"),
        advice: format!("`salvage {at}:{flock}` keeps what has arrived"),
    };
    match (&job.task, job.narrow()) {
        (Task::Receive(task), Some(received)) if task.from == *other => {
            let flocks = dependents::flocks(tx, &received).await?;
            Ok(flocks.iter().map(|flock| arriving(flock, me)).collect())
        }
        (Task::Send(task), _) if task.to == *other && task.step == Step::Following => {
            let (flock, moving) = (&job.flock, task.moving.as_ref());
            let has_clones = tx.get::<Progress>(id).await?.is_some_and(|it| it.is_depended_on);
            Ok(match moving.map(|moving| &moving.departure) {
                Some(Departure::Taken) => vec![arriving(flock, other)],
                Some(Departure::Given(_)) => vec![Stranded {
                    flock: flock.path(),
                    cause: format!("{flock} has been handed to site {other}, in job {id}"),
                    advice: format!("`promote {me}:{flock} --force` takes it back as it left"),
                }],
                _ if has_clones => vec![Stranded {
                    flock: flock.path(),
                    cause: format!("clones of {flock} at site {other} need the rest of job {id}"),
                    advice: "`salvage` of each keeps what has arrived".into(),
                }],
                _ => Vec::new(),
            })
        }
        _ => Ok(Vec::new()),
    }
}

async fn end(tx: &Txn, me: &Name, other: &Name) -> Result<Unpaired> {
    let mut unpaired = Unpaired { site: other.to_string(), ..Unpaired::default() };
    for mut job in sever::running(tx).await? {
        unpaired.stranded.extend(stranded_by(tx, &job, me, other).await?);
        if spares_for(&job, other) {
            job.finish(tx, None, Outcome::Cancelled);
        } else if job.task.partner() == Some(other) && job.outcome.is_none() {
            unpaired.jobs.push(job.id);
        }
    }
    sever::with_site(tx, other, Severed::Unpaired).await?;
    unpaired.unprotected = end_schedules(tx, other).await?;
    let is_gone = tx.get::<GoneSite>(other).await?.is_some();
    acquaintance::unpair(tx, other, is_gone).await?;
    if let Some(site) = tx.get::<PairedSite>(other).await? {
        trust_in(&site).record_withdrawal(tx).await?;
        tx.delete::<PairedSite>(other);
        tx.delete::<Partner>(other);
        unpaired.was_paired = true;
    }
    // A site that goes on may be the home of a flock that a backup has here.
    match is_gone {
        true => tx.delete::<ForgottenSite>(other),
        false => tx.put(other, &ForgottenSite {}),
    }
    Ok(unpaired)
}

/// Ends the schedules that copy to or from `other`, and returns their flocks. Every snapshot stays.
async fn end_schedules(tx: &Txn, other: &Name) -> Result<Vec<String>> {
    let mut schedules = tx.list::<Schedule>("").await?;
    schedules.retain(|(_, it)| it.plan.rule.iter().any(|it| [&it.from, &it.to].contains(&other)));
    let paths = Vec::from_iter(schedules.iter().map(|(path, _)| path.clone()));
    let (flocks, mut ended) = (tx.get_many::<Flock>(&paths).await?, Vec::new());
    for ((path, Schedule { plan, .. }), flock) in schedules.into_iter().zip(flocks) {
        let Some((flock, rule)) = flock.zip(plan.rule.as_ref()) else { continue };
        if flock.standing.live && rule.standby(&flock) == other {
            tx.put(&path, &Schedule::new(Plan::after(Some(&plan), &flock, None)));
        } else if flock.standing.term.home == *other && plan.says_deleted(&flock) {
            tx.put(&path, &Schedule::new(Plan { rule: None, ..plan }));
        } else if flock.standing.term.home == *other {
            // Only a home may change the plan. If the two are paired again, that sends it anew.
            tx.delete::<Schedule>(&path);
        } else {
            continue;
        }
        ended.push(path);
    }
    Ok(ended)
}

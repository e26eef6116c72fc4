//! `site unpair`: ends a pairing, with the jobs, holds and schedules that need it.
//!
//! Without `force` both sites take part. Each checks that no flock needs the other, their transfers are
//! cancelled in the ordinary way, and only then does the pairing end at both. With `force` this site acts
//! alone, and names each flock that it strands.
//!
//! Schedules keep changing their own records and their jobs', so no transaction reads more than one of them.

pub mod parting;
mod report;

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use self::parting::Agreed;
use crate::handover::Departure;
use crate::pairing::acquaintance;
use crate::pairing::partner::Partner;
use crate::pairing::site_list::{self, Sites};
use crate::records::{
    Flock, Job, Key, Outcome, Plan, Progress, Run, Schedule, Severed, Step, Task, is_scheduled,
};
use crate::repair::needs;
use crate::repair::sparing;
use crate::transfer::{dependents, sever};
use crate::{Error, Flocks, ForgottenSite, Result, Right, Subject, Until};

/// How long a command waits for jobs to end, or for nodes to store a pairing.
const PATIENCE: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The other site has a transaction to make for each job and schedule.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const TRANSACTIONS_AT_ONCE: usize = 32;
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

/// What a site is asked to do about its pairing with the caller, unless a flock is in the way.
#[derive(PartialEq, Serialize, Deserialize)]
enum Unpair {
    Try,
    EndSchedules,
    /// See [`parting`].
    Agree,
    End,
}

rpc::method!(Unpair, "flock.unpair.v3" -> Result<()>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, step: Unpair| async move {
        let other = &flocks.caller(&call).await?;
        if step == Unpair::End {
            // Ending the pairing closes the connection, and with it this call.
            let ending = tokio::spawn(parting::finish(flocks.clone(), other.clone()));
            return ending.await.map_err(|error| Error::Unavailable(error.to_string()))?;
        }
        if parting::has_agreed(&flocks, other).await? {
            return Ok(());
        }
        let transfers = flocks.require_unneeded(other).await?;
        if step != Unpair::Try {
            flocks.end_schedules(other).await?;
        }
        if step == Unpair::Agree {
            require_none(&transfers)?;
            parting::agree(&flocks, other).await?;
        }
        Ok(())
    });
}

impl Flocks {
    pub async fn unpair(&self, other: &Name, force: bool) -> Result<Unpaired> {
        self.unpair_as(other, force, None).await
    }

    /// As [`Self::unpair`], and keeps the report for a [repeat](Self::unpaired_by) of that request.
    #[rpc::boxed]
    pub async fn unpair_as(
        &self,
        other: &Name,
        force: bool,
        request_id: Option<&str>,
    ) -> Result<Unpaired> {
        if *other == self.name {
            return Err(Error::Invalid(format!("both sites are named {other}; name two sites")));
        }
        let (cancelled, unprotected) = match force {
            true => Default::default(),
            false => Box::pin(self.unpair_there(other)).await?,
        };
        let mut unpaired = Box::pin(self.end_pairing(other, force, request_id)).await?;
        let waits = unpaired.jobs.iter().map(|id| self.job_wait(None, id, Until::Ended, PATIENCE));
        _ = timeout_at(Instant::now() + PATIENCE, join_all(Vec::from_iter(waits))).await;
        // So that the next `gc` frees them. If this fails, they end a little later.
        _ = Box::pin(needs::settle(self, other)).await;
        unpaired.jobs.extend(cancelled);
        unpaired.unprotected.extend(unprotected);
        let unpaired = &unpaired;
        self.transact(|tx| async move { report::keep(&tx, request_id, unpaired.clone()).await })
            .await
    }

    /// Ends the schedules and then the transfers with `other`, and has that site end the pairing.
    /// Returns the transfers' ids, and the schedules' flocks.
    async fn unpair_there(&self, other: &Name) -> Result<(Vec<String>, Vec<String>)> {
        let mut cancelled = unended(&self.require_unneeded(other).await?);
        match self.ask(other, &Unpair::Try, CALL_TIMEOUT).await {
            Err(Error::Unreachable(cause)) => {
                if self.catalog().get::<Agreed>(other).await?.is_some_and(|it| it.is_final) {
                    return Ok((cancelled, Vec::new()));
                }
                return Err(Error::Conflict(format!(
                    "{cause}, or add --force if it is gone for good. If it has ended the pairing by \
                     itself, run `flockshift site pair {} {other}` and unpair them again",
                    self.name
                )));
            }
            answer => answer?,
        }
        let unprotected = self.end_schedules(other).await?;
        match self.end_there(other, &mut cancelled).await {
            Err(error) if !unprotected.is_empty() => Err(Error::Conflict(format!(
                "the schedules with site {other} have ended, but not the pairing: {error}"
            ))),
            ended => ended.map(|()| (cancelled, unprotected)),
        }
    }

    async fn end_there(&self, other: &Name, cancelled: &mut Vec<String>) -> Result<()> {
        self.ask(other, &Unpair::EndSchedules, STEP_TIMEOUT).await?;
        let (mut deadline, mut fewest) = (Instant::now(), usize::MAX);
        loop {
            let transfers = self.require_unneeded(other).await?;
            if transfers.len() < fewest {
                (deadline, fewest) = (Instant::now() + PATIENCE, transfers.len());
            }
            let open = unended(&transfers);
            // The next check names whatever keeps one from being cancelled.
            let cancels = Vec::from_iter(open.iter().map(|id| self.job_cancel(None, id)));
            _ = timeout_at(deadline, join_all(cancels)).await;
            cancelled.extend(open);
            let ended = async {
                require_none(&transfers)?;
                self.ask(other, &Unpair::Agree, STEP_TIMEOUT).await?;
                self.catalog().put(other, &Agreed { is_final: true }).await?;
                // Ending the pairing may cut the answer off. If the call is lost, it ends all the same.
                _ = self.link.call(other, &Unpair::End, CALL_TIMEOUT).await;
                Ok::<_, Error>(())
            };
            match ended.await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                ended => return ended,
            }
        }
    }

    /// Makes this site trust `site`, which has [`listed`](Self::listed_sites) these others. One that was founded
    /// anew under a paired name needs `replace`.
    #[rpc::boxed]
    pub async fn pair(&self, site: &PairedSite, listed: &Sites, replace: bool) -> Result<()> {
        replaced(self.catalog().get(&site.name).await?.as_ref(), site, replace)?;
        Box::pin(site_list::introduce(self, site, listed)).await?;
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
            let replaced = replaced(old.as_ref(), site, replace)?;
            ForgottenSite::take_in(&tx, &self.name, &[]).await?;
            if !acquaintance::pair(&tx, site).await? {
                return Ok(false);
            }
            if replaced.is_some() {
                tx.delete::<Partner>(name);
                sever::with_site(&tx, name, Severed::Unpaired).await?;
            }
            acquaintance::withdraw_all_but(&tx, name, Some(site)).await?;
            site_list::replace(&tx, &self.name, site).await?;
            trust_in(site).record_giving(&tx).await?;
            if tx.get::<GoneSite>(name).await?.is_some() {
                sparing::begin_in(self, &tx, name);
            }
            parting::call_off(&tx, name);
            tx.delete::<GoneSite>(name);
            tx.delete::<ForgottenSite>(name);
            let cap_bits_per_s = old.and_then(|old| old.cap_bits_per_s);
            tx.put(name, &PairedSite { cap_bits_per_s, ..site.clone() });
            Ok(true)
        })
        .await
    }
}

/// The `old` pairing under the name of `site`, if it is with another site.
fn replaced<'a>(
    old: Option<&'a PairedSite>,
    site: &PairedSite,
    replace: bool,
) -> Result<Option<&'a PairedSite>> {
    match old.filter(|old| old.ca_pem != site.ca_pem) {
        Some(PairedSite { name, .. }) if !replace => Err(Error::Conflict(format!(
            "a different site named {name} is paired already; add --replace if it was rebuilt"
        ))),
        replaced => Ok(replaced),
    }
}

fn trust_in(site: &PairedSite) -> Right {
    Right::Pairing { site: site.name.clone(), ca_pem: site.ca_pem.clone() }
}

impl Flocks {
    /// A transaction for each key. Returns what they give, in order.
    async fn transact_each<T: Send, F>(
        &self,
        keys: Vec<String>,
        body: impl Fn(Txn, String) -> F + Sync,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<Option<T>>> + Send,
    {
        let (body, mut each) = (&body, Vec::new());
        for key in keys {
            each.push(self.transact(move |tx| body(tx, key.clone())));
        }
        let all: Vec<_> = stream::iter(each).buffered(TRANSACTIONS_AT_ONCE).try_collect().await?;
        Ok(all.into_iter().flatten().collect())
    }

    /// The jobs with work left that bear on the pairing, each with the flocks that its end would strand.
    async fn jobs_with(&self, other: &Name) -> Result<Vec<(Job, Vec<Stranded>)>> {
        let jobs = self.board.jobs().await?;
        let bears = |job: &Job| {
            job.task.partner() == Some(other) || spares_for(job, other) || settles_home(job)
        };
        let ids = jobs.running().filter(|job| bears(job)).map(|job| job.id.clone()).collect();
        let read = |tx: Txn, id: String| async move {
            let Some(job) = running(&tx, &id).await? else { return Ok(None) };
            let stranded = stranded_by(&tx, &job, &self.name, other).await?;
            Ok(Some((job, stranded)))
        };
        self.transact_each(ids, read).await
    }

    /// Refuses if a flock needs the pairing. Otherwise returns the transfers that have work left.
    async fn require_unneeded(&self, other: &Name) -> Result<Vec<Job>> {
        let (mut transfers, mut causes) = (Vec::new(), Vec::new());
        for (job, stranded) in self.jobs_with(other).await? {
            causes.extend(stranded.into_iter().map(|it| it.cause));
            if settles_home(&job) {
                causes.push(format!("job {} is settling where {} lives", job.id, job.flock));
            } else if spares_for(&job, other) {
                causes.push(format!("job {} keeps data that site {other} may need", job.id));
            } else {
                transfers.push(job);
            }
        }
        refuse_for(&causes).map(|()| transfers)
    }

    /// Ends the pairing at this site. If it is cut short, another call does the rest.
    async fn end_pairing(
        &self,
        other: &Name,
        force: bool,
        request_id: Option<&str>,
    ) -> Result<Unpaired> {
        let mut jobs = self.jobs_with(other).await?;
        jobs.retain(|(job, _)| !settles_home(job));
        let (me, jobs) = (&self.name, &jobs);
        let end = |tx: Txn| async move {
            ForgottenSite::take_in(&tx, me, &[]).await?;
            if force {
                site_list::give_up(&tx, me, other).await?;
                tx.put(other, &GoneSite {});
            }
            // A request with an id notes itself, and its repeat would take this for a later one's change.
            if request_id.is_none() {
                Subject::pairing(other).note_change(&tx, None);
            }
            let was_paired = forget(&tx, other).await?;
            let mut unpaired =
                Unpaired { site: other.to_string(), was_paired, ..Unpaired::default() };
            for (job, stranded) in jobs {
                if is_scheduled(&job.id) {
                    unpaired.add(job, stranded.clone());
                } else if let Some((job, stranded)) = cut_off(&tx, &job.id, me, other).await? {
                    unpaired.add(&job, stranded);
                }
            }
            report::keep(&tx, request_id, unpaired).await
        };
        let mut unpaired = self.transact(end).await?;
        // The schedules' copies, and whatever had begun since the look. No more can begin now.
        let rest = self.jobs_with(other).await?.into_iter().map(|(job, _)| job.id).collect();
        let cut_off = |tx: Txn, id: String| async move { cut_off(&tx, &id, me, other).await };
        for (job, stranded) in self.transact_each(rest, cut_off).await? {
            if jobs.iter().all(|(seen, _)| seen.id != job.id) {
                unpaired.add(&job, stranded);
            }
        }
        Ok(Unpaired { unprotected: self.end_schedules(other).await?, ..unpaired })
    }

    /// Ends the schedules that copy to or from `other`, and returns their flocks. Every snapshot stays.
    async fn end_schedules(&self, other: &Name) -> Result<Vec<String>> {
        crate::protect::inheritance::end_with(self, other).await?;
        let schedules = self.board.schedules.now().await?;
        let names =
            |it: &Schedule| it.plan.rule.iter().any(|it| [&it.from, &it.to].contains(&other));
        let paths =
            schedules.iter().filter(|(_, it)| names(it)).map(|(path, _)| path.clone()).collect();
        let end = |tx: Txn, path: String| async move {
            Ok(end_schedule(&tx, &path, other).await?.then_some(path))
        };
        self.transact_each(paths, end).await
    }
}

impl Unpaired {
    fn add(&mut self, job: &Job, stranded: Vec<Stranded>) {
        self.stranded.extend(stranded);
        if job.task.partner().is_some() && job.outcome.is_none() {
            self.jobs.push(job.id.clone());
        }
    }
}

async fn running(tx: &Txn, id: &str) -> Result<Option<Job>> {
    let (run, job) = tokio::try_join!(tx.get::<Run>(id), tx.get(id))?;
    Ok(run.and(job))
}

fn unended(jobs: &[Job]) -> Vec<String> {
    jobs.iter().filter(|job| job.outcome.is_none()).map(|job| job.id.clone()).collect()
}

fn settles_home(job: &Job) -> bool {
    matches!(job.task, Task::Announce(_) | Task::Confirm)
}

fn refuse_for(causes: &[String]) -> Result<()> {
    match causes.first() {
        None => Ok(()),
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

/// Ends a job's need of a pairing that is over. Returns it as it was, with the flocks that this strands.
async fn cut_off(
    tx: &Txn,
    id: &str,
    me: &Name,
    other: &Name,
) -> Result<Option<(Job, Vec<Stranded>)>> {
    let Some(job) = running(tx, id).await? else { return Ok(None) };
    let stranded = stranded_by(tx, &job, me, other).await?;
    if spares_for(&job, other) && tx.get::<PairedSite>(other).await?.is_none() {
        job.clone().finish(tx, None, Outcome::Cancelled);
    }
    sever::if_unpaired(tx, &job).await?;
    Ok(Some((job, stranded)))
}

/// Returns whether the two were paired.
async fn forget(tx: &Txn, other: &Name) -> Result<bool> {
    let is_gone = tx.get::<GoneSite>(other).await?.is_some();
    acquaintance::unpair(tx, other, is_gone).await?;
    tx.delete::<Agreed>(other);
    let paired = tx.get::<PairedSite>(other).await?;
    if let Some(site) = &paired {
        trust_in(site).record_withdrawal(tx).await?;
        tx.delete::<PairedSite>(other);
        tx.delete::<Partner>(other);
    } else if tx.get::<ForgottenSite>(other).await?.is_some() {
        acquaintance::withdraw_all_but(tx, other, None).await?;
    }
    // A site that goes on may be the home of a flock that a backup has here.
    match is_gone {
        true => tx.delete::<ForgottenSite>(other),
        false => tx.put(other, &ForgottenSite::default()),
    }
    Ok(paired.is_some())
}

/// Returns whether the flock at `path` had a schedule with `other`.
async fn end_schedule(tx: &Txn, path: &str, other: &Name) -> Result<bool> {
    let (flock, schedule) = tokio::try_join!(tx.get::<Flock>(path), tx.get::<Schedule>(path))?;
    let Some((flock, Schedule { plan, .. })) = flock.zip(schedule) else { return Ok(false) };
    let Some(rule) = &plan.rule else { return Ok(false) };
    if flock.standing.live && rule.standby(&flock) == other {
        Schedule::new(Plan::after(Some(&plan), &flock, None)).publish(tx, &flock);
    } else if flock.standing.term.home == *other && plan.says_deleted(&flock) {
        tx.put(path, &Schedule::new(Plan { rule: None, ..plan }));
    } else if flock.standing.term.home == *other {
        // Only a home may change the plan. If the two are paired again, that sends it anew.
        tx.delete::<Schedule>(path);
    } else {
        return Ok(false);
    }
    Ok(true)
}

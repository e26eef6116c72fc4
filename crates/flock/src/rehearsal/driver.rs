//! A rehearsal's job. Each step runs one batch, waits for something, or winds up.
//!
//! A step may be dropped at any point. The next deletes every clone whose trial had not ended, so no report
//! joins two runners' figures.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::double::{self, Sketch};
use super::rivals::{Rival, Rivals};
use super::trial::Trial;
use super::{end_early, report};
use crate::records::plan::End;
use crate::records::rehearsal::{Part, RehearsalTask};
use crate::records::{Job, Key, Outcome, Task};
use crate::runner::Runner;
use crate::{Error, Result};

/// Leaves the catalog to schedules and real jobs.
const TRANSACTIONS_AT_ONCE: usize = 16;
/// For a host to say that it has ended a clone's guests. One that does not still ends them.
const RELEASE_PATIENCE: Duration = Duration::from_secs(10);
const ROOM_PAUSE: Duration = Duration::from_secs(1);
/// Each flock was admitted, so a host may only be restarting. Another rehearsal's clones are waited out.
const ROOM_PATIENCE: Duration = Duration::from_secs(120);

/// One step of the job.
pub struct Stage<'a> {
    pub runner: &'a Runner,
    pub task: &'a RehearsalTask,
    pub rivals: Rivals<'a>,
    /// When a check last gave a verdict, or a clone last came to need one.
    pub last_check: Mutex<Instant>,
    places: Semaphore,
}

pub async fn step(runner: &Runner, task: &RehearsalTask) -> Result<()> {
    let (rivals, last_check) = (Rivals::new(&runner.flocks).await?, Instant::now().into());
    let stage =
        Stage { runner, task, rivals, last_check, places: Semaphore::new(TRANSACTIONS_AT_ONCE) };
    let parts = &Part::all(runner.flocks.catalog(), &runner.id).await?;
    let is_complete = parts.iter().all(|part| part.end.is_some());
    let keeps = task.keep_s > 0 && parts.iter().any(|part| part.double.is_some());
    match task.kept_until() {
        _ if task.ending.is_some() || (is_complete && !keeps) => stage.wind_up(parts).await,
        Some(until) => stage.keep(parts, until).await,
        None if is_complete => stage.begin_keeping().await,
        None => match stage.rivals.now().await? {
            Some(rival) => stage.give_way(rival).await,
            None => stage.next_batch(parts).await,
        },
    }
}

impl Stage<'_> {
    /// A transaction that changes one part.
    pub async fn update<T: Send, F>(
        &self,
        flock: &Key,
        body: impl Fn(Txn, Part) -> F + Sync,
    ) -> Result<T>
    where
        F: Future<Output = Result<(Part, T)>> + Send,
    {
        let (body, id) = (&body, &self.runner.id);
        let change = |tx: Txn, _: Job| async move {
            let lost = || Error::Failed(format!("job {id} has no record of {flock}"));
            let before = tx.get::<Part>(&Part::key(id, flock)).await?.ok_or_else(lost)?;
            let (part, reply) = body(tx.clone(), before.clone()).await?;
            if part != before {
                part.save(&tx, id);
            }
            Ok(reply)
        };
        let _place = self.places.acquire().await;
        self.runner.persist(|| self.runner.update(change)).await
    }

    /// Ends a part, unless it has ended.
    pub async fn end(&self, flock: &Key, end: &End) -> Result<()> {
        let set = |_, mut part: Part| async move {
            part.end.get_or_insert_with(|| end.clone());
            Ok((part, ()))
        };
        self.update(flock, set).await
    }

    /// Deletes a part's clone, having called `then` on it if its trial had not ended.
    pub async fn dismiss(&self, flock: &Key, then: &(dyn Fn(&mut Part) + Sync)) -> Result<()> {
        let dismiss = |tx: Txn, mut part: Part| async move {
            if part.end.is_none() {
                then(&mut part);
            }
            let vms = double::dismiss(&tx, &mut part).await?;
            Ok((part, vms))
        };
        let vms = self.update(flock, dismiss).await?;
        if !vms.is_empty() {
            drop(timeout(RELEASE_PATIENCE, self.runner.flocks.hosts.release(&vms)).await);
        }
        Ok(())
    }

    async fn dismiss_all(&self, parts: &[Part], note: &str) -> Result<()> {
        let add_note = &|part: &mut Part| part.note(note);
        let cloned = parts.iter().filter(|part| part.double.is_some());
        let each = cloned.map(|part| Box::pin(self.dismiss(&part.flock, add_note)));
        try_join_all(Vec::from_iter(each)).await.map(drop)
    }

    async fn give_way(&self, rival: Rival) -> Result<()> {
        let failover = match rival {
            Rival::Failover(job) => job,
            Rival::Move(job) => {
                let parts = Part::all(self.runner.flocks.catalog(), &self.runner.id).await?;
                self.dismiss_all(&parts, "it gave way to a real move, and was begun again").await?;
                let reason = format!("job {job}, a real move to this site");
                match self.runner.wait_for(reason, self.rivals.moves_over()).await? {
                    Some(Rival::Failover(job)) => job,
                    _ => return Ok(()),
                }
            }
        };
        let cause = &Error::Conflict(format!("it gave way to job {failover}, a real failover"));
        let end =
            |tx, job| async move { end_early(&tx, job, Outcome::Failed(cause.clone())).await };
        self.runner.update(end).await
    }

    async fn next_batch(&self, parts: &[Part]) -> Result<()> {
        self.dismiss_all(parts, "it was begun again, since its job was interrupted").await?;
        let ended = parts.iter().filter(|part| part.end.is_some());
        let batch = ended.filter_map(|part| part.findings.batch).max().unwrap_or(0) + 1;
        let run = async {
            let seated = self.seat(parts).await?;
            let (began, open) = (Instant::now(), &watch::Sender::new(seated.len()));
            let each = seated.into_iter().map(|(part, hosts)| async move {
                let used = Vec::from_iter(hosts.values().cloned());
                Box::pin(Trial { stage: self, part, hosts, batch, began }.run()).await?;
                // Its clone runs on, as the flock would while the others start.
                open.send_modify(|count| *count -= 1);
                let mut open = open.subscribe();
                tokio::select! {
                    biased;
                    () = open.wait_for(|count| *count == 0).map(drop) => Ok(()),
                    _ = self.rivals.loss(&used) => Box::pin(self.dismiss(&part.flock, &|_| {})).await,
                }
            });
            try_join_all(Vec::from_iter(each)).await.map(drop)
        };
        let rival = tokio::select! {
            done = Box::pin(run) => return done,
            rival = self.rivals.next() => rival,
        };
        self.give_way(rival).await
    }

    /// The open parts for which the hosts have room, each with its VMs' hosts. It ends those that have
    /// nothing to start, and those that fit nowhere.
    async fn seat<'p>(&self, parts: &'p [Part]) -> Result<Vec<(&'p Part, BTreeMap<Name, Name>)>> {
        let flocks = &self.runner.flocks;
        let open = Vec::from_iter(parts.iter().filter(|part| part.end.is_none()));
        let sketches =
            stream::iter(Vec::from_iter(open.iter().map(|it| Box::pin(self.sketch(it)))));
        let sketches: Vec<_> = sketches.buffered(TRANSACTIONS_AT_ONCE).try_collect().await?;
        let open = open.into_iter().zip(sketches).filter_map(|(part, it)| Some((part, it?)));
        let (open, mut since) = (Vec::from_iter(open), Instant::now());
        loop {
            let (mut spare, mut seated) = (flocks.hosts.spare().await?, Vec::new());
            for (part, Sketch { vms, mode, .. }) in &open {
                seated.extend(spare.seat(vms, *mode).await.map(|hosts| (*part, hosts)));
            }
            let is_stuck = seated.is_empty() && !open.is_empty();
            let waiting = is_stuck.then(|| "room on the hosts".into());
            self.runner.note(|progress| progress.waiting = waiting).await;
            if !is_stuck {
                return Ok(seated);
            }
            if spare.has_clones() {
                since = Instant::now();
            } else if since.elapsed() > ROOM_PATIENCE {
                break;
            }
            sleep(ROOM_PAUSE).await;
        }
        let cause = "the hosts have no room for it, even alone; add a host, or stop some VMs";
        for (part, _) in open {
            self.end(&part.flock, &End::failed(Error::Conflict(cause.into()))).await?;
        }
        Ok(Vec::new())
    }

    /// `None` if that has ended the part.
    async fn sketch(&self, part: &Part) -> Result<Option<Sketch>> {
        let me = &self.runner.flocks.name;
        let read = |tx: Txn, mut part: Part| async move {
            part.end = Some(match Sketch::read(&tx, me, &self.task.from, &part).await {
                Ok(Ok(sketch)) if !sketch.vms.is_empty() => return Ok((part, Some(sketch))),
                Ok(Ok(sketch)) => {
                    part.findings = sketch.findings;
                    End::DONE
                }
                Ok(Err(end)) => end,
                Err(error) if error.is_transient() => return Err(error),
                Err(error) => End::failed(error),
            });
            Ok((part, None))
        };
        self.update(&part.flock, read).await
    }

    async fn begin_keeping(&self) -> Result<()> {
        let note = |tx: Txn, mut job: Job| async move {
            if let Task::Rehearse(task) = &mut job.task {
                task.reported.get_or_insert_with(Timestamp::now);
            }
            job.save(&tx);
            Ok(())
        };
        self.runner.update(note).await
    }

    /// Any real move or failover ends that early.
    async fn keep(&self, parts: &[Part], until: Timestamp) -> Result<()> {
        let left = Duration::try_from(until.duration_since(Timestamp::now())).unwrap_or_default();
        let kept = parts.iter().filter_map(|part| Some((part, part.double.as_ref()?)));
        let kept = kept.map(|(part, double)| async move {
            self.rivals.loss(&double.hosts).await;
            Box::pin(self.dismiss(&part.flock, &|_| {})).await
        });
        tokio::select! {
            // Another node's clock may have dated it.
            () = sleep(left.min(Duration::from_secs(self.task.keep_s.into()))) => {}
            _ = self.rivals.next() => {}
            all_lost = try_join_all(Vec::from_iter(kept)) => all_lost.map(drop)?,
        }
        self.wind_up(parts).await
    }

    async fn wind_up(&self, parts: &[Part]) -> Result<()> {
        let cancel = &|part: &mut Part| part.end = Some(End::Over(Outcome::Cancelled));
        let left = parts.iter().filter(|part| part.double.is_some() || part.end.is_none());
        let each = left.map(|part| Box::pin(self.dismiss(&part.flock, cancel)));
        try_join_all(Vec::from_iter(each)).await?;
        let outcome = &self.task.ending.clone().unwrap_or_else(|| report::outcome(parts));
        let finish = |tx: Txn, mut job: Job| async move {
            job.finish(&tx, None, outcome.clone());
            Ok(())
        };
        self.runner.update(finish).await
    }
}

//! One try of one flock: it is cloned, started and waited for, and then its check is.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use host::{Assignment, Change, HostError, VmState, VmStatus, Wants};
use rpc::Backoff;
use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout};

use super::double::Sketch;
use super::driver::Stage;
use crate::guests::vms;
use crate::records::plan::End;
use crate::records::rehearsal::{Double, Findings, Part};
use crate::records::{Job, random_id};
use crate::runner::Runner;
use crate::{Error, PlanIntake, Result};

/// For a flock's VMs to start, beyond the time that their tests give them to be ready.
const START_TIME_MAX: Duration = Duration::from_secs(600);
/// A client that has given no verdict for this long has gone. It ends each check sooner.
const CHECK_SILENCE_MAX: Duration = Duration::from_secs(360);
const LOOKS: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(500));
const LOSSES_MAX: u32 = 3;

pub struct Trial<'a> {
    pub stage: &'a Stage<'a>,
    pub part: &'a Part,
    /// Of each VM.
    pub hosts: BTreeMap<Name, Name>,
    pub batch: u32,
    /// When the batch did.
    pub began: Instant,
}

impl Trial<'_> {
    /// A part that has not ended afterwards has no clone, and is left for the next batch.
    pub async fn run(&self) -> Result<()> {
        let (stage, flock) = (self.stage, &self.part.flock);
        let double = match stage.update(flock, |tx, part| self.begin(tx, part)).await {
            Ok(Some(double)) => double,
            Ok(None) => return Ok(()),
            Err(error) => return stage.end(flock, &End::failed(error)).await,
        };
        let host = tokio::select! {
            done = Box::pin(self.follow(&double)) => return done,
            host = stage.rivals.loss(&double.hosts) => host,
        };
        let loss = format!("host {host} went down, left service or was needed for real VMs");
        let count = |part: &mut Part| {
            part.losses += 1;
            match part.losses < LOSSES_MAX {
                true => part.note(&format!("it was begun again, since {loss}")),
                false => {
                    let cause = format!("{LOSSES_MAX} of its clones lost a host; at last, {loss}");
                    part.end = Some(End::failed(Error::Failed(cause)));
                }
            }
        };
        stage.dismiss(flock, &count).await
    }

    /// `None` if the flock has changed since it was given its hosts.
    async fn begin(&self, tx: Txn, mut part: Part) -> Result<(Part, Option<Box<Double>>)> {
        let Stage { runner, task, .. } = self.stage;
        // A commit whose answer was lost may have made it.
        if part.double.is_none()
            && let Ok(sketch) = Sketch::read(&tx, &runner.flocks.name, &task.from, &part).await?
            && sketch.vms.len() == self.hosts.len()
            && sketch.vms.iter().all(|vm| self.hosts.contains_key(&vm.name))
        {
            let double = sketch.cast(&tx, &runner.flocks.name, &part, &self.hosts).await?;
            part.double = Some(Box::new(double));
            part.findings = Findings { batch: Some(self.batch), ..sketch.findings };
            let deed =
                json!({ "clone": { "from": task.from, "snapshot": part.findings.snapshot } });
            let intake = PlanIntake {
                at: jiff::Timestamp::now(),
                author: Some(task.author.clone()),
                job: runner.id.clone(),
                deeds: vec![(deed, vec![part.flock.clone()])],
            };
            tx.put(&format!("{}/{}", runner.id, random_id()), &intake);
        }
        let double = part.double.clone();
        Ok((part, double))
    }

    async fn follow(&self, double: &Double) -> Result<()> {
        let (stage, flock) = (self.stage, &self.part.flock);
        let guests = Guests { runner: stage.runner, path: double.path() };
        let (vms, mut seen) = (guests.change(&|_| {}).await?, Seen::default());
        let tests = vms.iter().filter_map(|vm| vm.spec.ready).map(|it| u64::from(it.timeout_s));
        let limit = START_TIME_MAX + Duration::from_secs(tests.sum());
        let failure = match timeout(limit, guests.ready(vms, &mut seen)).await {
            Ok(ready) => ready?.err(),
            Err(_) => Some(format!("it was not ready after {limit:?}: {}", seen.awaited)),
        };
        let (ready_s, failure, seen) = (self.began.elapsed().as_secs_f64(), &failure, &seen);
        let note = |_, mut part: Part| async move {
            let views = || seen.vms.iter().cloned().map(vms::view).collect();
            part.double.iter_mut().for_each(|double| double.shown.vms = views());
            part.findings.ready_s = failure.is_none().then_some(ready_s);
            let end = match failure {
                Some(cause) => Some(End::failed(Error::Failed(cause.clone()))),
                None => stage.task.check.is_none().then_some(End::DONE),
            };
            part.end = part.end.or(end);
            let is_over = part.end.is_some();
            Ok((part, is_over))
        };
        if stage.update(flock, note).await? { Ok(()) } else { self.await_verdict().await }
    }

    async fn await_verdict(&self) -> Result<()> {
        let Stage { runner, last_check, .. } = self.stage;
        let (key, catalog) = (Part::key(&runner.id, &self.part.flock), runner.flocks.catalog());
        let judged = runner.persist(|| async {
            Ok(catalog.wait::<Part>(&key, |part| part.is_none_or(|it| it.end.is_some())).await?)
        });
        *last_check.lock() = Instant::now();
        let due = || *last_check.lock() + CHECK_SILENCE_MAX;
        let silence = async {
            while Instant::now() < due() {
                sleep_until(due()).await;
            }
        };
        tokio::select! {
            judged = judged => judged.map(|_| *last_check.lock() = Instant::now()),
            () = silence => {
                let cause = "its check gave no verdict; keep the command running until it ends";
                self.stage.end(&self.part.flock, &End::failed(Error::Failed(cause.into()))).await
            }
        }
    }
}

/// A clone's VMs.
struct Guests<'a> {
    runner: &'a Runner,
    path: String,
}

#[derive(Default)]
struct Seen {
    vms: Vec<VmStatus>,
    /// What was last waited for.
    awaited: String,
}

impl Guests<'_> {
    /// Starts them in their order, and waits until all are ready. The inner error says why one never will be.
    async fn ready(&self, mut vms: Vec<Assignment>, seen: &mut Seen) -> Result<Result<(), String>> {
        let (mut pauses, count) = (LOOKS, vms.len());
        seen.awaited = "its hosts have yet to start it".into();
        loop {
            if vms.is_empty() || vms.len() < count {
                return Err(Error::Unavailable("a clone's VMs have lost their places".into()));
            }
            match self.runner.flocks.hosts.start_in_order(self, vms.clone(), &vms).await? {
                Ok(statuses) => {
                    seen.vms = statuses;
                    if let Some(cause) = seen.vms.iter().find_map(failure) {
                        return Ok(Err(cause));
                    }
                    let Some(vm) = seen.vms.iter().find(|vm| !is_ready(vm)) else {
                        return Ok(Ok(()));
                    };
                    seen.awaited = format!("VM {} is {}", vm.name, vm.state.as_str());
                }
                Err(error) if error.is_transient() => seen.awaited = error.to_string(),
                Err(HostError::NotAssigned { .. }) => vms = self.change(&|_| {}).await?,
                Err(error) => return Ok(Err(error.to_string())),
            }
            pauses.wait().await;
            if vms.iter().any(|vm| vm.want.power.is_waiting()) {
                vms = self.change(&|_| {}).await?;
            }
        }
    }
}

impl Wants for Guests<'_> {
    type Error = Error;

    async fn change(&self, change: Change<'_>) -> Result<Vec<Assignment>> {
        let body = |tx: Txn, _: Job| async move {
            Ok(host::change_wants(&tx, host::assignments(&tx, &self.path).await?, change))
        };
        self.runner.persist(|| self.runner.update(body)).await
    }
}

fn is_ready(vm: &VmStatus) -> bool {
    matches!(vm.state, VmState::Running | VmState::Serving) && vm.is_ready != Some(false)
}

fn failure(vm: &VmStatus) -> Option<String> {
    let cause = match (vm.state, vm.is_ready) {
        (VmState::Off, _) => vm.error.as_deref().unwrap_or("its guest powered off"),
        // Its host has no other complaint of a clone that runs.
        (VmState::Running, Some(false)) => vm.error.as_deref()?,
        _ => return None,
    };
    Some(format!("VM {}: {cause}", vm.name))
}

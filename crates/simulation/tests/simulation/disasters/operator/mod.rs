//! Carries out steps, and tells the ledger what each has made false or forfeit.
//!
//! The operator knows the truth: which machines run, and which are lost. So it is decided here, and
//! not by whoever chose the step, whether a word such as `--force` is true.

mod outages;
mod words;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use api::Code;
use flock::FlockState;
use format::Name;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::ledger::{FlockName, Ledger, SiteName};
use super::sight::{Sight, flock_named};
use super::{FLOCKS, SITES, guests};
use crate::datacenter::Datacenter;
use crate::guest::Contents;
use crate::machine::Machine;
use crate::scenarios::import_bytes;
use crate::world::{Event, Stage};

const POLL_PERIOD: Duration = Duration::from_millis(500);
const DISK_BLOCKS: u64 = 16;

/// What a step answered, or why the sites refused it.
type Outcome = Result<Value, String>;

pub struct Operator<'a> {
    pub stage: &'a Stage,
    pub sites: &'a [Datacenter],
    pub ledger: &'a RefCell<Ledger>,
    pub sights: BTreeMap<SiteName, Sight>,
    /// The last step's refusal, with its advice.
    pub refusal: Option<String>,
    /// Machines that are off for good.
    lost: BTreeSet<Name>,
    /// Each pair is in order.
    pub cuts: BTreeSet<[SiteName; 2]>,
    /// The last job that was started, and where.
    job: Option<(&'a Datacenter, String)>,
    /// Sites that are said to be gone for good, and are not.
    falsely_given_up: BTreeSet<SiteName>,
    /// Failovers that may yet take a flock: where each runs, and the site that it calls lost.
    open_failovers: BTreeSet<(SiteName, SiteName)>,
    /// Those that have ever been given with `--even-if-up`.
    hasty: BTreeSet<(SiteName, SiteName)>,
    /// When each site that is down went down.
    outages: BTreeMap<SiteName, Instant>,
    /// Those that have yet to return.
    failed_over: BTreeSet<SiteName>,
    failed_over_ever: BTreeSet<SiteName>,
    restored: BTreeSet<SiteName>,
    /// Whether a site has lost or given up anything, so that data may be missing at another.
    pub has_stranded: bool,
}

impl<'a> Operator<'a> {
    pub fn new(stage: &'a Stage, sites: &'a [Datacenter], ledger: &'a RefCell<Ledger>) -> Self {
        Self {
            stage,
            sites,
            ledger,
            sights: SITES.map(|site| (site, Sight::default())).into(),
            refusal: None,
            lost: BTreeSet::new(),
            cuts: BTreeSet::new(),
            job: None,
            falsely_given_up: BTreeSet::new(),
            open_failovers: BTreeSet::new(),
            hasty: BTreeSet::new(),
            outages: BTreeMap::new(),
            failed_over: BTreeSet::new(),
            failed_over_ever: BTreeSet::new(),
            restored: BTreeSet::new(),
            has_stranded: false,
        }
    }

    /// By its own name, or that of one of its machines.
    pub fn site(&self, name: &str) -> &'a Datacenter {
        let found = self.sites.iter().find(|site| name.starts_with(site.name));
        found.unwrap_or_else(|| panic!("there is no site {name}"))
    }

    /// One machine, or all of a site's, unless they are lost.
    pub fn machines(&self, name: &str) -> Vec<&'a Machine> {
        let all = self.site(name).machines.iter().map(|it| &**it);
        all.filter(|it| it.name.starts_with(name) && !self.lost.contains(&it.name)).collect()
    }

    pub fn is_lost(&self, site: &str) -> bool {
        self.machines(site).is_empty()
    }

    pub async fn take(&mut self, step: &str) -> Result<()> {
        println!("step: {step}");
        tracing::info!(step);
        self.refusal = Box::pin(self.carry_out(step)).await?.err();
        self.refusal.iter().for_each(|why| println!("    refused: {why}"));
        self.stage.note("steps", (step, self.refusal.is_some()));
        self.look().await;
        Ok(())
    }

    /// Brings back all that is not lost, and launches each flock wherever it can be.
    pub async fn mend_all(&mut self) -> Result<()> {
        println!("mending everything");
        let ups = SITES.map(|site| format!("up {site}"));
        let rest = ["sleep 15000", "launch", "sleep 3000"];
        for step in ["heal"].into_iter().chain(ups.iter().map(String::as_str)).chain(rest) {
            _ = Box::pin(self.carry_out(step)).await?;
            self.look().await;
        }
        Ok(())
    }

    async fn carry_out(&mut self, step: &str) -> Result<Outcome> {
        let words = Vec::from_iter(step.split_whitespace());
        let flock = |name| flock_named(name).with_context(|| format!("there is no flock {name}"));
        let millis = |text: &str| text.parse().map(Duration::from_millis);
        let has = |option| words.contains(&option);
        Ok(match words[..] {
            ["import", at, name] => self.import(at, flock(name)?).await?,
            ["pair", a, b] => done(self.site(a).pair(self.site(b)).await),
            ["unpair", at, other] => self.unpair(at, self.site(other), false).await,
            ["give-up", at, other] => self.unpair(at, self.site(other), true).await,
            ["protect", at, name, to] => {
                self.command(at, flock(name)?, "protect", json!({"to": to, "every_s": 20})).await
            }
            ["copy", at, name, to, ..] => self.copy(at, flock(name)?, to, has("old")).await,
            ["move", at, name, to, when] => {
                self.ledger.borrow_mut().begin_move(
                    flock(name)?,
                    self.site(at).name,
                    self.site(to).name,
                );
                let request = json!({"to": to, "when": when, "force": true, "disks_only": true});
                let started = self.command(at, flock(name)?, "move", request).await;
                self.follow(at, started)
            }
            [plan @ ("evacuate" | "failback"), at, to] => {
                let (from, to) = (self.site(at), self.site(to).name);
                FLOCKS.iter().for_each(|it| self.ledger.borrow_mut().begin_move(it, from.name, to));
                let started =
                    post(from, &format!("/v1/site/{plan}"), json!({"to": to, "force": true})).await;
                self.follow(at, started)
            }
            ["promote", at, name, ..] => self.promote(at, flock(name)?, has("force")).await,
            ["failover", lost, at, ..] => {
                self.fail_over(self.site(lost), at, has("even-if-up")).await
            }
            ["stop", at, name] => {
                self.command(at, flock(name)?, "stop", json!({"force": true})).await
            }
            ["rm", at, name] => self.remove(self.site(at), flock(name)?).await,
            ["resume", at] => self.resume(self.site(at)).await,
            ["launch"] => self.launch().await,
            ["backup", at] => done(self.site(at).back_up().await),
            ["restore", on, ..] => self.restore(on, has("alone"), has("complete")).await,
            ["await", limit] => match self.job.take() {
                Some((site, id)) => self.await_job(site, &id, millis(limit)?).await,
                None => Ok(Value::Null),
            },
            _ => {
                match words[..] {
                    ["sleep", time] => sleep(millis(time)?).await,
                    ["cut", a, b] => self.cut(self.site(a), self.site(b)),
                    ["heal"] => self.heal(),
                    ["down", what] => self.down(what, Event::Unplug).await,
                    ["kill", what] => self.down(what, Event::Crash).await,
                    ["stop-clock", site] => self.stop_clock(self.site(site)),
                    ["up", what] => self.up(what).await,
                    ["lose", site] => self.lose(self.site(site), None).await,
                    _ => bail!("there is no step `{step}`"),
                }
                Ok(Value::Null)
            }
        })
    }

    /// Looks at every site, and lets the false words lapse that can do no more harm.
    async fn look(&mut self) {
        for (site, seen) in SITES.into_iter().zip(join_all(self.sites.iter().map(Sight::of)).await)
        {
            let sight = self.sights.entry(site).or_default();
            sight.is_fresh = false;
            seen.into_iter().for_each(|seen| *sight = seen);
        }
        let sights = &self.sights;
        self.open_failovers.retain(|(at, _)| {
            !sights[at].is_fresh || sights[at].open_jobs.iter().any(|job| job.kind == "failover")
        });
        let is_calm = |site, flock| self.is_lost(site) || sights[site].is_calm(flock);
        let ledger = &mut *self.ledger.borrow_mut();
        let now = ledger.now();
        for moved in &mut ledger.moves {
            if is_calm(moved.from, moved.flock) && is_calm(moved.to, moved.flock) {
                moved.ended_at.get_or_insert(now);
            }
        }
        let moves = &ledger.moves;
        ledger.belied.retain(|&(flock, site)| {
            let homes = SITES.iter().filter(|it| !self.is_lost(it) && sights[*it].is_home(flock));
            let is_settled = homes.count() <= 1 && SITES.iter().all(|it| is_calm(it, flock));
            self.falsely_given_up.contains(site)
                || self.open_failovers.iter().any(|(_, lost)| *lost == site)
                || moves.iter().any(|it| (it.flock, it.to, it.ended_at) == (flock, site, None))
                || !(is_settled || sights[site].is_without(flock))
        });
    }

    fn belie(&self, flocks: &[FlockName], site: SiteName) {
        self.stage.note("false words", site);
        flocks.iter().for_each(|flock| self.ledger.borrow_mut().belie(flock, site));
    }

    fn forfeit(&mut self, flocks: &[FlockName], site: SiteName) {
        self.has_stranded = true;
        flocks.iter().for_each(|flock| self.ledger.borrow_mut().forfeit(flock, site));
    }

    async fn command(&self, at: &str, flock: FlockName, command: &str, request: Value) -> Outcome {
        post(self.site(at), &format!("/v1/flocks/{flock}/{command}?project=p"), request).await
    }

    fn follow(&mut self, at: &str, started: Outcome) -> Outcome {
        let id = started.as_ref().ok().and_then(|job| job["job"].as_str());
        self.job = id.map(|id| (self.site(at), id.to_owned()));
        started
    }

    /// The job as it stands when it ends, or at the limit. Its errors and those of its flocks are the refusal.
    async fn await_job(&self, site: &Datacenter, id: &str, limit: Duration) -> Outcome {
        let (began, path) = (Instant::now(), format!("/v1/jobs/{id}"));
        let job = loop {
            let job = site.get(&path).await.map_err(|problem| problem.error)?;
            if !job["ended"].is_null() || began.elapsed() >= limit {
                break job;
            }
            sleep(POLL_PERIOD.min(limit)).await;
        };
        match (job["state"].as_str(), job["kind"].as_str()) {
            (Some("done"), Some("move")) => self.stage.note("moves", id),
            (Some("done"), Some("evacuate")) => self.stage.note("evacuations", id),
            (Some("done"), Some("failback")) => self.stage.note("failbacks", id),
            _ => {}
        }
        let parts = job["flocks"].as_array().into_iter().flatten().chain([&job]);
        let errors = Vec::from_iter(parts.filter_map(|part| part["error"].as_str()));
        if errors.is_empty() { Ok(job) } else { Err(errors.join(" / ")) }
    }

    async fn import(&self, at: &str, flock: FlockName) -> Result<Outcome> {
        let front = self.site(at).front();
        let services = front.services().context("a site is down at an import")?;
        let number = FLOCKS.iter().position(|it| *it == flock).unwrap_or_default();
        let rest = Contents::numbered(1 + number as u64 * DISK_BLOCKS, DISK_BLOCKS).bytes();
        let bytes = [guests::block(number), rest].concat().into();
        let import = async move {
            import_bytes((&services.site, &services.flocks), flock, &bytes, &[("vm", &[])]).await
        };
        front.run(import).await.context("a crash in an import")?.map(|()| Ok(Value::Null))
    }

    /// Of the present state, or of the oldest snapshot, which a site can also send when it is not the home.
    async fn copy(&mut self, at: &str, flock: FlockName, to: &str, is_old: bool) -> Outcome {
        let mut request = json!({"to": to});
        if is_old {
            let shown = self.site(at).get(&format!("/v1/flocks/{flock}?project=p")).await;
            request["snapshot"] = shown.map_err(|it| it.error)?["snapshots"][0]["name"].clone();
        }
        let started = self.command(at, flock, "copy", request).await;
        self.follow(at, started)
    }

    async fn remove(&mut self, at: &Datacenter, flock: FlockName) -> Outcome {
        let _only_a_copy = self.command(at.name, flock, "stop", json!({"force": true})).await;
        let removed = at.post(&format!("/v1/flocks/{flock}/remove?project=p"), json!({})).await;
        if removed.as_ref().err().is_none_or(|problem| problem.code == Code::Unavailable) {
            self.stage.note("deletions", at.name);
            self.forfeit(&[flock], at.name);
        }
        removed.map_err(|problem| problem.error)
    }

    /// Launches each flock at every site that shows it as stopped.
    async fn launch(&self) -> Outcome {
        let mut launches = Vec::new();
        for (site, sight) in self.sights.iter().filter(|(_, sight)| sight.is_fresh) {
            for (flock, _) in sight.flocks.iter().filter(|(_, it)| it.0 == FlockState::Stopped) {
                launches.push(self.command(site, flock, "launch", json!({"disks_only": true})));
            }
        }
        join_all(launches).await.into_iter().collect::<Result<_, _>>().map(Value::Array)
    }
}

async fn post(site: &Datacenter, path: &str, request: Value) -> Outcome {
    site.post(path, request).await.map_err(|problem| problem.error)
}

fn done(outcome: Result<(), impl std::fmt::Display>) -> Outcome {
    outcome.map(|()| Value::Null).map_err(|error| format!("{error:#}"))
}

//! The steps after which every flock boots again, each as soon as it is served.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use catalog::Role;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::PATIENCE;
use super::flocks::Flock;
use super::steps::{Estate, LOOK_EVERY};
use crate::bench::gauges;

/// Keeps the guests' connections within one process's descriptors.
const FLOCKS_BOOTING_MAX: usize = 48;
/// A killed host is started again after this long, as its service would be.
const HOST_AWAY: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Victim {
    /// The catalog's leader
    Leader,
    /// A link node that does not lead
    Link,
    /// A host, which starts again after 3 s
    Host,
}

/// One flock's times, in seconds.
struct Arrival {
    is_urgent: bool,
    served: f64,
    running: f64,
    boot: f64,
    /// `None` if it has every flushed write.
    work_lost: Option<f64>,
    /// As its move reports it.
    downtime: Option<f64>,
}

impl Estate<'_> {
    pub async fn evacuate(&mut self) -> anyhow::Result<Value> {
        let source = self.ground.site(self.home);
        self.home = self.home.other();
        let request = json!({ "to": self.home.name(), "detach": true });
        if self.options.one_command {
            return self.by_plan(source, "/v1/site/evacuate", request, false).await;
        }
        let arrivals = self.arrive(true, async |flock| {
            let mut job = flock.post(source, "move", request.clone()).await?;
            let id = job["job"].as_str().context("no job")?.to_owned();
            while job["state"] != "done" && job["launched"] != true {
                ensure!(job["state"] != "failed", "the move of {} failed: {job}", flock.name);
                job = source.get(&format!("/v1/jobs/{id}?wait_ms=30000&until=launched")).await?;
            }
            Ok(job["downtime_s"].as_f64())
        });
        self.figures(&arrivals.await?, false).await
    }

    pub async fn restart(&self) -> anyhow::Result<Value> {
        let ((), arrivals) = tokio::try_join!(self.ground.start(self.home), self.watch(false))?;
        self.figures(&arrivals, false).await
    }

    pub async fn fail_over(&mut self) -> anyhow::Result<Value> {
        self.home = self.home.other();
        let site = self.ground.site(self.home);
        if self.options.one_command {
            let request = json!({ "from": self.home.other().name(), "force": true });
            return self.by_plan(site, "/v1/site/failover", request, true).await;
        }
        let arrivals = self.arrive(true, async |flock| {
            flock.post(site, "promote", json!({ "force": true })).await?;
            flock.post(site, "launch", json!({ "disks_only": true })).await.map(|_| None)
        });
        self.figures(&arrivals.await?, true).await
    }

    /// Makes one request for all flocks, and follows its job to the end.
    async fn by_plan(
        &self,
        site: &api::Client,
        route: &str,
        request: Value,
        may_lose: bool,
    ) -> anyhow::Result<Value> {
        let plan = async {
            let mut job: Value = site.change(route, &request).await?;
            let path = format!("/v1/jobs/{}?wait_ms=30000", job["job"].as_str().context("no job")?);
            while job["ended"].is_null() {
                job = site.get(&path).await?;
            }
            ensure!(job["state"] == "done", "job {} failed: {}", job["job"], job["error"]);
            Ok(job)
        };
        let (job, arrivals) = tokio::try_join!(plan, self.watch(true))?;
        let mut figures = self.figures(&arrivals, may_lose).await?;
        let flocks = job["flocks"].as_array().into_iter().flatten();
        let downtimes = flocks.filter_map(|flock| flock["downtime_s"].as_f64());
        figures["worst_downtime_s"] = downtimes.reduce(f64::max).into();
        Ok(figures)
    }

    /// Boots each flock once its site lists it as running.
    async fn watch(&self, kills: bool) -> anyhow::Result<Vec<Arrival>> {
        let running = watch::Sender::new(HashSet::new());
        let list = async {
            while !self.flocks.iter().all(|flock| running.borrow().contains(&flock.name)) {
                // A site that is starting cannot answer yet.
                let names = self.flocks_in(self.home, "running").await.unwrap_or_default();
                running.send_modify(|all| all.extend(names));
                sleep(LOOK_EVERY).await;
            }
            std::future::pending().await
        };
        let arrivals = self.arrive(kills, async |flock| {
            running.subscribe().wait_for(|all| all.contains(&flock.name)).await?;
            Ok(None)
        });
        tokio::select! {
            arrivals = arrivals => arrivals,
            never = list => never,
        }
    }

    /// Runs `launch` for all flocks together, and boots them. It returns any downtime.
    /// With `kills`, the victim dies when half are served.
    async fn arrive(
        &self,
        kills: bool,
        launch: impl AsyncFn(&Flock) -> anyhow::Result<Option<f64>>,
    ) -> anyhow::Result<Vec<Arrival>> {
        let (began, turns) = (Instant::now(), Semaphore::new(FLOCKS_BOOTING_MAX));
        let (now, count) = (|| began.elapsed().as_secs_f64(), watch::Sender::new(0));
        let all = FuturesUnordered::from_iter(self.flocks.iter().map(async |flock| {
            let downtime = launch(flock).await?;
            let (places, served) = (flock.served(self.ground, self.home).await?, now());
            count.send_modify(|count| *count += 1);
            let (_turn, booting) = (turns.acquire().await?, now());
            let (lost, running) = (flock.boot(places).await?, now());
            let work_lost = lost.map(|it| began.saturating_duration_since(it).as_secs_f64());
            let (is_urgent, boot) = (flock.is_urgent, running - booting);
            anyhow::Ok(Arrival { is_urgent, served, running, boot, work_lost, downtime })
        }));
        let killed = async {
            count.subscribe().wait_for(|count| *count * 2 >= self.flocks.len()).await?;
            if kills { self.kill_victim().await } else { Ok(()) }
        };
        let both = async { tokio::try_join!(all.try_collect(), killed) };
        Ok(timeout(PATIENCE, both).await??.0)
    }

    async fn figures(&self, arrivals: &[Arrival], may_lose: bool) -> anyhow::Result<Value> {
        let is_whole = arrivals.iter().all(|it| it.work_lost.is_none());
        ensure!(may_lose || is_whole, "a flushed write was lost");
        let status: Value = self.ground.site(self.home).get("/v1/status").await?;
        let hosts = self.ground.nodes.iter().filter(|it| it.is_host && it.site == self.home);
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let vms = nodes.filter_map(|node| node["vms"].as_f64());
        let fullest = vms.clone().fold(0.0, f64::max) * hosts.count() as f64 / vms.sum::<f64>();

        let sorted = |time: fn(&Arrival) -> Option<f64>| {
            let mut times = Vec::from_iter(arrivals.iter().filter_map(time));
            times.sort_by(f64::total_cmp);
            times
        };
        let worst = |time| sorted(time).pop();
        let median = |time| sorted(time).get(arrivals.len() / 2).copied();
        let mut figures = json!({
            "median_served_s": median(|it| Some(it.served)),
            "last_served_s": worst(|it| Some(it.served)),
            "last_running_s": worst(|it| Some(it.running)),
            "median_boot_s": median(|it| Some(it.boot)),
            "slowest_boot_s": worst(|it| Some(it.boot)),
            "worst_downtime_s": worst(|it| it.downtime),
            "work_lost_s": worst(|it| it.work_lost).unwrap_or(0.0),
            "fullest_host_over_mean": fullest,
        });
        if self.options.urgent_every.is_some() {
            figures["urgent_running_s"] = worst(|it| it.is_urgent.then_some(it.running)).into();
            figures["urgent_work_lost_s"] =
                worst(|it| it.work_lost.filter(|_| it.is_urgent)).unwrap_or(0.0).into();
        }
        Ok(figures)
    }

    async fn kill_victim(&self) -> anyhow::Result<()> {
        let (Some(victim), Some(lab)) = (self.options.kill, &self.ground.lab) else {
            return Ok(());
        };
        let leader = gauges::highest(lab, self.home, Role::Storage, "catalog_leading").await?;
        let other = |role| {
            let mut nodes = lab.nodes(self.home, role).into_iter();
            nodes.find(|name| *name != leader).context("the site has no such node to kill")
        };
        match victim {
            Victim::Leader => lab.kill(&leader),
            Victim::Link => lab.kill(&other(Role::Link)?),
            Victim::Host => {
                let host = other(Role::Host)?;
                lab.kill(&host)?;
                sleep(HOST_AWAY).await;
                lab.start(&host).await
            }
        }
    }
}

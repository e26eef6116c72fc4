//! What is done to a whole estate, with every flock's request made at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use api::Client;
use catalog::Role;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::flocks::Flock;
use super::{Options, PATIENCE};
use crate::bench::gauges;
use crate::emulator::Side;
use crate::harness::Lab;

const FLOCKS_AT_ONCE: usize = 32;
const QUIET_TIME: Duration = Duration::from_secs(10);
/// A killed host is started again after this long, as its service would be.
const HOST_AWAY: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const REPORTS: [(&str, &str); 3] =
    [("status", "/v1/status"), ("job_ls", "/v1/jobs?limit=100"), ("web_page", "/v1/night")];

#[derive(Debug, Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    /// Do nothing for 10 s
    Wait,
    /// Time the calls behind `status`, `job ls` and the web page
    Reports,
    /// Take a snapshot of each flock
    Snapshot,
    /// Give each flock a schedule, and wait for its first copy and two periods more
    Protect,
    /// Move each flock to the other site
    Evacuate,
    /// Kill the flocks' site, and start it again
    Restart,
    /// Kill the flocks' site, and promote and launch them at the other. It follows `protect`
    Failover,
    /// Start the killed site, and wait until it has fenced its flocks
    Return,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Victim {
    /// The catalog's leader
    Leader,
    /// A link node that does not lead
    Link,
    /// A host, which starts again after 3 s
    Host,
}

pub struct Estate<'a> {
    pub lab: &'a Lab,
    pub options: &'a Options,
    pub sites: [Client; 2],
    pub flocks: Arc<[Flock]>,
    pub home: Side,
}

impl Estate<'_> {
    pub async fn take(&mut self, step: Step) -> anyhow::Result<Value> {
        match step {
            Step::Wait => sleep(QUIET_TIME).await,
            Step::Snapshot => {
                let site = self.site(self.home);
                self.in_turns(async |flock| flock.post(site, "snapshot", json!({})).await).await?;
            }
            Step::Reports => return self.reports().await,
            Step::Protect => return self.protect().await,
            Step::Evacuate => return self.evacuate().await,
            Step::Restart => return self.restart().await,
            Step::Failover => return self.fail_over().await,
            Step::Return => self.bring_back().await?,
        }
        Ok(json!({}))
    }

    /// Boots every guest. With no disaster, no flushed write may be missing.
    pub async fn boot(&self, disaster: Option<Instant>) -> anyhow::Result<Value> {
        let lost = self.in_turns(async |flock| flock.boot(self.site(self.home)).await).await?;
        let work_lost = match (lost.into_iter().flatten().min(), disaster) {
            (None, _) => Duration::ZERO,
            (Some(oldest), Some(disaster)) => disaster.saturating_duration_since(oldest),
            (Some(_), None) => bail!("a flushed write was lost"),
        };
        let status: Value = self.site(self.home).get("/v1/status").await?;
        let hosts = self.lab.nodes(self.home, Role::Host);
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let vms = nodes.filter_map(|node| node["vms"].as_f64());
        let fullest = vms.clone().fold(0.0, f64::max) * hosts.len() as f64 / vms.sum::<f64>();
        Ok(json!({ "work_lost_s": work_lost.as_secs_f64(), "fullest_host_over_mean": fullest }))
    }

    /// Starts a site's dead nodes.
    pub async fn start(&self, site: Side) -> anyhow::Result<()> {
        let nodes = self.lab.plan().nodes();
        let dead = nodes.iter().filter(|node| node.site == site && node.pid.is_none());
        FuturesUnordered::from_iter(dead.map(|node| self.lab.start(&node.name))).try_collect().await
    }

    fn site(&self, side: Side) -> &Client {
        &self.sites[side as usize]
    }

    async fn reports(&self) -> anyhow::Result<Value> {
        let mut figures = json!({});
        for (name, path) in REPORTS {
            let mut times = Vec::new();
            for _ in 0..5 {
                let began = Instant::now();
                let reply = self.site(self.home).get_bytes(path).await?;
                times.push(began.elapsed());
                figures[format!("{name}_bytes")] = reply.len().into();
                sleep(Duration::from_secs(1)).await;
            }
            times.sort();
            figures[format!("{name}_s")] = times[times.len() / 2].as_secs_f64().into();
        }
        Ok(figures)
    }

    async fn protect(&self) -> anyhow::Result<Value> {
        let (site, every, began) = (self.site(self.home), self.options.every, Instant::now());
        let request = json!({ "to": self.home.other().name(), "every_s": every.as_secs() });
        self.in_turns(async |flock| flock.post(site, "protect", request.clone()).await).await?;
        self.in_turns(async |flock| {
            while !flock.show(site).await?["protection"]["snapshot"].is_string() {
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        })
        .await?;
        let first_copies_s = began.elapsed().as_secs_f64();
        sleep(2 * every).await;
        Ok(json!({ "first_copies_s": first_copies_s }))
    }

    async fn evacuate(&mut self) -> anyhow::Result<Value> {
        self.home = self.home.other();
        let (source, to) = (self.site(self.home.other()), self.home);
        self.at_once(async |flock| {
            let request = json!({ "to": to.name(), "detach": true });
            let mut job = flock.post(source, "move", request).await?;
            let id = job["job"].as_str().context("no job")?.to_owned();
            while job["state"] != "done" && job["launched"] != true {
                ensure!(job["state"] != "failed", "the move of {} failed: {job}", flock.name);
                job = source.get(&format!("/v1/jobs/{id}?wait_ms=30000&until=launched")).await?;
            }
            flock.follow(self.site(to)).await
        })
        .await
    }

    async fn restart(&self) -> anyhow::Result<Value> {
        self.kill_site()?;
        let began = Instant::now();
        self.start(self.home).await?;
        self.in_turns(async |flock| flock.follow(self.site(self.home)).await).await?;
        Ok(json!({ "last_served_s": began.elapsed().as_secs_f64() }))
    }

    async fn fail_over(&mut self) -> anyhow::Result<Value> {
        self.kill_site()?;
        self.home = self.home.other();
        let site = self.site(self.home);
        self.at_once(async |flock| {
            flock.post(site, "promote", json!({ "force": true })).await?;
            flock.post(site, "launch", json!({ "disks_only": true })).await.map(drop)
        })
        .await
    }

    async fn bring_back(&self) -> anyhow::Result<()> {
        let old = self.home.other();
        self.start(old).await?;
        for (list, states) in [("flocks", "running"), ("jobs", "queued,running,stalled")] {
            let path = format!("/v1/{list}?state={states}&limit=1");
            while !self.site(old).get::<Value>(&path).await.is_ok_and(|it| it[list][0].is_null()) {
                sleep(LOOK_EVERY).await;
            }
        }
        Ok(())
    }

    fn kill_site(&self) -> anyhow::Result<()> {
        let nodes = self.lab.plan().nodes();
        let live = nodes.iter().filter(|node| node.site == self.home && node.pid.is_some());
        live.clone().try_for_each(|node| self.lab.pause(&node.name))?;
        live.into_iter().try_for_each(|node| self.lab.kill(&node.name))
    }

    async fn in_turns<T>(
        &self,
        work: impl AsyncFn(&Flock) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let all = stream::iter(self.flocks.iter()).map(|flock| work(flock));
        tokio::time::timeout(PATIENCE, all.buffer_unordered(FLOCKS_AT_ONCE).try_collect()).await?
    }

    /// Times `serve` for all flocks together, and kills the victim when half are served.
    async fn at_once(
        &self,
        serve: impl AsyncFn(&Flock) -> anyhow::Result<()>,
    ) -> anyhow::Result<Value> {
        let (began, half_way) = (Instant::now(), tokio::sync::Notify::new());
        let served = async {
            let mut all = FuturesUnordered::from_iter(self.flocks.iter().map(|flock| serve(flock)));
            let mut times = Vec::new();
            while all.try_next().await?.is_some() {
                times.push(began.elapsed().as_secs_f64());
                if times.len() == self.flocks.len().div_ceil(2) {
                    half_way.notify_one();
                }
            }
            anyhow::Ok(times)
        };
        let killed = async {
            half_way.notified().await;
            self.kill_victim().await
        };
        let both = async { tokio::try_join!(served, killed) };
        let (times, ()) = tokio::time::timeout(PATIENCE, both).await??;
        Ok(json!({ "median_served_s": times[times.len() / 2], "last_served_s": times.last() }))
    }

    async fn kill_victim(&self) -> anyhow::Result<()> {
        let Some(victim) = self.options.kill else { return Ok(()) };
        let leader = gauges::highest(self.lab, self.home, Role::Storage, "catalog_leading").await?;
        let other = |role| {
            let mut nodes = self.lab.nodes(self.home, role).into_iter();
            nodes.find(|name| *name != leader).context("the site has no such node to kill")
        };
        match victim {
            Victim::Leader => self.lab.kill(&leader),
            Victim::Link => self.lab.kill(&other(Role::Link)?),
            Victim::Host => {
                let host = other(Role::Host)?;
                self.lab.kill(&host)?;
                sleep(HOST_AWAY).await;
                self.lab.start(&host).await
            }
        }
    }
}

//! What is done to a whole estate.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

use super::flocks::Flock;
use super::ground::Ground;
use super::{Options, PATIENCE};
use crate::emulator::Side;

const FLOCKS_AT_ONCE: usize = 32;
const QUIET_TIME: Duration = Duration::from_secs(10);
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
const REPORTS: [(&str, &str); 3] =
    [("status", "/v1/status"), ("job_ls", "/v1/jobs?limit=100"), ("web_page", "/v1/night")];

#[derive(Debug, Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    /// Do nothing for 10 s
    Wait,
    /// Do nothing until SIGUSR1
    Hold,
    /// Read back every `--body`
    Check,
    /// Time the calls behind `status`, `job ls` and the web page
    Reports,
    /// Take a snapshot of each flock
    Snapshot,
    /// Give each flock a schedule, and wait for its first copy and two of the shortest periods more
    Protect,
    /// Wait until each flock has a copy that was taken since it last booted
    Copied,
    /// Move each flock to the other site
    Evacuate,
    /// Kill the flocks' site, and start it again
    Restart,
    /// Kill the flocks' site, and promote and launch them at the other. It follows `protect`
    Failover,
    /// Start the killed site, and wait until it has fenced its flocks
    Return,
}

pub struct Estate<'a> {
    pub ground: &'a Ground,
    pub options: &'a Options,
    pub flocks: Arc<[Flock]>,
    pub home: Side,
    pub go_on: Signal,
}

impl Estate<'_> {
    /// What comes before a step's clock starts.
    pub async fn prepare(&self, step: Step) -> anyhow::Result<()> {
        match step {
            Step::Failover => self.ground.lose(self.home).await,
            Step::Restart => {
                self.ground.lose(self.home).await?;
                self.ground.await_operator(self.home, true).await
            }
            Step::Return => self.ground.await_operator(self.home.other(), true).await,
            _ => Ok(()),
        }
    }

    pub async fn take(&mut self, step: Step) -> anyhow::Result<Value> {
        match step {
            Step::Wait => sleep(QUIET_TIME).await,
            Step::Hold => self.go_on.recv().await.unwrap_or_default(),
            Step::Check => {
                let bytes = self.in_turns(async |flock| flock.check().await).await?;
                return Ok(json!({ "checked_bytes": bytes.iter().sum::<u64>() }));
            }
            Step::Snapshot => {
                let site = self.ground.site(self.home);
                self.in_turns(async |flock| flock.post(site, "snapshot", json!({})).await).await?;
            }
            Step::Reports => return self.reports().await,
            Step::Protect => return self.protect().await,
            Step::Copied => self.await_copies().await?,
            Step::Evacuate => return self.evacuate().await,
            Step::Restart => return self.restart().await,
            Step::Failover => return self.fail_over().await,
            Step::Return => timeout(PATIENCE, self.bring_back()).await??,
        }
        Ok(json!({}))
    }

    /// The names of a site's flocks that are in a state.
    pub async fn flocks_in(&self, site: Side, state: &str) -> anyhow::Result<HashSet<String>> {
        let page: Value = self.ground.site(site).get(&format!("/v1/flocks?state={state}")).await?;
        let flocks = page["flocks"].as_array().into_iter().flatten();
        Ok(flocks.filter_map(|it| it["name"].as_str().map(String::from)).collect())
    }

    async fn reports(&self) -> anyhow::Result<Value> {
        let mut figures = json!({});
        for (name, path) in REPORTS {
            let mut times = Vec::new();
            for _ in 0..5 {
                let began = Instant::now();
                let reply = self.ground.site(self.home).get_bytes(path).await?;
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
        let (site, began) = (self.ground.site(self.home), Instant::now());
        let &Options { every, urgent_every, .. } = self.options;
        self.in_turns(async |flock| {
            let mut request = json!({ "to": self.home.other().name(), "every_s": every.as_secs() });
            if let Some(every) = urgent_every.filter(|_| flock.is_urgent) {
                (request["every_s"], request["priority"]) = (every.as_secs().into(), "high".into());
            }
            flock.post(site, "protect", request).await
        })
        .await?;
        self.await_copies().await?;
        let first_copies_s = began.elapsed().as_secs_f64();
        sleep(2 * urgent_every.unwrap_or(every).min(every)).await;
        Ok(json!({ "first_copies_s": first_copies_s }))
    }

    async fn await_copies(&self) -> anyhow::Result<()> {
        let copies = self.in_turns(async |flock| {
            loop {
                let up_s = flock.booted.lock().elapsed().as_secs_f64();
                let copy = &flock.show(self.ground.site(self.home)).await?["protection"];
                let is_new = copy["age_s"].as_f64().is_some_and(|age_s| age_s < up_s);
                if copy["snapshot"].is_string() && is_new {
                    return Ok(());
                }
                sleep(LOOK_EVERY).await;
            }
        });
        copies.await.map(drop)
    }

    async fn bring_back(&self) -> anyhow::Result<()> {
        let old = self.home.other();
        self.ground.start(old).await?;
        let has_all = |set: HashSet<_>| self.flocks.iter().all(|flock| set.contains(&flock.name));
        while !self.flocks_in(old, "copy").await.is_ok_and(has_all) {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn in_turns<T>(
        &self,
        work: impl AsyncFn(&Flock) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let all = stream::iter(self.flocks.iter()).map(|flock| work(flock));
        timeout(PATIENCE, all.buffer_unordered(FLOCKS_AT_ONCE).try_collect()).await?
    }
}

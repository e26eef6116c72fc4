//! The step `rehearse`: the site clones every flock at the standby, and the guests' copies boot there.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Context;
use flock::{JobView, Rehearsal, RehearsedState};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::PATIENCE;
use super::flocks::is_away;
use super::guests::unix_s;
use super::steps::Estate;

/// A report names every VM, so it is asked for seldom.
const ASK_EVERY: Duration = Duration::from_secs(2);

impl Estate<'_> {
    /// SIGUSR1 cuts it short. The copies' ages at its end show whether it has delayed them.
    pub async fn rehearse(&self) -> anyhow::Result<Value> {
        let (standby, began) = (self.ground.site(self.home.other()), Instant::now());
        let request = json!({ "from": self.home.name(), "keep_s": 2 * PATIENCE.as_secs() });
        let report: Rehearsal = standby.change("/v1/site/rehearse", &request).await?;
        let (job, booted) = (format!("/v1/jobs/{}", report.job), Cell::new(0));
        let figures = tokio::select! {
            figures = timeout(PATIENCE, self.boot_clones(report, began, &booted)) => {
                figures.context("it took too long").flatten()
            }
            () = self.told_to_go_on() => self.reported_ages().await,
        };

        if !standby.get::<JobView>(&job).await?.has_ended() {
            standby.change::<Value>(&format!("{job}/cancel"), &json!({})).await?;
        }
        let deleted = async {
            while !standby.get::<JobView>(&format!("{job}?wait_ms=1000")).await?.has_ended() {}
            anyhow::Ok(())
        };
        timeout(PATIENCE, deleted).await??;
        let mut figures = figures?;
        figures["not_booted"] = (self.flocks.len() - booted.get()).into();
        Ok(figures)
    }

    /// A site that needs several batches keeps only the last one's clones, so the others do not boot.
    async fn boot_clones(
        &self,
        mut report: Rehearsal,
        began: Instant,
        booted: &Cell<usize>,
    ) -> anyhow::Result<Value> {
        let began_at = unix_s() - began.elapsed().as_secs_f64();
        let path = format!("/v1/rehearsals/{}", report.job);
        while report.ended.is_none() {
            sleep(ASK_EVERY).await;
            report = self.ground.site(self.home.other()).get(&path).await?;
        }
        let last_served_s = began.elapsed().as_secs_f64();
        eprintln!("{} clones have passed, and boot", report.passed);
        let passed = report.flocks.into_iter().filter(|it| it.state == RehearsedState::Done);
        let boots = passed.map(async |rehearsed| {
            let flock = self.flocks.iter().find(|flock| flock.name == rehearsed.flock)?;
            let lost = match flock.boot_clone(self.ground, &rehearsed.clone?.vms).await {
                // A clone may be deleted at any time, but must give no wrong byte.
                Err(error) if is_away(&error) => {
                    eprintln!("the clone of {} did not boot: {error:#}", flock.name);
                    return None;
                }
                boot => flock.attempt(async { boot }).await?,
            };
            booted.update(|it| it + 1);
            let lost_s = lost.iter().map(|it| began_at - it.written_at).fold(0.0, f64::max);
            Some((flock.is_urgent, lost_s, began.elapsed().as_secs_f64()))
        });
        let all = Vec::from_iter(join_all(boots).await.into_iter().flatten());
        let last_running_s = all.iter().map(|(.., running_s)| *running_s).reduce(f64::max);
        let work_lost_s = |only_urgent: bool| {
            let flocks = all.iter().filter(|(is_urgent, ..)| *is_urgent || !only_urgent);
            json!(flocks.map(|(_, lost_s, _)| *lost_s).reduce(f64::max))
        };
        let mut figures = self.reported_ages().await?;
        figures["not_passed"] = (self.flocks.len() as u64).saturating_sub(report.passed).into();
        figures["batches"] = report.batches.into();
        figures["last_served_s"] = last_served_s.into();
        figures["last_running_s"] = json!(last_running_s);
        // As of the request. The site chooses the snapshots later, so a disaster then would lose more.
        figures["work_lost_s"] = work_lost_s(false);
        figures["urgent_work_lost_s"] = work_lost_s(true);
        Ok(figures)
    }
}

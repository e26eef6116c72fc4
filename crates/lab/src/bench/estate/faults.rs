//! Faults within a site, on the link and of one flock, while the guests write.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Context;
use catalog::Role;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, sleep_until};

use super::LOOK_EVERY;
use super::guests::WRITE_BYTES;
use super::steps::Estate;
use super::usage::Usage;
use crate::bench::gauges;
use crate::harness::Lab;

/// A killed host is started again after this long, as its service would be.
const HOST_AWAY: Duration = Duration::from_secs(3);
const RESTART_AFTER: Duration = Duration::from_secs(20);
/// Its writes compress to under half.
const OUTRUN_TIMES: f64 = 3.0;

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Victim {
    /// The catalog's leader
    Leader,
    /// A link node that does not lead
    Link,
    /// A host, which starts again after 3 s
    Host,
}

impl Estate<'_> {
    /// Boots each guest whose disk has failed it, as when its host was killed.
    pub async fn boot_those_off(&self) {
        let off = HashSet::<_>::from_iter(Usage::read(self.ground).await.guests_off());
        let boots = self.in_turns(async |flock| {
            let guests = flock.guests.clone().enumerate();
            let vms = Vec::from_iter(guests.filter(|(_, it)| off.contains(it)).map(|(vm, _)| vm));
            if !vms.is_empty() {
                eprintln!(
                    "{} guests of {} lost their disks, and boot again",
                    vms.len(),
                    flock.name
                );
                let places = flock.served(self.ground.site(self.home)).await?;
                flock
                    .boot_some(self.ground, self.home, places, vms)
                    .await?
                    .ensure_flushed_kept()?;
            }
            Ok(())
        });
        boots.await;
    }

    pub async fn kill(&self, victim: Victim) -> anyhow::Result<()> {
        let (lab, node) = (self.lab()?, self.find(victim).await?);
        lab.kill(&node)?;
        if let Victim::Host = victim {
            sleep(HOST_AWAY).await;
            lab.start(&node).await?;
        }
        Ok(())
    }

    pub async fn pause(&self) -> anyhow::Result<()> {
        let node = self.find(Victim::Link).await?;
        self.lab()?.pause(&node)?;
        sleep(self.options.minute).await;
        self.lab()?.resume(&node)
    }

    pub async fn cut(&self) -> anyhow::Result<()> {
        self.lab()?.cut().await?;
        sleep(self.options.minute).await;
        self.lab()?.heal().await?;
        sleep(2 * self.options.minute).await;
        Ok(())
    }

    /// Kills a local host, or waits until the operator has killed some or sent SIGUSR1.
    pub async fn lose_hosts(&self) -> anyhow::Result<Value> {
        let after = format!("{RESTART_AFTER:?}");
        self.ground.cli.json(&["site", "set", self.home.name(), "--restart-after", &after]).await?;
        let (hosts, began) = match &self.ground.lab {
            Some(lab) => {
                let (host, began) = (self.find(Victim::Host).await?, Instant::now());
                lab.kill(&host)?;
                (HashSet::from([host]), began)
            }
            None => tokio::select! {
                dead = self.ground.await_dead_hosts(self.home) => dead,
                () = self.told_to_go_on() => return Ok(json!({})),
            },
        };
        // Asking sooner would only load the catalog.
        sleep_until((began + RESTART_AFTER).into()).await;
        let site = self.ground.site(self.home);
        let restarts = self.sound_flocks().map(async |flock| {
            let vms = Some(flock.vms_on(&hosts).await).filter(|vms| !vms.is_empty())?;
            let restart = async {
                let mut places = flock.served(site).await?;
                while places.iter().any(|place| hosts.contains(&place.host)) {
                    sleep(LOOK_EVERY).await;
                    places = flock.served(site).await?;
                }
                let served_s = began.elapsed().as_secs_f64();
                let boot = flock.boot_some(self.ground, self.home, places, vms.clone()).await?;
                boot.ensure_flushed_kept()?;
                Ok((vms.len(), served_s, began.elapsed().as_secs_f64()))
            };
            flock.attempt(restart).await
        });
        let all = Vec::from_iter(join_all(restarts).await.into_iter().flatten());
        Ok(json!({
            "hosts_lost": hosts.len(),
            "vms_restarted": all.iter().map(|(vms, ..)| vms).sum::<usize>(),
            "last_served_s": all.iter().map(|(_, served_s, _)| *served_s).reduce(f64::max),
            "last_running_s": all.iter().map(|(.., running_s)| *running_s).reduce(f64::max),
        }))
    }

    /// The flock goes on writing that fast until its next boot.
    pub async fn outrun(&self) -> anyhow::Result<Value> {
        let normal = self.sound_flocks().filter(|flock| !flock.is_urgent);
        let flock = normal.max_by_key(|it| it.guests.clone().count()).context("no such flock")?;
        let writes_per_s = OUTRUN_TIMES * self.options.link_bits_per_s() / 8.0 / WRITE_BYTES as f64;
        let site = self.ground.site(self.home);
        let surge = async {
            *flock.surge.lock() = Some(writes_per_s);
            flock.boot(self.ground, self.home, flock.served(site).await?).await
        };
        flock.attempt(surge).await;
        sleep(2 * self.options.minute).await;
        let page = String::from_utf8(site.get_bytes("/metrics").await?.into())?;
        let named = gauges::series(&page).map(|(name, _)| name);
        let named =
            Vec::from_iter(named.filter(|it| it.starts_with("status_protection_outrunning")));
        let is_named = named.iter().any(|it| it.contains(&format!("{:?}", flock.name)));
        Ok(json!({ "misnamed": named.len() + usize::from(!is_named) - usize::from(is_named) }))
    }

    fn lab(&self) -> anyhow::Result<&Lab> {
        self.ground.lab.as_ref().context("that needs local sites")
    }

    async fn find(&self, victim: Victim) -> anyhow::Result<String> {
        let lab = self.lab()?;
        let leader = gauges::highest(lab, self.home, Role::Storage, "catalog_leading").await?;
        let role = match victim {
            Victim::Leader => return Ok(leader),
            Victim::Link => Role::Link,
            Victim::Host => Role::Host,
        };
        let mut nodes = lab.nodes(self.home, role).into_iter();
        nodes.rfind(|name| *name != leader).context("the site has no such node")
    }
}

//! Cut links, machines that are down or lost, and restores.

use catalog::Role;
use format::Name;
use futures::future::join_all;
use serde_json::json;
use tokio::time::Instant;

use super::{Operator, Outcome, done};
use crate::datacenter::Datacenter;
use crate::disasters::FLOCKS;
use crate::machine::Machine;
use crate::world::Event;

impl Operator<'_> {
    /// Restores on one machine. If it is to be `alone`, the site's others are lost first.
    pub(super) async fn restore(&mut self, on: &str, alone: bool, complete: bool) -> Outcome {
        let (site, machine) = (self.site(on), *self.machines(on).first().ok_or("it is lost")?);
        if alone {
            self.lose(site, Some(machine)).await;
        }
        let lost = Vec::from_iter(
            site.machines.iter().map(|it| &it.name).filter(|it| self.lost.contains(*it)),
        );
        let mut options = Vec::from_iter(lost.iter().map(|name| format!("--lost {name}")));
        options.extend(["--force".into()].into_iter().chain(complete.then(|| "--complete".into())));
        machine.stop(self.stage, Event::Unplug).await;
        let restored = site.restore(machine, &options.join(" ")).await;
        machine.stop(self.stage, Event::Crash).await;
        self.up(machine.name.as_str()).await;
        if restored.is_ok() {
            self.stage
                .note(if lost.is_empty() { "restores" } else { "restores without lost nodes" }, on);
            for name in lost {
                let removal = json!({"action": "force_remove"});
                let _unless_earlier = site.post(&format!("/v1/nodes/{name}"), removal).await;
            }
            if self.restored.iter().any(|it| *it != site.name) {
                self.stage.note("restores at two sites", on);
            }
            self.restored.insert(site.name);
            self.forfeit(&FLOCKS, site.name);
        }
        done(restored)
    }

    pub(super) fn cut(&mut self, a: &Datacenter, b: &Datacenter) {
        if self.cuts.insert([a.name.min(b.name), a.name.max(b.name)]) {
            self.stage.cause(Event::Part(a.machine_names(), b.machine_names()));
        }
    }

    pub(super) fn heal(&mut self) {
        for ends in std::mem::take(&mut self.cuts) {
            let [a, b] = ends.map(|it| self.site(it).machine_names());
            self.stage.cause(Event::Rejoin(a, b));
        }
    }

    pub(super) async fn down(&mut self, what: &str, how: fn(Name) -> Event) {
        join_all(self.machines(what).iter().map(|it| it.stop(self.stage, how))).await;
        let site = self.site(what);
        if !site.is_up() {
            self.outages.entry(site.name).or_insert(Instant::now());
        }
    }

    /// For a site that is down. There is one date for all sites, so the others see it step back.
    pub(super) fn stop_clock(&self, site: &Datacenter) {
        if let Some(since) = self.outages.get(site.name) {
            self.stage.note("clocks that stood still", site.name);
            crate::system::set_date_back(since.elapsed());
        }
    }

    pub(super) async fn up(&mut self, what: &str) {
        let (site, machines) = (self.site(what), self.machines(what));
        if machines.iter().all(|it| it.is_up()) {
            return;
        }
        // One that does not wait also does not notice that the site is back.
        if self.open_failovers.iter().any(|it| it.1 == site.name && self.hasty.contains(it)) {
            self.belie(&FLOCKS, site.name);
        }
        self.outages.remove(site.name);
        if self.failed_over.remove(site.name) {
            let is_cut = self.cuts.iter().any(|ends| ends.contains(&site.name));
            self.stage.note(if is_cut { "returns behind a cut" } else { "returns" }, site.name);
        }
        if !site.machines[0].is_up() && machines.iter().all(|it| !it.node.has(Role::Link)) {
            self.stage.note("hosts back before their link node", site.name);
        }
        join_all(machines.iter().map(|it| it.start(self.stage))).await;
        site.await_service().await;
    }

    /// Switches a site's machines off for good, but for the one that is `spared`.
    pub(super) async fn lose(&mut self, site: &Datacenter, spared: Option<&Machine>) {
        let mut machines = self.machines(site.name);
        machines.retain(|it| spared.is_none_or(|spared| spared.name != it.name));
        join_all(machines.iter().map(|it| it.stop(self.stage, Event::Unplug))).await;
        self.lost.extend(machines.iter().map(|it| it.name.clone()));
        self.forfeit(&FLOCKS, site.name);
    }
}

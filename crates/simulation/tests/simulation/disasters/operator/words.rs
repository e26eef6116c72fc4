//! The commands that take the operator's word, and when that word is false.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};

use super::{Operator, Outcome, post};
use crate::datacenter::Datacenter;
use crate::disasters::ledger::{FlockName, Move, SiteName};
use crate::disasters::{FLOCKS, SITES};

const FAILOVER_TIME_MAX: Duration = Duration::from_secs(40);

impl Operator<'_> {
    pub(super) async fn unpair(&mut self, at: &str, other: &Datacenter, force: bool) -> Outcome {
        self.has_stranded |= force;
        if force && !self.is_lost(other.name) {
            self.falsely_given_up.insert(other.name);
            self.belie(&FLOCKS, other.name);
        }
        let path = format!("/v1/pairs/{}/unpair", other.name);
        let done = post(self.site(at), &path, json!({"force": force})).await?;
        self.stage.note(if force { "sites given up" } else { "unpairings" }, other.name);
        Ok(done)
    }

    /// The sites of which `promote --force` at this one would be false: it says that no other runs the flock.
    pub fn rivals(&self, at: &str, flock: FlockName) -> Vec<SiteName> {
        let others = self.sites.iter().filter(|site| site.name != at && site.is_up());
        others.map(|site| site.name).filter(|it| !self.sights[it].is_without(flock)).collect()
    }

    pub(super) async fn promote(&mut self, at: &str, flock: FlockName, force: bool) -> Outcome {
        for rival in self.rivals(at, flock).into_iter().filter(|_| force) {
            self.belie(&[flock], rival);
        }
        let done = self.command(at, flock, "promote", json!({"force": force})).await?;
        if force && self.failed_over_ever.contains(at) {
            self.stage.note("promotions at a former home", at);
        }
        self.stage.note(if force { "forced promotions" } else { "promotions" }, at);
        Ok(done)
    }

    /// `standbys` is one site, or several with commas between, which then race.
    pub(super) async fn fail_over(
        &mut self,
        lost: &Datacenter,
        standbys: &str,
        even_if_up: bool,
    ) -> Outcome {
        let standbys = Vec::from_iter(standbys.split(',').map(|name| self.site(name)));
        standbys.iter().for_each(|at| self.count_failover(lost, at));
        let before = self.ledger.borrow().belied.clone();
        if lost.is_up() {
            self.belie(&FLOCKS, lost.name);
        }
        self.hasty.extend(standbys.iter().filter(|_| even_if_up).map(|at| (at.name, lost.name)));
        let homes = |this: &Self| {
            FLOCKS.map(|flock| {
                standbys.iter().filter(|at| this.sights[at.name].is_home(flock)).count()
            })
        };
        let homes_before = homes(self);
        self.open_failovers.extend(standbys.iter().map(|at| (at.name, lost.name)));
        let request = json!({"from": lost.name, "force": true, "even_if_up": even_if_up});
        let run = async |at: &&Datacenter| {
            let job = post(at, "/v1/site/failover", request.clone()).await?;
            self.await_job(at, job["job"].as_str().unwrap_or_default(), FAILOVER_TIME_MAX).await
        };
        let outcomes = join_all(standbys.iter().map(run)).await;
        self.look().await;
        let is_over = self.open_failovers.iter().all(|(_, it)| *it != lost.name);
        for (flock, (now, earlier)) in
            FLOCKS.into_iter().zip(homes(self).into_iter().zip(homes_before))
        {
            if now > earlier {
                self.stage.note("flocks failed over", flock);
                self.failed_over.insert(lost.name);
                self.failed_over_ever.insert(lost.name);
            } else if is_over && now == earlier {
                // A word that nothing came of excuses nothing.
                self.ledger.borrow_mut().belied.retain(|it| it.0 != flock || before.contains(it));
            }
        }
        outcomes.into_iter().collect::<Result<_, _>>().map(Value::Array)
    }

    /// Counts the hard kinds of failover that are attempted, whatever comes of them.
    fn count_failover(&self, lost: &Datacenter, at: &Datacenter) {
        let thirds =
            Vec::from_iter(SITES.into_iter().filter(|it| ![lost.name, at.name].contains(it)));
        let sight = &self.sights[at.name];
        let at_stake = sight.flocks.iter().filter(|(_, (_, home))| *home == lost.name);
        for (flock, _) in at_stake.filter(|_| sight.is_fresh) {
            let home =
                thirds.iter().find(|it| !self.is_lost(it) && self.sights[*it].is_home(flock));
            let is_shared = thirds.iter().any(|it| self.sights[it].flocks.contains_key(flock));
            let kinds = [
                ("failovers of a flock that has moved on", home.is_some()),
                (
                    "failovers of a flock at a stranger",
                    home.is_some_and(|it| !sight.partners.contains(it)),
                ),
                (
                    "failovers with a third site down",
                    thirds.iter().any(|it| !self.site(it).is_up()),
                ),
                ("failovers at a restored site", self.restored.contains(at.name)),
                (
                    "failovers among three sites after a restore",
                    is_shared && !self.restored.is_empty(),
                ),
            ];
            kinds.iter().filter(|kind| kind.1).for_each(|(kind, _)| self.stage.note(kind, flock));
        }
    }

    /// The flocks of which `site resume --force` would be false: it says that no other site has taken them.
    pub fn taken_from(&self, at: SiteName) -> Vec<FlockName> {
        let ledger = self.ledger.borrow();
        let is_taken = |flock: &FlockName| {
            let others = SITES.iter().filter(|it| **it != at);
            let is_under_way =
                |it: &Move| it.flock == *flock && it.from != at && it.ended_at.is_none();
            self.sights[at].is_home(flock)
                && (others.into_iter().any(|it| self.sights[it].is_home(flock))
                    || self.open_failovers.iter().any(|(_, lost)| *lost == at)
                    || ledger.moves.iter().any(is_under_way))
        };
        FLOCKS.into_iter().filter(is_taken).collect()
    }

    pub(super) async fn resume(&self, at: &Datacenter) -> Outcome {
        self.taken_from(at.name).into_iter().for_each(|flock| self.belie(&[flock], at.name));
        let done = post(at, "/v1/resume", json!({"force": true})).await?;
        self.stage.note("resumptions", at.name);
        Ok(done)
    }
}

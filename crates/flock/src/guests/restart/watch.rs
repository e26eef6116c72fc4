//! Every link node times the hosts' silences, so that the one which acts on them can be lost with a rack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Mirror, NodeState, Record, Role, Txn};
use format::Name;
use futures::future::{join_all, try_join_all};
use jiff::Timestamp;
use model::restart::{AFTER_MIN, Silences, Verdict, crowd_max};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Vanished;
use super::begin::{self, Begun, Cause, Losses};
use super::setting::{self, RestartAfter};
use crate::flocks::heir;
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_millis(500);
const ASK_PAUSE: Duration = Duration::from_secs(1);
/// After a flock's VMs could start nowhere.
const RETRY_PAUSE: Duration = Duration::from_secs(3);

type Settings = BTreeMap<String, RestartAfter>;

/// When a host's silence began, for a link node that starts later. Keyed by the host.
#[derive(Clone, Serialize, Deserialize)]
struct Silent {
    since: Timestamp,
}

impl Record for Silent {
    const TABLE: &str = "host_silent";
}

/// It keeps time also while neither the site nor a project has a setting, since one may come.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (settings, stored) = tokio::join!(catalog.mirror(""), catalog.mirror(""));
    let watch = Watch { flocks: &flocks, settings, stored, silences: Mutex::default() };
    tokio::join!(biased; watch.keep_time(), watch.keep_asking(), watch.keep_acting());
}

pub fn is_my_turn(flocks: &Flocks) -> bool {
    heir(&flocks.members(), "restarts").is_some_and(|node| node.name == flocks.me)
}

struct Watch<'a> {
    flocks: &'a Flocks,
    settings: Mirror<RestartAfter>,
    stored: Mirror<Silent>,
    silences: Mutex<Silences>,
}

impl Watch<'_> {
    /// Never returns.
    async fn keep_time(&self) {
        let catalog = self.flocks.catalog();
        // A host that is removed by force keeps its VMs.
        let mut hosts = loop {
            match host::lost_hosts(catalog).await {
                Ok(lost) => break BTreeSet::from_iter(lost.into_keys()),
                Err(_) => sleep(PERIOD).await,
            }
        };
        let (mut last, mut news) = (None, catalog.members());
        loop {
            news.mark_unchanged();
            if let Ok(silent) = self.silent(&mut hosts).await {
                let (members, now) = (self.flocks.members(), Instant::now());
                // One that has been removed with its VMs is still among those that could have vanished.
                let rack = |host| members.get(host).map_or("", |it| it.rack.as_str());
                let (most, mut silences) =
                    (crowd_max(hosts.iter().map(rack)), self.silences.lock());
                let before = last.replace(now);
                silences.look(now - before.unwrap_or(now), &silent, most);
                for host in silent.iter().filter(|_| before.is_none()) {
                    let since = self.stored.borrow().get(host.as_str()).map(|it| it.since);
                    let age =
                        since.and_then(|it| Timestamp::now().duration_since(it).try_into().ok());
                    silences.backdate(host, age.unwrap_or_default());
                }
            }
            // A host may be back for less than a period.
            tokio::select! {
                biased;
                Ok(()) = news.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    /// Brings `hosts` up to date. If any is silent, it returns only once the catalog has answered.
    async fn silent(&self, hosts: &mut BTreeSet<Name>) -> Result<BTreeSet<Name>> {
        let (catalog, members) = (self.flocks.catalog(), self.flocks.members());
        hosts.extend(members.with_role(Role::Host).map(|host| host.name.clone()));
        for removed in Vec::from_iter(hosts.iter().filter(|it| members.get(it).is_none()).cloned())
        {
            if host::flocks_on(catalog, &removed).await?.is_empty() {
                hosts.remove(&removed);
            }
        }
        let is_excused =
            |host| members.get(host).is_some_and(|it| it.state == NodeState::Maintenance);
        let silent = hosts.iter().filter(|host| !members.is_running(host) && !is_excused(host));
        let silent = BTreeSet::from_iter(silent.cloned());
        if let Some(host) = silent.first() {
            catalog.get::<Vanished>(host).await?;
        }
        Ok(silent)
    }

    /// Has a host's silence count from when it was last found at work. The last question alone could meet
    /// an agent that is restarting. Never returns.
    async fn keep_asking(&self) {
        loop {
            sleep(ASK_PAUSE).await;
            if is_my_turn(self.flocks) && !self.settings.borrow().is_empty() {
                let hosts =
                    Vec::from_iter(self.silences.lock().hosts_silent_for(Duration::ZERO).cloned());
                join_all(Vec::from_iter(hosts.iter().map(|host| self.hears(host)))).await;
            }
        }
    }

    async fn hears(&self, host: &Name) -> bool {
        let shows_life = host::shows_life(self.flocks.catalog(), host).await;
        if shows_life {
            self.silences.lock().hear(host);
        }
        shows_life
    }

    /// Never returns.
    async fn keep_acting(&self) {
        let vanished = self.flocks.catalog().mirror::<Vanished>("").await;
        let mut failures = BTreeMap::new();
        loop {
            sleep(PERIOD).await;
            let vanished = vanished.borrow().clone();
            if is_my_turn(self.flocks)
                && let Err(error) = Box::pin(self.act(&vanished, &mut failures)).await
            {
                tracing::warn!(%error, "cannot see to the VMs of silent hosts");
            }
        }
    }

    /// `failures` has the time and the cause of each flock's last one.
    async fn act(
        &self,
        vanished: &BTreeMap<String, Vanished>,
        failures: &mut BTreeMap<String, (Instant, String)>,
    ) -> Result<()> {
        let members = self.flocks.members();
        let is_back = |host: &&String| Name::new(host).is_ok_and(|it| members.is_running(&it));
        let back = &Vec::from_iter(vanished.keys().filter(is_back));
        if !back.is_empty() {
            let forget = |tx: Txn| async move {
                back.iter().for_each(|host| tx.delete::<Vanished>(host));
                Ok(())
            };
            self.flocks.transact(forget).await?;
        }

        self.store_silences().await?;

        let (settings, mut losses) = (self.settings.borrow().clone(), Losses::new());
        let mut hosts = Vec::from_iter(self.silences.lock().hosts_silent_for(AFTER_MIN).cloned());
        hosts.retain(|host| !vanished.contains_key(host.as_str()) && !settings.is_empty());
        let judged = Vec::from_iter(hosts.iter().map(|host| self.judge(host, &settings)));
        let (due, crowds): (Vec<_>, Vec<_>) = try_join_all(judged).await?.into_iter().unzip();
        self.leave_to_operator(&crowds.into_iter().flatten().collect()).await?;
        for (host, flocks) in hosts.iter().zip(due) {
            for (path, cause) in flocks {
                losses.entry(path).or_default().insert(host.clone(), cause);
            }
        }
        failures.retain(|path, _| losses.contains_key(path));
        losses.retain(|path, _| failures.get(path).is_none_or(|it| it.0.elapsed() > RETRY_PAUSE));
        if losses.is_empty() {
            return Ok(());
        }
        for (flock, begun) in begin::by_priority(self.flocks, &losses).await? {
            match begun {
                Ok(Begun::Job(it)) => {
                    tracing::warn!(flock, job = it.job, deed = ?it.deed, vms = ?it.vms, "VMs have lost their hosts");
                }
                Ok(Begun::Nothing | Begun::Busy(_)) => {}
                Err(error) => {
                    let last = failures.insert(flock.clone(), (Instant::now(), error.to_string()));
                    if last.is_none_or(|(_, cause)| cause != error.to_string()) {
                        tracing::warn!(flock, %error, "cannot restart the VMs of a silent host");
                    }
                }
            }
        }
        Ok(())
    }

    /// An agent that is only restarting costs no commit.
    async fn store_silences(&self) -> Result<()> {
        let (stored, members) = (self.stored.borrow().clone(), self.flocks.members());
        let (silences, now) = (self.silences.lock().clone(), Timestamp::now());
        let new = &Vec::from_iter(silences.ages().filter(|it| !stored.contains_key(it.0.as_str())));
        let is_over = |host: &&String| {
            let is_back = Name::new(host).is_ok_and(|it| members.is_running(&it));
            is_back || (silences.has_settled() && silences.ages().all(|it| it.0.as_str() != *host))
        };
        let over = &Vec::from_iter(stored.keys().filter(is_over));
        if over.is_empty() && new.iter().all(|(_, age)| *age < AFTER_MIN) {
            return Ok(());
        }
        let store = |tx: Txn| async move {
            over.iter().for_each(|host| tx.delete::<Silent>(host));
            new.iter().for_each(|(host, age)| tx.put(host, &Silent { since: now - *age }));
            Ok(())
        };
        self.flocks.transact(store).await
    }

    /// The flocks that are due to leave the host, and any crowd that it has vanished in.
    async fn judge(
        &self,
        host: &Name,
        settings: &Settings,
    ) -> Result<(Vec<(String, Cause)>, BTreeSet<Name>)> {
        let mut due = Vec::new();
        for path in host::flocks_on(self.flocks.catalog(), host).await? {
            let Some(after) = setting::of_flock(settings, &path) else { continue };
            match self.silences.lock().judge(host, after) {
                Verdict::Wait => {}
                Verdict::Restart { silence, is_alone } => {
                    due.push((path, Cause::Silence { length: silence, is_alone }));
                }
                Verdict::AskOperator(crowd) => return Ok((Vec::new(), crowd)),
            }
        }
        if !due.is_empty() && self.hears(host).await {
            due.clear();
        }
        Ok((due, BTreeSet::new()))
    }

    async fn leave_to_operator(&self, hosts: &BTreeSet<Name>) -> Result<()> {
        if hosts.is_empty() {
            return Ok(());
        }
        tracing::warn!(hosts = hosts.len(), "too many hosts have vanished to restart their VMs");
        let note = |tx: Txn| async move {
            hosts.iter().for_each(|host| tx.put(host, &Vanished {}));
            Ok(())
        };
        self.flocks.transact(note).await
    }
}

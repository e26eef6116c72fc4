//! Every link node times the hosts' silences, so that the one which acts on them can be lost with a rack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Mirror, NodeState, Role, Txn};
use format::Name;
use futures::future::{join_all, try_join_all};
use model::restart::{AFTER_MIN, Silences, Verdict, crowd_max};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::begin::{self, Begun, Cause, Losses};
use super::setting::{self, RestartAfter};
use super::{Vanished, report};
use crate::flocks::heir;
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_millis(500);
const ASK_PAUSE: Duration = Duration::from_secs(1);
/// After a flock's VMs could start nowhere.
const RETRY_PAUSE: Duration = Duration::from_secs(3);

type Settings = BTreeMap<String, RestartAfter>;

/// Does nothing while neither the site nor a project has a setting.
pub async fn run(flocks: Flocks) {
    let mut settings = flocks.catalog().mirror::<RestartAfter>("").await;
    while settings.wait_for(|all| !all.is_empty()).await.is_ok() {
        let watch =
            Watch { flocks: &flocks, settings: settings.clone(), silences: Mutex::default() };
        tokio::select! {
            biased;
            () = async { _ = settings.wait_for(|all| all.is_empty()).await } => {}
            () = watch.keep_time() => {}
            () = watch.keep_asking() => {}
            () = watch.keep_acting() => {}
            () = report::forget_launched(&flocks) => {}
        }
    }
}

pub fn is_my_turn(flocks: &Flocks) -> bool {
    heir(&flocks.members(), "restarts").is_some_and(|node| node.name == flocks.me)
}

struct Watch<'a> {
    flocks: &'a Flocks,
    settings: Mirror<RestartAfter>,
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
        let (mut last, mut news) = (Instant::now(), catalog.members());
        loop {
            news.mark_unchanged();
            if let Ok(silent) = self.silent(&mut hosts).await {
                let (members, now) = (self.flocks.members(), Instant::now());
                let most = crowd_max(members.with_role(Role::Host).map(|it| it.rack.as_str()));
                self.silences.lock().look(now - std::mem::replace(&mut last, now), &silent, most);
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
            if is_my_turn(self.flocks) {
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

        let mut hosts = Vec::from_iter(self.silences.lock().hosts_silent_for(AFTER_MIN).cloned());
        hosts.retain(|host| !vanished.contains_key(host.as_str()));
        let (settings, mut losses) = (self.settings.borrow().clone(), Losses::new());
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

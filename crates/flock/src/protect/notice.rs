//! Telling other sites what no job's letter will: that a schedule has ended, that snapshots which
//! they count on have been deleted here, or that the flock has been launched or stopped.
//!
//! A notice is recorded with the change, outlives the flock, and is sent until it is answered.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::flocks::heir;
use crate::handover::Term;
use crate::records::{Bulletin, Entry, Flock, Key, Plan, Schedule, random_id};
use crate::transfer::wire::{Body, Letter};
use crate::{Flocks, Result};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
/// To one site. A failover or an evacuation posts one for every flock.
const AT_ONCE_MAX: usize = 64;

/// Keyed by the site and the lineage, so a later notice replaces one that is still unsent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Notice {
    /// Tells it from a later one that says the same, of deletions that its letter has missed.
    id: String,
    to: Name,
    flock: Key,
    lineage: String,
    term: Term,
    plan: Option<Plan>,
    /// It tells only of the flock's bulletin, and so replaces no notice that tells more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_bulletin: bool,
}

impl Record for Notice {
    const TABLE: &str = "flock_notice";
}

impl Notice {
    fn new(to: &Name, flock: &Flock) -> Self {
        Self {
            id: random_id(),
            to: to.clone(),
            flock: flock.key.clone(),
            lineage: flock.lineage.clone(),
            term: flock.standing.term.clone(),
            plan: None,
            is_bulletin: false,
        }
    }

    fn key(&self) -> String {
        key(&self.to, &self.lineage) + if self.is_bulletin { "/bulletin" } else { "" }
    }
}

fn key(to: &Name, lineage: &str) -> String {
    format!("{to}/{lineage}")
}

/// Whether site `to` has yet to be told something about a flock.
pub async fn is_due(tx: &Txn, to: &Name, lineage: &str) -> Result<bool> {
    Ok(tx.get::<Notice>(&key(to, lineage)).await?.is_some())
}

/// Has `sites` told of `plan`, and of which snapshots this site holds.
pub fn post<'a>(
    tx: &Txn,
    flock: &Flock,
    plan: Option<&Plan>,
    sites: impl IntoIterator<Item = &'a Name>,
) {
    for to in sites {
        let notice = Notice { plan: plan.cloned(), ..Notice::new(to, flock) };
        tx.put(&notice.key(), &notice);
    }
}

/// Has `sites` told of whatever bulletin the flock has when the notice leaves.
pub fn post_bulletin(tx: &Txn, flock: &Flock, sites: &BTreeSet<Name>) {
    for to in sites {
        let notice = Notice { is_bulletin: true, ..Notice::new(to, flock) };
        tx.put(&notice.key(), &notice);
    }
}

/// Tells of snapshots that a command has `removed` at site `me`. Call it before saving the flock,
/// which may delete its schedule.
pub async fn post_deletion(tx: &Txn, me: &Name, flock: &Flock, removed: &[Entry]) -> Result<()> {
    if removed.is_empty() {
        return Ok(());
    }
    let schedule = Schedule::find(tx, flock).await?;
    let mut sites: BTreeSet<_> = removed.iter().flat_map(|entry| &entry.shared).collect();
    if let Some(schedule) = &schedule {
        // A site that a snapshot is still on its way to counts on it before it is marked as shared.
        let rule = schedule.plan.rule.iter();
        sites.extend(rule.flat_map(|rule| [rule.standby(flock), &flock.standing.term.home]));
        sites.extend(&schedule.untold);
    }
    sites.remove(me);
    post(tx, flock, schedule.as_ref().map(|schedule| &schedule.plan), sites);
    Ok(())
}

/// Answers [`Body::Notice`], with this site's plan if that is later than the letter's.
pub async fn hear(flocks: &Flocks, letter: &Letter) -> Result<Option<Plan>> {
    let hear = |tx: Txn| async move {
        let Some(mut flock) = Flock::find_of(&tx, &letter.flock, &letter.lineage).await? else {
            return Ok(None);
        };
        let is_gone = |id: &String| letter.holds.as_ref().is_some_and(|holds| !holds.contains(id));
        let gone = flock.snapshots.iter_mut().filter(|entry| is_gone(&entry.label.id));
        if gone.map(|entry| entry.shared.remove(&letter.from)).filter(|was| *was).count() > 0 {
            flock.save(&tx);
        }
        let plan = Schedule::find(&tx, &flock).await?.map(|schedule| schedule.plan);
        Ok(plan.filter(|plan| letter.plan.as_ref().is_none_or(|told| told.version < plan.version)))
    };
    flocks.transact(hear).await
}

/// A flock, its lineage and its bulletin. Unlike a letter, it has no say in where the flock lives.
#[derive(Serialize, Deserialize)]
struct Tell(Key, String, Bulletin);

rpc::method!(Tell, "flock.bulletin.v1" -> Result<()>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Tell(key, lineage, bulletin)| async move {
        hear_bulletin(&flocks, &flocks.caller(&call).await?, &key, &lineage, &bulletin).await
    });
}

/// Stores a bulletin from site `from`, if it is news.
pub async fn hear_bulletin(
    flocks: &Flocks,
    from: &Name,
    key: &Key,
    lineage: &str,
    bulletin: &Bulletin,
) -> Result<()> {
    let hear = |tx: Txn| async move {
        if let Some(mut flock) = Flock::find_of(&tx, key, lineage).await?
            && (flock.hear(from, bulletin) | flock.save_left_out(&tx).await?)
        {
            flock.save(&tx);
        }
        Ok(())
    };
    flocks.transact(hear).await
}

/// Sends the notices for each site that falls to this node.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut notices, mut members) =
        tokio::join!(catalog.mirror::<Notice>(""), catalog.members_loaded());
    loop {
        let (now, up) = (notices.borrow_and_update().clone(), members.borrow_and_update().clone());
        let mut sites: BTreeSet<_> = now.values().map(|notice| &notice.to).collect();
        sites.retain(|site| heir(&up, site).is_some_and(|node| node.name == flocks.me));
        let tell = async |site: &Name| {
            let due = now.values().filter(|notice| notice.to == *site);
            let sends = Vec::from_iter(due.map(|notice| Box::pin(send(&flocks, notice))));
            stream::iter(sends).buffer_unordered(AT_ONCE_MAX).try_collect::<()>().await
        };
        let told: Result<()> = join_all(sites.into_iter().map(tell)).await.into_iter().collect();
        tokio::select! {
            Ok(()) = notices.changed() => {}
            Ok(()) = members.changed() => {}
            () = tokio::time::sleep(RETRY_PAUSE), if told.is_err() => {}
            else => return,
        }
    }
}

async fn send(flocks: &Flocks, notice: &Notice) -> Result<()> {
    let Notice { to, flock, lineage, term, plan, .. } = notice;
    let now =
        flocks.transact(|tx| async move { Flock::find_of(&tx, flock, lineage).await }).await?;
    let held = now.iter().flat_map(|flock| &flock.snapshots).map(|entry| entry.label.id.clone());
    let letter = Letter {
        plan: plan.clone(),
        holds: Some(held.collect()),
        ..Letter::new(flocks, flock, lineage, term, Body::Notice)
    };
    let sent = match now.as_ref().and_then(Flock::latest_bulletin) {
        _ if !notice.is_bulletin => letter.send(flocks, to).await.map(drop),
        Some(bulletin) => {
            flocks.ask(to, &Tell(flock.clone(), lineage.clone(), bulletin), TIMEOUT).await
        }
        None => Ok(()),
    };
    match sent {
        Err(error) if error.is_transient() => return Err(error),
        // Any other error says that the sites are no longer paired.
        _ => {}
    }
    let told = |tx: Txn| async move {
        if tx.get::<Notice>(&notice.key()).await?.as_ref() == Some(notice) {
            tx.delete::<Notice>(&notice.key());
        }
        Ok(())
    };
    flocks.transact(told).await
}

//! The home's check that the standby still has the copy that protection counts on.
//!
//! A standby sends a [notice](super::notice) of what it deletes. It cannot tell of what it has
//! forgotten, as when its catalog is restored or it is founded anew.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use site::Damage;
use tokio::sync::watch::Receiver;

use super::notice;
use crate::records::{Flock, Key, Plan, Schedule, Stood};
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Asks whether a snapshot is whole at the other site. If not, the answer has the ids of those that are.
#[derive(Serialize, Deserialize)]
struct Check {
    flock: Key,
    lineage: String,
    snapshot: String,
    /// What the standby may not have heard.
    stood: Times,
}

/// Each snapshot's [`stood`](crate::records::Entry::stood), by its id.
type Times = BTreeMap<String, Stood>;

rpc::method!(Check, "flock.check-copy.v2" -> Result<Option<BTreeSet<String>>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, check: Check| async move {
        let flocks = flocks.errand();
        let (home, Check { flock, lineage, snapshot, stood }) =
            (&flocks.caller(&call).await?, &check);
        let answer = |tx: Txn| async move {
            let path = &flock.path();
            let (damage, flock) =
                tokio::join!(tx.get::<Damage>(path), Flock::find_of(&tx, flock, lineage));
            let (damage, flock) = (damage?.unwrap_or_default(), flock?);
            let whole = flock.iter().flat_map(|flock| flock.intact(&damage));
            let whole = BTreeSet::from_iter(whole.map(|entry| entry.label.id.clone()));
            let is_news = !whole.contains(snapshot) && !notice::is_due(&tx, home, lineage).await?;
            if let Some(before) = flock.filter(|flock| flock.standing.term.home == *home) {
                let mut flock = before.clone();
                for (id, stood) in stood.iter().filter(|(id, _)| whole.contains(*id)) {
                    // A time from a clock that is ahead would make the copy look new later on.
                    flock.note_stood(
                        id,
                        Stood { until: stood.until.min(Timestamp::now()), ..*stood },
                    );
                }
                if flock != before {
                    flock.save(&tx);
                }
            }
            Ok(is_news.then_some(whole))
        };
        flocks.transact(answer).await
    });
}

/// It changes when a home has a new time to tell.
pub fn latest(flock: &Flock) -> Option<Stood> {
    let copied = flock.snapshots.iter().filter(|it| flock.standing.live && !it.shared.is_empty());
    copied.rev().find_map(|entry| entry.stood)
}

/// Follows [`latest`], and never returns.
pub async fn watch(flocks: &Flocks, path: &str, plan: &Plan, mut latest: Receiver<Option<Stood>>) {
    let mut told = Times::new();
    loop {
        _ = tokio::time::timeout(PERIOD, latest.changed()).await;
        let may_answer = |site| site != &flocks.name && !flocks.outages.includes(site);
        if !plan.rule.iter().any(|rule| may_answer(&rule.from) || may_answer(&rule.to)) {
            continue;
        }
        if let Err(error) = look(flocks, path, &mut told).await {
            tracing::debug!(flock = path, %error, "cannot check the standby's copy");
        }
    }
}

async fn find(tx: &Txn, path: &str) -> Result<Option<(Flock, Schedule)>> {
    let (flock, schedule) = tokio::try_join!(tx.get::<Flock>(path), tx.get::<Schedule>(path))?;
    Ok(flock.filter(|flock| flock.standing.live).zip(schedule))
}

async fn look(flocks: &Flocks, path: &str, told: &mut Times) -> Result<()> {
    let found = flocks.transact(|tx| async move { find(&tx, path).await }).await?;
    let Some((before, schedule)) = &found else { return Ok(()) };
    let Some(rule) = schedule.rule_at(before, &flocks.name) else { return Ok(()) };
    let Some(copy) = rule.newest_copy(before, &Damage::default(), &flocks.name) else {
        return Ok(());
    };
    let (flock, lineage) = (before.key.clone(), before.lineage.clone());
    let (standby, snapshot) = (rule.standby(before), copy.label.id.clone());
    let copied = before.snapshots.iter().filter(|entry| entry.shared.contains(standby));
    let times = Times::from_iter(copied.filter_map(|it| Some((it.label.id.clone(), it.stood?))));
    let mut check = Check { flock, lineage, snapshot, stood: times.clone() };
    check.stood.retain(|id, stood| told.get(id) != Some(stood));
    // The standby has just said so, and the next copy will ask again.
    let age = Timestamp::now().duration_since(copy.label.created).unsigned_abs();
    if check.stood.is_empty() && rule.every <= PERIOD && age < PERIOD {
        return Ok(());
    }
    let answer = flocks.ask(standby, &check, TIMEOUT).await?;
    *told = times;
    let Some(whole) = answer else { return Ok(()) };
    // A copy that has ended since the question was put is not among these.
    let counted = before.intact(&Damage::default()).filter(|entry| entry.shared.contains(standby));
    let gone = counted.map(|entry| &entry.label.id).filter(|id| !whole.contains(*id));
    let gone = &BTreeSet::from_iter(gone);
    let forget = |tx: Txn| async move {
        let Some(mut flock) = tx.get::<Flock>(path).await? else { return Ok(()) };
        forget(&tx, &mut flock, standby, |id| gone.contains(id)).await
    };
    flocks.transact(forget).await
}

/// Stops counting on the snapshots that `site` lacks. If it is the standby, the schedule makes up for them at once.
pub async fn forget(
    tx: &Txn,
    flock: &mut Flock,
    site: &Name,
    is_gone: impl Fn(&String) -> bool,
) -> Result<()> {
    let gone = flock.snapshots.iter_mut().filter(|entry| is_gone(&entry.label.id));
    if gone.map(|entry| entry.shared.remove(site)).filter(|was| *was).count() > 0 {
        flock.save(tx);
    }
    let Some(mut schedule) = Schedule::find(tx, flock).await? else { return Ok(()) };
    let newest = flock.history().rfind(|it| it.label.is_scheduled()).map(|it| &it.label.id);
    let sent = schedule.copy.as_ref().map(|(snapshot, _)| snapshot).or(newest);
    if flock.standing.live
        && schedule.plan.rule.as_ref().is_some_and(|rule| rule.standby(flock) == site)
        && let Some(sent) = sent.filter(|sent| is_gone(sent))
    {
        if flock.entry_by_id(sent).is_none() {
            schedule.cut = None;
        }
        tx.put(&flock.key.path(), &Schedule { is_owed: true, ..schedule });
    }
    Ok(())
}

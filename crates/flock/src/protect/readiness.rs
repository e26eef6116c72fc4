//! What would fail if this site had to take over from another now.
//!
//! It checks the [candidates](super::candidates) of a failover, and has them [admitted](super::admission) in
//! order of priority. One link node keeps the answer in the catalog for `status`. See journal/readiness.md.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::{StreamExt, TryStreamExt, stream};
use host::Mode;
use jiff::Timestamp;
use link::PairedSite;
use model::failover::Need;
use serde::{Deserialize, Serialize};
use site::Damage;
use tokio::time::sleep;

use super::admission::{self, Data, Demand, Hindrance, Unready};
use super::candidates::{self, Candidate};
use super::{Damages, view};
use crate::flocks::heir;
use crate::guests::vms;
use crate::records::Flock;
use crate::records::inventory::Cover;
use crate::records::plan::Scope;
use crate::{Flocks, Result};

const READ_AT_ONCE: usize = 16;
/// A copy that no schedule renews is late at this age, unless `protect --off` has accepted that.
const UNSCHEDULED_AGE_S_MAX: f64 = 300.;
/// Checks are this far apart for each schedule, within the bounds below.
const REST_PER_SCHEDULE: Duration = Duration::from_millis(60);
const REST_MIN: Duration = Duration::from_secs(5);
const REST_MAX: Duration = Duration::from_secs(60);
const KEY: &str = "site";

/// What the last check found of the protected flocks. Absent if that is nothing.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Findings(Vec<Unready>);

impl Record for Findings {
    const TABLE: &str = "standby_readiness";
}

/// Checks those that would be promoted. It asks no other site. An empty list means ready.
pub async fn check(flocks: &Flocks, candidates: &[Candidate]) -> Result<Vec<Unready>> {
    let damage = Damages::read(flocks).await?;
    let (mut copies, mut found) = (Vec::new(), Vec::new());
    for candidate in candidates.iter().filter(|it| it.need == Need::Promotion) {
        let Some(flock) = candidate.flock.as_deref() else { continue };
        let (key, damage) = (&flock.key, damage.of(&flock.key.path()));
        copies.push((flock, candidate.snapshot.as_ref()));
        if candidate.snapshot.is_some() {
            continue;
        }
        found.extend(lateness(flocks, candidate, damage).map(|it| Hindrance::Late.of(key, it)));
        if flock.promotable(damage).is_some_and(|it| it.entry.missing_bytes > 0) {
            found.push(Hindrance::Late.of(key, "each of its copies here has holes"));
        }
    }
    copies.sort_by_key(|(flock, _)| flock.priority);

    let read =
        |(flock, name)| flocks.transact(move |tx| async move { demand(&tx, flock, name).await });
    let reads = stream::iter(Vec::from_iter(copies.iter().copied().map(read)));
    let read: Vec<_> = reads.buffered(READ_AT_ONCE).try_collect().await?;
    let mut demands = Vec::new();
    for ((flock, _), demand) in copies.iter().zip(read) {
        let cause = "this site has no complete copy that is undamaged; see `job ls`";
        match demand {
            Some(demand) => demands.push(demand),
            None => found.push(Hindrance::NoCopy.of(&flock.key, cause)),
        }
    }
    // They bring no data, so no other site is asked about any.
    found.extend(Box::pin(admission::admit(flocks, &flocks.name, &demands)).await?.refused);
    found.sort();
    Ok(found)
}

fn lateness(flocks: &Flocks, candidate: &Candidate, damage: &Damage) -> Option<String> {
    let Candidate { flock, schedule, cover, age_s, .. } = candidate;
    let flock = flock.as_deref()?;
    if let Some(it) = schedule.as_ref().and_then(|it| view(it, flock, damage, &flocks.name)) {
        let mut exposure = it.exposure(Timestamp::now());
        // While the schedule has no copy of its own, a failover takes whichever there is.
        if it.age_s.is_none() {
            exposure.age_s = exposure.age_s.max(age_s.unwrap_or_default());
        }
        let cause = format!("its copy is late, and {:.0} s of work may be lost", exposure.age_s);
        return exposure.is_late().then_some(cause);
    }
    let age_s = age_s.filter(|age_s| *cover != Cover::Waived && *age_s > UNSCHEDULED_AGE_S_MAX)?;
    Some(format!(
        "its copy is {age_s:.0} s old, and no schedule renews it; `protect` or `copy` it, or accept \
         that with `protect --off`"
    ))
}

/// `None` if there is no snapshot to promote.
pub async fn demand<'a>(
    tx: &Txn,
    flock: &'a Flock,
    name: Option<&Name>,
) -> Result<Option<Demand<'a>>> {
    // Its schedule may have pruned the listed snapshots since.
    let now = Flock::find_of(tx, &flock.key, &flock.lineage).await?;
    let Some(now) = now else { return Ok(None) };
    let entry = match name {
        Some(name) => now.entry(name).ok(),
        None => now.promotable(&now.damage(tx).await?).map(|it| it.entry),
    };
    let Some(entry) = entry else { return Ok(None) };
    let description = now.contents(tx, entry).await?;
    let mode =
        if now.is_disks_only() { Mode::DisksOnly } else { Mode::Qemu { network: !now.isolated } };
    let wanted = now.wanted_vms();
    let running =
        description.specs().filter(|vm| wanted.as_ref().is_none_or(|it| it.contains(&vm.name)));
    let vms = match vms::as_run(tx, &now, mode, Vec::from_iter(running).into_iter()).await {
        Err(error) if error.is_transient() => return Err(error),
        vms => vms,
    };
    Ok(Some(Demand {
        flock,
        gain: description.usage().over(now.usage()),
        data: Data::default(),
        mode,
        vms,
    }))
}

/// What the last check found of the flocks whose standby this site is, apart from their copies' ages.
pub async fn kept(flocks: &Flocks) -> Result<Vec<Unready>> {
    Ok(flocks.catalog().get::<Findings>(KEY).await?.unwrap_or_default().0)
}

/// Checks again and again, while that falls to this node.
pub async fn keep(flocks: Flocks) {
    let mut rest = REST_MIN;
    loop {
        sleep(rest).await;
        if heir(&flocks.members(), Findings::TABLE).is_some_and(|node| node.name == flocks.me) {
            rest = match catalog::Priority::Background.run(Box::pin(renew(&flocks))).await {
                Ok(schedules) => (REST_PER_SCHEDULE * schedules as u32).clamp(REST_MIN, REST_MAX),
                Err(error) => {
                    tracing::debug!(%error, "readiness could not be checked; trying again");
                    REST_MIN
                }
            };
        }
    }
}

/// Returns the number of schedules.
async fn renew(flocks: &Flocks) -> Result<usize> {
    let count =
        flocks.board.schedules.now().await?.values().filter(|it| it.plan.rule.is_some()).count();
    let mut protected = Vec::new();
    if count > 0 {
        for (_, home) in flocks.catalog().list::<PairedSite>("").await? {
            protected.extend(candidates::of(flocks, &home.name, &Scope::default()).await?.all);
        }
    }
    protected.retain(|it| it.cover == Cover::Standby(flocks.name.clone()));
    let mut found =
        if protected.is_empty() { Vec::new() } else { check(flocks, &protected).await? };
    // `status` has fresher word of these.
    found.retain(|it| !matches!(it.kind, Hindrance::Late | Hindrance::NoCopy));
    let found = &found;
    let store = |tx: Txn| async move {
        match tx.get::<Findings>(KEY).await?.unwrap_or_default() {
            Findings(known) if known == *found => {}
            _ if found.is_empty() => tx.delete::<Findings>(KEY),
            _ => tx.put(KEY, &Findings(found.clone())),
        }
        Ok(())
    };
    flocks.transact(store).await.map(|()| count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, cargo, flock, label, name};

    #[tokio::test]
    async fn a_copy_needs_a_whole_snapshot_and_its_networks() {
        let West { flocks, .. } = &West::start().await;
        let put = |tx: Txn| async move {
            let mut description = cargo(0, None).description;
            let nic = serde_json::json!({ "mac": "52:54:00:12:34:56", "bridge": "public" });
            description.vms[0].spec.nics.push(serde_json::from_value(nic).unwrap());
            let mut shop = Flock {
                standing: crate::handover::Standing::heard_of(flock("shop").standing.term),
                ..flock("shop")
            };
            Flock {
                standing: shop.standing.clone(),
                moving: Some("east-1".into()),
                ..flock("mail")
            }
            .save(&tx);
            shop.put_snapshot(&tx, &label("one"), &description, None);
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(put).await.unwrap();
        let kinds = async |home, pattern: Option<&str>| {
            let scope = Scope { project: None, pattern: pattern.map(Into::into) };
            let candidates = candidates::of(flocks, &name(home), &scope).await.unwrap();
            let found = check(flocks, &candidates.all).await.unwrap();
            Vec::from_iter(found.iter().map(|it| it.kind))
        };
        // No schedule renews the sample's old snapshot.
        let shop = [Hindrance::Late, Hindrance::Network];
        assert_eq!(kinds("east", None).await, [&[Hindrance::NoCopy][..], &shop].concat());
        assert_eq!(kinds("east", Some("acme/shop")).await, shop);
        assert_eq!(kinds("north", None).await, []);
    }
}

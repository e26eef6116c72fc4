//! Which silent sites cannot have a flock.
//!
//! Each site tells its partners whom it is paired with. That is a promise: until a partner has heard of a
//! pairing, no flock of which it may hold a copy comes in along that. So what a site has heard holds however
//! long it has been cut off. See journal/failover-evidence.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Epoch, Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::acquaintance::{self, Acquaintance};
use crate::partner::own_epoch;
use crate::plan::probe::PATIENCE;
use crate::records::Cargo;
use crate::{Error, Flocks, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Every site that one was ever paired with. The caller tells its own, and gets the receiver's.
#[derive(Serialize, Deserialize)]
struct Circle(BTreeSet<Name>);

rpc::method!(Circle, "flock.circle.v1" -> Result<Circle>);

/// Keyed by the partner's name. Circles only grow, so the order of messages does not matter.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Traded {
    heard: BTreeSet<Name>,
    /// What the partner is sure to have heard.
    told: BTreeSet<Name>,
    /// This site's epoch and the pairing in which it last asked. A restore loses what was heard, and an
    /// unpairing ends the promise.
    asked_in: Option<(Epoch, u64)>,
}

impl Record for Traded {
    const TABLE: &str = "partner_circles";
}

/// By site, those that can be relied on.
pub type Known = BTreeMap<Name, BTreeSet<Name>>;

async fn own(tx: &Txn) -> Result<Circle> {
    Ok(Circle(acquaintance::all(tx).await?.into_iter().map(|it| it.site).collect()))
}

/// Each paired site, with what [`Traded::asked_in`] would be now.
async fn pairings(tx: &Txn) -> Result<BTreeMap<Name, (Epoch, u64)>> {
    let (met, paired) = tokio::try_join!(acquaintance::all(tx), tx.list::<PairedSite>(""))?;
    let epoch = own_epoch(tx).await?;
    let current = met.into_iter().filter(|it| paired.iter().any(|(_, pair)| it.is(pair)));
    Ok(current.map(|it| (it.site, (epoch, it.pairing))).collect())
}

async fn update(tx: &Txn, site: &Name, change: impl FnOnce(&mut Traded)) -> Result<()> {
    let before = tx.get::<Traded>(site).await?;
    let mut after = before.clone().unwrap_or_default();
    change(&mut after);
    if before.as_ref() != Some(&after) {
        tx.put(site, &after);
    }
    Ok(())
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Circle(theirs)| async move {
        let (site, theirs) = (&flocks.caller(&call).await?, &theirs);
        let trade = |tx: Txn| async move {
            update(&tx, site, |it| it.heard.extend(theirs.clone())).await?;
            own(&tx).await
        };
        flocks.transact(trade).await
    });
}

/// Trades circles with every partner, at the start and whenever the pairings change.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut pairs, mut met) =
        tokio::join!(catalog.mirror::<PairedSite>(""), catalog.mirror::<Acquaintance>(""));
    let insist = async |site: &Name| {
        let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        while trade(&flocks, site).await.is_none() {
            backoff.wait().await;
        }
        flocks.circles.heard.lock().insert(site.clone());
    };
    loop {
        met.mark_unchanged();
        let sites = pairs.borrow_and_update().clone();
        let trades = async {
            join_all(Vec::from_iter(sites.values().map(|it| insist(&it.name)))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            changed = pairs.changed() => if changed.is_err() { return },
            changed = met.changed() => if changed.is_err() { return },
            () = trades => {}
        }
    }
}

async fn trade(flocks: &Flocks, site: &Name) -> Option<()> {
    let read = |tx: Txn| async move { tokio::try_join!(own(&tx), pairings(&tx)) };
    let (own, pairings) = &flocks.transact(read).await.ok()?;
    let theirs = &flocks.link.call(site, own, CALL_TIMEOUT).await.ok()?.ok()?;
    let note = |it: &mut Traded| {
        it.heard.extend(theirs.0.clone());
        it.told.extend(own.0.clone());
        it.asked_in = pairings.get(site).copied();
    };
    flocks.transact(|tx| async move { update(&tx, site, note).await }).await.ok()
}

pub async fn known(flocks: &Flocks) -> Result<Known> {
    let read = |tx: Txn| async move {
        let mut traded = BTreeMap::from_iter(tx.list::<Traded>("").await?);
        let current = pairings(&tx).await?.into_iter().filter_map(|(site, now)| {
            let traded = traded.remove(site.as_str()).filter(|it| it.asked_in == Some(now))?;
            Some((site, traded.heard))
        });
        Ok(current.collect())
    };
    flocks.transact(read).await
}

/// Refuses a move or a copy from site `from` that would break this site's promise.
pub async fn require_told(flocks: &Flocks, from: &Name, cargo: &Cargo) -> Result<()> {
    let find = |tx: Txn| async move {
        let (paired, traded) = tokio::try_join!(tx.list::<PairedSite>(""), tx.list::<Traded>(""))?;
        for (site, _) in paired.into_iter().filter(|(_, it)| it.name != *from) {
            let is_misled = match traded.iter().find(|(other, _)| *other == site) {
                Some((_, traded)) => !traded.told.contains(from),
                // It was promised nothing, unless a restore has lost the record.
                None => own_epoch(&tx).await? != Epoch::default(),
            };
            if is_misled {
                return Ok(Some(site));
            }
        }
        Ok(None)
    };
    let (me, deadline) = (&flocks.name, Instant::now() + PATIENCE);
    while cargo.is_held_elsewhere
        && let Some(site) = flocks.transact(find).await?
    {
        let is_told = |it: Option<&Traded>| it.is_some_and(|it| it.told.contains(from));
        let refusal = |_| {
            Error::Conflict(format!(
                "site {site} has not heard that {from} and {me} are paired, so a failover there could \
                 take the flock from {me}; bring {site} back, or run `site unpair {me} {site} --force` \
                 if it is lost, and try again"
            ))
        };
        timeout_at(deadline, flocks.catalog().wait(&site, is_told)).await.map_err(refusal)??;
    }
    Ok(())
}

/// Whether a flock can have gone from `lost` to `site` other than through `me`. The search begins at `site`,
/// since a promise is about what comes in.
pub fn has_way(circles: &Known, me: &Name, lost: &Name, site: &Name) -> bool {
    let (mut reached, mut next) = (BTreeSet::from([me, site]), vec![site]);
    while let Some(at) = next.pop() {
        let Some(circle) = circles.get(at) else { return true };
        // One side of a pairing may have told of it, and the other not.
        let naming = circles.iter().filter(|(_, its)| its.contains(at)).map(|(other, _)| other);
        next.extend(circle.iter().chain(naming).filter(|other| reached.insert(other)));
    }
    reached.contains(lost)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::name;

    /// Each is a site and then its circle, as west has heard.
    fn may_have_gone_north(told: &[&str]) -> bool {
        let circles = told.iter().map(|line| {
            let mut names = line.split(' ').map(name);
            (names.next().unwrap(), names.collect())
        });
        has_way(&circles.collect(), &name("west"), &name("east"), &name("north"))
    }

    #[test]
    fn a_site_is_ruled_out_only_if_every_way_to_it_is_known_to_lead_through_this_one() {
        assert!(!may_have_gone_north(&["north west"]));
        assert!(!may_have_gone_north(&["north west south", "south north west", "east west"]));
        assert!(may_have_gone_north(&["east west"]), "north has said nothing");
        assert!(may_have_gone_north(&["east west north", "north west"]));
        assert!(may_have_gone_north(&["east west", "north west east"]));
        assert!(may_have_gone_north(&["east west", "north west south"]), "south is unknown");
    }
}

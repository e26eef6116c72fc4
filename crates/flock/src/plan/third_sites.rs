//! Whether a flock has left the site that a failover names for a third one.
//!
//! The operator has given up only the first. So every other site that may have the flock must answer. To
//! tell which cannot, sites tell each other whom they are paired with. A link node trusts that only once it has
//! asked for itself, since news may have been missed while it was down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use parking_lot::Mutex;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::probe::{self, insist};
use crate::records::Flock;
use crate::transfer::wire::{Body, Letter};
use crate::{Error, Flocks, Result, acquaintance, terms};

/// For so long a site that need not answer, and did not, is not waited for again.
const PASS_OVER_TIME: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Every site that one was ever paired with. Keyed by that one's name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Circle(BTreeSet<Name>);

impl Record for Circle {
    const TABLE: &str = "partner_circle";
}

// The caller tells its own, and gets the receiver's.
rpc::method!(Circle, "flock.circle.v1" -> Result<Circle>);

/// By site, those that this node can trust.
pub(super) type Known = BTreeMap<Name, BTreeSet<Name>>;

#[derive(Default)]
pub struct Circles {
    /// The sites that have answered this node.
    heard: Mutex<BTreeSet<Name>>,
    /// When each site last failed to answer for a flock.
    missed: Mutex<BTreeMap<Name, Instant>>,
}

impl Circle {
    async fn own(flocks: &Flocks) -> Result<Self> {
        let met = flocks.transact(|tx| async move { Ok(acquaintance::all(&tx).await?) }).await?;
        Ok(Self(met.into_iter().map(|it| it.site).collect()))
    }

    /// A circle only grows, so the order of messages does not matter.
    async fn store(&self, flocks: &Flocks, site: &Name) -> Result<()> {
        let add = |tx: Txn| async move {
            let before = tx.get::<Self>(site).await?;
            if before.as_ref().is_none_or(|before| !self.0.is_subset(&before.0)) {
                tx.put(site, &Self(&self.0 | &before.unwrap_or_default().0));
            }
            Ok(())
        };
        flocks.transact(add).await
    }
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, theirs: Circle| async move {
        theirs.store(&flocks, &flocks.caller(&call).await?).await?;
        Circle::own(&flocks).await
    });
}

/// Trades circles with every partner, at the start and whenever the pairings change.
pub async fn run(flocks: Flocks) {
    let mut pairs = flocks.catalog().mirror::<PairedSite>("").await;
    loop {
        let sites = pairs.borrow_and_update().clone();
        flocks.circles.heard.lock().retain(|site| sites.contains_key(site.as_str()));
        let trades = async {
            join_all(Vec::from_iter(sites.values().map(|it| trade(&flocks, &it.name)))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            changed = pairs.changed() => if changed.is_err() { return },
            () = trades => {}
        }
    }
}

async fn trade(flocks: &Flocks, site: &Name) {
    let attempt = || async {
        let own = Circle::own(flocks).await.ok()?;
        let theirs = flocks.link.call(site, &own, CALL_TIMEOUT).await.ok()?.ok()?;
        theirs.store(flocks, site).await.ok()
    };
    while attempt().await.is_none() {
        sleep(RETRY_PAUSE).await;
    }
    flocks.circles.heard.lock().insert(site.clone());
}

pub(super) async fn known(flocks: &Flocks) -> Result<Known> {
    let heard = flocks.circles.heard.lock().clone();
    let stored = flocks.catalog().list::<Circle>("").await?.into_iter();
    let named = stored.filter_map(|(site, Circle(its))| Some((Name::new(site).ok()?, its)));
    Ok(named.filter(|(site, _)| heard.contains(site)).collect())
}

/// Whether a flock can have gone from `lost` to `site` other than through `me`.
fn has_way(circles: &Known, me: &Name, lost: &Name, site: &Name) -> bool {
    let (mut reached, mut next) = (BTreeSet::from([me, lost]), vec![lost]);
    while let Some(at) = next.pop() {
        let Some(circle) = circles.get(at) else { return true };
        // One side of a pairing may have told of it, and the other not.
        let naming = circles.iter().filter(|(_, its)| its.contains(at)).map(|(other, _)| other);
        next.extend(circle.iter().chain(naming).filter(|other| reached.insert(other)));
    }
    reached.contains(site)
}

async fn others(flocks: &Flocks, lost: &Name) -> Result<Vec<Name>> {
    let sites = flocks.catalog().list::<PairedSite>("").await?;
    Ok(sites.into_iter().map(|(_, site)| site.name).filter(|site| site != lost).collect())
}

/// Fails if the flock may be at `site`, which is silent.
pub(super) fn rule_out(
    flocks: &Flocks,
    circles: &Known,
    flock: &Flock,
    lost: &Name,
    site: &Name,
) -> Result<()> {
    let (me, key) = (&flocks.name, &flock.key);
    if flock.readers.contains(site)
        || flock.snapshots.iter().any(|entry| entry.shared.contains(site))
        || has_way(circles, me, lost, site)
    {
        return Err(Error::Conflict(format!(
            "site {site} does not answer, and {key} may have moved there; run the failover again once \
             it does, or after `site unpair {me} {site} --force` if that site is lost too"
        )));
    }
    Ok(())
}

/// For a dry run.
pub(super) async fn silent(flocks: &Flocks, lost: &Name) -> Result<Vec<Name>> {
    let ask = |site: Name| async move { (!probe::answers(flocks, &site).await).then_some(site) };
    let asks = Vec::from_iter(others(flocks, lost).await?.into_iter().map(ask));
    Ok(join_all(asks).await.into_iter().flatten().collect())
}

/// Trades the flock's term with the other paired sites. Returns those that are silent, if all are ruled out.
pub(super) async fn consult(flocks: &Flocks, flock: &Flock, lost: &Name) -> Result<Vec<Name>> {
    let (Flock { key, lineage, standing, .. }, missed) = (flock, &flocks.circles.missed);
    let letter = &Letter::new(flocks, key, lineage, &standing.term, Body::Notice);
    let circles = &known(flocks).await?;
    let ask = |site: Name| async move {
        let trade = || async {
            match letter.send(flocks, &site).await?.term {
                Some(_) => Ok(()),
                None => terms::follow(flocks, &site, key, lineage).await,
            }
        };
        let was_silent = flocks.link.is_cut(&site)
            || missed.lock().get(&site).is_some_and(|at| at.elapsed() < PASS_OVER_TIME);
        if !was_silent || rule_out(flocks, circles, flock, lost, &site).is_err() {
            if insist(|| async { trade().await.is_ok() }).await {
                return Ok(None);
            }
            missed.lock().insert(site.clone(), Instant::now());
        }
        rule_out(flocks, circles, flock, lost, &site).map(|()| Some(site))
    };
    let asks = Vec::from_iter(others(flocks, lost).await?.into_iter().map(ask));
    join_all(asks).await.into_iter().filter_map(Result::transpose).collect()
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
        assert!(!may_have_gone_north(&["east west"]));
        assert!(!may_have_gone_north(&["east west south", "south east west", "north west"]));
        assert!(may_have_gone_north(&["north west"]), "east has said nothing");
        assert!(may_have_gone_north(&["east west north", "north west"]));
        assert!(may_have_gone_north(&["east west", "north west east"]));
        assert!(may_have_gone_north(&["east west south", "north west"]), "south is unknown");
    }
}

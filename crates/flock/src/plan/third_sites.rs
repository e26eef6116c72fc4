//! Whether a flock has left the site that a failover names for a third one.
//!
//! The operator has given up only the first. So every other site that may have the flock must answer. To
//! tell which cannot, each link node follows whom its partners are paired with. It keeps that in memory
//! alone, since what it knew before it stopped may be long out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use parking_lot::Mutex;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::probe::{self, insist};
use crate::records::Flock;
use crate::transfer::wire::{Body, Letter};
use crate::{Error, Flocks, Result, acquaintance, terms};

/// How long a site holds back an answer that would bring no news.
const HOLD_TIME: Duration = Duration::from_secs(60);
/// For so long a site that need not answer, and did not, is not waited for again.
const PASS_OVER_TIME: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Every site that one was ever paired with.
type Circle = BTreeSet<Name>;

#[derive(Default)]
pub struct Circles {
    /// Each partner's, as it last told this node.
    told: Mutex<BTreeMap<Name, Circle>>,
    /// When each site that need not answer last failed to.
    missed: Mutex<BTreeMap<Name, Instant>>,
}

/// Asks for the receiver's circle, once it is not this one.
#[derive(Serialize, Deserialize)]
struct AwaitCircle(Option<Circle>);

rpc::method!(AwaitCircle, "flock.circle.v1" -> Result<Circle>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, AwaitCircle(known)| async move {
        flocks.caller(&call).await?;
        let read = |tx: Txn| async move {
            Ok(Circle::from_iter(acquaintance::all(&tx).await?.into_iter().map(|it| it.site)))
        };
        let mut pairs = flocks.catalog().mirror::<PairedSite>("").await;
        pairs.mark_unchanged();
        if known == Some(flocks.transact(read).await?) {
            _ = timeout(HOLD_TIME, pairs.changed()).await;
        }
        flocks.transact(read).await
    });
}

pub async fn run(flocks: Flocks) {
    let mut pairs = flocks.catalog().mirror::<PairedSite>("").await;
    loop {
        let sites = pairs.borrow_and_update().clone();
        flocks.circles.told.lock().retain(|site, _| sites.contains_key(site.as_str()));
        let follow = join_all(Vec::from_iter(sites.values().map(|it| follow(&flocks, &it.name))));
        tokio::select! {
            biased;
            changed = pairs.changed() => if changed.is_err() { return },
            _ = follow, if !sites.is_empty() => {}
        }
    }
}

async fn follow(flocks: &Flocks, site: &Name) {
    loop {
        let known = flocks.circles.told.lock().get(site).cloned();
        match flocks.link.call(site, &AwaitCircle(known), HOLD_TIME + CALL_TIMEOUT).await {
            Ok(Ok(circle)) => drop(flocks.circles.told.lock().insert(site.clone(), circle)),
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Whether a flock can have gone from `lost` to `site` other than through `me`.
fn has_way(circles: &BTreeMap<Name, Circle>, me: &Name, lost: &Name, site: &Name) -> bool {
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
pub(super) fn rule_out(flocks: &Flocks, flock: &Flock, lost: &Name, site: &Name) -> Result<()> {
    let (me, key) = (&flocks.name, &flock.key);
    if flock.readers.contains(site)
        || flock.snapshots.iter().any(|entry| entry.shared.contains(site))
        || has_way(&flocks.circles.told.lock(), me, lost, site)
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
    let ask = |site: Name| async move {
        let trade = || async {
            match letter.send(flocks, &site).await?.term {
                Some(_) => Ok(()),
                None => terms::follow(flocks, &site, key, lineage).await,
            }
        };
        let was_silent = flocks.link.is_cut(&site)
            || missed.lock().get(&site).is_some_and(|at| at.elapsed() < PASS_OVER_TIME);
        if !was_silent || rule_out(flocks, flock, lost, &site).is_err() {
            if insist(|| async { trade().await.is_ok() }).await {
                return Ok(None);
            }
            missed.lock().insert(site.clone(), Instant::now());
        }
        rule_out(flocks, flock, lost, &site).map(|()| Some(site))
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

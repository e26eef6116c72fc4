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
use tokio::time::{sleep, timeout};

use super::probe::insist;
use crate::records::Flock;
use crate::transfer::wire::{Body, Letter};
use crate::{Error, Flocks, Result, acquaintance};

/// How long a site holds back an answer that would bring no news.
const HOLD_TIME: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Every site that one was ever paired with.
type Circle = BTreeSet<Name>;

/// Each partner's, as it last told this node.
#[derive(Default)]
pub struct Circles(Mutex<BTreeMap<Name, Circle>>);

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
        flocks.circles.0.lock().retain(|site, _| sites.contains_key(site.as_str()));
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
        let known = flocks.circles.0.lock().get(site).cloned();
        match flocks.link.call(site, &AwaitCircle(known), HOLD_TIME + CALL_TIMEOUT).await {
            Ok(Ok(circle)) => drop(flocks.circles.0.lock().insert(site.clone(), circle)),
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

/// Trades the flock's term with the other paired sites, and fails if one that may have it is silent.
pub(super) async fn consult(flocks: &Flocks, flock: &Flock, lost: &Name) -> Result<()> {
    let (me, key) = (&flocks.name, &flock.key);
    let letter = &Letter::new(flocks, key, &flock.lineage, &flock.standing.term, Body::Notice);
    let mut sites = flocks.catalog().list::<PairedSite>("").await?;
    sites.retain(|(_, site)| site.name != *lost);
    let ask = |(_, PairedSite { name: site, .. }): (String, PairedSite)| async move {
        let may_have_it = || {
            flock.readers.contains(&site)
                || flock.snapshots.iter().any(|entry| entry.shared.contains(&site))
                || has_way(&flocks.circles.0.lock(), me, lost, &site)
        };
        if (flocks.link.is_cut(&site) && !may_have_it())
            || insist(|| async { letter.send(flocks, &site).await.is_ok() }).await
            || !may_have_it()
        {
            return Ok(());
        }
        Err(Error::Conflict(format!(
            "site {site} does not answer, and {key} may have moved there; run the failover again once \
             it does, or after `site unpair {me} {site} --force` if that site is lost too"
        )))
    };
    join_all(Vec::from_iter(sites.into_iter().map(ask))).await.into_iter().collect()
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

//! Which silent sites cannot have a flock.
//!
//! Each site tells its partners of every pairing that it knows of. That is a promise: no flock of which a
//! partner holds a copy comes in by a way that this partner has not heard of. So what a site has heard holds
//! however long it has been cut off. See journal/failover-evidence.md.

pub use crate::records::circles::{Circles, Whereabouts};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CatalogError, Dump, Epoch, Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::homes::probe::insist;
use crate::pairing::acquaintance::{self, Acquaintance};
use crate::pairing::detour::{Portable, Route};
use crate::pairing::partner::{Partner, own_epoch};
use crate::records::{Cargo, Flock};
use crate::{Error, Flocks, ForgottenSite, GoneSite, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Keyed by the partner's name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Traded {
    heard: Circles,
    /// What the partner is sure to have heard.
    told: Circles,
    /// This site's epoch and the pairing in which it last asked. A restore loses what was heard, and an
    /// unpairing ends the promise.
    asked_in: Option<(Epoch, u64)>,
}

impl Record for Traded {
    const TABLE: &str = "circles_traded";
}

/// The least that a partner with no [`Traded`] has heard, if it was promised anything in a time that a restore
/// has made this site forget.
#[derive(Serialize, Deserialize)]
struct Forgotten(Circles);

impl Record for Forgotten {
    const TABLE: &str = "restore_circles";
}

impl Forgotten {
    const KEY: &str = "site";
}

/// Edits a backup of site `me`. Whatever that told anyone afterwards held all that the backup knows, unless it
/// `was_restored_since`, perhaps to a time when it knew less.
pub fn after_restore(
    dump: &mut Dump,
    me: &Name,
    was_restored_since: bool,
) -> Result<(), CatalogError> {
    if was_restored_since {
        dump.put(Forgotten::KEY, &Forgotten(Circles::default()));
        for (site, traded) in dump.list::<Traded>()? {
            dump.put(&site, &Traded { told: Circles::default(), ..traded });
        }
    }
    if dump.get::<Forgotten>(Forgotten::KEY)?.is_none() {
        let mut circles = heard_in(dump.list()?.iter().map(|(_, it)| it));
        let paired = dump.list::<PairedSite>()?.into_iter().map(|(_, it)| it.name);
        circles.0.entry(me.clone()).or_default().extend(paired);
        dump.put(Forgotten::KEY, &Forgotten(circles));
    }
    Ok(())
}

async fn heard(tx: &Txn) -> Result<Circles> {
    Ok(heard_in(tx.list::<Traded>("").await?.iter().map(|(_, it)| it)))
}

/// All that site `me` knows.
async fn all(tx: &Txn, me: &Name) -> Result<Circles> {
    let mut circles = heard(tx).await?;
    let met = acquaintance::all(tx).await?.into_iter().map(|it| it.site);
    circles.0.entry(me.clone()).or_default().extend(met);
    Ok(circles)
}

/// Each paired site, with what [`Traded::asked_in`] would be now.
async fn pairings(tx: &Txn) -> Result<BTreeMap<Name, (Epoch, u64)>> {
    let (met, paired) = tokio::try_join!(acquaintance::all(tx), tx.list::<PairedSite>(""))?;
    let epoch = own_epoch(tx).await?;
    let current = met.into_iter().filter(|it| paired.iter().any(|(_, pair)| it.is(pair)));
    Ok(current.map(|it| (it.site, (epoch, it.pairing))).collect())
}

/// The paired sites, and those whose pairing a restore has made this site forget. An unpairing leaves a
/// [`ForgottenSite`] too, but also a [`Traded`].
async fn partners(tx: &Txn) -> Result<BTreeSet<Name>> {
    let mut sites = BTreeSet::from_iter(pairings(tx).await?.into_keys());
    for (site, forgotten) in tx.list::<ForgottenSite>("").await? {
        if forgotten.was_paired_since || tx.get::<Traded>(&site).await?.is_none() {
            sites.insert(Name::new(site)?);
        }
    }
    Ok(sites)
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

impl Portable for Circles {
    async fn answer(self, flocks: &Flocks, from: &Name) -> Result<Self> {
        let theirs = &self;
        let trade = |tx: Txn| async move {
            let own = all(&tx, &flocks.name).await?;
            update(&tx, from, |it| it.heard.add(theirs)).await.map(|()| own)
        };
        flocks.transact(trade).await
    }
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, theirs: Circles| async move {
        theirs.answer(&flocks, &flocks.caller(&call).await?).await
    });
}

/// Trades circles with every partner, at the start and whenever there is news of a pairing.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut pairs, mut met, mut traded) = tokio::join!(
        catalog.mirror::<PairedSite>(""),
        catalog.mirror::<Acquaintance>(""),
        catalog.mirror::<Traded>("")
    );
    let insist = async |site: &Name| {
        let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        while trade(&flocks, site, Route::Direct).await.is_err() {
            backoff.wait().await;
        }
    };
    // What others say of this site is no news to pass on.
    let news = |all: &BTreeMap<_, Traded>| {
        let mut circles = heard_in(all.values());
        circles.0.remove(&flocks.name);
        circles
    };
    loop {
        met.mark_unchanged();
        let (sites, known) = (pairs.borrow_and_update().clone(), news(&traded.borrow()));
        let trades = async {
            join_all(Vec::from_iter(sites.values().map(|it| insist(&it.name)))).await;
            std::future::pending().await
        };
        let goes_on = tokio::select! {
            biased;
            changed = pairs.changed() => changed.is_ok(),
            changed = met.changed() => changed.is_ok(),
            changed = async { traded.wait_for(|now| news(now) != known).await.is_ok() } => changed,
            never = trades => never,
        };
        if !goes_on {
            return;
        }
    }
}

async fn trade(flocks: &Flocks, site: &Name, route: Route) -> Result<()> {
    let read = |tx: Txn| async move { tokio::try_join!(all(&tx, &flocks.name), pairings(&tx)) };
    let (own, pairings) = &flocks.transact(read).await?;
    let theirs = &match route {
        // This goes on for as long as the site is down, which is no outage of any job's.
        Route::Direct => flocks
            .link
            .call(site, own, CALL_TIMEOUT)
            .await
            .map_err(|_| Error::Unreachable(site.to_string()))??,
        Route::Any => flocks.ask_by(route, site, own, CALL_TIMEOUT).await?,
    };
    flocks.contacts.heard.lock().insert(site.clone());
    let note = |it: &mut Traded| {
        it.heard.add(theirs);
        it.told.add(own);
        it.asked_in = pairings.get(site).copied();
    };
    flocks.transact(|tx| async move { update(&tx, site, note).await }).await
}

async fn was_restored(tx: &Txn, site: &Name) -> Result<bool> {
    Ok(tx.get::<Partner>(site).await?.is_some_and(|it| it.epoch != Epoch::default()))
}

/// Brings [`beyond_restored`] up to date for a site that has just answered a letter.
pub async fn refresh(flocks: &Flocks, site: &Name) -> Result<()> {
    match flocks.transact(|tx| async move { was_restored(&tx, site).await }).await? {
        true => Box::pin(trade(flocks, site, Route::Direct)).await,
        false => Ok(()),
    }
}

/// A partner that has been restored, and a site to which it may have forgotten passing on a flock of `lost`.
/// That site is neither paired with `me` nor given up.
pub async fn beyond_restored(tx: &Txn, me: &Name, lost: &Name) -> Result<Option<(Name, Name)>> {
    let paired = Vec::from_iter(tx.list::<PairedSite>("").await?.into_iter().map(|it| it.1.name));
    for partner in paired.iter().filter(|site| *site != lost) {
        if was_restored(tx, partner).await?
            && let circles = heard(tx).await?
            && circles.leading_to(partner, me).contains(lost)
        {
            for site in circles.0.get(partner).into_iter().flatten() {
                if ![me, lost].contains(&site)
                    && !paired.contains(site)
                    && tx.get::<GoneSite>(site).await?.is_none()
                {
                    return Ok(Some((partner.clone(), site.clone())));
                }
            }
        }
    }
    Ok(None)
}

/// What a failover goes by.
pub struct Known {
    circles: Circles,
    /// The partners whose promise holds.
    bound: BTreeSet<Name>,
}

impl Known {
    pub async fn read(flocks: &Flocks) -> Result<Self> {
        let read = |tx: Txn| async move {
            let (traded, now) = (tx.list::<Traded>("").await?, pairings(&tx).await?);
            let is_bound = |(site, pairing): &(Name, _)| {
                traded.iter().any(|(key, it)| key == site.as_str() && it.asked_in == Some(*pairing))
            };
            let bound = now.into_iter().filter(is_bound).map(|(site, _)| site).collect();
            Ok(Self { circles: heard_in(traded.iter().map(|(_, it)| it)), bound })
        };
        flocks.transact(read).await
    }

    /// Whether a flock can have gone from `lost` to `site` other than through `me`. It may have under an
    /// earlier release, by a site whose circle nobody has heard yet.
    pub fn has_way(&self, me: &Name, lost: &Name, site: &Name) -> bool {
        let is_open = |it: &Name| it == lost || !self.circles.0.contains_key(it);
        !self.bound.contains(site) || self.circles.leading_to(site, me).into_iter().any(is_open)
    }
}

/// Refuses a move or a copy from site `from` that would break this site's promise.
pub async fn require_told(flocks: &Flocks, from: &Name, cargo: &Cargo) -> Result<()> {
    let (me, Some(flock)) = (&flocks.name, &cargo.whereabouts) else { return Ok(()) };
    let learn = |tx: Txn| async move {
        ForgottenSite::take_in(&tx, me, &[]).await?;
        update(&tx, from, |it| it.heard.add(&flock.circles)).await
    };
    Box::pin(flocks.transact(learn)).await?;
    let find = |tx: Txn| async move {
        let (circles, mut misled) = (all(&tx, me).await?, Vec::new());
        for site in partners(&tx).await?.into_iter().filter(|site| site != from) {
            // With neither, it was promised nothing.
            let (traded, forgotten) =
                tokio::try_join!(tx.get::<Traded>(&site), tx.get(Forgotten::KEY))?;
            let told = traded.map(|it| it.told).or(forgotten.map(|Forgotten(told)| told));
            if told.is_some_and(|told| flock.misleads(&site, &told, &circles, [from, me])) {
                misled.push(site);
            }
        }
        Ok(misled)
    };
    for site in Box::pin(flocks.transact(find)).await? {
        Box::pin(insist(|| trade(flocks, &site, Route::Any))).await.ok_or_else(|| {
            Error::Conflict(format!(
                "site {site} may hold the flock, and has not heard of the pairings by which it can reach \
                 {me}, so a failover there could take it from {me}; bring {site} back and see that \
                 it is paired with {me}, or run `site unpair {me} {site} --force` if it is lost for good, and \
                 try again"
            ))
        })?;
    }
    Ok(())
}

/// `None` if no site could fail the flock over but `to`.
pub async fn whereabouts(tx: &Txn, flock: &Flock, to: &Name) -> Result<Option<Whereabouts>> {
    let home = flock.standing.term.home.clone();
    let held = flock.snapshots.iter().flat_map(|entry| &entry.shared).chain(&flock.readers);
    let held = held.chain(&flock.offered_to);
    let holders = BTreeSet::from_iter(held.filter(|it| ![to, &home].contains(it)).cloned());
    if holders.is_empty() {
        return Ok(None);
    }
    Ok(Some(Whereabouts { home, holders, circles: heard(tx).await? }))
}

fn heard_in<'a>(all: impl IntoIterator<Item = &'a Traded>) -> Circles {
    let mut circles = Circles::default();
    all.into_iter().for_each(|it| circles.add(&it.heard));
    circles
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::name;

    /// Each is a site and then its circle.
    fn circles(lines: &[&str]) -> Circles {
        let circles = lines.iter().map(|line| {
            let mut names = line.split(' ').map(name);
            (names.next().unwrap(), names.collect())
        });
        Circles(circles.collect())
    }

    fn may_have_gone_north(told: &[&str], bound: &str) -> bool {
        let known = Known { circles: circles(told), bound: [name(bound)].into() };
        known.has_way(&name("west"), &name("east"), &name("north"))
    }

    #[test]
    fn a_site_is_ruled_out_only_if_every_way_to_it_is_known_to_lead_through_this_one() {
        let may_have_gone = |told| may_have_gone_north(told, "north");
        assert!(!may_have_gone(&["north west"]));
        assert!(!may_have_gone(&["north west south", "south north west", "east west"]));
        assert!(!may_have_gone(&["north west south", "south north", "east west"]));
        assert!(may_have_gone(&["east west"]), "north has said nothing");
        assert!(may_have_gone(&["east west north", "north west"]));
        assert!(may_have_gone(&["east west", "north west east"]));
        assert!(may_have_gone(&["east west", "north west south"]), "south is unknown");
        assert!(may_have_gone_north(&["north west"], "east"), "north has promised nothing");
    }

    /// Among five sites, for any pairings and any part of them that west has heard of.
    #[test]
    fn north_refuses_a_flock_exactly_if_west_would_wrongly_rule_north_out() {
        let sites = ["east", "west", "north", "south", "far"].map(name);
        let [east, west, north, ..] = &sites;
        let pairs = Vec::from_iter((0..5).flat_map(|a| (0..a).map(move |b| (a, b))));
        let graph = |bits: u32| {
            let mut all = Circles(sites.iter().map(|it| (it.clone(), [].into())).collect());
            for (_, (a, b)) in pairs.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 == 1) {
                all.0.entry(sites[*a].clone()).or_default().insert(sites[*b].clone());
            }
            all
        };
        let graphs = Vec::from_iter((0..1 << pairs.len()).map(graph));
        let held_by = |site: &Name| Whereabouts {
            home: east.clone(),
            holders: [site.clone()].into(),
            circles: Circles::default(),
        };
        for (bits, actual) in graphs.iter().enumerate() {
            let can_come = actual.leading_to(north, west).contains(east);
            for (_, told) in graphs.iter().enumerate().filter(|(some, _)| some & bits == *some) {
                let known = Known { circles: told.clone(), bound: [north.clone()].into() };
                let is_unsafe = can_come && !known.has_way(west, east, north);
                assert_eq!(held_by(west).misleads(west, told, actual, [east, north]), is_unsafe);
                assert!(!held_by(&sites[3]).misleads(west, told, actual, [east, north]));
            }
        }
    }
}

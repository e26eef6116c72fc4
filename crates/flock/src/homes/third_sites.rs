//! Whether a flock has left the site that a failover names for a third one.
//!
//! The operator has given up only the first. So every other site must answer, unless the [`circles`] show that
//! it cannot have the flock.

pub mod circles;
mod rivals;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Epoch, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use parking_lot::Mutex;
use rpc::Router;
use tokio::time::Instant;

use self::circles::Known;
pub use self::circles::run;
use super::probe::{self, insist};
use crate::homes::terms;
use crate::pairing::partner::own_epoch;
use crate::records::{Flock, Schedule};
use crate::transfer::wire::{Body, Letter};
use crate::{Error, Flocks, ForgottenSite, GoneSite, Result};

/// For so long a site that need not answer, and did not, is not waited for again.
const PASS_OVER_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Contacts {
    /// The sites that have answered this node. One may have given this site up while it was down.
    heard: Mutex<BTreeSet<Name>>,
    /// When each site last failed to answer for a flock.
    missed: Mutex<BTreeMap<Name, Instant>>,
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    circles::serve(flocks, wan);
    rivals::serve(flocks, wan);
}

async fn others(flocks: &Flocks, lost: &Name) -> Result<Vec<Name>> {
    let sites = flocks.catalog().list::<PairedSite>("").await?;
    Ok(sites.into_iter().map(|(_, site)| site.name).filter(|site| site != lost).collect())
}

/// Whether the `lost` home knows that site `me` holds the flock, since it has crossed between those two. A
/// promise covers only such a flock.
fn is_on_record(flock: &Flock, me: &Name, lost: &Name) -> bool {
    flock.snapshots.iter().any(|entry| entry.shared.contains(lost))
        || flock.readers.iter().all(|it| [me, lost].contains(&it))
}

/// Whether the record is a restored backup's, and the `lost` home has sent nothing newer. The flock may have
/// come here since that backup, and gone on.
fn is_outdated(flock: &Flock, lost: &Name) -> bool {
    let mut sent = flock.snapshots.iter().filter(|entry| entry.shared.contains(lost));
    flock.backed_up.is_some_and(|last| sent.all(|entry| entry.label.order() <= last))
}

/// Fails if the flock may be at `site`, which is silent.
pub(crate) fn rule_out(
    flocks: &Flocks,
    circles: &Known,
    flock: &Flock,
    lost: &Name,
    site: &Name,
) -> Result<()> {
    let (me, key) = (&flocks.name, &flock.key);
    if flock.readers.contains(site)
        || flock.snapshots.iter().any(|entry| entry.shared.contains(site))
        || !is_on_record(flock, me, lost)
        || is_outdated(flock, lost)
        || !flocks.contacts.heard.lock().contains(lost)
        || circles.has_way(me, lost, site)
    {
        return Err(Error::Conflict(format!(
            "site {site} does not answer, and {key} may have moved there; run the failover again once \
             it does, or after `site unpair {me} {site} --force` if that site is lost too"
        )));
    }
    Ok(())
}

/// Fails if a site that cannot be asked has held the flock, and so may be failing it over too. None does that
/// to a flock whose standby is this one. Also fails for a site that a restore, here or at a partner,
/// may have hidden.
pub(crate) async fn require_no_stranger(flocks: &Flocks, flock: &Flock, lost: &Name) -> Result<()> {
    let (catalog, me, key) = (flocks.catalog(), &flocks.name, &flock.key);
    let forgotten = |tx: Txn| async move {
        ForgottenSite::take_in(&tx, me, &[]).await?;
        let beyond = circles::beyond_restored(&tx, me, lost).await?;
        Ok((tx.list::<ForgottenSite>("").await?, beyond, own_epoch(&tx).await?))
    };
    let (forgotten, beyond, epoch) = Box::pin(flocks.transact(forgotten)).await?;
    if let Some((partner, site)) = beyond {
        return Err(Error::Conflict(format!(
            "site {partner} has been restored, and may have forgotten passing {key} on to site {site}; \
             `site pair {me} {site}`, or `site unpair {me} {site} --force` if it is lost too"
        )));
    }
    // A flock that the backup lacks may have passed through here too, and another site's copy may predate that.
    let is_second_hand = flock.snapshots.iter().all(|entry| !entry.shared.contains(lost));
    let may_have_passed = is_outdated(flock, lost) || (epoch != Epoch::default() && is_second_hand);
    for (site, it) in forgotten {
        if site != lost.as_str() && (it.was_paired_since || may_have_passed) {
            return Err(Error::Conflict(format!(
                "site {site} may have got {key} in the time that a restore has made this site forget; \
                 `site pair {me} {site}`, or `site unpair {me} {site} --force` if it is lost too"
            )));
        }
    }
    for site in flock.readers.iter().filter(|site| ![me, lost].contains(site)) {
        let known =
            tokio::try_join!(catalog.get::<PairedSite>(site), catalog.get::<GoneSite>(site))?;
        if let (None, None) = known
            && let rule = catalog.get::<Schedule>(&key.path()).await?.and_then(|it| it.plan.rule)
            && rule.is_none_or(|rule| rule.is_local() || rule.standby(flock) != me)
        {
            return Err(Error::Conflict(format!(
                "site {site} has held {key} and may be running it, but is not paired with this one; \
                 `site pair {me} {site}`, or `site unpair {me} {site} --force` if it is lost too"
            )));
        }
    }
    Ok(())
}

/// For a dry run.
pub(crate) async fn silent(flocks: &Flocks, lost: &Name) -> Result<Vec<Name>> {
    let ask = |site: Name| async move { (!probe::answers(flocks, &site).await).then_some(site) };
    let asks = Vec::from_iter(others(flocks, lost).await?.into_iter().map(ask));
    Ok(join_all(asks).await.into_iter().flatten().collect())
}

/// Trades the flock's term with the other paired sites. Returns those that are silent, if all are ruled out.
pub(crate) async fn consult(flocks: &Flocks, flock: &Flock, lost: &Name) -> Result<Vec<Name>> {
    let (Flock { key, lineage, standing, .. }, missed) = (flock, &flocks.contacts.missed);
    let letter = &Letter::new(flocks, key, lineage, &standing.term, Body::Notice);
    let circles = &Known::read(flocks).await?;
    let ask = |site: Name| async move {
        let trade = || async {
            let is_rival = rivals::contends(flocks, &site, key).await?;
            if letter.send(flocks, &site).await?.term.is_none() {
                terms::follow(flocks, &site, key, lineage).await?;
            }
            circles::refresh(flocks, &site).await.map(|()| is_rival)
        };
        let was_silent = flocks.link.is_cut(&site)
            || missed.lock().get(&site).is_some_and(|at| at.elapsed() < PASS_OVER_TIME);
        if !was_silent || rule_out(flocks, circles, flock, lost, &site).is_err() {
            match insist(trade).await {
                Some(true) => return Err(rivals::yield_or_wait(&flocks.name, &site)),
                Some(false) => return Ok(None),
                None => _ = missed.lock().insert(site.clone(), Instant::now()),
            }
        }
        rule_out(flocks, circles, flock, lost, &site).map(|()| Some(site))
    };
    let asks = Vec::from_iter(others(flocks, lost).await?.into_iter().map(ask));
    join_all(asks).await.into_iter().filter_map(Result::transpose).collect()
}

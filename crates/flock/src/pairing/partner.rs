//! The epochs in which this site and each paired site know one another.
//!
//! A restored site is a new correspondent. Every letter names both sites' epochs, and is refused unless
//! both are the ones on record here. The record changes only when the sites [`meet`], in a transaction
//! that also severs their transfers.
//!
//! Epochs have no order, so a late letter's could pass for a new one. One therefore replaces another
//! only if its site was seen to be in it after the other was seen on record.

use std::time::Duration;

use catalog::{Catalog, Epoch, Record, Restored, Txn};
use format::Name;
use jiff::Timestamp;
use rpc::{Call, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::pairing::detour::{Portable, Route};
use crate::records::Severed;
use crate::transfer::sever;
use crate::{Error, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Those of a letter's sender and of its receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs {
    pub from: Epoch,
    pub to: Epoch,
}

/// Keyed by the paired site's name. Sites that were never restored need none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partner {
    /// This site's epoch when the two last met.
    pub own: Epoch,
    pub epoch: Epoch,
    /// A catalog that was given up for lost may yet start, and must not take its successor's place.
    pub ended: Vec<Epoch>,
}

impl Record for Partner {
    const TABLE: &str = "partner_epoch";
}

impl Partner {
    /// Whether a site that is now in the epoch `own` may act on a letter from this partner.
    pub fn admits(&self, own: Epoch, letter: Epochs) -> bool {
        self.own == own && letter == Epochs { from: self.epoch, to: own }
    }

    /// Takes in that the partner was in `epoch` at some time after `before` was on record.
    pub fn succeed(&mut self, before: Epoch, epoch: Epoch) {
        if self.epoch == before && epoch != before && !self.ended.contains(&epoch) {
            self.ended.push(std::mem::replace(&mut self.epoch, epoch));
        }
    }
}

pub(crate) async fn own_epoch(tx: &Txn) -> Result<Epoch> {
    Ok(Epoch::of(tx.get(Restored::KEY).await?.as_ref()))
}

/// See [`Catalog::expect`].
pub(crate) fn expect_reads(catalog: &Catalog, site: &Name) {
    catalog.expect::<Restored>(Restored::KEY);
    catalog.expect::<Partner>(site);
}

async fn read(tx: &Txn, site: &Name) -> Result<(Epoch, Partner)> {
    let (own, partner) = tokio::join!(own_epoch(tx), tx.get::<Partner>(site));
    Ok((own?, partner?.unwrap_or_default()))
}

/// For a letter to `site`, unless this site has been restored since the two met.
pub(crate) async fn address(tx: &Txn, site: &Name) -> Result<Option<Epochs>> {
    let (own, partner) = read(tx, site).await?;
    Ok((partner.own == own).then_some(Epochs { from: own, to: partner.epoch }))
}

pub(crate) async fn admits(tx: &Txn, site: &Name, letter: Epochs) -> Result<bool> {
    read(tx, site).await.map(|(own, partner)| partner.admits(own, letter))
}

pub(crate) fn other_epoch(site: &Name) -> Error {
    Error::Unavailable(format!(
        "site {site} or this one has been restored from a backup since the two last spoke"
    ))
}

/// Brings the record up to this site's epoch and to `change`, which is as for [`Partner::succeed`].
async fn update(flocks: &Flocks, site: &Name, change: Option<(Epoch, Epoch)>) -> Result<Partner> {
    let update = |tx: Txn| async move {
        let (own, known) = read(&tx, site).await?;
        let mut partner = Partner { own, ..known.clone() };
        change.into_iter().for_each(|(before, epoch)| partner.succeed(before, epoch));
        if partner != known {
            tx.put(site, &partner);
            let restored = if partner.epoch == known.epoch { &flocks.name } else { site };
            let time = restored_at(known.own, own).max(restored_at(known.epoch, partner.epoch));
            sever::begun_before(&tx, site, time, Severed::Restored(restored.clone())).await?;
        }
        Ok(partner)
    };
    flocks.transact(update).await
}

/// A transfer that began before this may have lost something to the change of epoch. Releases up to
/// 0.7.0 kept no [`Partner`], so a restore of theirs is first heard of at the upgrade, however old it is.
fn restored_at(known: Epoch, now: Epoch) -> Timestamp {
    let dated = now.time_us().filter(|_| known == Epoch::default());
    match dated.and_then(|time| Timestamp::from_microsecond(time).ok()) {
        _ if known == now => Timestamp::MIN,
        time => time.unwrap_or(Timestamp::MAX),
    }
}

/// Asks for the receiver's record of the caller, after this change to it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greet(Option<(Epoch, Epoch)>);

rpc::method!(Greet, "flock.greet.v1" -> Result<Partner>);

impl Portable for Greet {
    async fn answer(self, flocks: &Flocks, from: &Name) -> Result<Partner> {
        update(flocks, from, self.0).await
    }
}

/// Has both sites record each other's present epochs, and returns them as for a letter to `site`.
pub(crate) async fn meet(flocks: &Flocks, site: &Name) -> Result<Epochs> {
    meet_by(flocks, Route::Direct, site).await
}

pub(crate) async fn meet_by(flocks: &Flocks, route: Route, site: &Name) -> Result<Epochs> {
    let before = update(flocks, site, None).await?.epoch;
    let there = flocks.ask_by(route, site, &Greet(None), TIMEOUT).await?;
    let here = update(flocks, site, Some((before, there.own))).await?;
    if there.ended.contains(&here.own) || here.ended.contains(&there.own) {
        return Err(Error::Unavailable(format!(
            "site {site} or this one serves a catalog that a restore has replaced; stop the nodes \
             that were given up for lost"
        )));
    }
    if there.epoch != here.own {
        flocks.ask_by(route, site, &Greet(Some((there.epoch, here.own))), TIMEOUT).await?;
    }
    Ok(Epochs { from: here.own, to: here.epoch })
}

/// Makes a call that gets no answer unless it names the epochs on record, meeting `site` if need be.
pub(crate) async fn call<T: DeserializeOwned + Send, M: Portable<Reply = Result<Option<T>>>>(
    flocks: &Flocks,
    route: Route,
    site: &Name,
    message: impl Fn(Epochs) -> M,
    timeout: Duration,
) -> Result<T> {
    if let Some(epochs) = flocks.transact(|tx| async move { address(&tx, site).await }).await?
        && let Some(answer) = flocks.ask_by(route, site, &message(epochs), timeout).await?
    {
        return Ok(answer);
    }
    let epochs = Box::pin(meet_by(flocks, route, site)).await?;
    flocks.ask_by(route, site, &message(epochs), timeout).await?.ok_or_else(|| other_epoch(site))
}

pub(crate) fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, greeting: Greet| async move {
        greeting.answer(&flocks, &flocks.caller(&call).await?).await
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_late_greeting_nor_a_revived_catalog_replaces_the_present_epoch() {
        let [first, second, third] = [0, 9, 4].map(Epoch);
        let mut partner = Partner::default();
        partner.succeed(first, third);
        partner.succeed(first, second);
        partner.succeed(third, first);
        let admits = |from| partner.admits(first, Epochs { from, to: first });
        assert_eq!([first, second, third].map(admits), [false, false, true]);
        assert!(
            !partner.admits(second, Epochs { from: third, to: second }),
            "they must meet first"
        );
    }
}

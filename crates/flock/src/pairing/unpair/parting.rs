//! The other site's half of `site unpair`.
//!
//! Ending a pairing closes the connection, so that cannot be confirmed. This site therefore first agrees to
//! end it, which can, and does so by itself if the last call never comes.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CatalogError, Record, Txn};
use format::Name;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::{Error, Flocks, Result};

/// The last call has come by then, unless the link has failed.
const DELAY: Duration = Duration::from_secs(10);

/// Keyed by the site that has asked.
#[derive(Clone, Serialize, Deserialize)]
struct Parting {
    site: Name,
}

impl Record for Parting {
    const TABLE: &str = "parting";
}

pub async fn agree(flocks: &Flocks, site: &Name) -> Result<()> {
    Ok(flocks.catalog().put(site, &Parting { site: site.clone() }).await?)
}

/// At the site that asks: the other, by whose name it is keyed, has agreed. It may take no more calls.
#[derive(Serialize, Deserialize)]
pub struct Agreed {}

impl Record for Agreed {
    const TABLE: &str = "parting_agreed";
}

/// For a new pairing.
pub fn call_off(tx: &Txn, site: &Name) {
    tx.delete::<Agreed>(site);
    tx.delete::<Parting>(site);
}

/// Ends the pairing, unless it has been made anew or a flock has come to need it.
pub async fn finish(flocks: Flocks, site: Name) -> Result<()> {
    let key = site.clone();
    let is_agreed = move |tx: Txn| {
        let key = key.clone();
        async move { tx.get::<Parting>(&key).await?.map(drop).ok_or(CatalogError::Unavailable) }
    };
    let ended = match flocks.require_unneeded(&site).await {
        Ok(_) => {
            catalog::provided(is_agreed, Box::pin(flocks.end_pairing(&site, false, None))).await
        }
        Err(error) => Err(error),
    };
    if !ended.as_ref().is_err_and(Error::is_transient) {
        flocks.catalog().delete::<Parting>(&site).await?;
    }
    ended.map(drop)
}

pub async fn run(flocks: Flocks) {
    let mut agreed = flocks.catalog().mirror::<Parting>("").await;
    while agreed.wait_for(|all| !all.is_empty()).await.is_ok() {
        let due: BTreeMap<_, _> = BTreeMap::clone(&agreed.borrow_and_update());
        if tokio::time::timeout(DELAY, agreed.changed()).await.is_err() {
            join_all(Vec::from_iter(due.into_values().map(|it| finish(flocks.clone(), it.site))))
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use link::PairedSite;

    use super::*;
    use crate::Subject;
    use crate::samples::{West, name};

    #[tokio::test]
    async fn a_site_that_has_agreed_ends_the_pairing_though_it_hears_no_more() {
        let West { flocks, .. } = &West::start().await;
        agree(flocks, &name("east")).await.unwrap();
        let unpaired = flocks.catalog().wait::<PairedSite>("east", |it| it.is_none());
        tokio::select! {
            () = run(flocks.clone()) => panic!("it has stopped"),
            unpaired = unpaired => assert!(unpaired.is_ok()),
        }
    }

    #[tokio::test]
    async fn a_pairing_that_has_been_made_anew_stays() {
        let (West { flocks, .. }, east) = (&West::start().await, &name("east"));
        agree(flocks, east).await.unwrap();
        let pair = |tx| async move {
            call_off(&tx, east);
            Ok(())
        };
        flocks.transact(pair).await.unwrap();
        finish(flocks.clone(), east.clone()).await.unwrap_err();
        assert!(flocks.catalog().get::<PairedSite>(east).await.unwrap().is_some());
    }

    #[tokio::test]
    async fn an_unpairing_by_the_partner_overtakes_a_request_that_was_cut_off() {
        let (West { flocks, .. }, east) = (&West::start().await, &name("east"));
        let begin = |tx| async move {
            Subject::pairing(east).note_change(&tx, Some("pair".into()));
            Ok(())
        };
        flocks.transact(begin).await.unwrap();
        let look =
            |tx| async move { Ok(Subject::pairing(east).has_changed_since(&tx, "pair").await?) };
        agree(flocks, east).await.unwrap();
        assert_eq!(flocks.transact(look).await, Ok(false));
        finish(flocks.clone(), east.clone()).await.unwrap();
        assert_eq!(flocks.transact(look).await, Ok(true));
    }
}

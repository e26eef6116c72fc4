//! The other site's half of `site unpair`.
//!
//! Ending a pairing closes the connection, so that cannot be confirmed. This site therefore first agrees to
//! end it, which can, and does so by itself if the last call never comes. The site that asked relies on that,
//! so the agreement is final: the nodes have stored the withdrawal, and no transfer with that site can begin.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CatalogError, Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use serde::{Deserialize, Serialize};

use super::{require_none, trust_in};
use crate::{Error, Flocks, Result};

/// The last call has come by then, unless the link has failed.
const DELAY: Duration = Duration::from_secs(10);

/// Keyed by the site that has asked.
#[derive(Clone, Serialize, Deserialize)]
struct Parting {
    site: Name,
    /// False until this site has checked once more that nothing needs the pairing.
    #[serde(default)]
    is_final: bool,
}

impl Record for Parting {
    const TABLE: &str = "parting";
}

/// Refuses whatever would come to need a pairing that is about to end.
pub async fn require_not_begun(tx: &Txn, site: &Name) -> Result<()> {
    match tx.get::<Parting>(site).await? {
        None => Ok(()),
        Some(_) => Err(Error::Unavailable(format!("the pairing with site {site} is ending"))),
    }
}

pub async fn has_agreed(flocks: &Flocks, site: &Name) -> Result<bool> {
    Ok(flocks.catalog().get::<Parting>(site).await?.is_some_and(|it| it.is_final))
}

pub async fn agree(flocks: &Flocks, site: &Name) -> Result<()> {
    // If this site does not agree after all, the withdrawal costs only a `site pair` after a restore
    // of an earlier backup.
    let withdraw = |tx: Txn| async move {
        if let Some(paired) = tx.get::<PairedSite>(site).await? {
            trust_in(&paired).record_withdrawal(&tx).await?;
        }
        Ok(())
    };
    flocks.transact(withdraw).await?;
    if let Some(store_on_nodes) = flocks.store_on_nodes.get()
        && !store_on_nodes().await
    {
        return Err(Error::Conflict(format!(
            "too few storage nodes of site {} could record the end of the pairing for it to outlast \
             a restore; start them, or make room in their --dir, and unpair again",
            flocks.name
        )));
    }
    let catalog = flocks.catalog();
    catalog.put(site, &Parting { site: site.clone(), is_final: false }).await?;
    if let Err(error) = flocks.require_unneeded(site).await.and_then(|it| require_none(&it)) {
        catalog.delete::<Parting>(site).await?;
        return Err(error);
    }
    Ok(catalog.put(site, &Parting { site: site.clone(), is_final: true }).await?)
}

/// At the site that asks: the other, by whose name it is keyed, has agreed. It may take no more calls.
#[derive(Serialize, Deserialize)]
pub struct Agreed {
    /// False in the records of 0.9.0, whose partner could take its word back.
    #[serde(default)]
    pub is_final: bool,
}

impl Record for Agreed {
    const TABLE: &str = "parting_agreed";
}

/// For a new pairing.
pub fn call_off(tx: &Txn, site: &Name) {
    tx.delete::<Agreed>(site);
    tx.delete::<Parting>(site);
}

/// Ends the pairing, unless it has been made anew. Without a final agreement, a flock that needs it keeps it.
pub async fn finish(flocks: Flocks, site: Name) -> Result<()> {
    if !has_agreed(&flocks, &site).await?
        && let Err(error) = flocks.require_unneeded(&site).await
    {
        let (site, is_refusal) = (&site, !error.is_transient());
        let give_up = |tx: Txn| async move {
            if is_refusal && tx.get::<Parting>(site).await?.is_some_and(|it| !it.is_final) {
                tx.delete::<Parting>(site);
            }
            Ok(())
        };
        return flocks.transact(give_up).await.and(Err(error));
    }
    let key = site.clone();
    let is_agreed = move |tx: Txn| {
        let key = key.clone();
        async move { tx.get::<Parting>(&key).await?.map(drop).ok_or(CatalogError::Unavailable) }
    };
    catalog::provided(is_agreed, Box::pin(flocks.end_pairing(&site, false, None))).await?;
    Ok(flocks.catalog().delete::<Parting>(&site).await?)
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
    async fn a_site_that_has_agreed_sends_nothing_more() {
        let (West { flocks, .. }, east) = (&West::start().await, &name("east"));
        let may_send =
            || flocks.transact(|tx| async move { flocks.require_destination(&tx, east).await });
        may_send().await.unwrap();
        agree(flocks, east).await.unwrap();
        assert!(may_send().await.unwrap_err().to_string().contains("is ending"));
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

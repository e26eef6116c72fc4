//! How each site comes to hold its partners' [inventories](crate::records::inventory).
//!
//! An inventory is in pages, and only those whose digests differ cross the link. A home sends them when its
//! [`InventoryMark`] changes, and a partner can [ask](refresh) for them. Either way the home reads its flocks
//! after it has seen the partner's stamp, and the partner stores the pages only under that stamp. So a late
//! call never replaces a later list, whichever site has been restored. See journal/every-flock.md.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CatalogError, Changed, Dump, Txn};
use format::Name;
use link::PairedSite;
use rpc::{Backoff, Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::flocks::heir;
use crate::records::inventory::{InventoryHead, InventoryMark, InventoryPage, Listed};
use crate::records::{Flock, random_id};
use crate::transfer::wire::{decode, encode};
use crate::{Error, Flocks, Result};

const PAGES: u64 = 64;
/// Begins the stamp of an inventory that came from a backup, until its site has sent the changes since.
const RESTORED: &str = "restored-";
const TIMEOUT: Duration = Duration::from_secs(10);
/// `status` and a dry run wait no longer for a partner's latest changes.
const REFRESH_TIME_MAX: Duration = Duration::from_secs(2);
/// Changes that come within this time of a call share the next.
const REST: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);

/// The pages that differ from those which the receiver held under `stamp`. One that is empty has gone.
#[derive(Serialize, Deserialize)]
struct Changes {
    stamp: Option<String>,
    /// By their numbers, and encoded as a letter is.
    pages: bytes::Bytes,
}

rpc::method!(Changes, "flock.inventory-changes.v1" -> Result<Answer>);

#[derive(Serialize, Deserialize)]
struct Answer {
    /// False if the changes were made for something else than the receiver held.
    is_stored: bool,
    /// What it holds now.
    head: Option<InventoryHead>,
}

/// What the caller holds of the receiver's inventory.
#[derive(Serialize, Deserialize)]
struct Held(Option<InventoryHead>);

rpc::method!(Held, "flock.inventory-held.v1" -> Result<Option<Changes>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, changes: Changes| async move {
        store(&flocks, &flocks.caller(&call).await?, &changes).await
    });
    wan.handle_with(flocks, |flocks, call: Call, Held(head)| async move {
        flocks.caller(&call).await?;
        let (changes, is_news) = changes_since(&flocks, head.as_ref()).await?;
        Ok(is_news.then_some(changes))
    });
}

/// A step of every transaction, given what that has done to flocks. A schedule that is published marks itself.
pub fn note(tx: &Txn, flocks: &[Changed<Flock>]) {
    let listed = |flock: &Option<Flock>| Listed::of(flock.as_ref()?, None);
    if flocks.iter().any(|it| listed(&it.before) != listed(&it.after)) {
        InventoryMark::note(tx);
    }
}

/// The flocks that live here, in the order of their paths.
async fn own(flocks: &Flocks) -> Result<Vec<Listed>> {
    let (all, schedules) =
        tokio::try_join!(flocks.catalog().table::<Flock>(), flocks.board.schedules.now())?;
    let plan = |path| schedules.get(path).map(|it| &it.plan);
    Ok(all.iter().filter_map(|(path, flock)| Listed::of(flock, plan(path))).collect())
}

/// The flocks that lived at `site` when it last told this one. `None` if it never has.
pub async fn of(flocks: &Flocks, site: &Name) -> Result<Option<Vec<Listed>>> {
    let read = |tx: Txn| async move {
        let prefix = format!("{site}/");
        let (head, pages) =
            tokio::try_join!(tx.get::<InventoryHead>(site), tx.list::<InventoryPage>(&prefix))?;
        Ok(head.map(|_| pages.into_iter().flat_map(|(_, page)| page.0).collect()))
    };
    flocks.transact(read).await
}

/// Whether `site` may have flocks that it has long had, and that this site's inventory of it lacks.
pub async fn is_unsure(flocks: &Flocks, site: &Name) -> Result<bool> {
    Ok(is_owed(flocks.catalog().get::<InventoryHead>(site).await?.as_ref()))
}

fn is_owed(head: Option<&InventoryHead>) -> bool {
    head.is_none_or(|head| head.stamp.starts_with(RESTORED))
}

pub fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    for (site, head) in dump.list::<InventoryHead>()? {
        dump.put(&site, &InventoryHead { stamp: format!("{RESTORED}{}", random_id()), ..head });
    }
    Ok(())
}

fn digest(page: &InventoryPage) -> u64 {
    xxh3_64(serde_json::json!(page).to_string().as_bytes())
}

/// For a site that holds `head`, and whether there are any.
async fn changes_since(flocks: &Flocks, head: Option<&InventoryHead>) -> Result<(Changes, bool)> {
    let held = |number: &u8| head?.digests.get(number).copied();
    let numbers = head.iter().flat_map(|head| head.digests.keys());
    let mut pages = BTreeMap::from_iter(numbers.map(|number| (*number, InventoryPage::default())));
    for listed in own(flocks).await? {
        let number = xxh3_64(listed.key.path().as_bytes()) % PAGES;
        pages.entry(number as u8).or_default().0.push(listed);
    }
    pages.retain(|number, page| held(number) != Some(digest(page)));
    let stamp = head.map(|head| head.stamp.clone());
    Ok((Changes { stamp, pages: encode(&pages) }, is_owed(head) || !pages.is_empty()))
}

async fn store(flocks: &Flocks, site: &Name, changes: &Changes) -> Result<Answer> {
    let pages: &BTreeMap<u8, InventoryPage> = &decode(&changes.pages)?;
    let store = |tx: Txn| async move {
        let head = tx.get::<InventoryHead>(site).await?;
        if head.as_ref().map(|head| &head.stamp) != changes.stamp.as_ref() {
            return Ok(Answer { is_stored: false, head });
        }
        let mut digests = head.map(|head| head.digests).unwrap_or_default();
        for (number, page) in pages {
            let key = &format!("{site}/{number}");
            if page.0.is_empty() {
                digests.remove(number);
                tx.delete::<InventoryPage>(key);
            } else {
                digests.insert(*number, digest(page));
                tx.put(key, page);
            }
        }
        let head = InventoryHead { stamp: random_id(), digests };
        tx.put(site, &head);
        Ok(Answer { is_stored: true, head: Some(head) })
    };
    flocks.transact(store).await
}

/// Brings this site's copy of a partner's inventory up to date.
pub async fn refresh(flocks: &Flocks, site: &Name) -> Result<()> {
    loop {
        let head = flocks.catalog().get::<InventoryHead>(site).await?;
        let Some(changes) = call(flocks, site, &Held(head)).await? else { return Ok(()) };
        if store(flocks, site, &changes).await?.is_stored {
            return Ok(());
        }
    }
}

/// As [`refresh`], for a report that must go on with what it has if the partner is silent.
pub async fn try_refresh(flocks: &Flocks, site: &Name) {
    if !flocks.link.is_cut(site) {
        _ = timeout(REFRESH_TIME_MAX, refresh(flocks, site)).await;
    }
}

/// No job waits for these calls, so a silence begins no [outage](crate::flocks::outages).
async fn call<T, M: rpc::Method<Reply = Result<T>>>(
    flocks: &Flocks,
    site: &Name,
    request: &M,
) -> Result<T> {
    let answer = flocks.link.call(site, request, TIMEOUT).await;
    answer.map_err(|error| Error::Unreachable(error.to_string()))?
}

/// Tells each partner that falls to this node. One that is silent holds up no other.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut partners, mut members) =
        tokio::join!(catalog.mirror::<PairedSite>(""), catalog.members_loaded());
    let mut couriers = BTreeMap::new();
    loop {
        let (now, up) = (partners.borrow_and_update().clone(), members.borrow_and_update().clone());
        // With its authority, since a site that is founded anew under an old name holds nothing.
        let mut due = Vec::from_iter(now.values().map(|it| (it.name.clone(), it.ca_pem.clone())));
        due.retain(|(site, _)| heir(&up, site).is_some_and(|node| node.name == flocks.me));
        couriers.retain(|partner, _| due.contains(partner));
        for partner in due {
            couriers.entry(partner).or_insert_with_key(|(site, _)| {
                let telling = keep_telling(flocks.clone(), site.clone());
                AbortOnDropHandle::new(tokio::spawn(catalog::in_same_epoch(telling)))
            });
        }
        tokio::select! {
            Ok(()) = partners.changed() => {}
            Ok(()) = members.changed() => {}
            else => return,
        }
    }
}

async fn keep_telling(flocks: Flocks, site: Name) {
    let (mut mark, mut head) = (flocks.catalog().mirror::<InventoryMark>("").await, None);
    loop {
        mark.mark_unchanged();
        let mut backoff = Backoff::new(REST, RETRY_PAUSE_MAX);
        while let Err(error) = tell(&flocks, &site, &mut head).await {
            tracing::debug!(%site, %error, "cannot tell which flocks live here; trying again");
            backoff.wait().await;
        }
        sleep(REST).await;
        if mark.changed().await.is_err() {
            return;
        }
    }
}

/// `head` is what the site held when it last answered. It may have asked for something else since, so it is
/// told even if nothing differs from that.
async fn tell(flocks: &Flocks, site: &Name, head: &mut Option<InventoryHead>) -> Result<()> {
    loop {
        let (changes, _) = changes_since(flocks, head.as_ref()).await?;
        let answer = call(flocks, site, &changes).await?;
        *head = answer.head;
        if answer.is_stored {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, flock, name};

    #[tokio::test]
    async fn only_changes_cross_and_late_ones_replace_nothing() {
        // One site stands in for both the home and its partner.
        let (West { flocks, .. }, home) = (&West::start().await, &name("east"));
        let add = async |it: &str| flocks.catalog().put(&format!("acme/{it}"), &flock(it)).await;
        let held = async || {
            let listed = of(flocks, home).await.unwrap()?;
            Some(Vec::from_iter(listed.iter().map(|it| it.key.to_string())))
        };
        let since = async |head| changes_since(flocks, head).await.unwrap();
        let catch_up = async |head| store(flocks, home, &since(head).await.0).await.unwrap().head;
        assert_eq!(held().await, None);
        let empty = catch_up(None).await;
        assert_eq!(held().await, Some(vec![]));

        add("shop").await.unwrap();
        let (late, _) = since(empty.as_ref()).await;
        flocks.catalog().delete::<Flock>("acme/shop").await.unwrap();
        add("mail").await.unwrap();
        let head = catch_up(empty.as_ref()).await;
        assert!(!store(flocks, home, &late).await.unwrap().is_stored);
        assert_eq!(held().await, Some(vec!["mail".into()]));
        assert!(!since(head.as_ref()).await.1);

        flocks.catalog().delete::<Flock>("acme/mail").await.unwrap();
        let last = catch_up(head.as_ref()).await;
        assert_eq!((held().await, last.unwrap().digests.len()), (Some(vec![]), 0));
    }
}

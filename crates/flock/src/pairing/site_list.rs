//! Storing the [list of sites](model::site_list), passing its news on, and adding to it at a pairing.
//!
//! The list also travels with the storage nodes' roster, so a restore finds all of it. With two sites it names only
//! the partner, and no command waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CatalogError, Record, Txn, partners};
use format::Name;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use link::PairedSite;
pub use model::site_list::{Listing, SiteId, SiteList, Sites};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::acquaintance::{self, Acquaintance};
use crate::homes::probe::{PATIENCE, insist};
use crate::{Error, Flocks, GoneSite, Result};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// The pairings that release 0.9.0 had heard of from a partner, by the sites' names.
#[derive(Serialize, Deserialize)]
struct HeardBeforeTheList {
    heard: BTreeMap<Name, BTreeSet<Name>>,
}

impl Record for HeardBeforeTheList {
    const TABLE: &str = "circles_traded";
}

/// The list of site `me`, with what a restore or an upgrade has yet to put in its record.
pub async fn read(tx: &Txn, me: &Name) -> Result<SiteList, CatalogError> {
    let (list, kept, met, heard, gone) = tokio::try_join!(
        tx.get::<SiteList>(SiteList::KEY),
        partners::listed(tx),
        acquaintance::all(tx),
        tx.list::<HeardBeforeTheList>(""),
        tx.list::<GoneSite>(""),
    )?;
    let mut list = list.unwrap_or_default();
    let kept = kept.into_iter().filter_map(|(id, number)| {
        Some((SiteId::try_from(id).ok()?, Listing::from_number(number)))
    });
    list.add(me, &kept.collect());
    let heard = heard.into_iter().flat_map(|(_, it)| it.heard);
    let named = heard.flat_map(|(site, partners)| partners.into_iter().chain([site]));
    let older = met.iter().map(Acquaintance::id).chain(named.map(SiteId::by_name));
    list.add(me, &older.map(|id| (id, Listing::BEFORE_THE_LIST)).collect());
    list.give_up(|id, listing| {
        listing.joins == 0
            && (gone.iter().any(|(site, _)| site == id.name.as_str())
                || met.iter().any(|it| it.is_given_up && it.id() == *id))
    });
    Ok(list)
}

/// Returns the changed list, and whether every restore is sure to find it. If not, commit and ask again.
async fn update(
    tx: &Txn,
    me: &Name,
    change: impl FnOnce(&mut SiteList),
) -> Result<(SiteList, bool), CatalogError> {
    let (mut list, stored) = tokio::try_join!(read(tx, me), tx.get::<SiteList>(SiteList::KEY))?;
    change(&mut list);
    if list != stored.unwrap_or_default() {
        tx.put(SiteList::KEY, &list);
    }
    let numbers = list.all().iter().map(|(id, it)| (id.to_string(), it.to_number()));
    let is_kept = partners::keep_listed(tx, numbers.collect()).await?;
    Ok((list, is_kept))
}

/// Adds the news, and returns the list once every restore is sure to find it.
async fn store(flocks: &Flocks, news: &Sites) -> Result<SiteList> {
    let (me, deadline) = (&flocks.name, Instant::now() + PATIENCE);
    let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
    loop {
        let add = |tx: Txn| async move { Ok(update(&tx, me, |list| list.add(me, news)).await?) };
        match flocks.transact(add).await? {
            (list, true) => return Ok(list),
            _ if Instant::now() < deadline => backoff.wait().await,
            _ => {
                return Err(Error::Unavailable(format!(
                    "too few storage nodes of site {me} have stored the list of sites; see `status`, and \
                     try again"
                )));
            }
        }
    }
}

/// For `site unpair --force`, before the pairing's records change. A site that has been founded under a paired
/// one's name is another, and stays.
pub async fn give_up(tx: &Txn, me: &Name, site: &Name) -> Result<(), CatalogError> {
    let paired = tx.get::<PairedSite>(site).await?.as_ref().map(id_of);
    let is_gone = |id: &SiteId, _| id.name == *site && paired.as_ref().is_none_or(|it| it == id);
    update(tx, me, |list| list.give_up(is_gone)).await.map(drop)
}

/// For a pairing, which gives up every other site of the partner's name.
pub async fn replace(tx: &Txn, me: &Name, partner: &PairedSite) -> Result<(), CatalogError> {
    let partner = id_of(partner);
    let is_gone = |id: &SiteId, _| id.name == partner.name && *id != partner;
    update(tx, me, |list| list.give_up(is_gone)).await.map(drop)
}

fn id_of(site: &PairedSite) -> SiteId {
    Acquaintance::new(&site.name, &site.ca_pem).id()
}

async fn paired(flocks: &Flocks) -> Result<Vec<SiteId>> {
    Ok(flocks.catalog().list::<PairedSite>("").await?.iter().map(|(_, it)| id_of(it)).collect())
}

/// What a move or a copy tells its destination, which may not have heard of a pairing that was made beside its own.
pub async fn for_cargo(tx: &Txn, to: &Name) -> Result<Sites> {
    let mut sites = tx.get::<SiteList>(SiteList::KEY).await?.unwrap_or_default().members();
    sites.retain(|id, _| id.name != *to);
    Ok(sites)
}

/// Call it before this site takes any of the cargo that brought the `sites`.
pub async fn learn(flocks: &Flocks, sites: &Sites) -> Result<()> {
    if sites.is_empty() {
        return Ok(());
    }
    let known = flocks.catalog().get::<SiteList>(SiteList::KEY).await?.unwrap_or_default();
    let mut told = known.clone();
    told.add(&flocks.name, sites);
    if told == known { Ok(()) } else { Box::pin(store(flocks, sites)).await.map(drop) }
}

/// Has the receiver store the `sites`, or else pass the call along the `route`.
#[derive(Serialize, Deserialize)]
struct Tell {
    route: Vec<SiteId>,
    sites: Sites,
}

/// From the site that has stored them.
#[derive(Serialize, Deserialize)]
struct Stored {
    members: Sites,
    partners: Vec<SiteId>,
}

rpc::method!(Tell, "flock.site-list.v1" -> Result<Stored>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Tell { route, sites }| async move {
        flocks.caller(&call).await?;
        let partners = paired(&flocks).await?;
        match route.first() {
            None => Ok(Stored { members: store(&flocks, &sites).await?.members(), partners }),
            Some(next) if partners.contains(next) => tell(&flocks, &route, &sites).await,
            Some(next) => Err(link::LinkError::NotPaired(next.name.clone()).into()),
        }
    });
}

/// The `route` begins with a partner. This goes on for as long as a site is down, which is no outage of any job's.
async fn tell(flocks: &Flocks, route: &[SiteId], sites: &Sites) -> Result<Stored> {
    let (first, rest) = route.split_first().expect("a route is never empty");
    let call = Tell { route: rest.to_vec(), sites: sites.clone() };
    let answer = flocks.link.call(&first.name, &call, PATIENCE).await;
    answer.map_err(|_| Error::Unreachable(first.name.to_string()))?
}

/// Trades lists with every partner, at the start and whenever there is news.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut pairs, mut list) =
        tokio::join!(catalog.mirror::<PairedSite>(""), catalog.mirror::<SiteList>(""));
    let trade = async |partner: &PairedSite| {
        let own = store(&flocks, &Sites::new()).await?.members();
        learn(&flocks, &tell(&flocks, &[id_of(partner)], &own).await?.members).await
    };
    let insist = async |partner: &PairedSite| {
        let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        while Box::pin(trade(partner)).await.is_err() {
            backoff.wait().await;
        }
    };
    loop {
        list.mark_unchanged();
        let partners = pairs.borrow_and_update().clone();
        let trades = async {
            join_all(Vec::from_iter(partners.values().map(insist))).await;
            std::future::pending().await
        };
        let changed = tokio::select! {
            biased;
            changed = pairs.changed() => changed,
            changed = list.changed() => changed,
            never = trades => never,
        };
        if changed.is_err() {
            return;
        }
    }
}

/// Has the `witnesses` store the `news`, each by any chain of pairings. Their answers may name more witnesses.
/// Returns one that has not.
async fn spread(
    flocks: &Flocks,
    mut list: SiteList,
    news: &Sites,
    witnesses: impl Fn(&SiteList) -> BTreeSet<SiteId>,
) -> Result<Option<SiteId>> {
    let ask = |route: Vec<SiteId>| {
        async move { (insist(|| tell(flocks, &route, news)).await, route) }.boxed()
    };
    let first = paired(flocks).await?.into_iter().map(|partner| ask(vec![partner]));
    let (mut calls, mut reached) = (FuturesUnordered::from_iter(first), BTreeSet::new());
    loop {
        let Some(missing) = witnesses(&list).into_iter().find(|id| !reached.contains(id)) else {
            return Ok(None);
        };
        let Some((answer, route)) = calls.next().await else { return Ok(Some(missing)) };
        if let (Some(Stored { members, partners }), Some(site)) = (answer, route.last())
            && reached.insert(site.clone())
        {
            reached.insert(SiteId::by_name(site.name.clone()));
            learn(flocks, &members).await?;
            list.add(&flocks.name, &members);
            for next in partners.into_iter().filter(|it| it.name != flocks.name) {
                if !reached.contains(&next) {
                    calls.push(ask([&route[..], &[next]].concat()));
                }
            }
        }
    }
}

/// Has every member store the `partner` and the members of its list, `theirs`. Call it before this site trusts that one.
pub async fn introduce(flocks: &Flocks, partner: &PairedSite, theirs: &Sites) -> Result<()> {
    let (me, new) = (&flocks.name, &partner.name);
    let list = flocks.transact(|tx| async move { Ok(read(&tx, me).await?) }).await?;
    let joining = &list.join(me, &id_of(partner), theirs);
    let witnesses = |list: &SiteList| joining.witnesses(list);
    if !witnesses(&list).is_empty() {
        // With no news at first, so that a pairing which is refused leaves no site in any list.
        for news in [&Sites::new(), &joining.newcomers] {
            let list = store(flocks, news).await?;
            if let Some(SiteId { name: site, .. }) = spread(flocks, list, news, witnesses).await? {
                let reach = match paired(flocks).await?.iter().any(|it| it.name == site) {
                    true => "Bring it back".to_owned(),
                    false => format!("Bring it back and `site pair {me} {site}`"),
                };
                return Err(Error::Conflict(format!(
                    "site {site} does not answer, and must hear of {new} first, or a failover there could \
                     take a flock that runs at {new}. {reach}, or `site unpair {me} {site} --force` if \
                     it is gone for good, and then pair again"
                )));
            }
        }
    }
    let settled = &joining.settled();
    // A member that misses this needs all the others for its own pairing with a newcomer, until it hears.
    spread(flocks, store(flocks, settled).await?, settled, witnesses).await.map(drop)
}

impl Flocks {
    /// What another site needs in order to [pair](Self::pair) with this one.
    #[rpc::boxed]
    pub async fn listed_sites(&self) -> Result<Sites> {
        self.transact(|tx| async move { Ok(read(&tx, &self.name).await?.members()) }).await
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::samples::{West, name};

    #[derive(Serialize, Deserialize)]
    struct Traded(Value);

    impl Record for Traded {
        const TABLE: &str = "circles_traded";
    }

    #[tokio::test]
    async fn the_sites_that_the_last_release_had_heard_of_are_listed_unless_it_gave_them_up() {
        let west = West::start().await;
        let heard = json!({ "east": ["west", "north"], "north": ["east", "south"] });
        let traded =
            Traded(json!({ "heard": heard, "told": { "west": ["east"] }, "asked_in": [0, 1] }));
        west.flocks.catalog().put("east", &traded).await.unwrap();
        west.flocks.catalog().put(&name("north"), &GoneSite {}).await.unwrap();
        let members = west.flocks.listed_sites().await.unwrap();
        assert_eq!(
            Vec::from_iter(members.into_keys().map(|id| id.name)),
            ["east", "south"].map(name)
        );
    }
}

//! Finding the flocks that a restore has left with no home.
//!
//! East is evacuated to west, and west is then restored to before that. Each now takes the other for the home. Only
//! east can notice, since only east knows of the later term. So west's failback asks east.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Epoch, Txn};
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use site::Trouble;

use super::inquiry;
use crate::census::Role;
use crate::handover::Term;
use crate::pairing::partner;
use crate::protect::deletion::Tombstone;
use crate::protect::inventory;
use crate::records::{Flock, Key, Remnant};
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(2);
const PLAN_TIMEOUT: Duration = Duration::from_secs(10);
const READ_AT_ONCE: usize = 32;

/// Flocks with their lineages, and terms that name the receiver as the home. It answers with the paths of those
/// whose terms a restore has made it forget.
#[derive(Serialize, Deserialize)]
struct Forgotten(Vec<(Key, String, Term)>);

rpc::method!(Forgotten, "flock.forgotten.v1" -> Result<BTreeSet<String>>);

/// It answers with its copies that name the caller as their home, and that no third site lists.
#[derive(Serialize, Deserialize)]
struct ListCopies;

rpc::method!(ListCopies, "flock.copies-of-caller.v1" -> Result<Vec<(Key, String, Term)>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Forgotten(asked)| async move {
        flocks.caller(&call).await?;
        let asked = if is_restored(&flocks).await? { asked } else { Vec::new() };
        Ok(forgotten(&flocks, &asked).await?.iter().map(|(key, _)| key.path()).collect())
    });
    wan.handle_with(flocks, |flocks, call: Call, ListCopies| async move {
        let home = &flocks.caller(&call).await?;
        Ok(at(home, &Box::pin(unlisted_copies(&flocks, Some(home))).await?))
    });
}

async fn is_restored(flocks: &Flocks) -> Result<bool> {
    let epoch = flocks.transact(|tx| async move { partner::own_epoch(&tx).await }).await?;
    Ok(epoch != Epoch::default())
}

async fn forgotten(flocks: &Flocks, all: &[(Key, String, Term)]) -> Result<Vec<(Key, String)>> {
    let mut looks = Vec::new();
    for (key, lineage, term) in all {
        looks.push(flocks.transact(move |tx| async move {
            let is_so = has_forgotten(&tx, key, lineage, term).await?;
            Ok(is_so.then(|| (key.clone(), lineage.clone())))
        }));
    }
    let found: Vec<_> = stream::iter(looks).buffered(READ_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// The flocks, with their lineages, that `site` takes to live here, and that a restore has made this site forget.
/// None if `site` is silent.
#[rpc::boxed]
pub async fn known_to(flocks: &Flocks, site: &Name) -> Result<Vec<(Key, String)>> {
    if flocks.link.is_cut(site) || !is_restored(flocks).await? {
        return Ok(Vec::new());
    }
    match flocks.link.call(site, &ListCopies, PLAN_TIMEOUT).await {
        Ok(copies) => forgotten(flocks, &copies?).await,
        Err(_) => Ok(Vec::new()),
    }
}

async fn has_forgotten(tx: &Txn, key: &Key, lineage: &str, term: &Term) -> Result<bool> {
    let (flock, remnant, tombstone) = tokio::join!(
        Flock::find_of(tx, key, lineage),
        tx.get::<Remnant>(lineage),
        tx.get::<Tombstone>(lineage)
    );
    Ok(match (flock?, remnant?, tombstone?) {
        (Some(flock), ..) => inquiry::role(&flock) == Role::Away && flock.standing.term <= *term,
        (None, _, Some(Tombstone(last))) if last.version.0 >= *term => false,
        (None, remnant, _) => remnant.is_none_or(|Remnant(known)| known <= *term),
    })
}

/// The copies here whose flocks are in no partner's inventory, that of `apart` aside.
async fn unlisted_copies(flocks: &Flocks, apart: Option<&Name>) -> Result<Vec<Arc<Flock>>> {
    let catalog = flocks.catalog();
    let (all, schedules, partners) = tokio::try_join!(
        catalog.table::<Flock>(),
        flocks.board.schedules.now(),
        catalog.list::<PairedSite>("")
    )?;
    let mut copies = Vec::from_iter(all.iter().filter(|(path, flock)| {
        inquiry::role(flock) == Role::Away
            && !schedules.get(*path).is_some_and(|it| it.plan.says_deleted(flock))
    }));
    for (_, site) in &partners {
        if !copies.is_empty() && Some(&site.name) != apart {
            let listed = inventory::of(flocks, &site.name).await?.into_iter().flatten();
            let listed = BTreeSet::from_iter(listed.map(|it| it.lineage));
            copies.retain(|(_, flock)| !listed.contains(&flock.lineage));
        }
    }
    Ok(copies.into_iter().map(|(_, flock)| flock.clone()).collect())
}

fn at(home: &Name, copies: &[Arc<Flock>]) -> Vec<(Key, String, Term)> {
    let theirs = copies.iter().filter(|it| it.standing.term.home == *home);
    theirs.map(|it| (it.key.clone(), it.lineage.clone(), it.standing.term.clone())).collect()
}

/// For `status`, once it has the partners' inventories. It makes no call unless a copy is in none of them.
pub async fn problems(flocks: &Flocks, cut_off: &[Name]) -> Result<Vec<Trouble>> {
    let (me, partners) = (&flocks.name, flocks.catalog().list::<PairedSite>(""));
    let (copies, partners) = tokio::join!(unlisted_copies(flocks, None), partners);
    let (copies, partners) = (copies?, partners?);
    let ask = async |home: &Name| {
        let question = Forgotten(at(home, &copies));
        if question.0.is_empty() || cut_off.contains(home) {
            return None;
        }
        let paths = flocks.link.call(home, &question, TIMEOUT).await.ok()?.ok()?;
        let text = format!(
            "{}: has no home, since site {home} was restored to before it came there; `promote \
             {me}:FLOCK` takes its newest copy here",
            Vec::from_iter(paths.iter().map(String::as_str)).join(", ")
        );
        (!paths.is_empty()).then(|| Trouble::of("no home", home, text))
    };
    let asks = Vec::from_iter(partners.iter().map(|(_, site)| ask(&site.name)));
    Ok(join_all(asks).await.into_iter().flatten().collect())
}

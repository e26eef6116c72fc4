//! Finding the flocks that a restore has left with no home.
//!
//! East is evacuated to west, and west is then restored to before that. Each now takes the other for the home. Only
//! east can notice, since only east knows of the later term.

use std::collections::BTreeSet;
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
const READ_AT_ONCE: usize = 32;

/// Flocks with their lineages, and terms that name the receiver as the home. It answers with the paths of those
/// whose terms a restore has made it forget.
#[derive(Serialize, Deserialize)]
struct Forgotten(Vec<(Key, String, Term)>);

rpc::method!(Forgotten, "flock.forgotten.v1" -> Result<BTreeSet<String>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Forgotten(asked)| async move {
        flocks.caller(&call).await?;
        let epoch = flocks.transact(|tx| async move { partner::own_epoch(&tx).await }).await?;
        let mut looks = Vec::new();
        for (key, lineage, term) in asked.iter().filter(|_| epoch != Epoch::default()) {
            looks.push(flocks.transact(move |tx| async move {
                Ok(has_forgotten(&tx, key, lineage, term).await?.then(|| key.path()))
            }));
        }
        let found: Vec<_> = stream::iter(looks).buffered(READ_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    });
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

/// For `status`, once it has the partners' inventories. It makes no call unless a copy is in none of them.
pub async fn problems(flocks: &Flocks, cut_off: &[Name]) -> Result<Vec<Trouble>> {
    let (me, catalog) = (&flocks.name, flocks.catalog());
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
        if !copies.is_empty() {
            let listed = inventory::of(flocks, &site.name).await?.into_iter().flatten();
            let listed = BTreeSet::from_iter(listed.map(|it| it.lineage));
            copies.retain(|(_, flock)| !listed.contains(&flock.lineage));
        }
    }
    let ask = async |home: &Name| {
        let theirs = copies.iter().map(|(_, it)| it).filter(|it| it.standing.term.home == *home);
        let name = |it: &Flock| (it.key.clone(), it.lineage.clone(), it.standing.term.clone());
        let question = Forgotten(theirs.map(|it| name(it)).collect());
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

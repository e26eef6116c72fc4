//! A failover skips a flock that has another standby, only if that site says that it would see to it.
//!
//! East changes a flock's standby from north to west, and is lost before west has heard. Each would skip it for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use model::failover::Need;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::candidates::{self, Candidate, Candidates};
use crate::handover::Term;
use crate::records::inventory::Cover;
use crate::records::plan::Scope;
use crate::records::{Flock, Remnant};
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(5);
/// For a site that the failover may not concern.
const GLANCE: Duration = Duration::from_secs(2);

/// It answers with those of the lineages that its own failover of `lost` would not see to. Each has the caller's term.
#[derive(Serialize, Deserialize)]
struct Disowned {
    lost: Name,
    lineages: BTreeMap<String, Term>,
}

rpc::method!(Disowned, "flock.disowned.v2" -> Result<BTreeSet<String>>);

/// Asks for the lineages that the receiver has handed to this site, with no answer.
#[derive(Serialize, Deserialize)]
struct HandedTo(Name);

rpc::method!(HandedTo, "flock.handed-to.v1" -> Result<BTreeSet<String>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Disowned { lost, lineages }| async move {
        let caller = flocks.caller(&call).await?;
        Box::pin(answer(&flocks, &caller, &lost, lineages)).await
    });
    wan.handle_with(flocks, |flocks, call: Call, HandedTo(lost)| async move {
        flocks.caller(&call).await?;
        let all = flocks.catalog().table::<Flock>().await?;
        let open = all.values().filter(|it| it.standing.term.home == lost && it.moving.is_some());
        let handed = open.filter(|it| it.as_handed_over(&flocks.name).is_some());
        Ok(handed.map(|it| it.lineage.clone()).collect())
    });
}

async fn answer(
    flocks: &Flocks,
    caller: &Name,
    lost: &Name,
    mut asked: BTreeMap<String, Term>,
) -> Result<BTreeSet<String>> {
    let mut disowned = BTreeSet::new();
    for it in candidates::of(flocks, lost, &Scope::default()).await?.all {
        let is_left =
            it.need.other_standby().is_some() || (it.cover == Cover::Waived && !it.has_copy);
        if asked.remove(&it.lineage).is_some() && is_left {
            disowned.insert(it.lineage);
        }
    }
    let held = flocks.catalog().table::<Flock>().await?;
    let held = BTreeMap::from_iter(held.values().map(|it| (&it.lineage, &it.standing.term)));
    let lineages = &Vec::from_iter(asked.keys().cloned());
    let read = |tx: Txn| async move { Ok(tx.get_many::<Remnant>(lineages).await?) };
    for ((lineage, theirs), remnant) in asked.into_iter().zip(flocks.transact(read).await?) {
        let own = held.get(&lineage).copied().or(remnant.as_ref().map(|it| &it.0));
        // The caller knows best that the flock has not come to it.
        let has_left = own.is_some_and(|it| *it > theirs && ![lost, caller].contains(&&it.home));
        disowned.extend((!has_left).then_some(lineage));
    }
    Ok(disowned)
}

/// The copies here whose homes, as they say themselves, have handed them to the `lost` site and had no answer.
async fn handed_over(flocks: &Flocks, lost: &Name, scope: &Scope) -> Result<Vec<Candidate>> {
    let all = flocks.catalog().table::<Flock>().await?;
    let copies = all.values().filter(|it| !it.standing.live && scope.covers(&it.key));
    let mut homes = BTreeSet::from_iter(copies.clone().map(|it| &it.standing.term.home));
    homes.retain(|home| ![lost, &flocks.name].contains(home) && !flocks.link.is_cut(home));
    let question = &HandedTo(lost.clone());
    let answers = join_all(Vec::from_iter(homes.iter().map(|it| flocks.ask(it, question, GLANCE))));
    let handed = BTreeSet::from_iter(answers.await.into_iter().flatten().flatten());
    let candidate = |copy: &Arc<Flock>| Candidate {
        key: copy.key.clone(),
        lineage: copy.lineage.clone(),
        term: copy.standing.term.clone(),
        priority: copy.priority,
        cover: Cover::Missing,
        need: Need::handed_over(&copy.standing.term.home, lost),
        flock: Some(copy.clone()),
        schedule: None,
        has_copy: true,
        snapshot: None,
        age_s: None,
    };
    Ok(copies.filter(|it| handed.contains(&it.lineage)).map(candidate).collect())
}

/// The [`candidates`], once the other standbys have been asked about theirs.
#[rpc::boxed]
pub async fn checked(flocks: &Flocks, lost: &Name, scope: &Scope) -> Result<Candidates> {
    let mut found = candidates::of(flocks, lost, scope).await?;
    for handed in Box::pin(handed_over(flocks, lost, scope)).await? {
        if found.all.iter().all(|it| it.lineage != handed.lineage) {
            let place = found.all.partition_point(|it| it.key.path() < handed.key.path());
            found.all.insert(place, handed);
        }
    }
    let mut theirs = BTreeMap::<Name, BTreeMap<String, Term>>::new();
    for it in &found.all {
        if let Some(standby) = it.need.other_standby() {
            theirs.entry(standby).or_default().insert(it.lineage.clone(), it.term.clone());
        }
    }
    let ask = async |(site, lineages): (Name, BTreeMap<String, Term>)| {
        let question = &Disowned { lost: lost.clone(), lineages };
        let is_paired = matches!(flocks.catalog().get::<PairedSite>(&site).await, Ok(Some(_)));
        let answer = match is_paired {
            _ if site == *lost => Some(BTreeSet::new()),
            true => flocks.silences.persist(&site, || flocks.ask(&site, question, TIMEOUT)).await,
            false => None,
        };
        (site, answer)
    };
    let answers = BTreeMap::from_iter(join_all(Vec::from_iter(theirs.into_iter().map(ask))).await);
    for it in &mut found.all {
        let Some(standby) = it.need.other_standby() else { continue };
        it.need = match &answers[&standby] {
            Some(disowned) if !disowned.contains(&it.lineage) => continue,
            Some(_) => Need::disowned(&it.key, it.has_copy, &standby, &flocks.name),
            None => Need::unvouched(&standby, &flocks.name),
        };
    }
    Ok(found)
}

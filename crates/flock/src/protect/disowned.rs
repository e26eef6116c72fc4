//! A failover skips a flock that has another standby, only if that site says that it would see to it.
//!
//! East changes a flock's standby from north to west, and is lost before west has heard. Each would skip it for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use model::failover::Need;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::candidates::{self, Candidates};
use crate::records::plan::Scope;
use crate::records::{Flock, Remnant};
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(5);

/// It answers with those of the lineages that its own failover of `lost` would leave to another site, or not name.
#[derive(Serialize, Deserialize)]
struct Disowned {
    lost: Name,
    lineages: BTreeSet<String>,
}

rpc::method!(Disowned, "flock.disowned.v1" -> Result<BTreeSet<String>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Disowned { lost, lineages }| async move {
        flocks.caller(&call).await?;
        Box::pin(answer(&flocks, &lost, lineages)).await
    });
}

async fn answer(
    flocks: &Flocks,
    lost: &Name,
    mut unknown: BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let mut disowned = BTreeSet::new();
    for it in candidates::of(flocks, lost, &Scope::default()).await?.all {
        if unknown.remove(&it.lineage) && it.need.other_standby().is_some() {
            disowned.insert(it.lineage);
        }
    }
    // These have left the lost site, or have been deleted here.
    flocks
        .catalog()
        .table::<Flock>()
        .await?
        .values()
        .for_each(|it| _ = unknown.remove(&it.lineage));
    let unknown = &Vec::from_iter(unknown);
    let read = |tx: Txn| async move { Ok(tx.get_many::<Remnant>(unknown).await?) };
    let remnants = unknown.iter().zip(flocks.transact(read).await?);
    disowned.extend(remnants.filter(|(_, it)| it.is_none()).map(|(lineage, _)| lineage.clone()));
    Ok(disowned)
}

/// The [`candidates`], once the other standbys have been asked about theirs.
#[rpc::boxed]
pub async fn checked(flocks: &Flocks, lost: &Name, scope: &Scope) -> Result<Candidates> {
    let mut found = candidates::of(flocks, lost, scope).await?;
    let mut theirs = BTreeMap::<Name, BTreeSet<String>>::new();
    for it in &found.all {
        if let Some(standby) = it.need.other_standby() {
            theirs.entry(standby).or_default().insert(it.lineage.clone());
        }
    }
    let ask = async |(site, lineages): (Name, BTreeSet<String>)| {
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

//! A failover skips a flock that has another standby, unless that site says that it would not see to it.
//!
//! East changes a flock's standby from north to west, and is lost before west has heard. Each would skip it for the other.

use std::collections::BTreeSet;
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
        if unknown.remove(&it.lineage) && it.need.is_another_standbys() {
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

/// The [`candidates`], once the other standbys that answer have been asked about theirs.
#[rpc::boxed]
pub async fn checked(flocks: &Flocks, lost: &Name, scope: &Scope) -> Result<Candidates> {
    let mut found = candidates::of(flocks, lost, scope).await?;
    if !found.all.iter().any(|it| it.need.is_another_standbys()) {
        return Ok(found);
    }
    let partners = flocks.catalog().list::<PairedSite>("").await?;
    let ask = async |site: &Name| {
        let skip = Need::elsewhere(site);
        let theirs = found.all.iter().filter(|it| it.need == skip).map(|it| it.lineage.clone());
        let question = Disowned { lost: lost.clone(), lineages: theirs.collect() };
        if question.lineages.is_empty() || site == lost || flocks.link.is_cut(site) {
            return None;
        }
        flocks.link.call(site, &question, TIMEOUT).await.ok()?.ok()
    };
    let answers = join_all(Vec::from_iter(partners.iter().map(|(_, it)| ask(&it.name)))).await;
    for ((_, site), disowned) in partners.iter().zip(answers) {
        let (skip, disowned) = (Need::elsewhere(&site.name), disowned.unwrap_or_default());
        for it in
            found.all.iter_mut().filter(|it| it.need == skip && disowned.contains(&it.lineage))
        {
            it.need = Need::disowned(&it.key, it.has_copy, &site.name, &flocks.name);
        }
    }
    Ok(found)
}

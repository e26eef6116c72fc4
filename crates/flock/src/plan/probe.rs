//! What a plan asks other sites before it acts. Silence lets a failover go ahead, so each question is repeated.

use std::time::Duration;

use catalog::Role;
use format::Name;
use futures::future::{join_all, select_ok};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::records::Flock;
use crate::transfer::wire::{Body, Letter};
use crate::{Flocks, Result};

/// For a site to find out whether its catalog commits.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Outlasts an election there, and the finding that one of its link nodes is silent.
const PATIENCE: Duration = Duration::from_secs(8);
const ASKS: u32 = 16;

/// Asks whether the receiver could hand its flocks over itself.
#[derive(Serialize, Deserialize)]
struct CanEvacuate;

rpc::method!(CanEvacuate, "flock.can-evacuate.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _: Call, CanEvacuate| async move {
        let commits = matches!(timeout(CHECK_TIMEOUT, flocks.catalog().tick()).await, Ok(Ok(_)));
        // A write is confirmed by two storage nodes, so with two down some may be out of reach.
        let members = flocks.members();
        let (up, down): (Vec<_>, Vec<_>) =
            members.with_role(Role::Storage).partition(|node| members.is_running(&node.name));
        Ok(commits && !up.is_empty() && down.len() < 2)
    });
}

/// Whether any attempt comes to say yes. None waits for the one before.
async fn insist<F: Future<Output = bool>>(attempt: impl Fn() -> F) -> bool {
    let attempt = &attempt;
    let attempts = (0..ASKS).map(|number| {
        Box::pin(async move {
            sleep(PATIENCE / ASKS * number).await;
            attempt().await.then_some(()).ok_or(())
        })
    });
    matches!(timeout(PATIENCE, select_ok(Vec::from_iter(attempts))).await, Ok(Ok(_)))
}

pub(super) async fn answers(flocks: &Flocks, site: &Name) -> bool {
    insist(|| async { flocks.ask(site, &CanEvacuate, PATIENCE).await.is_ok() }).await
}

pub(super) async fn can_evacuate(flocks: &Flocks, site: &Name) -> bool {
    insist(|| async { flocks.ask(site, &CanEvacuate, PATIENCE).await == Ok(true) }).await
}

/// Learns from the other paired sites whether the flock had left site `lost`. Returns those that are silent.
pub(super) async fn seek_later_home(
    flocks: &Flocks,
    flock: &Flock,
    lost: &Name,
) -> Result<Vec<String>> {
    let letter =
        &Letter::new(flocks, &flock.key, &flock.lineage, &flock.standing.term, Body::Notice);
    let mut sites = flocks.catalog().list::<PairedSite>("").await?;
    sites.retain(|(_, site)| site.name != *lost);
    let ask = |(name, site): (String, PairedSite)| async move {
        let has_answered = insist(|| async { letter.send(flocks, &site.name).await.is_ok() }).await;
        (!has_answered).then_some(name)
    };
    Ok(join_all(Vec::from_iter(sites.into_iter().map(ask))).await.into_iter().flatten().collect())
}

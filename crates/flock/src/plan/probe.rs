//! What a plan asks other sites before it acts. Silence lets a failover go ahead, so each question is repeated.

use std::time::Duration;

use catalog::Role;
use format::Name;
use futures::future::select_ok;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Flocks, Result};

/// For a site to find out whether its catalog commits.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Outlasts an election there, and the finding that one of its link nodes is silent.
pub(super) const PATIENCE: Duration = Duration::from_secs(8);
pub(super) const ASK_PAUSE: Duration = Duration::from_millis(500);
const ASKS: u32 = (PATIENCE.as_millis() / ASK_PAUSE.as_millis()) as u32;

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
pub(super) async fn insist<F: Future<Output = bool>>(attempt: impl Fn() -> F) -> bool {
    let attempt = &attempt;
    let attempts = (0..ASKS).map(|number| {
        Box::pin(async move {
            sleep(ASK_PAUSE * number).await;
            attempt().await.then_some(()).ok_or(())
        })
    });
    matches!(timeout(PATIENCE, select_ok(Vec::from_iter(attempts))).await, Ok(Ok(_)))
}

pub(super) async fn answers(flocks: &Flocks, site: &Name) -> bool {
    insist(|| async { flocks.ask(site, &CanEvacuate, PATIENCE).await.is_ok() }).await
}

/// Asks once.
pub(super) async fn can_evacuate(flocks: &Flocks, site: &Name) -> bool {
    flocks.link.call_by_every_route(site, &CanEvacuate, PATIENCE).await == Some(Ok(true))
}

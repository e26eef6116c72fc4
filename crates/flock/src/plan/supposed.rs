//! What a failover would do if the other site were lost now, for a rehearsal to act out.

use format::Name;

use super::record::{Item, PlanTask};
use super::{Draft, FailoverRequest, trial};
use crate::homes::vigil::Vigil;
use crate::protect::admission::Unready;
use crate::protect::inventory;
use crate::{Flocks, Result};

pub struct Supposed {
    pub task: PlanTask,
    /// In the order in which they would begin. Those that would not be promoted have ended.
    pub items: Vec<Item>,
    /// What would hinder the others.
    pub hindrances: Vec<Unready>,
}

/// Changes no flock. Fails as the failover would as a whole.
pub async fn failover(
    flocks: &Flocks,
    project: Option<&Name>,
    from: &Name,
    pattern: Option<String>,
) -> Result<Supposed> {
    inventory::try_refresh(flocks, from).await;
    let request = FailoverRequest {
        from: from.to_string(),
        force: true,
        even_if_up: true,
        pattern,
        ..Default::default()
    };
    let Draft { task, mut items, refusal } =
        Box::pin(flocks.draft_failover(project, &request)).await?;
    refusal.map_or(Ok(()), Err)?;
    Vigil::require_possible(flocks, from).await?;
    items.sort_by_key(Item::rank);
    let hindrances = Box::pin(trial::try_failover(flocks, &task, &mut items)).await?;
    Ok(Supposed { task, items, hindrances })
}

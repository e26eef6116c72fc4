//! Taking over the moves of a link node that has fallen silent, if their guests are stopped.
//!
//! A process that dies shows as down at once, but a pause or a dead machine takes seconds to. So each link node
//! pings the next while that has jobs. A needless takeover only repeats a step. See journal/silent-nodes.md.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Mirror, Node, Role, Txn};
use tokio::time::sleep;

use crate::records::{Job, Run, Step, Task};
use crate::transfer::destination::Stage;
use crate::{Flocks, Result};

const PING_PAUSE: Duration = Duration::from_millis(200);
/// Two pings in a row must go unanswered for this long, since this node may have been paused during one.
const PING_TIME: Duration = Duration::from_millis(400);

pub async fn watch(flocks: &Flocks, mut runs: Mirror<Run>) {
    // A job is taken once in a silence, or two nodes that are cut off from each other would pass it to and fro.
    let (mut taken, mut was_silent) = (BTreeSet::new(), false);
    loop {
        let has_jobs = |node: &Node| runs.borrow().values().any(|run| run.runner == node.name);
        let Some(next) = next_link_node(flocks).filter(has_jobs) else {
            sleep(PING_PAUSE).await;
            if runs.wait_for(|runs| !runs.is_empty()).await.is_err() {
                return;
            }
            continue;
        };
        let is_silent = flocks.lets_a_call_hang(&next, PING_TIME).await;
        if !is_silent {
            taken.clear();
            sleep(PING_PAUSE).await;
        } else if was_silent && let Ok(ids) = take_urgent(flocks, &next, &taken).await {
            ids.iter().for_each(|job| tracing::info!(job, "took a move over from {}", next.name));
            taken.extend(ids);
        }
        was_silent = is_silent;
    }
}

/// By name, among those that are up. `None` if this node is not fit for more work.
fn next_link_node(flocks: &Flocks) -> Option<Node> {
    let members = flocks.members();
    let all = Vec::from_iter(members.up_with_role(Role::Link));
    let place = all.iter().position(|node| node.name == flocks.me)?;
    let is_fit = all.len() > 1 && members.works_as(&flocks.me, Role::Link);
    is_fit.then(|| all[(place + 1) % all.len()].clone())
}

async fn take_urgent(
    flocks: &Flocks,
    from: &Node,
    taken: &BTreeSet<String>,
) -> Result<Vec<String>> {
    let jobs = flocks.board.jobs().await?;
    let is_theirs = |job: &Job| jobs.runs[&job.id].runner == from.name && !taken.contains(&job.id);
    let urgent = jobs.running().filter(|job| is_theirs(job) && has_guests_stopped(job));
    let ids = &Vec::from_iter(urgent.map(|job| job.id.clone()));
    let take = |tx: Txn| async move {
        for (id, run) in ids.iter().zip(tx.get_many::<Run>(ids).await?) {
            if let Some(run) = run.filter(|run| run.runner == from.name) {
                let fence = tx.next_number(run.fence).await?;
                tx.put(id, &Run { runner: flocks.me.clone(), fence, ..run });
            }
        }
        Ok(ids.clone())
    };
    flocks.transact(take).await
}

/// A live move is left alone, since its pause has a bound of its own.
fn has_guests_stopped(job: &Job) -> bool {
    match &job.task {
        Task::Send(task) => task.moving.as_ref().is_some_and(|moving| {
            let is_handing_over = task.step == Step::Following && !moving.launched;
            moving.live.is_none() && (is_handing_over || task.step == Step::Stopping)
        }),
        Task::Receive(task) if task.memory_bytes.is_none() => job
            .narrow()
            .is_some_and(|it: Job<crate::records::Incoming>| it.stage() == Stage::Launching),
        _ => false,
    }
}

//! Which flocks each plan has taken on, for the audit log.
//!
//! The request cannot say: an evacuation names no flock, and takes those that appear while it runs. So the
//! transaction that adds flocks to a plan records them, before anything is done to them.

use catalog::{Record, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::record::{Action, Item, PlanTask};
use crate::records::{Job, Key, random_id};

/// Keyed by the plan's job and a random part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanIntake {
    pub at: Timestamp,
    /// What the API said of the request when it started the plan. Null for a plan from before 0.9.0.
    pub author: Option<Box<Value>>,
    pub job: String,
    /// What is to be done, as a request would say it, and to which flocks.
    pub deeds: Vec<(Value, Vec<Key>)>,
}

impl Record for PlanIntake {
    const TABLE: &str = "audit_plan";
}

pub fn note(tx: &Txn, job: &Job, items: &[Item]) {
    let items = Vec::from_iter(items.iter().filter(|item| item.end.is_none()));
    let Some(task) = PlanTask::of(job).filter(|_| !items.is_empty()) else { return };
    let deeds = items.chunk_by(|one, next| one.action == next.action).map(|alike| {
        let deed = match &alike[0].action {
            action @ (Action::Move(_) | Action::Copy(_)) => json!(action),
            _ => json!({ "promote": { "from": task.from, "force": true } }),
        };
        (deed, alike.iter().map(|item| item.flock.clone()).collect())
    });
    let (at, author) = (Timestamp::now(), task.author.clone());
    let intake = PlanIntake { at, author, job: job.id.clone(), deeds: deeds.collect() };
    tx.put(&format!("{}/{}", job.id, random_id()), &intake);
}

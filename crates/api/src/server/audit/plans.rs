//! Entries for the flocks that plans take on. Each is the plan's own entry, told of one flock.

use flock::PlanIntake;
use serde_json::{Value, json};

use super::entry;
use crate::{AuditEntry, Role};

tokio::task_local! {
    /// That of the request which is being acted on.
    pub(super) static ENTRY: AuditEntry;
}

/// What a plan keeps of the request that is starting it.
pub fn author() -> Value {
    json!(AuditEntry { details: String::new(), ..ENTRY.get() })
}

pub(super) fn entries(intake: &PlanIntake) -> impl Iterator<Item = AuditEntry> {
    let known = intake.author.clone().and_then(|author| serde_json::from_value(*author).ok());
    let author = known.unwrap_or_else(|| AuditEntry {
        at: intake.at,
        credential: "(plan)".into(),
        role: Role::Admin,
        credential_project: None,
        address: "local".into(),
        project: None,
        path: "/v1/plans".into(),
        details: String::new(),
        outcome: None,
    });
    intake.deeds.iter().flat_map(move |(deed, flocks)| {
        let (author, deed) = (author.clone(), entry::details(deed));
        flocks.iter().map(move |flock| AuditEntry {
            at: intake.at,
            project: Some(flock.project.to_string()),
            details: format!("flock={flock} {deed} job={}", intake.job),
            outcome: Some("ok".into()),
            ..author.clone()
        })
    })
}

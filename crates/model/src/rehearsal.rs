//! What a client asks of a rehearsed failover, and the report that it gets.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{JobState, VmView};

/// Runs the failover of another site on clones, as one job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RehearsalRequest {
    /// The site whose loss is rehearsed.
    pub from: String,
    /// Only the flocks whose name, or `PROJECT/NAME`, fits this. It may hold `*` and `?`.
    #[serde(default, rename = "match")]
    pub pattern: Option<String>,
    /// How long the last batch's clones run on after the report is complete. At most a day.
    #[serde(default)]
    pub keep_s: u32,
    /// Names the program that the client runs for each flock that is ready. A flock then passes only by its verdict.
    #[serde(default)]
    pub check: Option<String>,
    #[serde(default)]
    pub request_id: Option<String>,
}

/// The evidence of one rehearsal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rehearsal {
    pub job: String,
    /// The site whose loss was rehearsed.
    pub from: String,
    pub to: String,
    /// This and `match` are what it was narrowed to.
    pub project: Option<String>,
    #[serde(rename = "match")]
    pub pattern: Option<String>,
    pub check: Option<String>,
    /// `done` once every flock has passed or been skipped, though clones may still be kept.
    pub state: JobState,
    /// Why it has failed, or what it waits for.
    pub error: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub started: Timestamp,
    /// When the report was complete.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended: Option<Timestamp>,
    /// Clones are running on until then.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub kept_until: Option<Timestamp>,
    /// More than 1 if the flocks did not all run at once.
    pub batches: u32,
    pub passed: u64,
    pub failed: u64,
    /// What an auditor should know of the whole.
    pub notes: Vec<String>,
    /// In the order in which a failover would begin them.
    pub flocks: Vec<RehearsedFlock>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RehearsedFlock {
    pub project: String,
    pub flock: String,
    pub state: RehearsedState,
    pub error: Option<String>,
    /// Why it was skipped, or what its pass does not show.
    pub notes: Vec<String>,
    /// The one that was cloned.
    pub snapshot: Option<String>,
    /// The work that a failover would have lost at that moment.
    pub age_s: Option<f64>,
    /// From the start of its batch until its last VM was ready.
    pub ready_s: Option<f64>,
    /// From 1.
    pub batch: Option<u32>,
    /// The end of what its check printed.
    pub check_output: Option<String>,
    /// While its clone runs.
    pub clone: Option<RunningClone>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RehearsedState {
    Queued,
    Running,
    /// It is ready, and waits for the verdict of the client's check.
    Checking,
    Done,
    Skipped,
    Failed,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunningClone {
    /// A flock that is begun again gets another.
    pub id: String,
    /// The networks that its cards name. Each is a private one here.
    pub networks: Vec<String>,
    /// Empty until it is ready or has failed.
    pub vms: Vec<VmView>,
}

/// What the client's check has found of one clone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckVerdict {
    pub passed: bool,
    /// Why not.
    #[serde(default)]
    pub cause: Option<String>,
    #[serde(default)]
    pub output: String,
}

//! What a client may ask of many flocks at once.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::record::Purpose;
use crate::{CopyRequest, MoveRequest, Priority, When};

/// A command that makes a plan.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum PlanCommand {
    List(PlanRequest),
    /// Takes every flock that lives here.
    Evacuate(SiteMoveRequest),
    /// Takes every flock whose home is the lost site.
    Failover(FailoverRequest),
    /// Takes every flock that came here by an evacuation or a failover of the destination.
    Failback(SiteMoveRequest),
}

impl PlanCommand {
    pub(super) fn purpose(&self) -> Purpose {
        match self {
            Self::List(_) => Purpose::List,
            Self::Evacuate(_) => Purpose::Evacuate,
            Self::Failover(_) => Purpose::Failover,
            Self::Failback(_) => Purpose::Failback,
        }
    }

    pub(super) fn request_id(&self) -> Option<&String> {
        match self {
            Self::List(it) => it.request_id.as_ref(),
            Self::Evacuate(it) | Self::Failback(it) => it.request_id.as_ref(),
            Self::Failover(it) => it.request_id.as_ref(),
        }
    }
}

/// Runs a list of moves and copies as one job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PlanRequest {
    /// Those of one priority begin in this order.
    pub steps: Vec<PlanStep>,
    /// When to begin. By default, at once.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub at: Option<Timestamp>,
    /// When to give up the copies, and the moves that have not handed their flocks over.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub by: Option<Timestamp>,
    /// The words that the times were worked out from, such as `2h`. A repeat is then known by these, and not by the times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub typed_times: Option<String>,
    /// Only the flocks whose name, or `PROJECT/NAME`, fits this. It may hold `*` and `?`.
    #[serde(rename = "match")]
    pub pattern: Option<String>,
    pub request_id: Option<String>,
}

/// One flock's part in a plan. It has either `move` or `copy`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PlanStep {
    /// `NAME`, or `PROJECT/NAME`.
    pub flock: String,
    #[serde(rename = "move")]
    pub moving: Option<MoveRequest>,
    pub copy: Option<CopyRequest>,
    /// By default, the flock's own.
    pub priority: Option<Priority>,
    /// The plan's flocks that must first run at their destination, or have been copied.
    pub after: Vec<String>,
    /// The line of a file that errors should name.
    pub line: Option<u32>,
}

/// Moves a site's flocks to another site, as one job: all of them, or those that are to go back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteMoveRequest {
    /// The destination site.
    pub to: String,
    #[serde(default)]
    pub when: When,
    /// Moves guests with their memory where that can be done, and boots the others.
    #[serde(default)]
    pub live: bool,
    /// As for one move.
    #[serde(default)]
    pub max_pause_s: Option<f64>,
    /// Fences the disks of flocks that do not move live. The guests are asked first only if `timeout_s` is given.
    #[serde(default)]
    pub force: bool,
    /// How long the guests have to shut down. By default 120 seconds.
    #[serde(default)]
    pub timeout_s: Option<f64>,
    /// Sends data while the guests run, for up to half of the time until then. The job goes on if it is late.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub by: Option<Timestamp>,
    /// The words that the times were worked out from, such as `2h`. A repeat is then known by these, and not by the times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub typed_times: Option<String>,
    /// Only the flocks whose name, or `PROJECT/NAME`, fits this. It may hold `*` and `?`.
    #[serde(default, rename = "match")]
    pub pattern: Option<String>,
    /// Nobody will wait for the job, so it is not refused if the destination cannot be reached at first.
    #[serde(default)]
    pub detach: bool,
    #[serde(default)]
    pub request_id: Option<String>,
}

/// Promotes every flock of a lost site, and launches those that were running, as one job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FailoverRequest {
    /// The lost site.
    pub from: String,
    /// Required: the operator's word that the work since each flock's last copy may be given up.
    #[serde(default)]
    pub force: bool,
    /// Goes ahead though that site says that it could be evacuated.
    #[serde(default)]
    pub even_if_up: bool,
    /// Takes each flock's last sound snapshot from before then, in place of its newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub before: Option<Timestamp>,
    /// The words that `before` was worked out from, such as `2h`. A repeat is then known by these, and not by the time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub typed_times: Option<String>,
    /// Only the flocks whose name, or `PROJECT/NAME`, fits this. It may hold `*` and `?`.
    #[serde(default, rename = "match")]
    pub pattern: Option<String>,
    #[serde(default)]
    pub request_id: Option<String>,
}

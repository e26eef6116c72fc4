//! An import that follows running VMs: what its client, the *follower*, and the site tell each other.
//!
//! The follower does the work, since only it can reach the VMs. The site keeps the job, passes a cutover on to
//! the follower, and launches the flock once the import is committed.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Description;
use crate::records::{Halt, Kind, Progress, Task};

/// Why the job is stalled while its follower is not heard from.
pub const SILENT: &str = "its `import --follow` has fallen silent; if that has ended, see whether \
    its guests still run, and cancel this job";

/// The job's task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowTask {
    /// The import's id.
    pub import: String,
    pub phase: Phase,
    pub behind_bytes: u64,
    /// Changes every few seconds while the follower lives.
    pub heard: Timestamp,
    /// The last one that was asked for.
    pub cutover: Option<Cutover>,
    /// Why the follower has given that cutover up, and gone back to following.
    pub declined: Option<String>,
    /// When the guests were asked to stop.
    pub halted: Option<Timestamp>,
}

impl FollowTask {
    pub fn pending_cutover(&self) -> Option<Cutover> {
        self.cutover.filter(|_| self.declined.is_none())
    }

    pub fn view(&self, progress: &Progress) -> Following {
        Following {
            silent: progress.stalled.as_deref() == Some(SILENT),
            phase: self.phase,
            behind_bytes: self.behind_bytes,
            cutting_over: self.pending_cutover().is_some(),
            declined: self.declined.clone(),
        }
    }
}

impl Kind for FollowTask {
    fn narrow(task: Task) -> Option<Self> {
        if let Task::Follow(task) = task { Some(task) } else { None }
    }
}

impl crate::records::Decided for FollowTask {}

impl From<FollowTask> for Task {
    fn from(task: FollowTask) -> Self {
        Self::Follow(task)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = FollowPhase)]
pub enum Phase {
    /// The disks are being read for the first time.
    #[default]
    Copying,
    Following,
    ShuttingDown,
    /// The guests have stopped, and their last writes are being sent.
    Finishing,
    /// The import has been committed. Only the site says this.
    Launching,
}

impl Phase {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Copying => "copying the disks",
            Self::Following => "following the guests' writes",
            Self::ShuttingDown => "stopping the VMs",
            Self::Finishing => "sending the last changes",
            Self::Launching => "starting the VMs",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cutover {
    /// Rises with each request, so that a late word on one does not end the next.
    pub attempt: u32,
    pub halt: Halt,
    pub disks_only: bool,
}

/// What a follower says, about twice a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub phase: Phase,
    pub behind_bytes: u64,
    /// The data that has been read so far, and that is waiting.
    pub logical_bytes: u64,
    /// The last attempt that it gave up, and why.
    pub declined: Option<(u32, String)>,
    /// It is leaving. This ends the import, unless that has been committed.
    pub parting: Option<Parting>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Parting {
    Interrupted,
    Failed(String),
}

/// The site's answer to a [`Report`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Follow,
    CutOver(Cutover),
    /// The flock exists, so the source's guests must not run again.
    Committed,
    /// The import can no longer be committed.
    Ended,
}

/// How far an import has got with following its VMs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Following {
    pub phase: Phase,
    /// What has yet to be read from the VMs' disks, in whole spans of 4 MiB.
    pub behind_bytes: u64,
    /// The follower has not been heard from for half a minute.
    pub silent: bool,
    /// A cutover has been asked for, and has not been given up.
    pub cutting_over: bool,
    /// Why the last cutover was given up. The guests run on at their source.
    pub declined: Option<String>,
}

/// Stops the VMs that an import follows, and launches its flock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CutoverRequest {
    /// Takes the disks as a power cut would leave them. The guests are asked first only if `timeout_s` is given.
    pub force: bool,
    /// How long the guests have to shut down. By default 120 seconds.
    pub timeout_s: Option<f64>,
    /// Serves the disks and starts no hypervisor.
    pub disks_only: bool,
    pub request_id: Option<String>,
}

/// Asks whether the flock could be launched now, before any guest is stopped for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LaunchTrial {
    /// Its roots need have only their sizes.
    #[schema(value_type = Object)]
    pub description: Description,
    pub disks_only: bool,
}

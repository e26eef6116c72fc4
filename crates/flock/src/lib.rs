//! Flocks, snapshots and jobs: the meaning of every command that names a flock.
//!
//! [`Flocks`] has one method for each command. A command that needs only one catalog transaction is
//! that transaction. Any other records a job, which some link node then runs and any other can take
//! over. [`handover`] holds the rules by which at most one site writes a flock's disks.

mod acquaintance;
mod board;
pub mod census;
mod commands;
mod description;
mod detour;
mod error;
mod flocks;
pub mod handover;
mod holes;
mod inquiry;
mod lock;
mod memory;
mod mend;
mod network;
pub mod partner;
mod partner_deletion;
mod plan;
mod project;
mod protect;
mod records;
mod recover;
mod relief;
mod reply;
mod reprieve;
mod request;
mod retention;
mod retraction;
mod runner;
#[cfg(test)]
mod samples;
mod sparing;
mod subject;
mod take_back;
mod tally;
mod terms;
mod tidy;
mod transfer;
mod unpair;
mod vms;
mod withdrawal;

pub use commands::change::{Addition, Change, ChangeRequest, Changed};
pub use commands::export::Export;
pub use commands::health::setbacks::Setbacks;
pub use commands::import::{Begun, Import, OpenImport};
pub use commands::refusal::Attempt;
pub use description::{DISK_BYTES_MAX, DISKS_PER_VM_MAX, Description, Image, VMS_MAX, Vm};
pub use error::{Error, Result};
pub use flocks::{Flocks, start};
pub use holes::{SalvageRequest, Salvaged, Shortfall};
pub use lock::clock::Clock as LockClock;
pub use lock::{LockMax, LockRequest, Locked, Pledge};
pub use network::{DEFAULT_PROJECT, Network, NetworkChange, NetworkList, NetworkRequest, Networks};
pub use partner_deletion::PartnerDeletion;
pub use plan::audit::PlanIntake;
pub use plan::report::{PlanFlock, PlanFlockState, PlanSummary, PlanTotals};
pub use plan::{
    FailoverRequest, PlanCommand, PlanRequest, PlanStep, PlanTrial, SiteMoveRequest, TrialFlock,
};
pub use project::{Project, ProjectList, ProjectRequest, Quota, Settings, SettingsChange, Usage};
pub use protect::lateness::Exposure;
pub use protect::{ProtectRequest, Protected, Protection};
pub use recover::{ForgottenSite, after_restore};
pub use reply::*;
pub use request::*;
pub use retention::Keep;
pub use subject::Subject;
pub use tally::{Stored, Tally};
pub use transfer::map::JobMap;
pub use unpair::{GoneSite, Stranded, Unpaired};
pub use withdrawal::{Right, Withdrawal};

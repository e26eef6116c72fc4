//! A node's identity, enrolment and roles.
//!
//! A node's own folder holds what it is: settings, key and certificate. Its data folders hold what
//! it stores, and any of them may come back old or empty at any start.

mod abandoned;
mod address;
mod admission;
pub mod backup;
mod certificate;
pub mod cli;
mod completeness;
mod data;
mod enrol;
mod fitness;
mod folder;
mod found;
mod last_addresses;
mod logs;
mod memory;
mod out_file;
mod publish;
mod recover;
mod refound;
mod rejoin;
mod remember;
mod restore;
mod revoke;
mod run;
mod settings;
mod usage;

pub use admission::admit;
pub use completeness::Word;
pub use data::{DataFolder, mount_point};
pub use enrol::{Joined, join, join_by};
pub use folder::Folder;
pub use found::{init, init_from_backup};
pub use logs::Dropped;
pub use out_file::OutFile;
pub use recover::{Recovery, forget_recovery, recover};
pub use restore::{Losses, Restoration, restore};
pub use run::{Removed, Simulator, run_simulated};
pub use settings::{Options, Settings};

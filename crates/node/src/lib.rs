//! A node's identity, enrolment and roles.
//!
//! A node has two folders. Its own folder holds what it is: settings, key and certificate. Its data
//! folder holds what it stores, and may come back old or empty at any start.

mod certificate;
pub mod cli;
mod data;
mod enrol;
mod folder;
mod found;
mod run;
mod settings;
mod usage;

pub use data::mount_point;
pub use enrol::join;
pub use folder::Folder;
pub use found::{init, restore};
pub use settings::{Options, Settings};

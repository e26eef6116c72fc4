//! The commands that stay within one site.

pub mod change;
mod edit;
pub mod export;
pub mod follow;
pub mod health;
pub mod import;
pub mod jobs;
pub mod lease;
pub mod refusal;
mod remove;
pub mod show;
pub mod snapshot;
pub mod unfolded;
pub mod verify;

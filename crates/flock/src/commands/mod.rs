//! The commands that stay within one site.

pub mod change;
mod edit;
pub mod evacuate;
pub mod export;
pub mod health;
pub mod import;
pub mod jobs;
pub mod launch;
pub mod lease;
pub mod promote;
pub mod refusal;
mod remove;
mod show;
pub mod snapshot;
pub mod stop;
pub mod unfolded;
pub mod verify;

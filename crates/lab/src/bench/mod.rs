//! Timed moves of synthetic flocks on a local cluster, with every byte checked.

mod cli;
mod demo;
mod moves;

pub use cli::Bench;
pub use demo::Demo;

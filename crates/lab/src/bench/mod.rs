//! Timed moves of synthetic flocks on a local cluster, with every byte checked.

mod cli;
mod demo;
mod figures;
mod gauges;
mod moves;
mod stage;
mod trouble;

pub use cli::Bench;
pub use demo::Demo;
